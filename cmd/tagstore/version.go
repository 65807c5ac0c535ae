package main

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/admin"
)

// releaseVersion is set by the linker in scripts/release.sh.
var releaseVersion string

func getVersion() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "tagstore %s %s %s/%s (%s)\n", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH, protocol.SupportedVersions)
			return err
		},
	}
}

func newRaiseVersionCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "raise-version CLUSTER_VERSION",
		Short: "Finish a rolling upgrade; earlier releases can no longer run afterwards",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, client *admin.Client, output io.Writer, arguments []string) error {
		version, err := strconv.ParseUint(arguments[0], 10, 16)
		if err != nil {
			return fmt.Errorf("CLUSTER_VERSION is %q, expected an integer from the SUPPORTS column of `tagstore status`", arguments[0])
		}
		if err := client.RaiseVersion(ctx, admin.RaiseVersionRequest{Version: uint16(version)}); err != nil {
			return err
		}
		_, err = fmt.Fprintf(output, "The cluster version is %d.\n", version)
		return err
	})
}
