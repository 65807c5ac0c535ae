package backup

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An unfinished restore stands for the outage. It lasts far longer than the client's own retries.
func TestCommandsOutlastTheRetryTimeoutOfTheirClient(t *testing.T) {
	const clientRetryTimeout = 100 * time.Millisecond
	source, target, path := startStore(t), startRestartableNode(t), t.TempDir()
	appendShowEvents(t, source, 10)
	writeTestBackup(t, source, path)
	restoreTestBackup(t, target.Store, path, RestoreOptions{StaysOffline: true})
	var commands errgroup.Group
	for _, run := range []func(*Store) (Summary, error){
		func(s *Store) (Summary, error) { return s.WriteBackup(t.Context(), t.TempDir()) },
		func(s *Store) (Summary, error) { return s.ExportLines(t.Context(), io.Discard, 0) },
		func(s *Store) (Summary, error) {
			return s.ExportFile(t.Context(), filepath.Join(t.TempDir(), "events.jsonl"), 0)
		},
	} {
		store := connectStore(t, client.Config{Endpoints: []string{target.running.Info().GRPCAddress}, RetryTimeout: clientRetryTimeout})
		commands.Go(func() error {
			_, err := run(store)
			return err
		})
	}
	time.Sleep(10 * clientRetryTimeout)
	restoreTestBackup(t, target.Store, path, RestoreOptions{})
	require.NoError(t, commands.Wait())
}

func TestKeyCheckOutlastsTheRetryTimeoutOfItsClient(t *testing.T) {
	const clientRetryTimeout = 100 * time.Millisecond
	target := startRestartableNode(t)
	appendShowEvents(t, target.Store, 1)
	store := connectStore(t, client.Config{Endpoints: []string{target.config.GRPCAddress}, RetryTimeout: clientRetryTimeout})
	progressCount, stopped, finished := 0, make(chan error, 1), make(chan error, 1)
	store.OnProgress = func(uint64, uint64) {
		// The first report is of the file's validation, and the second precedes the key check.
		if progressCount++; progressCount == 2 {
			stopped <- target.running.Stop()
		}
	}
	go func() {
		_, err := importText(t, store, formatLines(keyedLine, 1, 1), ImportOptions{})
		finished <- err
	}()
	select {
	case err := <-stopped:
		require.NoError(t, err)
	case err := <-finished:
		require.NotEmpty(t, stopped, "the import ended before its key check: %v", err)
		finished <- err
	}
	time.Sleep(10 * clientRetryTimeout)
	target.startNode()
	require.NoError(t, <-finished)
}

// An import produces nothing while it skips the lines that the store has.
func TestWriteOutlastsASlowProducer(t *testing.T) {
	t.Parallel()
	summary, err := startStore(t).writeAppends(t.Context(), writeFence{}, 1, func(emit func(*storedAppend) error) error {
		time.Sleep(retryTimeout + time.Second)
		return emit(&storedAppend{IdempotencyKey: "key", Events: []*tagstorev1.Event{{Type: "Sold"}}})
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.EventCount)
}

// The client's only gateway is unreachable, as an advertised address is behind a forwarded port.
func TestCommandsFallBackToTheEndpoints(t *testing.T) {
	target := startRestartableNode(t)
	appendShowEvents(t, target.Store, 1)
	advertisedAddress := target.running.Info().GRPCAddress
	store := connectStore(t, client.Config{Endpoints: []string{advertisedAddress}, DisableDiscovery: true})
	require.NoError(t, target.running.Stop())
	target.startNode()
	store.Endpoints = []string{target.running.Info().GRPCAddress}
	summary, err := store.WriteBackup(t.Context(), t.TempDir())
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.EventCount)
}
