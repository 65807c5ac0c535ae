package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"syscall"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/server/admin"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

const devStartTimeout = 5 * time.Minute

func newDevCommand() *cobra.Command {
	var config localcluster.Config
	var connection connectionFlags
	command := &cobra.Command{
		Use:   "dev [flags] [-- serve flags]",
		Short: "Run a local cluster, one process per node",
		Long: "Run a local cluster on loopback, one process per node. Existing data is reused.\nA node that dies stays down, so that you can try faults.\n" +
			"If the serve flags enable TLS or tokens, also give --tls-ca or an admin --token before them.",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; flags for serve follow --", arguments[0])
			}
			config.ServeArguments = arguments
			if err := validateDevConfig(config); err != nil {
				return err
			}
			credentials, err := connection.buildConfig()
			if err != nil {
				return err
			}
			if config.PreallocatedNodeBytes, err = getNodeMemoryBytes(arguments); err != nil {
				return err
			}
			config.TLS, config.Token = credentials.TLS, credentials.Token
			return runDevCluster(command.Context(), command.OutOrStdout(), config)
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.NodeCount, "nodes", 0, "number of nodes, at least those in --data-dir (default: those, or 3)")
	flags.StringVar(&config.Directory, "data-dir", "tagstore-dev", "directory of the nodes' data and logs")
	flags.IntVar(&config.BasePort, "base-port", 7400, "first of three ports per node: HTTP, gRPC, peer; 0 selects free ports")
	flags.IntVar(&config.PartitionCount, "partitions", admin.DefaultPartitionCount, "partition count of a new cluster")
	setFlagRule(flags, refuseZero, "nodes")
	connection.registerCredentials(command)
	return command
}

func validateDevConfig(config localcluster.Config) error {
	if config.NodeCount < 0 || config.NodeCount > placement.MaxNodeCount {
		return fmt.Errorf("nodes: %d is outside 1 to %d", config.NodeCount, placement.MaxNodeCount)
	}
	if config.BasePort < 0 || config.BasePort > math.MaxUint16 {
		return fmt.Errorf("base-port: %d is outside 0 to %d", config.BasePort, math.MaxUint16)
	}
	return placement.CheckPartitionCount(config.PartitionCount)
}

func runDevCluster(ctx context.Context, output io.Writer, config localcluster.Config) error {
	hangups := notifyHangups()
	manifestPath := filepath.Join(config.Directory, localcluster.ManifestName)
	config.OnExit = func(index int, node localcluster.Node, err error) {
		reason := "exit status 0"
		if err != nil {
			reason = err.Error()
		}
		fmt.Fprintf(output, "Node %d ended (%s) and stays down. Its log is %s.\n", index, reason, node.LogPath)
		fmt.Fprintf(output, "To restart it in another terminal, where it also needs its own Ctrl-C:\n\n  %s\n\n", shellescape.QuoteCommand(node.Command))
	}
	startContext, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	cluster, err := localcluster.Start(startContext, config)
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w; stop the program that uses it, or start a new cluster with another --base-port", err)
	}
	if err != nil {
		return err
	}
	defer cluster.Stop()

	nodes := cluster.Nodes()
	fmt.Fprintf(output, "The cluster is ready. %s has the command that restarts each node.\n\n", manifestPath)
	for index, node := range nodes {
		fmt.Fprintf(output, "  node %d  pid %d  HTTP %s  gRPC %s\n", index, node.PID, node.HTTPAddress, node.GRPCAddress)
	}
	baseURL := cluster.NewAdminClient(0).GetBaseURL()
	if config.TLS == nil && config.Token == "" {
		fmt.Fprintf(output, devExample, baseURL)
	}
	fmt.Fprintf(output, "\nThe web console is at %s/\nCtrl-C stops the cluster and keeps its data.\n", baseURL)
	for {
		select {
		case <-hangups:
			for index := range nodes {
				_ = cluster.ReloadNode(index) // Fails only for a node that has ended.
			}
		case <-ctx.Done():
			return nil
		}
	}
}

const devExample = `
Sell a seat unless it is sold already (a second call gets a conflict), then read it:

  curl %[1]s/v1/append -d '{
    "events": [{"type": "SeatSold", "tags": ["seat:A1"], "data": {"buyer": "ada"}}],
    "condition": {"failIfEventsMatch": {"items": [{"types": ["SeatSold"], "tags": ["seat:A1"]}]}}}'
  curl %[1]s/v1/read -d '{"query": {"items": [{"types": ["SeatSold"], "tags": ["seat:A1"]}]}}'
`
