package contention

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestEveryKindOfWriterIsServedInArrivalOrder(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	first, second := newAppend(2, "show"), newAppend(5, "show")
	h.False(h.submitAttempt(first))
	h.acquireForRetry(3, "show")
	h.acquireLock(4, "show")
	h.False(h.submitAttempt(second))
	h.True(h.submitAttempt(newMember(1, "show")))
	h.expectNotices("1: yield")
	h.Equal([claimKindCount]QueueStatistics{{WaiterCount: 1, GrantCount: 1}, {WaiterCount: 2}, {WaiterCount: 1}}, h.GetStatistics().Queues)

	h.releaseLock(1, "show", "", nil)
	h.expectNotices("2: resubmit", "5: resubmit")
	h.True(h.submitAttempt(second))
	h.refuseAttempt(first)
	h.expectNotices("3: retry, contended")
	h.False(h.submitAttempt(newAppend(6, "show")))
	for range 2 {
		h.commitAll()
		h.expectNotices()
		h.now += time.Millisecond
		h.True(h.submitAttempt(newConditionalAppend(3, "show")))
	}
	h.commitAll()
	h.expectNotices("4: granted, unchanged in (104, 104], contended")
}

func TestOnlyMatchingEventsWaitOrCountAsChanges(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	audit := newAppend(2, "show")
	audit.Events[0].Type = hasher.HashType("Audited")
	h.True(h.submitAttempt(audit))
	h.True(h.submitAttempt(newAppend(2, "other")))
	h.commitAll()
	h.releaseLock(1, "show", "", nil)
	h.acquireLock(3, "show")
	h.releaseLock(3, "show", "", nil)
	h.acquireLock(4, "show", withAllTypes)
	h.expectNotices("3: granted, unchanged in (50, 102]", "4: granted, unchanged in (101, 102]")
}

func TestLockOfATypeDelaysItsEvents(t *testing.T) {
	h := newHarness(t)
	h.acquireLock(1, "", withAllTypes, func(o *protocol.LockOperation) { o.Name = sold[0] })
	h.False(h.submitAttempt(newAppend(2)))
}

func TestTokensAreServedInRotation(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	for chain := uint64(2); chain <= 4; chain++ {
		h.acquireLock(chain, "show")
	}
	h.acquireLock(5, "show", withOtherToken)
	h.acquireLock(6, "show", withOtherToken)
	for _, step := range [][2]uint64{{1, 2}, {2, 5}, {5, 3}, {3, 6}, {6, 4}} {
		h.releaseLock(step[0], "show", "", nil)
		h.EqualValues(step[1], h.locks.findLock(hasher.HashTag("show")).holder.owner.lease)
	}
}

func TestNoteReachesOnlyTheSameTokenAndFormat(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "promo")
	h.releaseLock(1, "promo", "seven", nil)
	for chain, option := range []requestOption{withOtherToken, withOtherFormat, func(o *protocol.LockOperation) { o.Position = 100 }, withHandoff} {
		h.acquireLock(uint64(chain+2), "promo", option)
		h.releaseLock(uint64(chain+2), "promo", "", nil)
	}
	const granted = ": granted, unchanged in (50, 100]"
	h.expectNotices("2"+granted, "3"+granted, "4"+granted, "5"+granted+", note seven at 100")
}

func TestDrainingHandoverWaitsForTheCommit(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "promo")
	last := newMember(1, "promo")
	h.releaseLock(1, "promo", "seven", last)
	h.acquireLock(2, "promo")
	h.False(h.submitAttempt(newAppend(3, "promo")))
	h.True(h.submitAttempt(last))
	h.Advance()
	h.expectNotices()
	h.commitAll()
	h.expectNotices("2: granted, unchanged in (101, 101], note seven at 101, contended")
}

func TestGrantWaitsForTheCommitOfANoteThatChangedNothing(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "promo")
	last := newMember(1, "show")
	h.releaseLock(1, "promo", "seven", last)
	h.True(h.submitAttempt(last))
	h.acquireLock(2, "promo")
	h.expectNotices()
	h.commitAll()
	h.expectNotices("2: granted, unchanged in (50, 101], note seven at 101")
}

func TestGrantSaysNothingAboutCommitsDuringTheHold(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.True(h.submitAttempt(newMember(1, "show")))
	h.releaseLock(1, "show", "", nil)
	h.acquireLock(1, "show")
	h.True(h.submitAttempt(newMember(1, "show")))
	h.commitAll()
	h.expectNotices("1: granted, unchanged in (101, 101]")
}

func TestHandoffsRunAheadOfTheirAttempts(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "promo")
	first, second := newMember(1, "promo"), newMember(2, "promo")
	h.releaseLock(1, "promo", "one", first)
	h.acquireLock(2, "promo", withHandoff)
	h.releaseLock(2, "promo", "two", second)
	h.acquireLock(3, "promo", withHandoff)
	h.acquireLock(4, "promo", withHandoff, withOtherToken)
	h.expectNotices("2: handed off, note one at 0", "3: handed off, note two at 0", "3: yield")

	h.True(h.submitAttempt(first))
	h.releaseLock(3, "promo", "", nil)
	h.expectNotices("2: handoff decided at 101")
	h.refuseAttempt(second)
	h.commitAll()
	h.expectNotices("3: handoff decided at 0", "4: granted, unchanged in (101, 101]")
	h.Zero(h.noteBytes)
}

func TestFailedAttemptEndsTheHandoffsThatDeriveFromIt(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "promo")
	members := []*attempt{newMember(1, "promo"), newMember(2, "promo"), newMember(3, "promo")}
	h.releaseLock(1, "promo", "one", members[0])
	h.acquireLock(2, "promo", withHandoff)
	h.releaseLock(2, "promo", "two", members[1])
	h.acquireLock(3, "promo", withHandoff)
	h.refuseAttempt(members[0])
	h.releaseLock(3, "promo", "three", members[2])
	h.notices = nil
	h.acquireLock(4, "promo", withHandoff)
	h.refuseAttempt(members[1])
	h.refuseAttempt(members[2])
	h.expectNotices("3: handoff decided at 0", "4: granted, unchanged in (50, 100]")
}

func TestUnresponsiveWritersOnlyDelayOthers(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.advanceTime(2 * dcb.LockYieldTimeout)
	h.False(h.submitAttempt(newAppend(2, "show")))
	h.acquireForRetry(3, "show")
	for chain := uint64(4); chain <= 6; chain++ {
		h.acquireLock(chain, "show")
	}
	h.expiredLease = 4
	h.advanceTime(dcb.LockYieldTimeout - timerInterval)
	h.expectNotices("1: yield")
	h.advanceTime(timerInterval)
	h.expectNotices("2: resubmit")
	h.advanceTime(appendsHoldTimeout)
	h.expectNotices("3: retry, contended")
	h.advanceTime(retryHoldTimeout)
	h.expectNotices("5: granted, unchanged in (50, 100], contended")
	h.releaseLock(5, "show", "lost", newMember(5, "show"))
	h.advanceTime(dcb.LockYieldTimeout)
	h.expectNotices("6: granted, unchanged in (50, 100]")
	h.Empty(h.waits)
	h.Empty(h.waitingChains)
	h.Empty(h.handoffs)
}

func TestWritersThatNeverRetryStopGettingTheLock(t *testing.T) {
	h := newHarness(t)
	h.acquireForRetry(1, "show")
	h.advanceTime(retryHoldTimeout)
	h.acquireForRetry(1, "show")
	h.True(h.submitAttempt(newAppend(2, "show")))
	h.advanceTime(retryBlockDuration)
	h.acquireForRetry(1, "show")
	h.False(h.submitAttempt(newAppend(2, "show")))
}

func TestRetryOnSeveralTagsQueuesForTheHeldOne(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.acquireForRetry(2, "section", "show")
	h.expectNotices("1: yield")
}

func TestAppendKeepsOneLockWhileItWaitsForAnother(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "source")
	h.holdLock(2, "target")
	transfer := newAppend(3, "source", "target")
	h.False(h.submitAttempt(transfer))
	h.releaseLock(1, "source", "", nil)
	h.acquireLock(1, "source")
	h.False(h.submitAttempt(transfer))
	h.releaseLock(2, "target", "", nil)
	h.expectNotices("1: yield", "3: resubmit", "2: yield", "3: resubmit")
	h.True(h.submitAttempt(transfer))
	h.commitAll()
	h.expectNotices("1: granted, unchanged in (101, 101]")
}

// maxDeadlockDuration bounds deadlockTimeout: a deadlock must end long before its locks are revoked.
const maxDeadlockDuration = dcb.LockYieldTimeout / 3

func TestChainsThatWriteToEachOthersItemsDoNotDeadlock(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "a")
	h.holdLock(2, "b")
	h.False(h.submitAttempt(newMember(1, "a", "b")))
	h.False(h.submitAttempt(newMember(2, "a", "b")))
	for chain, tag := range []string{"a", "b"} {
		dependent := newMember(uint64(chain+1), tag)
		dependent.Sequence++
		h.releaseLock(uint64(chain+1), tag, "", dependent)
	}
	h.expectNotices("2: yield", "1: yield")
	h.advanceTime(maxDeadlockDuration)
	h.expectNotices("1: resubmit", "2: resubmit")
}

func TestDeadlockIsFoundBehindAnEarlierWaitingMember(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "promo")
	h.holdLock(2, "show")
	h.holdLock(3, "other")
	later, last := newMember(1, "other"), newMember(1, "promo")
	later.Sequence, last.Sequence = 2, 3
	h.releaseLock(1, "promo", "one", last)
	h.acquireLock(2, "promo", withHandoff)
	h.False(h.submitAttempt(newMember(1, "show")))
	h.False(h.submitAttempt(later))
	h.notices = nil
	h.advanceTime(maxDeadlockDuration)
	h.expectNotices("2: handoff decided at 0")
}

func TestHandoffBehindAWaitingMemberDoesNotDeadlock(t *testing.T) {
	h := newHarness(t)
	h.releaseBehindSecondMember()
	h.acquireLock(2, "promo", withHandoff)
	h.False(h.submitAttempt(newMember(1, "show")))
	h.advanceTime(timerInterval)
	h.expectNotices("2: handed off, note one at 0", "2: yield")
	h.advanceTime(maxDeadlockDuration)
	h.expectNotices("2: handoff decided at 0")
}

func TestAppendWaitsABoundedNumberOfTimes(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	a := newAppend(2, "show")
	for range protocol.MaxWaitCount {
		h.False(h.submitAttempt(a))
	}
	h.True(h.submitAttempt(a))
}

func TestRepeatedAndCanceledRequests(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.acquireLock(1, "show") // This repetition has crossed the grant.
	h.advanceTime(grantDeliveryTime)
	for _, chain := range []uint64{2, 3, 2, 1} {
		h.acquireLock(chain, "show")
	}
	h.releaseLock(2, "show", "not the holder", nil)
	h.releaseLock(1, "show", "", nil)
	h.expectNotices("1: yield", "1: granted, unchanged in (50, 100], contended", "3: granted, unchanged in (50, 100]")
}

func TestMemoryIsBounded(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "hot")
	h.acquireLock(2, "hot")
	largeNote := string(bytes.Repeat([]byte{1}, dcb.MaxLockNoteBytes))
	for index := range 2*maxLockCount + 1000 {
		tag, note := strconv.Itoa(index), ""
		if index < 2*maxNoteBytes/dcb.MaxLockNoteBytes {
			note = largeNote
		}
		h.applyOperation(3, &protocol.LockOperation{ID: 3, Name: hasher.HashTag(tag), NoteFormat: 1})
		h.releaseLock(3, tag, note, nil)
		if h.notices = nil; h.noteBytes > maxNoteBytes+len(note) || h.locks.count > maxLockCount {
			t.Fatalf("%d locks have %d bytes of notes", h.locks.count, h.noteBytes)
		}
	}
	h.False(h.submitAttempt(newAppend(4, "hot")), "a lock with waiters is never evicted")
	for range maxLockCount / maxEvictionSteps * 2 {
		h.advanceTime(idleTimeout)
	}
	h.Zero(h.locks.count)
}

func TestLongChainGetsAHandoffAtTheVerdict(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "promo")
	last := newMember(1, "promo")
	h.releaseLock(1, "promo", "one", last)
	h.acquireLock(2, "promo", withHandoff, func(o *protocol.LockOperation) { o.AwaitsVerdict = true })
	h.expectNotices()
	h.True(h.submitAttempt(last))
	h.expectNotices("2: handed off, note one at 101")
}

func TestSetOfAnotherTokenOvertakesNoClaim(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "account")
	h.acquireLock(2, "account")
	h.acquireLock(3, "account")
	h.acquireLock(4, "account", withOtherToken, withSet)
	for chain := range uint64(3) {
		h.releaseLock(chain+1, "account", "", nil)
	}
	h.expectNotices("1: yield", "2: granted, unchanged in (50, 100], contended", "3: granted, unchanged in (50, 100], contended", "4: granted, unchanged in (50, 100]")
}

func TestLockOfAnIncompleteSetIsRevokedOnlyForAnotherToken(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "b")
	h.acquireLock(2, "b")
	h.acquireLock(3, "a", withSet)
	h.acquireLock(3, "b", withSet)
	h.acquireLock(4, "a")
	h.notices = nil
	h.advanceTime(dcb.LockYieldTimeout)
	h.expectNotices("2: granted, unchanged in (50, 100], contended")
	h.acquireLock(5, "a", withOtherToken)
	h.advanceTime(dcb.LockYieldTimeout)
	h.expectNotices("3: granted, unchanged in (50, 100]", "5: granted, unchanged in (50, 100], contended")
	h.Empty(h.queuedSetCounts)
}

func TestTokenThatDoesNotReleaseDelaysASetOfAnotherOnlyOnce(t *testing.T) {
	h := newHarness(t)
	for chain := range uint64(5) {
		h.acquireLock(chain+1, "account")
	}
	h.acquireLock(6, "account", withOtherToken, withSet)
	h.notices = nil
	h.advanceTime(dcb.LockYieldTimeout)
	h.expectNotices("6: granted, unchanged in (50, 100], contended")
	h.releaseLock(6, "account", "", nil)
	h.acquireLock(7, "account", withOtherToken, withSet)
	h.advanceTime(demotedYieldTimeout)
	h.expectNotices("2: granted, unchanged in (50, 100], contended", "7: granted, unchanged in (50, 100], contended")
}

func TestLockDrainsLongerForAResponsiveGateway(t *testing.T) {
	h := newHarness(t)
	h.responsiveLease = 1
	h.holdLock(1, "promo")
	h.releaseLock(1, "promo", "", newMember(1, "promo"))
	h.acquireLock(2, "promo")
	h.advanceTime(protocol.HandoffTimeout - timerInterval)
	h.expectNotices()
	h.advanceTime(timerInterval)
	h.expectNotices("2: granted, unchanged in (50, 100]")
}

func TestBlockedChainKeepsItsLocksFromUninvolvedWriters(t *testing.T) {
	h := newHarness(t)
	h.releaseBehindSecondMember()
	h.acquireLock(3, "promo", withHandoff)
	h.releaseLock(3, "promo", "", nil)
	h.acquireLock(4, "promo")
	h.False(h.submitAttempt(newMember(1, "show")))
	h.notices = nil
	h.advanceTime(2 * deadlockTimeout)
	h.expectNotices()
}

func TestLongChainIsRevokedLaterAndItsLateMemberDoesNotWait(t *testing.T) {
	h := newHarness(t)
	h.acquireLock(1, "promo", func(o *protocol.LockOperation) { o.AwaitsVerdict = true })
	h.acquireLock(2, "promo")
	h.notices = nil
	h.advanceTime(longChainExtension)
	h.expectNotices()
	h.advanceTime(dcb.LockYieldTimeout)
	h.expectNotices("2: granted, unchanged in (50, 100]")
	h.True(h.submitAttempt(newMember(1, "promo")))
	h.advanceTime(2 * dcb.LockYieldTimeout)
	h.False(h.submitAttempt(newMember(1, "promo")))
}

func TestSetsThatArrivedInPartsDoNotDeadlock(t *testing.T) {
	h := newHarness(t)
	h.acquireLock(1, "a", withSet)
	h.acquireLock(2, "b", withSet)
	h.acquireLock(1, "b", withSet)
	h.acquireLock(2, "a", withSet)
	h.advanceTime(dcb.LockYieldTimeout)
	h.Len(h.queuedSetCounts, 2)
	h.advanceTime(setTimeout)
	h.Empty(h.queuedSetCounts)
}

func TestSetKeepsItsLocksWhileAQueueAdvances(t *testing.T) {
	const writerCount = 12
	h := newHarness(t)
	for chain := uint64(1); chain <= writerCount; chain++ {
		h.acquireLock(chain, "show")
	}
	h.acquireLock(writerCount+1, "promo", withSet)
	h.acquireLock(writerCount+1, "show", withSet)
	h.acquireLock(writerCount+2, "promo")
	for chain := uint64(1); chain <= writerCount; chain++ {
		h.advanceTime(setTimeout / 5)
		h.releaseLock(chain, "show", "", nil)
	}
	h.True(h.submitAttempt(newMember(writerCount+1, "promo", "show")))
}

// releaseBehindSecondMember gives "show" to writer 2, and has writer 1 release "promo" with a note that awaits its second member.
func (h *harness) releaseBehindSecondMember() {
	h.holdLock(1, "promo")
	h.holdLock(2, "show")
	last := newMember(1, "promo")
	last.Sequence++
	h.releaseLock(1, "promo", "one", last)
}
