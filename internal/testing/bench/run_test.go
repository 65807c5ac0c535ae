package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/check"
	"github.com/wildgate/tagstore/internal/testing/bench/load"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// memoryStore implements plain conditions on a slice.
type memoryStore struct {
	// forgetsHistory makes reads and conditions see an empty log.
	forgetsHistory bool
	mutex          sync.Mutex
	events         []dcb.SequencedEvent
}

func (s *memoryStore) findEvents(query dcb.Query, after uint64) (matches []dcb.SequencedEvent) {
	for _, event := range s.events[after:] {
		if !s.forgetsHistory && query.Matches(&event.Event) {
			matches = append(matches, event)
		}
	}
	return matches
}

func (s *memoryStore) Append(ctx context.Context, request dcb.AppendRequest) (dcb.AppendResult, error) {
	return load.AwaitAppend(ctx, s, &request)
}

func (s *memoryStore) AppendAsync(_ context.Context, request *dcb.AppendRequest, done func(dcb.AppendResult, error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if matches := s.findEvents(request.Condition.FailIfEventsMatch, request.Condition.After); len(matches) > 0 {
		go done(dcb.AppendResult{}, &dcb.Error{Code: dcb.CodeConflict, Position: matches[0].Position})
		return
	}
	event := dcb.SequencedEvent{Event: request.Events[0], Position: uint64(len(s.events) + 1), Timestamp: time.Now()}
	s.events = append(s.events, event)
	go done(dcb.AppendResult{FirstPosition: event.Position}, nil)
}

func (s *memoryStore) ReadPageAsync(_ context.Context, request *dcb.ReadRequest, done func(dcb.ReadPage, error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	page := dcb.ReadPage{Events: s.findEvents(request.Query, slices.Min(request.ItemAfter)), Position: uint64(len(s.events))}
	time.AfterFunc(200*time.Microsecond, func() { done(page, nil) })
}

func (s *memoryStore) getEvents() []dcb.SequencedEvent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.events
}

func (s *memoryStore) newBenchmark(name workload.Name, runNumber uint64) Benchmark {
	plan := workload.NewPlan(workload.Parameters{
		Workload: name, Style: workload.StyleNaive, RunID: workload.NewRunID(runNumber),
		Rate: 1000, Duration: 500 * time.Millisecond, ProcessCount: 3, Seats: 50, Buyers: 1000,
	})
	return Benchmark{Plan: plan, Generator: NewInProcessGenerator(plan, s), Progress: io.Discard, Target: Target{
		GetHead: func(context.Context) (uint64, error) { return uint64(len(s.getEvents())), nil },
		ReadRange: func(_ context.Context, after, last uint64) ([]dcb.SequencedEvent, error) {
			return s.getEvents()[after:last], nil
		},
	}}
}

func requireCleanRun(t *testing.T, benchmark Benchmark) *Report {
	t.Helper()
	report, err := benchmark.Run(t.Context())
	require.NoError(t, err)
	require.NoError(t, report.GetFailure(), report.Examples)
	require.Positive(t, report.CommitCount)
	require.Zero(t, report.UnansweredCount)
	return report
}

func TestOnSaleSellsOutAlsoOnAStoreWithData(t *testing.T) {
	store := new(memoryStore)
	for runNumber := range uint64(2) {
		var text bytes.Buffer
		require.NoError(t, requireCleanRun(t, store.newBenchmark(workload.OnSale, runNumber)).WriteText(&text))
		require.Contains(t, text.String(), "sold out exactly: 50 of 50 seats")
	}
}

func TestReportsHaveTheDocumentedFields(t *testing.T) {
	for name, fields := range map[workload.Name][]string{
		workload.OnSale: {"purchasesPerSecond", "hotPurchasesPerSecond", "withinLatencyLimits", "violationCount", "series"},
		workload.Storm:  {"attemptsPerSecond", "commitsPerSecond", "loneWriterCommitsPerSecond", "bystanderP99Ratio", "violationCount"},
		workload.Unique: {"commitsPerSecond", "violationCount"},
	} {
		text, err := json.Marshal(requireCleanRun(t, new(memoryStore).newBenchmark(name, 1)))
		require.NoError(t, err)
		var object map[string]any
		require.NoError(t, json.Unmarshal(text, &object))
		for _, field := range fields {
			require.NotNil(t, object[field], "%s: %s", name, field)
		}
	}
}

func TestFaultyStoreVoidsTheRun(t *testing.T) {
	for name, expected := range map[workload.Name]check.Rule{workload.OnSale: check.OversoldShow, workload.Storm: check.ViolatedCondition} {
		report, err := (&memoryStore{forgetsHistory: true}).newBenchmark(name, 1).Run(t.Context())
		require.NoError(t, err)
		require.Contains(t, report.ByRule, expected)
		require.ErrorContains(t, report.GetFailure(), "void")
	}
}

func TestFollowerGapVoidsTheRun(t *testing.T) {
	benchmark := new(memoryStore).newBenchmark(workload.OnSale, 1)
	benchmark.Plan.FollowerCount = 1
	benchmark.Target.FollowLog = func(_ context.Context, _ dcb.SubscribeRequest, deliver func(dcb.Update) error) error {
		return deliver(dcb.Update{Events: []dcb.SequencedEvent{{Position: 2, Timestamp: time.Now()}}, Position: 1_000_000})
	}
	report, err := benchmark.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[check.Rule]uint64{check.PositionGap: uint64(report.CommitCount - 1)}, report.ByRule)
	require.False(t, report.WithinLatencyLimits)
}

func TestLostWorkersLeaveTheirArrivalsUnanswered(t *testing.T) {
	benchmark := new(memoryStore).newBenchmark(workload.OnSale, 1)
	expectedCount := requireCleanRun(t, benchmark).ArrivalCount
	benchmark.Generator = func(context.Context, record.Sink, func() time.Time) error { return nil }
	report, err := benchmark.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedCount, report.UnansweredCount)
	require.False(t, report.WithinLatencyLimits)
	require.ErrorContains(t, report.GetFailure(), "3 workers")
}

func TestRecordsMergeFromFiles(t *testing.T) {
	store := new(memoryStore)
	benchmark := store.newBenchmark(workload.OnSale, 1)
	benchmark.StartAt = time.Now()
	var records bytes.Buffer
	require.NoError(t, benchmark.RunShare(t.Context(), WholeRun, &records))
	path := filepath.Join(t.TempDir(), "records")
	require.NoError(t, os.WriteFile(path, records.Bytes(), 0o600))

	benchmark.Generator = NewFileGenerator([]string{path})
	require.True(t, requireCleanRun(t, benchmark).SoldOut)

	otherRun := store.newBenchmark(workload.OnSale, 2)
	otherRun.Generator = benchmark.Generator
	_, err := otherRun.Run(t.Context())
	require.ErrorContains(t, err, "records have parameters")

	benchmark.Generator = NewFileGenerator([]string{path, path})
	_, err = benchmark.Run(t.Context())
	require.ErrorContains(t, err, "reported twice")
}

func TestRecordsMergeOverTCP(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	connection, err := DialMerger(t.Context(), listener.Addr().String(), time.Now().Add(time.Minute))
	require.NoError(t, err)
	share := new(memoryStore).newBenchmark(workload.OnSale, 1)
	share.StartAt = time.Now()
	var group errgroup.Group
	group.Go(func() error {
		return errors.Join(share.RunShare(t.Context(), WholeRun, connection), connection.Close())
	})
	merger := share
	merger.Target.ReadRange = func(context.Context, uint64, uint64) ([]dcb.SequencedEvent, error) {
		return nil, errors.New("the merging process read a range that the share had sent")
	}
	merger.Generator = NewListenerGenerator(share.Plan, listener)
	require.True(t, requireCleanRun(t, merger).SoldOut)
	require.NoError(t, group.Wait())
}

func TestConsecutiveMissedWindowsAreJoined(t *testing.T) {
	require.Equal(t, "0-2, 17", formatStartSeconds([]measure.Window{{}, {StartSecond: 1}, {StartSecond: 2}, {StartSecond: 17}}))
}

// BenchmarkMergeRecords measures the path of a record through one stream into the merging process.
func BenchmarkMergeRecords(b *testing.B) {
	const recordCount = 4096
	message := &record.Message{Records: slices.Repeat([]record.Record{{
		Position: 1 << 27, Sequence: 1 << 22, Arrival: 1 << 24, Latency: 1 << 15, Attempts: 1, Worker: 1, Kind: workload.KindUnique, Outcome: workload.Committed,
	}}, recordCount)}
	records := newCollector(new(memoryStore).newBenchmark(workload.Unique, 1).Plan, 0)
	reader, writer := io.Pipe()
	defer writer.Close()
	go func() { reader.CloseWithError(record.ReadStream(reader, records.addMessage)) }()
	sink := record.NewStreamSink(writer)
	for b.Loop() {
		require.NoError(b, sink(message))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*recordCount), "ns/record")
}
