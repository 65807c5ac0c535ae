package lane

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// testEpochInterval follows from two frames to other nodes.
	testEpochInterval = 4 * time.Millisecond
	testMaxEpochWait  = 5 * time.Millisecond
)

func newEpochHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.lane.config.FrameInterval, h.lane.config.MaxEpochWait = testEpochInterval/2, testMaxEpochWait
	return h
}

func (h *harness) runScheduledFlush() {
	h.env.Time = h.env.FlushAt
	h.flushLane()
}

func TestSingleCallerNeverWaitsForAnEpoch(t *testing.T) {
	h := newEpochHarness(t)
	for index := range uint64(3) {
		appended := h.submitAppend(newRequest("", "x"))
		require.Equal(t, 3, h.acknowledgePrepares("a", "b"))
		h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: initialHead + 1 + index})
		require.True(t, appended.isDone())
	}
}

func TestBusyLaneSendsOneBatchPerPeerAndEpoch(t *testing.T) {
	h := newEpochHarness(t)
	h.submitAppend(newRequest("", "first"))
	h.acknowledgePrepares("a", "b")
	require.Len(t, h.takeCommitBatch().Requests, 1, "a complete epoch commits before the next starts")
	for range 5 {
		h.submitAppend(newRequest("", "later"))
	}
	require.Empty(t, h.takePrepares())
	h.runScheduledFlush()
	require.Equal(t, testEpochInterval, h.env.Time)
	sent := h.takePrepares()
	require.Len(t, sent, 3)
	require.Len(t, h.decodeBlock(sent[1].Message.Block).Rows, 5)
}

func TestIncompleteEpochDelaysOtherAppendsOnlyForMaxEpochWait(t *testing.T) {
	h := newEpochHarness(t)
	h.submitAppend(newRequest("", "starts the first epoch"))
	h.takePrepares()
	h.submitAppend(newRequest("key whose lookup stays unanswered", "x"))
	h.submitAppend(newRequest("", "ready"))
	h.runScheduledFlush()
	require.Equal(t, testEpochInterval+testMaxEpochWait, h.env.Time)
	require.Equal(t, 6, h.acknowledgePrepares("a", "b"))
	require.Empty(t, h.takeCommitBatches())
	h.runScheduledFlush()
	require.Equal(t, 2*(testEpochInterval+testMaxEpochWait), h.env.Time)
	require.Len(t, h.takeCommitBatch().Requests, 1)
}

func TestReadyRowsOfALateEpochDoNotWaitForALongInterval(t *testing.T) {
	h := newEpochHarness(t)
	h.lane.config.FrameInterval = 2 * minHedgeDelays[checkClass]
	h.submitAppend(newRequest("", "starts the first epoch"))
	h.takePrepares()
	h.submitAppend(newRequest("key whose lookup stays unanswered", "x"))
	h.submitAppend(newRequest("", "ready"))
	h.runScheduledFlush()
	startedAt := h.env.Time
	h.acknowledgePrepares("a", "b")
	require.Empty(t, h.takeCommitBatches())
	h.runScheduledFlush()
	require.Equal(t, minHedgeDelays[checkClass], h.env.Time-startedAt)
	require.Len(t, h.takeCommitBatch().Requests, 1)
}

func TestLongIntervalFollowsTheCommitLatency(t *testing.T) {
	const fullInterval = 24 * time.Millisecond
	for latency, expected := range map[time.Duration]time.Duration{
		10 * time.Millisecond:  fullInterval * 3 / 5,
		40 * time.Millisecond:  16 * time.Millisecond,
		150 * time.Millisecond: fullInterval + testMaxEpochWait,
	} {
		t.Run(latency.String(), func(t *testing.T) {
			h := newEpochHarness(t)
			h.lane.config.FrameInterval = fullInterval / 2
			for index := range uint64(100) {
				h.submitAppend(newRequest("", "x"))
				h.acknowledgePrepares("a", "b")
				h.env.Time += latency
				h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: initialHead + 1 + index})
			}
			h.submitAppend(newRequest("", "stays unacknowledged"))
			require.Len(t, h.takePrepares(), 3)
			startedAt := h.env.Time
			h.submitAppend(newRequest("", "waits for the next epoch"))
			require.InDelta(t, expected, h.env.FlushAt-startedAt, float64(10*time.Microsecond))
		})
	}
}

func TestStagesAddUpToTheLatency(t *testing.T) {
	h := newEpochHarness(t)
	h.submitAppend(newRequest("", "starts the first epoch"))
	h.takePrepares()
	h.submitAppend(newRequest("key", "x"))
	h.runScheduledFlush()
	h.env.Time += time.Millisecond
	h.answerChecks(initialHead)
	h.env.Time += 2 * time.Millisecond
	h.acknowledgePrepares("a", "b")
	h.env.Time += 3 * time.Millisecond
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: initialHead + 1})
	expected := [stageCount]time.Duration{testEpochInterval + testMaxEpochWait, time.Millisecond, 2 * time.Millisecond, 0, 3 * time.Millisecond}
	for stage, histogram := range h.lane.Status().Stages {
		require.Equal(t, expected[stage], histogram.Sum, Stage(stage).String())
	}
}

func TestRowsOfAnExpiredLeaseAreStoredUnderTheNext(t *testing.T) {
	h := newEpochHarness(t)
	h.submitAppend(newRequest("key whose lookup stays unanswered", "x"))
	h.submitAppend(newRequest("", "waits for the second epoch"))
	h.takePrepares()
	h.deliverMessage("a", &protocol.LeaseExpired{Lease: firstLease})
	h.grantLease(firstLease + 1)
	h.runScheduledFlush()
	columns := h.decodeBlock(h.takePrepares()[0].Message.Block)
	require.EqualValues(t, firstLease+1, columns.Lease)
	require.Len(t, columns.Rows, 2)
}

func TestHomeAvoidsTheReplicasOfAHotTag(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def", "abd", "bce", "acf")
	homeCounts := make([]int, 5)
	for index := range protocol.PartitionID(30) {
		h.submitAppend(h.newRequestOn(1, 2+index%3))
		for _, sent := range h.takePrepares() {
			if sent.To.Node == "d" {
				homeCounts[h.decodeBlock(sent.Message.Block).Rows[0].Home]++
			}
		}
	}
	require.InDeltaSlice(t, []int{0, 0, 10, 10, 10}, homeCounts, 1)
}

func TestAcknowledgedKeyDoesNotCountForAMovedTagPartition(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	h.submitAppend(h.newRequestOn(1))
	prepares := h.takePrepares()
	for _, sent := range prepares {
		require.Equal(t, sent.To.Node >= "d", len(h.decodeBlock(sent.Message.Block).Events) > 0, "the replicas of the key store no events")
	}
	h.setReplicas("abc", "abc")
	for _, sent := range prepares[:3] {
		h.answerPrepare(sent, protocol.PrepareStored)
	}
	require.Empty(t, h.takeCommitBatches())
	h.advanceTime(prepareResendDelay + sweepInterval)
	require.Equal(t, 3, h.acknowledgePrepares("a", "b"))
	require.Len(t, h.takeCommitBatch().Requests, 1)
}

func TestHotTagsHaveExactRatesAndOmitTagsWithOneAppend(t *testing.T) {
	var sampler hotTagSampler
	source := entry{lane: newHarness(t).lane}
	for period := range 3 {
		for index := range 9960 {
			events := []dcb.Event{{Tags: []string{fmt.Sprint("order:", period, ":", index)}}}
			if index%30 == 0 {
				events = append(events, dcb.Event{Tags: []string{"show"}}, dcb.Event{Tags: []string{"show"}})
			}
			b := source.openBatch(backend.BatchSource{})
			b.AddAppend(&dcb.AppendRequest{Events: events}, backend.BatchedCall{})
			sampler.recordCommit(&b.rows[0])
			b.recycleMemory()
		}
		sampler.publishRates(time.Second)
	}
	require.Equal(t, []dcb.HotTag{{Tag: "show", AppendsPerSecond: 332}}, sampler.published)
}

func TestLargeRowsDoNotWaitForTheIncompleteEpoch(t *testing.T) {
	h := newEpochHarness(t)
	h.submitAppend(newRequest("", "first"))
	h.takePrepares()
	large := newRequest("", "large")
	large.Events[0].Data = make([]byte, maxWaitingLargeBytes/2)
	for range 2 {
		h.submitAppend(large)
		require.Empty(t, h.takePrepares())
		h.submitAppend(large)
		require.Len(t, h.decodeBlock(h.takePrepares()[0].Message.Block).Rows, 2)
	}
}
