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
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newDevCommand(),
		newAppendCommand(),
		newReadCommand(),
		newSubscribeCommand(),
		newCountCommand(),
		newStatusCommand(),
		newServeCommand(),
		newInitCommand(),
		newDrainCommand(),
		newRecoverSequencerCommand(),
		newCertsCommand(),
		newBackupCommand(),
		newCheckBackupCommand(),
		newRestoreCommand(),
		newExportCommand(),
		newImportCommand(),
		newBenchCommand(),
		newVerifyCommand(),
		newVersionCommand(),
	)
	return root
}
