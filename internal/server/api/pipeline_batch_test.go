package api_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// batchingLane is an apitest.Lane that also takes batches.
type batchingLane struct {
	*apitest.Lane
	store        *apitest.Store
	batchedCount atomic.Int64
	// submissions, if set, receives the keys of all appends and the tags of all lock releases.
	submissions chan string
}

func (l *batchingLane) recordSubmission(name string) {
	if l.submissions != nil {
		l.submissions <- name
	}
}

func (l *batchingLane) SubmitAppends(calls []backend.AppendCall) {
	for _, call := range calls {
		l.recordSubmission(call.Request.IdempotencyKey)
	}
	l.Lane.SubmitAppends(calls)
}

func (l *batchingLane) SubmitLocks(calls []backend.LockCall) {
	for _, call := range calls {
		if call.Release != nil {
			l.recordSubmission(call.Release.Name.Tag)
		}
	}
	l.Lane.SubmitLocks(calls)
}

type testBatch struct {
	lane     *batchingLane
	sink     backend.ResultSink
	requests []*dcb.AppendRequest
	calls    []backend.BatchedCall
}

func (l *batchingLane) OpenBatch(source backend.BatchSource) backend.Batch {
	return &testBatch{lane: l, sink: source.Sink}
}

func (b *testBatch) AddAppend(request *dcb.AppendRequest, call backend.BatchedCall) {
	var message tagstorev1.AppendRequest
	encoded, _ := tagstorev1.FromAppendRequest(request).MarshalVT()
	_ = message.UnmarshalVT(bytes.Clone(encoded))
	copied, _ := message.ToDCB()
	b.requests, b.calls = append(b.requests, copied), append(b.calls, call)
}

func (b *testBatch) Submit(startTime time.Time, _ time.Duration, _ bool) {
	b.lane.batchedCount.Add(int64(len(b.calls)))
	for index, request := range b.requests {
		result := backend.BatchedResult{Label: b.calls[index].Label, StartTime: startTime}
		b.lane.recordSubmission(request.IdempotencyKey)
		var err error
		if len(request.Events) > 0 {
			result.Result, err = b.lane.store.Append(request)
		} else {
			var check dcb.CheckResult
			if check, err = b.lane.store.Check(&dcb.CheckRequest{Condition: request.Condition, IdempotencyKey: request.IdempotencyKey}); check.Key.Committed {
				result.Key = &check.Key
			}
			result.Result.LastPosition = check.Position
		}
		if err != nil {
			result.Err = dcb.ConvertError(err)
		}
		b.sink.AcceptResults([]backend.BatchedResult{result})
	}
}

// runPipeline sends each of messages when the previous one is answered, and returns the results in order of their IDs.
func runPipeline(t *testing.T, lane backend.Backend, messages [][]*tagstorev1.PipelineCall) (results []*tagstorev1.PipelineResult) {
	stream, err := tagstorev1.NewEventStoreClient(dialLane(t, lane)).Pipeline(t.Context())
	require.NoError(t, err)
	for _, calls := range messages {
		require.NoError(t, stream.Send(&tagstorev1.PipelineRequest{Calls: calls, ClockMs: 1000}))
		for expectedCount := len(results) + len(calls); len(results) < expectedCount; {
			response, err := stream.Recv()
			require.NoError(t, err)
			results = append(results, response.Results...)
		}
	}
	slices.SortFunc(results, func(a, b *tagstorev1.PipelineResult) int { return int(a.Id) - int(b.Id) })
	return results
}

func TestBatchedCallsGetTheResultsOfSingleOnes(t *testing.T) {
	newAppend := func(key string, eventCount int) *dcb.AppendRequest {
		request := apitest.NewAppend(eventCount, "tag")
		request.IdempotencyKey = key
		return request
	}
	condition := &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"tag"}}}}}
	conflicting, withMissed, withMetadata := newAppend("b", 1), newAppend("c", 1), newAppend("d", 1)
	conflicting.Condition, withMissed.Condition, withMissed.ReturnMissedEvents = condition, condition, true
	withMetadata.Events[0].Metadata = map[string]string{"name": "value"}
	var messages [][]*tagstorev1.PipelineCall
	// Five appends and three checks are batched, and so are all calls of the last message.
	for _, request := range []*dcb.AppendRequest{newAppend("a", 2), newAppend("a", 2), newAppend("a", 1), conflicting, withMetadata, newAppend("e", 0), newAppend("\x00"+string(make([]byte, 300)), 1)} {
		messages = append(messages, []*tagstorev1.PipelineCall{{Append: tagstorev1.FromAppendRequest(request)}})
	}
	messages = append(messages, []*tagstorev1.PipelineCall{
		{Append: tagstorev1.FromAppendRequest(withMissed)}, {Append: tagstorev1.FromAppendRequest(newAppend("late", 1)), DeadlineMs: 999},
		{Check: &tagstorev1.CheckRequest{IdempotencyKey: "a"}}, {Check: &tagstorev1.CheckRequest{IdempotencyKey: "unused"}, DeadlineMs: 1 << 30},
		{Check: &tagstorev1.CheckRequest{Condition: tagstorev1.FromAppendRequest(conflicting).Condition}},
	}, nil)
	const manyCount = 2000
	for index := range manyCount {
		messages[len(messages)-1] = append(messages[len(messages)-1], &tagstorev1.PipelineCall{Append: tagstorev1.FromAppendRequest(newAppend(fmt.Sprint(index), 1))})
	}
	for index, call := range slices.Concat(messages...) {
		call.Id = uint64(index)
	}
	store := new(apitest.Store)
	lane := &batchingLane{Lane: store.NewLane(), store: store}
	expected, actual := runPipeline(t, new(apitest.Store).NewLane(), messages), runPipeline(t, lane, messages)
	for index := range expected {
		for _, result := range []*tagstorev1.PipelineResult{expected[index], actual[index]} {
			for _, event := range result.GetError().GetMissed().GetEvents() {
				event.TimestampUnixNanos = 0
			}
		}
		require.True(t, proto.Equal(expected[index], actual[index]), "expected %v, got %v", expected[index], actual[index])
	}
	require.EqualValues(t, 8+manyCount, lane.batchedCount.Load())
}

func TestBatchedChainMembersKeepTheirOrderWithOtherMembersAndReleases(t *testing.T) {
	newMember := func(index uint64, isBatched bool) *tagstorev1.PipelineCall {
		request := apitest.NewAppend(1, "tag")
		request.IdempotencyKey, request.ReturnMissedEvents = fmt.Sprint(index), !isBatched
		request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"other"}}}}, Chain: &dcb.ChainLink{ID: 1, Index: index}}
		return &tagstorev1.PipelineCall{Id: index, Append: tagstorev1.FromAppendRequest(request)}
	}
	newRelease := func(tag string) *tagstorev1.PipelineCall {
		return &tagstorev1.PipelineCall{ReleaseLock: tagstorev1.FromLockRelease(&dcb.LockRelease{ChainID: 1, Name: dcb.LockName{Tag: tag}})}
	}
	store := new(apitest.Store)
	lane := &batchingLane{Lane: store.NewLane(), store: store, submissions: make(chan string, 8)}
	stream, err := tagstorev1.NewEventStoreClient(dialLane(t, lane)).Pipeline(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{
		{Id: 9, AcquireLock: tagstorev1.FromLockRequest(&dcb.LockRequest{ChainID: 1, Name: dcb.LockName{Tag: "early"}})},
		newRelease("early"), newMember(1, true), newMember(2, false), newMember(3, true), newRelease("late"),
	}}))
	for _, expected := range []string{"early", "1", "2", "3", "late"} {
		require.Equal(t, expected, <-lane.submissions)
	}
	require.EqualValues(t, 2, lane.batchedCount.Load())
}
