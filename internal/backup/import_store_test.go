package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// markEnd adds isLast to the last line of text, unless that states its end otherwise.
func markEnd(text string) string {
	start := strings.LastIndex(strings.TrimSpace(text), "\n") + 1
	if lastLine := text[start:]; !regexp.MustCompile(`"(export|nextPosition|isLast)"`).MatchString(lastLine) {
		return text[:start] + strings.Replace(lastLine, "{", `{"isLast":true,`, 1)
	}
	return text
}

func importText(t *testing.T, store *Store, text string, options ImportOptions) (Summary, error) {
	return store.ImportLines(t.Context(), strings.NewReader(markEnd(text)), options)
}

func requireImport(t *testing.T, store *Store, text string, options ImportOptions, expected Summary) {
	t.Helper()
	summary, err := importText(t, store, text, options)
	require.NoError(t, err)
	require.Equal(t, expected, summary)
}

// requireRefusedImport also checks that the cluster has not gone offline, even briefly.
func requireRefusedImport(t *testing.T, store *Store, text string, options ImportOptions, expected string) {
	t.Helper()
	before, err := store.GetRestoreState(t.Context())
	require.NoError(t, err)
	_, err = importText(t, store, text, options)
	require.ErrorContains(t, err, expected)
	after, err := store.GetRestoreState(t.Context())
	require.NoError(t, err)
	require.Equal(t, [2]uint64{before.Version, before.Head}, [2]uint64{after.Version, after.Head})
}

// formatLines fills format with each number from first through last.
func formatLines(format string, first, last int) string {
	var lines []byte
	for number := first; number <= last; number++ {
		lines = fmt.Appendf(lines, format+"\n", number)
	}
	return string(lines)
}

func exportText(t *testing.T, store *Store, after uint64) string {
	var exported strings.Builder
	// On a restored cluster, after needs the cluster ID.
	pinned := connectStore(t, client.Config{Endpoints: store.Client.Gateways(), ClusterID: store.Client.ClusterID()})
	_, err := pinned.ExportLines(t.Context(), &exported, after)
	require.NoError(t, err)
	return exported.String()
}

// getMetricSum adds the samples whose line matches pattern.
func (n *restartableNode) getMetricSum(pattern string) (sum float64) {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodGet, "http://"+n.running.Info().HTTPAddress+"/metrics", nil)
	require.NoError(n.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(n.t, err)
	require.NoError(n.t, response.Body.Close())
	for _, match := range regexp.MustCompile(`(?m)^tagstore_.*`+pattern+`.* (\S+)$`).FindAllSubmatch(body, -1) {
		var value float64
		_, err := fmt.Sscan(string(match[1]), &value)
		require.NoError(n.t, err)
		sum += value
	}
	return sum
}

// recordWrittenTotal returns the number of events that the next import sends to the store.
func recordWrittenTotal(store *Store) *uint64 {
	total := new(uint64)
	store.OnProgress = func(_, totalCount uint64) { *total = max(*total, totalCount) }
	return total
}

var (
	keepPositions = ImportOptions{KeepsPositions: true, AllowsPartial: true}
	onlineImport  = ImportOptions{IsOnline: true}
)

const (
	timedLine = `{"type":"Sold","idempotencyKey":"key-%[1]d","position":%[1]d,"timestamp":"2024-01-01T12:00:00Z"}`
	keyedLine = `{"type":"Sold","idempotencyKey":"key-%d"}`
)

func TestImportRefusesACheckpointThatItWouldShift(t *testing.T) {
	source := startStore(t)
	appendShowEvents(t, source, 10)
	checkpoint := dcb.Event{Type: projection.CheckpointType, Tags: []string{"tagstore.projection:points"}, Data: []byte(`{"position":10}`)}
	_, err := source.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "PointsEarned"}, checkpoint}})
	require.NoError(t, err)
	exported, shifted, empty := exportText(t, source, 0), startStore(t), startStore(t)
	const expected = "line 11: the append has a projection's checkpoint"
	appendShowEvents(t, shifted, 5)
	requireRefusedImport(t, shifted, exported, ImportOptions{}, expected)
	requireRefusedImport(t, empty, exported, onlineImport, expected)
	requireRefusedImport(t, empty, exportText(t, source, 10), ImportOptions{}, "line 1: the append has a projection's checkpoint")
	appendShowEvents(t, shifted, 5)
	requireRefusedImport(t, shifted, exportText(t, source, 10), ImportOptions{}, "line 1: the append has a projection's checkpoint")

	requireImport(t, empty, exported, ImportOptions{}, Summary{EventCount: 12, Position: 12})
	requireImport(t, empty, exported, onlineImport, Summary{SkippedCount: 12, Position: 12})
}

// A client's append between the validation and the exclusive write shifts the positions too.
func TestImportChecksTheStoreAgainIfItHasGrown(t *testing.T) {
	store := startStore(t)
	appendShowEvents(t, store, 1)
	const line = `{"type":"` + projection.CheckpointType + `","idempotencyKey":"k","position":2,"data":{"position":1}}`
	progressCount := 0
	store.OnProgress = func(uint64, uint64) {
		// The first report is of the file's validation, and the second of the check of the store.
		if progressCount++; progressCount == 2 {
			appendShowEvents(t, store, 1)
		}
	}
	_, err := importText(t, store, line, ImportOptions{})
	require.ErrorContains(t, err, "checkpoint")
	require.Len(t, readEvents(t, store.Client), 2)
}

func TestUnfinishedImportResumesOnlyWithTheSameFile(t *testing.T) {
	store, lines := startStore(t), formatLines(timedLine, 1, interruptibleCount)
	_, err := store.ImportLines(cancelAtProgress(t, store, 1), strings.NewReader(lines), keepPositions)
	require.ErrorIs(t, err, context.Canceled)
	for _, other := range []string{strings.ReplaceAll(lines, "T12:", "T10:"), strings.ReplaceAll(lines, `"position"`, `"result":1,"position"`)} {
		_, err = importText(t, store, other, keepPositions)
		require.ErrorContains(t, err, "unfinished restore or import of other data")
	}

	state, err := store.GetRestoreState(t.Context())
	require.NoError(t, err)
	total := recordWrittenTotal(store)
	summary, err := importText(t, store, lines, keepPositions)
	require.NoError(t, err)
	require.EqualValues(t, interruptibleCount, summary.Position)
	require.LessOrEqual(t, *total, interruptibleCount-state.Head, "the stored lines are not sent again")
}

func TestImportWithPositionsComparesTheStoredEvents(t *testing.T) {
	store := startStore(t)
	requireImport(t, store, formatLines(timedLine, 1, 5), keepPositions, Summary{EventCount: 5, Position: 5})
	longer := formatLines(timedLine, 1, 10)
	requireRefusedImport(t, store, strings.ReplaceAll(longer, "T12:", "T10:"), keepPositions, "line 1: position 1 holds another event")
	requireRefusedImport(t, store, strings.ReplaceAll(formatLines(timedLine, 6, 10), "T12:", "T10:"), keepPositions, "precedes")
	requireRefusedImport(t, store, formatLines(timedLine, 7, 10), keepPositions, "the store ends at position 5")
	appendShowEvents(t, store, 1)
	requireRefusedImport(t, store, longer, keepPositions, "line 6: position 6 holds another event")
}

func TestEqualEventsImportAtLaterPositions(t *testing.T) {
	const line = `{"type":"GateOpened","position":%d,"timestamp":"2024-01-01T12:00:00Z"}`
	store := startStore(t)
	requireImport(t, store, formatLines(line, 1, 5), keepPositions, Summary{EventCount: 5, Position: 5})
	requireImport(t, store, formatLines(line, 6, 10), keepPositions, Summary{EventCount: 5, Position: 10})
	requireImport(t, store, formatLines(line, 1, 12), keepPositions, Summary{EventCount: 2, SkippedCount: 10, Position: 12})
	requireImport(t, store, formatLines(line, 6, 10), ImportOptions{}, Summary{SkippedCount: 5, Position: 12})
}

func TestImportChecksTheStoreDuringAnotherUnfinishedWrite(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	requireImport(t, source, formatLines(timedLine, 1, 5), keepPositions, Summary{EventCount: 5, Position: 5})
	writeTestBackup(t, source, path)
	restoreTestBackup(t, target, path, RestoreOptions{})
	restoreTestBackup(t, target, path, RestoreOptions{StaysOffline: true})
	requireRefusedImport(t, target, strings.ReplaceAll(formatLines(timedLine, 6, 10), "T12:", "T10:"), keepPositions, "precedes")
	requireRefusedImport(t, target, `{"type":"New"}`+"\n"+`{"type":"Other","idempotencyKey":"key-1"}`, ImportOptions{}, "line 2: idempotency_key_reused")
}

func TestImportSendsOnlyTheMissingAppends(t *testing.T) {
	const lineCount = 400
	target, evenLines := startRestartableNode(t), ""
	for number := 2; number <= lineCount; number += 2 {
		evenLines += formatLines(keyedLine, number, number)
	}
	requireImport(t, target.Store, evenLines, ImportOptions{}, Summary{EventCount: lineCount / 2, Position: lineCount / 2})
	// The last lines repeat keys of the file itself, between new ones.
	lines := formatLines(keyedLine, 1, lineCount) + formatLines(keyedLine, 1, 1) + formatLines(keyedLine, 0, 0) + formatLines(keyedLine, 3, 3)
	total := recordWrittenTotal(target.Store)
	requireImport(t, target.Store, lines, ImportOptions{}, Summary{EventCount: lineCount/2 + 1, SkippedCount: lineCount/2 + 2, Position: lineCount + 1})
	require.EqualValues(t, lineCount/2+1, *total)
	require.Zero(t, target.getMetricSum(string(dcb.CodeLimitExceeded)))

	_, err := target.Client.Append(t.Context(), dcb.AppendRequest{
		Events: []dcb.Event{{Type: "Sold"}}, Limits: []dcb.Limit{{Item: dcb.QueryItem{Types: []string{"Sold"}}, MaxCount: new(uint64(1))}},
	})
	require.Equal(t, dcb.CodeLimitExceeded, dcb.GetCode(err))
	require.Positive(t, target.getMetricSum(string(dcb.CodeLimitExceeded)), "the metric counts a real refusal")
}

func TestChangedFileWithoutKeysIsNotImportedTwice(t *testing.T) {
	const line = `{"type":"Sold","data":%d}`
	store, original := startStore(t), formatLines(line, 1, 3)+formatLines(line, 3, 3)
	requireImport(t, store, original, ImportOptions{}, Summary{EventCount: 4, Position: 4})
	grown := original + formatLines(line, 3, 4)
	requireRefusedImport(t, store, grown, ImportOptions{}, "line 1: an import of another file")
	requireRefusedImport(t, store, formatLines(line, 0, 0)+formatLines(line, 2, 3), onlineImport, "line 2: an import of another file")
	requireRefusedImport(t, store, formatLines(line, 2, 2), ImportOptions{}, "line 1: an import of another file")
	requireImport(t, store, formatLines(line, 8, 9), ImportOptions{}, Summary{EventCount: 2, Position: 6})

	requireImport(t, store, grown, ImportOptions{EqualEvents: SkipEqualEvents}, Summary{EventCount: 2, SkippedCount: 4, Position: 8})
	appendEqual := ImportOptions{EqualEvents: AppendEqualEvents}
	requireImport(t, store, formatLines(line, 1, 2), appendEqual, Summary{EventCount: 2, Position: 10})
	for _, options := range []ImportOptions{{}, appendEqual} {
		requireImport(t, store, formatLines(line, 1, 2), options, Summary{SkippedCount: 2, Position: 10})
		requireImport(t, store, original, options, Summary{SkippedCount: 4, Position: 10})
	}
}

func TestFileThatAnEarlierReleaseImportedAddsNothing(t *testing.T) {
	store, events := startStore(t), []dcb.Event{{Type: "Sold"}}
	digest := sha256.Sum256(protocol.EncodeRecord("", events))
	_, err := store.Client.Append(t.Context(), dcb.AppendRequest{IdempotencyKey: fmt.Sprintf("import:%x:1", digest[:16]), Events: events})
	require.NoError(t, err)
	requireImport(t, store, `{"type":"Sold","position":7,"timestamp":"2024-01-01T12:00:00Z"}`, ImportOptions{}, Summary{SkippedCount: 1, Position: 1})
}
