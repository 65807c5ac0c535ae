package backup

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/node"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/race"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

var longestNamespace = strings.Repeat("n", dcb.MaxNamespaceBytes)

// startNamespacedStore returns an administrator, and a client with the longest namespace.
func startNamespacedStore(t *testing.T) (*Store, *client.Client) {
	config := node.NewStandaloneConfig(t.TempDir())
	config.Logger = slog.New(slog.DiscardHandler)
	config.TokensFile = filepath.Join(t.TempDir(), "tokens.yaml")
	require.NoError(t, os.WriteFile(config.TokensFile, fmt.Appendf(nil, `[{name: operator, rights: admin, secret: %s},
		{name: team, rights: "read,append", namespace: %s, secret: the-secret-of-the-team}]`, operatorSecret, longestNamespace), 0o600))
	started, err := node.StartStandalone(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Stop()) })
	endpoints := []string{started.Info().GRPCAddress}
	return connectStore(t, client.Config{Endpoints: endpoints, Token: operatorSecret}), connectStore(t, client.Config{Endpoints: endpoints, Token: "the-secret-of-the-team"}).Client
}

const operatorSecret = "the-secret-of-the-operator"

func listAppends(t *testing.T, store *Store) (appends []*storedAppend) {
	state, err := store.GetRestoreState(t.Context())
	require.NoError(t, err)
	require.NoError(t, store.readAppends(t.Context(), 0, state.Head, func(page []*storedAppend) error {
		appends = append(appends, page...)
		return nil
	}))
	return appends
}

// subscribeThrough returns the events of a subscription, once it has reached head.
func subscribeThrough(t *testing.T, store *Store, head uint64) (events []dcb.SequencedEvent) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*retryTimeout)
	defer cancel()
	for update, err := range store.Client.Subscribe(ctx, dcb.SubscribeRequest{}) {
		require.NoError(t, err)
		if events = append(events, update.Events...); update.Position >= head {
			break
		}
	}
	return events
}

// requireEveryCopy passes the appends of source through each step that reads or copies them.
func requireEveryCopy(t *testing.T, source *Store) {
	expected := listAppends(t, source)
	head := expected[len(expected)-1].GetLastPosition()
	requireSameAppends := func(t *testing.T, target *Store) {
		require.True(t, slices.EqualFunc(expected, listAppends(t, target), func(a, b *storedAppend) bool { return proto.Equal(a, b) }))
	}
	for name, runStep := range map[string]func(*testing.T){
		"Read":      func(t *testing.T) { require.EqualValues(t, head, len(readEvents(t, source.Client))) },
		"Subscribe": func(t *testing.T) { require.EqualValues(t, head, len(subscribeThrough(t, source, head))) },
		"Restore": func(t *testing.T) {
			target, path := startStore(t), t.TempDir()
			writeTestBackup(t, &Store{Client: source.Client}, path)
			_, err := VerifyDirectory(t.Context(), path, target.reportProgress)
			require.NoError(t, err)
			_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
			require.NoError(t, err)
			requireSameAppends(t, target)
		},
		"Import": func(t *testing.T) {
			var lines bytes.Buffer
			_, err := (&Store{Client: source.Client}).ExportLines(t.Context(), &lines, 0)
			require.NoError(t, err)
			target := startStore(t)
			_, err = target.ImportLines(t.Context(), bytes.NewReader(lines.Bytes()), ImportOptions{KeepsPositions: true})
			require.NoError(t, err)
			requireSameAppends(t, target)
			summary, err := (&Store{Client: source.Client}).ImportLines(t.Context(), bytes.NewReader(lines.Bytes()), ImportOptions{})
			require.NoError(t, err)
			require.Equal(t, Summary{SkippedCount: head, Position: head}, summary)
		},
		"Standby": func(t *testing.T) {
			target := startStore(t)
			_, err := standby.Start(t.Context(), client.Config{Endpoints: target.Client.Gateways()}, protocol.SourceLink{Endpoints: source.Client.Gateways(), Token: operatorSecret})
			require.NoError(t, err)
			require.Eventually(t, func() bool {
				state, err := target.GetRestoreState(t.Context())
				return err == nil && state.Head == head
			}, 5*retryTimeout, retryDelay)
			requireSameAppends(t, target)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStep(t)
		})
	}
}

// formatName returns a name of byteCount bytes. JSON needs six bytes for each of its padding.
func formatName(prefix string, number, byteCount int) string {
	name := fmt.Sprint(prefix, number)
	return name + strings.Repeat("\x01", byteCount-len(name))
}

// newFullAppend returns events with exactly dcb.MaxAppendTotalBytes. The last is a checkpoint.
func newFullAppend() []dcb.Event {
	events := slices.Repeat([]dcb.Event{{Type: "T", Data: bytes.Repeat([]byte{0xff}, dcb.MaxEventDataBytes)}}, dcb.MaxAppendBytes/dcb.MaxEventDataBytes)
	checkpoint := dcb.Event{Type: dcb.CheckpointType, Tags: []string{"tagstore.projection:points"}}
	for remainingBytes := dcb.MaxAppendTotalBytes - dcb.MaxAppendBytes - len(events) - checkpoint.GetSize(); remainingBytes > 0; remainingBytes -= dcb.MaxMetadataBytes {
		events = append(events, dcb.Event{Type: "T", Metadata: map[string]string{"k": strings.Repeat("v", min(remainingBytes, dcb.MaxMetadataBytes)-2)}})
	}
	return append(events, checkpoint)
}

func TestNamespacePrefixesCountTowardTheAppendLimit(t *testing.T) {
	operator, team := startNamespacedStore(t)
	_, err := team.Append(t.Context(), dcb.AppendRequest{Events: newFullAppend()})
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err))
	require.ErrorContains(t, err, "namespace")
	require.Empty(t, readEvents(t, operator.Client))
}

// listAppendsAtLimits returns, for each limit of package dcb on what is stored, an append that reaches it.
func listAppendsAtLimits() map[string]dcb.AppendRequest {
	wide := dcb.Event{Type: formatName("type", 0, dcb.MaxNameBytes), Data: bytes.Repeat([]byte{0xff}, dcb.MaxEventDataBytes), Quantity: new(int64(math.MinInt64)), Metadata: map[string]string{}}
	for number := range dcb.MaxEventTags {
		wide.Tags = append(wide.Tags, formatName("tag", number, dcb.MaxNameBytes))
	}
	for number := range dcb.MaxMetadataEntries {
		wide.Metadata[formatName("key", number, dcb.MaxNameBytes)] = "\x01"
	}
	receipt := dcb.Receipt{Result: bytes.Repeat([]byte{0xff}, dcb.MaxResultBytes), CommandHash: math.MaxUint64}
	wideAppend := dcb.AppendRequest{IdempotencyKey: formatName("key", 0, dcb.MaxNameBytes), Events: []dcb.Event{wide}, Receipt: receipt}
	fullAppend := dcb.AppendRequest{IdempotencyKey: "full", Events: newFullAppend(), Receipt: receipt}
	return map[string]dcb.AppendRequest{
		"MaxEventDataBytes": wideAppend, "MaxEventTags": wideAppend, "MaxNameBytes": wideAppend, "MaxResultBytes": wideAppend,
		"MaxMetadataEntries": wideAppend, "MaxMetadataBytes": wideAppend, "MaxAppendBytes": fullAppend, "MaxAppendTotalBytes": fullAppend,
		"MaxAppendEvents": {IdempotencyKey: "long", Events: slices.Repeat([]dcb.Event{{Type: "T", Quantity: new(int64(math.MaxInt64))}}, dcb.MaxAppendEvents)},
	}
}

func TestEveryLimitHasAnAppendThatReachesIt(t *testing.T) {
	source, err := os.ReadFile("../../dcb/limits.go")
	require.NoError(t, err)
	// TestEveryCopyTakesAppendsAtTheLimits has the namespace. The others bound nothing that is stored.
	expected := slices.AppendSeq([]string{"MaxNamespaceBytes", "MaxQueryItems", "MaxItemTypes", "MaxQueryBytes", "MaxChainDistance"}, maps.Keys(listAppendsAtLimits()))
	var declared []string
	for line := range strings.Lines(string(source)) {
		if strings.HasPrefix(line, "\tMax") {
			declared = append(declared, strings.Fields(line)[0])
		}
	}
	require.ElementsMatch(t, expected, declared)
}

func TestEveryCopyTakesAppendsAtTheLimits(t *testing.T) {
	source, team := startNamespacedStore(t)
	requests := slices.Collect(maps.Values(listAppendsAtLimits()))
	// Decoders allow 10,000 levels, and a line or a response adds some.
	for _, depth := range []int{9000, 9994, 9995, 9999, 10_000, 10_001} {
		nested := []byte(strings.Repeat("[", depth) + strings.Repeat("]", depth))
		requests = append(requests, dcb.AppendRequest{Events: []dcb.Event{{Type: "T", Data: nested}}, Receipt: dcb.Receipt{Result: nested}})
	}
	for _, text := range append(sampleData, `"\ud800"`, "\ufeff1", "1\u0085", "\"\u2028\"", `{"tags":[null]}`, "1e999") {
		event := dcb.Event{Type: "null", Tags: []string{"\x00", "\ufeff", "\n", "\n"}, Data: []byte(text), Metadata: map[string]string{"metadata": "null", "\x00": "\ufffd"}}
		requests = append(requests, dcb.AppendRequest{Events: []dcb.Event{event}, Receipt: dcb.Receipt{Result: []byte(text)}})
	}
	for _, request := range requests {
		_, err := source.Client.Append(t.Context(), request)
		require.NoError(t, err)
	}
	name := formatName("tagstore.", 0, dcb.MaxNameBytes-len(dcb.NamespaceMarker+longestNamespace+"/"))
	for _, key := range []string{name, ""} {
		_, err := team.Append(t.Context(), dcb.AppendRequest{IdempotencyKey: key, Events: []dcb.Event{{Type: dcb.CheckpointType, Tags: []string{name}}}})
		require.NoError(t, err)
	}
	// The tombstone of an event at the limits is one too.
	erased := listAppendsAtLimits()["MaxEventTags"]
	erased.IdempotencyKey, erased.Events[0].Tags[0] = "erased", "person:1"
	_, err := source.Client.Append(t.Context(), erased)
	require.NoError(t, err)
	eraseTag(t, source, "person:1")
	requireEveryCopy(t, source)
}

// The sixth release added the prefixes of a namespace after its validation.
func TestEveryCopyTakesAnOversizedAppendOfTheSixthRelease(t *testing.T) {
	event := dcb.Event{Type: dcb.CheckpointType, Metadata: map[string]string{}}
	for number := range dcb.MaxEventTags {
		event.Tags = append(event.Tags, fmt.Sprint("tagstore.", number))
	}
	// With these counts the encoding exceeds MaxMessageBytes. The race detector gets an append that only exceeds MaxAppendTotalBytes.
	eventCount, entryCount := dcb.MaxAppendEvents, 160
	if race.IsEnabled {
		eventCount, entryCount = 1024, 0
	}
	for number := range entryCount {
		event.Metadata[fmt.Sprintf("%02x", number)] = "v"
	}
	event.Data = make([]byte, min(dcb.MaxAppendTotalBytes/eventCount-event.GetSize(), dcb.MaxAppendBytes/eventCount))
	for index, tag := range event.Tags {
		event.Tags[index] = dcb.NamespaceMarker + longestNamespace + "/" + tag
	}
	source, _ := startNamespacedStore(t)
	oversized := &storedAppend{IdempotencyKey: "oversized", Events: tagstorev1.FromEvents(slices.Repeat([]dcb.Event{event}, eventCount))}
	require.True(t, race.IsEnabled || oversized.SizeVT() > tagstorev1.MaxMessageBytes)
	_, err := source.writeAppends(t.Context(), writeFence{}, uint64(eventCount), func(emit func(*storedAppend) error) error { return emit(oversized) })
	require.NoError(t, err)
	requireEveryCopy(t, source)
}

// A field that is added to one of these types must reach backups, exports and standbys, and the comparisons of an import.
func TestEveryStoredFieldIsCopied(t *testing.T) {
	listFields := func(structure reflect.Type) (names []string) {
		for _, field := range reflect.VisibleFields(structure) {
			if field.IsExported() {
				names = append(names, field.Name)
			}
		}
		return names
	}
	require.Equal(t, []string{"Type", "Tags", "Data", "Metadata", "Quantity", "Erased", "Ordinary"}, listFields(reflect.TypeFor[dcb.Event]()))
	require.Equal(t, []string{"Result", "CommandHash", "IsErased"}, listFields(reflect.TypeFor[dcb.Receipt]()))
	require.Equal(t, []string{"IdempotencyKey", "Events", "Position", "TimestampUnixMicros", "Result", "CommandHash"}, listFields(reflect.TypeFor[storedAppend]()))

	source, _ := startNamespacedStore(t)
	appendPerson(t, source, "person:1")
	eraseTag(t, source, "person:1")
	request := dcb.AppendRequest{IdempotencyKey: "key", Receipt: dcb.Receipt{Result: []byte("1"), CommandHash: 2}, Events: []dcb.Event{
		{Type: "First"}, {Type: "T", Tags: []string{"a"}, Data: []byte("3"), Metadata: map[string]string{"b": "c"}, Quantity: new(int64(4))},
	}}
	_, err := source.Client.Append(t.Context(), request)
	require.NoError(t, err)
	appends := listAppends(t, source)
	require.True(t, appends[0].Events[1].Erased)
	require.Equal(t, request, appends[2].ToDCB())
	requireEveryCopy(t, source)
}

func TestEveryCopyTakesTheEarliestAndTheLatestTimestamp(t *testing.T) {
	const line = `{"position":%d,"timestamp":%q,"idempotencyKey":"key-%[1]d","type":"T"}` + "\n"
	source, _ := startNamespacedStore(t)
	options, earliest := ImportOptions{KeepsPositions: true}, fmt.Sprintf(line, 1, "1970-01-01T00:00:00.000001Z")
	// An export would have this time with a year of five digits.
	requireRefusedImport(t, source, earliest+fmt.Sprintf(line, 2, "9999-12-31T23:59:59-01:00"), options, "line 2: timestamp is")
	requireImport(t, source, earliest+fmt.Sprintf(line, 2, "9999-12-31T23:59:59.999999Z"), options, Summary{EventCount: 2, Position: 2})
	_, err := source.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Later"}}})
	require.NoError(t, err)
	requireEveryCopy(t, source)
}
