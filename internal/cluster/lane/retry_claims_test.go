package lane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// retryHarness has an item whose lock several plain writers use.
type retryHarness struct{ *harness }

func newRetryHarness(t *testing.T) retryHarness {
	h := retryHarness{newContendedHarness(t)}
	h.deliverNotices(firstGeneration)
	for _, item := range h.lane.contended.items {
		item.isLocked, item.hasSeveralWriters, item.holdDuration = true, true, maxGrantDelay
	}
	return h
}

func (h retryHarness) submitStaleAppend(timeout time.Duration) *outcome[dcb.AppendResult] {
	result := &outcome[dcb.AppendResult]{}
	h.backend.SubmitAppends([]backend.AppendCall{{
		Request: newConditionalRequest("hot", 900), Done: result.recordResult, Caller: backend.Caller{MayRead: true}, Timeout: timeout,
	}})
	h.flushLane()
	return result
}

// queueWriter returns a conflict reply that waits, and the grant of its claim.
func (h retryHarness) queueWriter(timeout time.Duration) (*outcome[dcb.AppendResult], protocol.LockNotice) {
	result := h.submitStaleAppend(timeout)
	require.False(h, result.isDone())
	claim := h.takeLockOperations()[0]
	require.Equal(h, protocol.LockAcquireForRetry, claim.Kind)
	return result, protocol.LockNotice{Kind: protocol.NoticeRetryGranted, ID: claim.ID, IsContended: true}
}

func TestGrantWaitsForTheRowOfAWriterThatIsOutOfTurn(t *testing.T) {
	for name, returns := range map[string]bool{"that returns": true, "that leaves": false} {
		t.Run(name, func(t *testing.T) {
			h := newRetryHarness(t)
			holder, grant := h.queueWriter(0)
			urgent, _ := h.queueWriter(2 * (sweepInterval + maxGrantDelay/2))
			h.deliverNotices(firstGeneration, grant)
			require.True(t, urgent.isDone())
			require.False(t, holder.isDone())
			if returns {
				h.submitAppend(newConditionalRequest("hot", initialHead))
				h.acknowledgePrepares("a", "b")
				require.True(t, h.takeCommitBatch().Requests[0].IsOutOfTurn)
			} else {
				h.advanceTime(maxGrantDelay)
			}
			require.True(t, holder.isDone())
		})
	}
}

func TestGrantOfAnAbsentWriterPassesToTheNextOne(t *testing.T) {
	h := newRetryHarness(t)
	absent, grant := h.queueWriter(2 * sweepInterval)
	next, _ := h.queueWriter(0)
	h.advanceTime(maxReplyDelay + maxGrantDelay)
	require.True(t, absent.isDone())
	h.deliverNotices(firstGeneration, grant)
	require.True(t, next.isDone())
}

func TestClaimOfAnAbsentWriterIsWithdrawn(t *testing.T) {
	h := newRetryHarness(t)
	_, grant := h.queueWriter(2 * sweepInterval)
	h.advanceTime(maxReplyDelay + maxWriterAbsence + sweepInterval)
	require.Equal(t, grant.ID, h.takeLockOperation(protocol.LockWithdrawRetry).ID)
}

func TestUnusedGrantServesTheNextConflict(t *testing.T) {
	h := newRetryHarness(t)
	_, grant := h.queueWriter(2 * sweepInterval)
	h.advanceTime(maxReplyDelay)
	h.deliverNotices(firstGeneration, grant)
	require.True(t, h.submitStaleAppend(0).isDone())
}
