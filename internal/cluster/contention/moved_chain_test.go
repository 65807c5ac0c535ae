package contention

import (
	"testing"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func withFirstChain(o *protocol.LockOperation) { o.Writer.Chain = 1 }

func TestMovedChainContinuesItsHoldUntilTheSameDeadline(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.acquireLock(2, "show")
	h.advanceTime(dcb.LockYieldTimeout / 2)
	h.acquireLock(3, "show", withFirstChain)
	h.expectNotices("1: yield", "3: granted, unchanged in (50, 100], contended")
	h.advanceTime(dcb.LockYieldTimeout / 2)
	h.expectNotices("2: granted, unchanged in (50, 100]")
}

func TestSetOfAMovedChainEndsItsHold(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.acquireLock(2, "show")
	h.acquireLock(3, "show", withFirstChain, withSet)
	h.expectNotices("1: yield", "2: granted, unchanged in (50, 100]", "2: yield")
}

func TestMemberOfAMovedChainDoesNotWaitForItsOwnLock(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	moved := newMember(1, "show")
	moved.lease = 3
	h.True(h.submitAttempt(moved))
}

func TestHolderIsNotifiedIfALateRequestReplacesItsClaim(t *testing.T) {
	for _, options := range [][]requestOption{{withFirstChain}, {withFirstChain, withSet}} {
		h := newHarness(t)
		h.holdLock(1, "show")
		h.acquireLock(3, "show", options...)
		h.expectNotices("1: yield", "3: granted, unchanged in (50, 100]")
	}
}

func (h *harness) releaseMovedLock(writer protocol.Writer, sequence uint64) {
	h.applyOperation(3, &protocol.LockOperation{Kind: protocol.LockRelease, ID: 3, Name: hasher.HashTag("show"), Writer: writer, Sequence: sequence})
}

func TestReleaseOfAMovedChainEndsOnlyItsOwnHold(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.acquireLock(2, "show")
	h.releaseMovedLock(protocol.Writer{Chain: 2}, 0)
	h.releaseMovedLock(protocol.Writer{Token: 1, Chain: 1}, 0)
	h.expectNotices("1: yield")
	h.releaseMovedLock(protocol.Writer{Chain: 1}, 0)
	h.expectNotices("2: granted, unchanged in (50, 100]")
}

func TestLockOfAMovedChainDrainsUnderItsNewLease(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.acquireLock(2, "show")
	last := newMember(1, "show")
	last.lease, last.EndsHold = 3, true
	h.releaseMovedLock(last.Writer, last.Sequence)
	h.expectNotices("1: yield")
	h.True(h.submitAttempt(last))
	h.commitAll()
	h.expectNotices("2: granted, unchanged in (101, 101]")
}
