package main

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/backup"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	copyProgressInterval = time.Second
	backupReportTimeout  = time.Second
)

// newCopyCommand completes command, which takes one path, with the connection
// flags and with run. verb starts its summary.
func newCopyCommand(command *cobra.Command, verb string, run func(ctx context.Context, store *backup.Store, path string) (backup.Summary, error)) *cobra.Command {
	var connection connectionFlags
	connection.registerFlags(command)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return connection.runWithClient(command.Context(), func(ctx context.Context, connected *client.Client) error {
			return reportCopy(command, verb, func(onProgress func(doneCount, totalCount uint64)) (backup.Summary, error) {
				return run(ctx, &backup.Store{Client: connected, Endpoints: connection.listEndpoints(), OnProgress: onProgress}, arguments[0])
			})
		})
	}
	return command
}

// reportCopy prints the progress and the summary of run to standard error.
func reportCopy(command *cobra.Command, verb string, run func(onProgress func(doneCount, totalCount uint64)) (backup.Summary, error)) error {
	startTime := time.Now()
	reportTime := startTime
	summary, err := run(func(doneCount, totalCount uint64) {
		if time.Since(reportTime) < copyProgressInterval {
			return
		}
		if reportTime = time.Now(); totalCount == 0 {
			command.PrintErrf("%d events validated\n", doneCount)
		} else {
			command.PrintErrf("%d of %d events (%d%%)\n", doneCount, totalCount, 100*doneCount/totalCount)
		}
	})
	if err != nil {
		return err
	}
	command.PrintErrf("%s %d events in %v, up to position %d.\n", verb, summary.EventCount, time.Since(startTime).Round(time.Millisecond), summary.Position)
	if summary.SkippedCount > 0 {
		command.PrintErrf("Skipped %d events that were already present.\n", summary.SkippedCount)
	}
	return nil
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Create or extend a backup of a running cluster",
		Long:  "Copy the events up to the current head into DIRECTORY. Repeat the command to add later events, or to resume.",
	}
	maxReadAge := command.Flags().Duration("reread-after", 0, "omit unchanged segments that were read more recently, although they may be damaged; 0 reads all")
	return newCopyCommand(command, "Backed up", func(ctx context.Context, store *backup.Store, path string) (backup.Summary, error) {
		store.MaxReadAge = *maxReadAge
		startTime := time.Now()
		summary, err := store.WriteBackup(ctx, path)
		if err == nil {
			reportBackup(ctx, store, startTime)
		}
		return summary, err
	})
}

// reportBackup sets a metric on the gateways. The backup is complete whether or not they answer, and an alert on its age shows if none has.
func reportBackup(ctx context.Context, store *backup.Store, startTime time.Time) {
	ctx, cancel := context.WithTimeout(ctx, backupReportTimeout)
	defer cancel()
	report := &tagstorev1.ReportBackupRequest{DurationSeconds: uint32(time.Since(startTime).Seconds())}
	var calls sync.WaitGroup
	for _, address := range slices.Concat(store.Client.Gateways(), store.Endpoints) {
		if connection, err := store.Client.Connection(address); err == nil {
			calls.Go(func() { _, _ = tagstorev1.NewMonitoringClient(connection).ReportBackup(ctx, report) })
		}
	}
	calls.Wait()
}

func newCheckBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check-backup DIRECTORY",
		Short: "Check that a backup is complete and intact, without a cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return reportCopy(command, "Checked", func(onProgress func(doneCount, totalCount uint64)) (backup.Summary, error) {
				return backup.VerifyDirectory(command.Context(), arguments[0], onProgress)
			})
		},
	}
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Restore a backup into an empty cluster of any size",
		Long:  "Restore a backup with its positions, timestamps and idempotency keys. The cluster refuses clients until that has finished. Repeat the command to resume.",
	}
	var options backup.RestoreOptions
	command.Flags().BoolVar(&options.StaysOffline, "stay-offline", false, "keep refusing clients, because a later restore will add more events")
	command.Flags().BoolVar(&options.IsComplete, "complete", false, "state that no client holds a position of an event that the backup lacks, so that positions need no cluster ID")
	command.Flags().Uint64Var(&options.Through, "through", 0, "restore only the appends that end at or before this `position`")
	setFlagRule(command.Flags(), refuseZero, "through")
	command.MarkFlagsMutuallyExclusive("complete", "through")
	return newCopyCommand(command, "Restored", func(ctx context.Context, store *backup.Store, path string) (backup.Summary, error) {
		summary, err := store.RestoreBackup(ctx, path, options)
		if err != nil || options.StaysOffline {
			return summary, err
		}
		state, err := store.GetRestoreState(ctx)
		if err == nil && !state.Histories.ToDCB().AcceptsBarePositions() {
			command.PrintErrf("Each position needs its cluster ID, because an earlier history may have had other events there. This cluster's is %s.\n", state.ClusterId)
		}
		return summary, err
	})
}

func newCancelRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel-restore",
		Short: "Let a cluster serve the part of a restore or import that it has",
		Args:  cobra.NoArgs,
	}
	var connection connectionFlags
	connection.registerFlags(command)
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that clients may use an incomplete history")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*acceptsDataLoss {
			return errors.New("clients would read and decide on an incomplete history; repeat the restore or import instead, or confirm with --accept-data-loss")
		}
		return connection.runWithClient(command.Context(), func(ctx context.Context, connected *client.Client) error {
			head, err := (&backup.Store{Client: connected, Endpoints: connection.listEndpoints()}).CancelRestore(ctx)
			if err == nil {
				command.PrintErrf("The cluster serves clients again, from position %d.\n", head)
			}
			return err
		})
	}
	return command
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write all events with their idempotency keys as JSON Lines",
		Long:  "Write the events up to the current head to FILE, or to standard output for -. Repeat the command to resume a file.",
	}
	after := command.Flags().Uint64("after", 0, "export the events after this `position`, which must end an append")
	return newCopyCommand(command, "Exported", func(ctx context.Context, store *backup.Store, path string) (backup.Summary, error) {
		if path == "-" {
			return store.ExportLines(ctx, command.OutOrStdout(), *after)
		}
		return store.ExportFile(ctx, path, *after)
	})
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Append the events of a JSON Lines file",
		Long: "Validate FILE, or standard input for -, and append its events in order. The cluster refuses clients until that has finished. " +
			"Repeating the command appends only what is missing. " +
			`A file that you write yourself needs "isLast":true in its last event, or --expected-events.`,
	}
	var options backup.ImportOptions
	command.Flags().BoolVar(&options.KeepsPositions, "keep-positions", false, "give each event the position and timestamp of its line")
	command.Flags().BoolVar(&options.AllowsPartial, "allow-partial", false, "accept a file that states no end, was filtered, split or cut on purpose, or is not known to continue one history")
	command.Flags().Uint64Var(&options.ExpectedEventCount, "expected-events", 0, "refuse a file with another `number` of events; for a file that states no end")
	setFlagRule(command.Flags(), refuseZero, "expected-events")
	command.Flags().BoolVar(&options.IsOnline, "online", false, "keep serving clients, which then see the events of FILE arrive one append at a time")
	command.Flags().StringVar(&options.EqualEvents, "equal-events", "", "`action`, skip or append, for lines without a key whose events an import of another file has added; by default such a file is refused; skip compares with all stored events")
	command.MarkFlagsMutuallyExclusive("keep-positions", "online")
	command.MarkFlagsMutuallyExclusive("keep-positions", "equal-events")
	return newCopyCommand(command, "Imported", func(ctx context.Context, store *backup.Store, path string) (backup.Summary, error) {
		file, err := openSeekableInput(path, command.InOrStdin())
		if err != nil {
			return backup.Summary{}, err
		}
		defer file.Close()
		return store.ImportLines(ctx, file, options)
	})
}

// openSeekableInput opens a file, and copies a pipe or standard input to an
// unlinked temporary file.
func openSeekableInput(path string, input io.Reader) (*os.File, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if _, err := file.Seek(0, io.SeekStart); err == nil {
			return file, nil
		}
		defer file.Close()
		input = file
	}
	temporary, err := os.CreateTemp("", "tagstore-import-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(temporary.Name()); err == nil {
		_, err = io.Copy(temporary, input)
	}
	if err != nil {
		temporary.Close()
		return nil, err
	}
	return temporary, nil
}
