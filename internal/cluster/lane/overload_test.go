package lane

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// passTimeWithFastCommits stands for other appends, on partition 0, that commit without delay.
func (h *harness) passTimeWithFastCommits() {
	for range 4 {
		h.lane.contended.commits.RecordLatency(time.Millisecond)
		h.lane.topology.sets[0].window.RecordLatency(time.Millisecond)
		h.advanceTime(sweepInterval)
	}
}

func TestPartitionRefusesAppendsOnlyIfItIsSlowerThanTheLane(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	for range minSetWindow {
		h.submitAppend(h.newRequestOn(1))
	}
	h.advanceTime(time.Second)
	require.False(t, h.submitAppend(h.newRequestOn(1)).isDone(), "the whole lane has stalled")

	h.passTimeWithFastCommits()
	require.Equal(t, translate.ErrPartitionOverloaded, h.submitAppend(h.newRequestOn(1)).err)
	member, light := h.newRequestOn(1), new(outcome[dcb.AppendResult])
	member.Condition = &dcb.AppendCondition{After: initialHead, Chain: &dcb.ChainLink{ID: 1, Index: 1}}
	require.False(t, h.submitAppend(member).isDone(), "a chain member is admitted")
	h.backend.SubmitAppends([]backend.AppendCall{{Request: h.newRequestOn(1), IsLight: true, Done: light.recordResult}})
	h.flushLane()
	require.False(t, light.isDone(), "a light caller is admitted")

	h.advanceTime(2 * replicaTimeout)
	require.Zero(t, h.lane.intake.unfinishedCount)
	require.Zero(t, h.lane.topology.sets[1].window.Used)
}

func TestBriefStallOfAPartitionRefusesNoSmallAppends(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	for range 2 * minSetWindow {
		h.submitAppend(h.newRequestOn(1))
	}
	h.passTimeWithFastCommits()
	require.False(t, h.submitAppend(h.newRequestOn(1)).isDone())
	larger := h.newRequestOn(1)
	larger.Events[0].Data = make([]byte, maxSmallRowBytes)
	require.Equal(t, translate.ErrPartitionOverloaded, h.submitAppend(larger).err)

	h.passTimeWithFastCommits()
	h.passTimeWithFastCommits()
	require.Equal(t, translate.ErrPartitionOverloaded, h.submitAppend(h.newRequestOn(1)).err)
}

func TestLatePartitionCannotPauseStreams(t *testing.T) {
	// The API server charges twice the data against at most 32 MiB per lane.
	const pausingBytes = 16 << 20
	for _, dataBytes := range []int{256 << 10, dcb.MaxEventDataBytes} {
		h := newHarness(t)
		h.setReplicas("abc", "def")
		h.submitAppend(h.newRequestOn(1))
		h.passTimeWithFastCommits()
		admittedBytes := 0
		for range 100 {
			request := h.newRequestOn(1)
			request.Events[0].Data = make([]byte, dataBytes)
			if result := h.submitAppend(request); result.isDone() {
				require.Equal(t, translate.ErrPartitionOverloaded, result.err)
			} else {
				admittedBytes += dataBytes
			}
		}
		require.Positive(t, admittedBytes)
		require.Less(t, admittedBytes, pausingBytes, "appends of %d bytes", dataBytes)
	}
}

func TestSlowContendedItemRefusesOnlyItsOwnAppends(t *testing.T) {
	h := newContendedHarness(t)
	for range minItemWindow {
		h.submitAppend(newConditionalRequest("hot", 950))
	}
	h.passTimeWithFastCommits()
	require.Equal(t, errItemOverloaded, h.submitAppend(newConditionalRequest("hot", 950)).err)
	require.NoError(t, h.submitAppend(newConditionalRequest("other", 950)).err)
}

func TestEndedAppendStopsUnlessItsCommitWasRequested(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		h := newHarness(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var submitted, prepared outcome[dcb.AppendResult]
		submit := func(result *outcome[dcb.AppendResult]) {
			call := backend.AppendCall{Request: newRequest("", "x"), Done: result.recordResult, Timeout: sweepInterval}
			if isCanceled {
				call.Context, call.Timeout = ctx, 0
			}
			h.backend.SubmitAppends([]backend.AppendCall{call})
			h.flushLane()
		}
		submit(&submitted)
		h.acknowledgePrepares("a", "b", "c")
		batch := h.takeCommitBatch()
		submit(&prepared)
		cancel()
		h.advanceTime(2 * sweepInterval)
		h.acknowledgePrepares("a", "b", "c")
		require.Equal(t, backend.ErrCallEnded, prepared.err)
		h.decideBatch(batch, protocol.Verdict{Position: initialHead + 1})
		require.EqualValues(t, initialHead+1, submitted.result.FirstPosition)
	}
}

func TestRefusalOfALargeRowSparesTheSmallOnesThatArriveWithIt(t *testing.T) {
	h, results := newHarness(t), make([]outcome[dcb.AppendResult], 3)
	for index, dataBytes := range []int{1, minLargeRowBytes, 1} {
		request := newRequest("", "x")
		request.Events[0].Data = make([]byte, dataBytes)
		h.backend.SubmitAppends([]backend.AppendCall{{Request: request, Done: results[index].recordResult}})
	}
	h.flushLane()
	for _, sent := range h.takePrepares() {
		if len(h.decodeBlock(sent.Message.Block).Rows) == 1 {
			h.answerPrepare(sent, protocol.PrepareOverloaded)
		}
	}
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(results[1].err))
	require.False(t, results[0].isDone() || results[2].isDone())
}

func TestEndedAppendDoesNotWaitForALease(t *testing.T) {
	h, result := newHarness(t), new(outcome[dcb.AppendResult])
	h.deliverMessage("a", &protocol.LeaseExpired{Lease: firstLease})
	h.backend.SubmitAppends([]backend.AppendCall{{Request: newRequest("", "x"), Done: result.recordResult, Timeout: sweepInterval}})
	h.advanceTime(3 * sweepInterval)
	require.Equal(t, backend.ErrCallEnded, result.err)
}

func TestWindowOfAReplicaSetOutlastsAMapWithTheSameReplicas(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	for range minSetWindow {
		h.submitAppend(h.newRequestOn(1))
	}
	for range 3 {
		h.changeMap(func(*protocol.ClusterMap) {})
		h.passTimeWithFastCommits()
	}
	h.changeMap(func(*protocol.ClusterMap) {})
	require.Equal(t, translate.ErrPartitionOverloaded, h.submitAppend(h.newRequestOn(1)).err)

	h.advanceTime(2 * replicaTimeout)
	require.Zero(t, h.lane.topology.sets[1].window.Used)
}
