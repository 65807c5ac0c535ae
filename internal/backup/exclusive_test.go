package backup

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/node"
	"github.com/wildgate/tagstore/internal/testing/ports"
)

// interruptibleCount exceeds the appends that a write has in flight.
const interruptibleCount = (maxExclusiveBatches + 2) * maxBatchAppends

// restartableNode is a one-node cluster.
type restartableNode struct {
	*Store
	t       *testing.T
	config  node.Config
	running *node.Node
}

func startRestartableNode(t *testing.T) *restartableNode {
	n := &restartableNode{t: t, config: node.NewStandaloneConfig(t.TempDir())}
	ports.ReserveForTest(t, &n.config.GRPCAddress, &n.config.PeerAddress)
	n.startNode()
	t.Cleanup(func() { require.NoError(t, n.running.Stop()) })
	return n
}

func (n *restartableNode) startNode() {
	started, err := node.StartStandalone(n.t.Context(), n.config)
	require.NoError(n.t, err)
	n.running, n.Store = started, connectStore(n.t, client.Config{Endpoints: []string{started.Info().GRPCAddress}})
}

func (n *restartableNode) requireClientsRefused() {
	require.False(n.t, n.running.IsReady())
	for _, call := range [][2]string{
		{"append", `{"events":[{"type":"A"}]}`},
		{"append", `{"events":[{"type":"A"}],"condition":{"failIfEventsMatch":{"items":[{"tags":["seat:1"]}]}}}`},
		{"read", `{}`},
		{"count", `{"items":[{"tags":["seat:1"]}]}`},
		{"key", `{"idempotencyKey":"k"}`},
	} {
		body := n.postRequest(call[0], call[1], nil)
		require.Contains(n.t, body, "a restore or import has not finished", call)
		require.Contains(n.t, body, dcb.CodeUnavailable, call)
	}
}

// postRequest returns the body of the response.
func (n *restartableNode) postRequest(route, body string, header http.Header) string {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodPost, "http://"+n.running.Info().HTTPAddress+"/v1/"+route, strings.NewReader(body))
	require.NoError(n.t, err)
	maps.Copy(request.Header, header)
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	answer, err := io.ReadAll(response.Body)
	require.NoError(n.t, err)
	require.NoError(n.t, response.Body.Close())
	return string(answer)
}

func TestUnfinishedWriteRefusesClientsAcrossRestarts(t *testing.T) {
	source, path := startStore(t), t.TempDir()
	populateStore(t, source.Client, 1, interruptibleCount)
	writeTestBackup(t, source, path)
	var exported strings.Builder
	_, err := source.ExportLines(t.Context(), &exported, 0)
	require.NoError(t, err)
	for name, write := range map[string]func(context.Context, *Store) (Summary, error){
		"restore": func(ctx context.Context, s *Store) (Summary, error) {
			return s.RestoreBackup(ctx, path, RestoreOptions{})
		},
		"import": func(ctx context.Context, s *Store) (Summary, error) {
			return s.ImportLines(ctx, strings.NewReader(exported.String()), ImportOptions{KeepsPositions: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			target := startRestartableNode(t)
			_, err := write(cancelAtProgress(t, target.Store, 1), target.Store)
			require.ErrorIs(t, err, context.Canceled)
			target.requireClientsRefused()
			require.NoError(t, target.running.Stop())
			target.startNode()
			target.requireClientsRefused()
			_, err = importText(t, target.Store, keyedLines, ImportOptions{})
			require.ErrorContains(t, err, "unfinished restore or import of other data")
			_, err = importText(t, target.Store, keyedLines, ImportOptions{IsOnline: true})
			require.Equal(t, dcb.CodeFenced, dcb.GetCode(err))

			_, err = write(t.Context(), target.Store)
			require.NoError(t, err)
			requireSameEvents(t, source.Client, target.Client)
			require.Eventually(t, target.running.IsReady, retryTimeout, retryDelay)
		})
	}
}

func TestRestoreStopsAtAnAppendThatPrecedesItsExclusiveWrite(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	populateStore(t, source.Client, 1, 10)
	summary := writeTestBackup(t, source, path)
	d, err := openBackup(path, 0)
	require.NoError(t, err)
	write, err := target.newExclusiveWrite(t.Context())
	require.NoError(t, err)
	_, err = target.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Foreign"}}})
	require.NoError(t, err)
	require.ErrorContains(t, target.beginRestore(t.Context(), write, d, summary.Position), "another client appended at position 1")
	require.Len(t, readEvents(t, target.Client), 1)
}

func TestStagedRestoreStaysOfflineUntilItsLastRun(t *testing.T) {
	source, target, path := startStore(t), startRestartableNode(t), t.TempDir()
	populateStore(t, source.Client, 1, 100)
	writeTestBackup(t, source, path)
	_, err := target.RestoreBackup(t.Context(), path, RestoreOptions{StaysOffline: true})
	require.NoError(t, err)
	target.requireClientsRefused()

	populateStore(t, source.Client, 2, 100)
	writeTestBackup(t, source, path)
	_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.NoError(t, err)
	requireSameEvents(t, source.Client, target.Client)
}

func TestCancellationFencesARunningImport(t *testing.T) {
	store := startStore(t)
	_, err := store.CancelRestore(t.Context())
	require.ErrorContains(t, err, "no unfinished restore")
	var head uint64
	var cancelError error
	runAtProgress(store, 1, func() { head, cancelError = (&Store{Client: store.Client}).CancelRestore(t.Context()) })
	_, err = importText(t, store, strings.Repeat(`{"type":"A"}`+"\n", interruptibleCount), ImportOptions{})
	require.NoError(t, cancelError)
	require.Equal(t, dcb.CodeFenced, dcb.GetCode(err))
	require.Len(t, readEvents(t, store.Client), int(head))
}

func TestOnlineImportKeepsServingClients(t *testing.T) {
	store := startStore(t)
	var appendError error
	runAtProgress(store, 1, func() {
		_, appendError = store.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "A"}}})
	})
	summary, err := importText(t, store, keyedLines, ImportOptions{IsOnline: true})
	require.NoError(t, err)
	require.NoError(t, appendError)
	require.Equal(t, Summary{EventCount: 6, Position: 7}, summary)
}

func TestEveryIncompleteExportIsRefused(t *testing.T) {
	lines, store := slices.Collect(strings.Lines(exportKeyedLines(t))), startStore(t)
	for mask := range 1<<len(lines) - 1 {
		var subset strings.Builder
		for index, line := range lines {
			if mask>>index&1 == 1 {
				subset.WriteString(line)
			}
		}
		_, err := store.ImportLines(t.Context(), strings.NewReader(subset.String()), ImportOptions{})
		require.ErrorContains(t, err, "nothing was imported", subset.String())
	}
	summary, err := store.ImportLines(t.Context(), strings.NewReader(lines[3]), ImportOptions{AllowsPartial: true})
	require.NoError(t, err)
	require.Equal(t, Summary{EventCount: 1, Position: 1}, summary)

	var empty strings.Builder
	_, err = store.ExportLines(t.Context(), &empty, 1)
	require.NoError(t, err)
	summary, err = store.ImportLines(t.Context(), strings.NewReader(empty.String()), ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, Summary{Position: 1}, summary)
}

func TestClusterIsUnavailableDuringARestore(t *testing.T) {
	source, target, path := startStore(t), startRestartableNode(t), t.TempDir()
	appendShowEvents(t, source, 1)
	writeTestBackup(t, source, path)
	restoreTestBackup(t, target.Store, path, RestoreOptions{StaysOffline: true})
	var status dcb.Status
	require.Eventually(t, func() bool {
		var err error
		status, err = target.Client.Status(t.Context())
		return err == nil && status.Leader != "" && strings.Contains(fmt.Sprint(status.Problems), "a restore or import has not finished")
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, dcb.HealthUnavailable, status.Health)
}
