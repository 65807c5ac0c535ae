// Command tagstore runs, administers, queries and benchmarks a tagstore cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal takes its default action and ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tagstore:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tagstore",
		Short:         "A partitioned, replicated event store with dynamic consistency boundaries",
		Example:       "  tagstore dev\n  tagstore append --type NameClaimed --tag name:ada --fail-if-type NameClaimed --fail-if-tag name:ada\n  tagstore read --tag name:ada",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addCommandGroup(root, "Events", newAppendCommand(), newReadCommand(), newSubscribeCommand(), newCountCommand(), newKeyCommand(), newEraseCommand())
	addCommandGroup(root, "Cluster", newDevCommand(), newServeCommand(), newInitCommand(), newStatusCommand(),
		newDrainCommand(), newRaiseVersionCommand(), newRecoverSequencerCommand(), newCertsCommand())
	addCommandGroup(root, "Backup", newBackupCommand(), newCheckBackupCommand(), newRestoreCommand(), newCancelRestoreCommand(), newExportCommand(), newImportCommand())
	addCommandGroup(root, "Standby", newStandbyCommand())
	addCommandGroup(root, "Testing", newBenchCommand(), newVerifyCommand())
	root.AddCommand(newVersionCommand())
	addHelpTexts(root)
	addInputChecks(root)
	return root
}

// addCommandGroup adds commands to root under one heading of the help text.
func addCommandGroup(root *cobra.Command, heading string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: heading, Title: heading + ":"})
	for _, command := range commands {
		command.GroupID = heading
		root.AddCommand(command)
	}
}
