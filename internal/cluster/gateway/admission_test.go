package gateway

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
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

func TestLatePartitionCannotPauseStreams(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newRequest("", "x"))
	h.advanceTime(prepareResendDelay + sweepInterval)
	var last *outcome[dcb.AppendResult]
	for index := range 100 {
		request := newRequest("", strconv.Itoa(index))
		request.Events[0].Data = make([]byte, 256<<10)
		last = h.submitAppend(request)
		require.False(t, index == 0 && last.done, "a late partition gets a part of the quota")
	}
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(last.err))
	require.Nil(t, h.backend.GetResumption(0))
}

func TestLargeAppendsNeitherPauseNorRefuseSmallOnes(t *testing.T) {
	h := newHarness(t)
	large := newRequest("", "x")
	large.Events[0].Data = make([]byte, dcb.MaxEventDataBytes)
	for range quotaBytes / dcb.MaxEventDataBytes {
		h.submitAppend(large)
	}
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(h.submitAppend(large).err))
	require.Nil(t, h.backend.GetResumption(100))
	require.NoError(t, h.submitAppend(newRequest("", "y")).err)
	h.advanceTime(2 * replicaTimeout)
	require.Zero(t, h.gateway.appendQuota.used.Load())
	require.Zero(t, h.gateway.appendQuota.large.used.Load())
	member := newConditionalRequest("x", initialHead)
	member.Condition.Chain = &dcb.ChainLink{ID: 1, Index: 1}
	require.False(t, h.submitAppend(member).done, "a chain member is admitted")
}
