package contention

import (
	"testing"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func asReclaim(sequence uint64) requestOption {
	return func(o *protocol.LockOperation) { o.Kind, o.Sequence = protocol.LockReclaim, sequence }
}

func TestReclaimedHoldPrecedesEarlierRequestsAndLeavesNoNote(t *testing.T) {
	h := newHarness(t)
	h.SetGracePeriod(true)
	h.acquireLock(2, "a")
	h.acquireLock(1, "a", asReclaim(0))
	h.SetGracePeriod(false)
	h.expectNotices("1: yield")
	h.releaseLock(1, "a", "state", nil)
	h.expectNotices("2: granted, unchanged in (50, 100]")
}

func TestReclaimedLockDrainsBeyondARetry(t *testing.T) {
	h := newHarness(t)
	h.SetGracePeriod(true)
	h.acquireLock(2, "a")
	last := newMember(1, "a")
	last.EndsHold = true
	h.acquireLock(1, "a", asReclaim(last.Sequence))
	h.SetGracePeriod(false)
	h.RecordVerdict(1, &last.CommitRequest, &protocol.Verdict{Code: protocol.VerdictRetry})
	h.expectNotices()
	h.True(h.submitAttempt(last))
	h.committedHead = h.decidedHead
	h.Advance()
	h.expectNotices("2: granted, unchanged in (101, 101]")
}

func TestFailedDependencyEndsTheHandoffButNotTheDrain(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "a")
	last := newMember(1, "a")
	h.releaseLock(1, "a", "state", last)
	h.RecordVerdict(1, &last.CommitRequest, &protocol.Verdict{Code: protocol.VerdictDependencyFailed})
	h.acquireLock(2, "a", withHandoff)
	h.expectNotices()
	h.applyOperation(1, &protocol.LockOperation{Kind: protocol.LockAbandon, Sequence: last.Sequence})
	h.expectNotices("2: granted, unchanged in (50, 100]")
}

func TestLockDoesNotDrainForAnAttemptThatOvertookItsRelease(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "a")
	last := newMember(1, "a")
	h.True(h.submitAttempt(last))
	h.committedHead, h.settledAttempt = h.decidedHead, protocol.AttemptID{Lease: 1, Sequence: last.Sequence}
	h.releaseLock(1, "a", "state", last)
	h.acquireLock(2, "a", withHandoff)
	h.expectNotices("2: granted, unchanged in (101, 101]")
}
