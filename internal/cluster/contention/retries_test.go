package contention

import (
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// startExclusiveHold grants "show" to the plain writer of lease 2. Those of leases 3 and 4 wait behind chain 5.
func startExclusiveHold(t *testing.T) *harness {
	h := newHarness(t)
	h.holdLock(1, "show")
	for _, lease := range []protocol.LeaseID{2, 3, 4} {
		h.acquireForRetry(lease, "show")
	}
	h.acquireLock(5, "show")
	h.releaseLock(1, "show", "", nil)
	return h
}

func TestPlainWritersLearnThatOthersPrecedeThem(t *testing.T) {
	startExclusiveHold(t).expectNotices("1: yield", "3: queued", "4: queued", "2: retry, contended")
}

func TestPlainWriterUsesItsHoldThroughAnotherGateway(t *testing.T) {
	h := startExclusiveHold(t)
	h.True(h.submitAttempt(newConditionalAppend(9, "show")))
}

func TestLastWinnerCannotUseTheHoldOfAnotherWriter(t *testing.T) {
	h, a := startExclusiveHold(t), newConditionalAppend(2, "show")
	a.IsOutOfTurn = true
	h.False(h.submitAttempt(a))
}

func TestOnlyTheLoserOfAnExclusiveHoldGetsTheNextOne(t *testing.T) {
	for after, expected := range map[uint64]string{49: "3: retry, contended", 100: "4: retry, contended", 101: "3: retry, contended"} {
		h := startExclusiveHold(t)
		h.True(h.submitAttempt(newConditionalAppend(2, "show")))
		h.commitAll()
		h.applyOperation(4, &protocol.LockOperation{Kind: protocol.LockReportConflict, Item: protocol.Item{Tags: hashTags([]string{"show"})}, Position: after})
		h.notices = nil
		h.releaseLock(5, "show", "", nil)
		h.expectNotices(expected)
	}
}

func TestWithdrawnRetryClaimGetsNoHold(t *testing.T) {
	h := startExclusiveHold(t)
	for _, lease := range []protocol.LeaseID{3, 4} {
		h.applyOperation(lease, &protocol.LockOperation{Kind: protocol.LockWithdrawRetry, Item: protocol.Item{Tags: hashTags([]string{"show"})}})
	}
	h.Zero(h.GetStatistics().Queues[ClaimRetry].WaiterCount)
	h.True(h.submitAttempt(newConditionalAppend(2, "show")))
	h.commitAll()
	h.notices = nil
	h.releaseLock(5, "show", "", nil)
	h.expectNotices()
}

func TestPlainWritersOvertakeAChainUntilItHasWaitedForThem(t *testing.T) {
	for holdDuration, expected := range map[time.Duration]string{maxChainDelay / 2: "3: retry, contended", maxChainDelay: "7: granted, unchanged in (101, 101], contended"} {
		h := newHarness(t)
		h.holdLock(1, "show")
		h.acquireLock(5, "show")
		h.acquireLock(6, "show")
		h.acquireLock(7, "show")
		h.acquireForRetry(2, "show")
		h.acquireForRetry(3, "show")
		h.releaseLock(1, "show", "", nil)
		h.notices = nil
		h.releaseLock(5, "show", "", nil)
		h.expectNotices("2: retry, contended")
		h.acquireLock(8, "show")
		h.advanceTime(holdDuration)
		h.True(h.submitAttempt(newConditionalAppend(2, "show")))
		h.commitAll()
		h.notices = nil
		h.releaseLock(6, "show", "", nil)
		h.expectNotices(expected)
	}
}

func TestWaitingAppendIsResubmittedOnceItIsSureToConflict(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.acquireLock(5, "show")
	h.False(h.submitAttempt(newConditionalAppend(2, "show")))
	h.False(h.submitAttempt(newAppend(3, "show")))
	h.True(h.submitAttempt(newMember(1, "show")))
	h.notices = nil
	h.releaseLock(1, "show", "", nil)
	h.expectNotices("2: resubmit")
}
