package gateway

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

func TestDeadlineQueueReturnsEachIDOnceWhenDue(t *testing.T) {
	var queue deadlineQueue
	queue.takeDue(time.Hour)
	queue.addID(1, time.Hour+100*time.Millisecond)
	queue.addID(2, 0)
	queue.addID(3, 2*time.Hour)
	require.Equal(t, []uint64{2}, queue.takeDue(time.Hour+99*time.Millisecond))
	require.Equal(t, []uint64{1}, queue.takeDue(time.Hour+100*time.Millisecond))
	require.Equal(t, []uint64{3}, queue.takeDue(2*time.Hour))
	require.Empty(t, queue.takeDue(3*time.Hour))
}

// passTimeWithFastCommits stands for other appends of the lane that commit without delay.
func (h *harness) passTimeWithFastCommits() {
	for range 4 {
		h.gateway.admission.commits.RecordLatency(time.Millisecond)
		h.advanceTime(sweepInterval)
	}
}

func TestPartitionRefusesAppendsOnlyIfItIsSlowerThanTheLane(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	for range minAppendWindow {
		h.submitAppend(h.newRequestOn(1))
	}
	h.gateway.admission.commits.TakeLatency()
	h.advanceTime(time.Second)
	require.False(t, h.submitAppend(h.newRequestOn(1)).done, "the whole lane has stalled")

	h.passTimeWithFastCommits()
	require.Equal(t, translate.ErrPartitionOverloaded, h.submitAppend(h.newRequestOn(1)).err)
	member, light := h.newRequestOn(1), new(outcome[dcb.AppendResult])
	member.Condition = &dcb.AppendCondition{After: initialHead, Chain: &dcb.ChainLink{ID: 1, Index: 1}}
	require.False(t, h.submitAppend(member).done, "a chain member is admitted")
	h.backend.SubmitAppends([]backend.AppendCall{{Request: h.newRequestOn(1), IsLight: true, Done: light.recordResult}})
	require.False(t, light.done, "a light caller is admitted")

	h.advanceTime(2 * replicaTimeout)
	require.Zero(t, h.gateway.operationCount)
	require.Zero(t, h.gateway.admission.partitions[1].Used)
}

func TestLatePartitionCannotPauseStreams(t *testing.T) {
	// The API server charges twice the data against at most 32 MiB per lane.
	const pausingBytes = 16 << 20
	for _, dataBytes := range []int{256 << 10, dcb.MaxEventDataBytes} {
		h := newHarness(t)
		h.submitAppend(newRequest("", "x"))
		h.passTimeWithFastCommits()
		admittedBytes := 0
		for index := range 100 {
			request := newRequest("", strconv.Itoa(index))
			request.Events[0].Data = make([]byte, dataBytes)
			if result := h.submitAppend(request); result.done {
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
	for range minAppendWindow {
		h.submitAppend(newConditionalRequest("hot", 950))
	}
	for range 4 {
		h.gateway.admission.commits.RecordLatency(time.Millisecond)
		h.gateway.admission.partitions[0].RecordLatency(time.Millisecond)
		h.advanceTime(sweepInterval)
	}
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
			h.gateway.Flush()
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

func TestCanceledReadStopsUnlessAnotherHasJoinedIt(t *testing.T) {
	for _, isJoined := range []bool{false, true} {
		h := newHarness(t)
		ctx, cancel := context.WithCancel(t.Context())
		var canceled outcome[dcb.ReadPage]
		calls := []backend.ReadCall{{Request: &dcb.ReadRequest{Head: initialHead}, Done: canceled.recordResult, Context: ctx}}
		if h.backend.SubmitReads(calls); isJoined {
			h.submitRead(*calls[0].Request)
		}
		cancel()
		h.advanceTime(time.Second)
		require.Equal(t, !isJoined, canceled.done)
	}
}
