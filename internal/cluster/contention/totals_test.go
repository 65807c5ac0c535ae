package contention

import (
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func newProvisionalAppend(lease protocol.LeaseID) *attempt {
	a := newAppend(lease, "show")
	a.IsProvisional = true
	return a
}

func TestProvisionalAppendWaitsForOneHolderOnly(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.acquireLock(2, "show")
	h.acquireLock(3, "show", withOtherToken)
	a := newProvisionalAppend(9)
	h.False(h.submitAttempt(a))
	h.releaseLock(1, "show", "", nil)
	h.expectNotices("1: yield", "9: resubmit")
	h.True(h.submitAttempt(a))
	h.commitAll()
	h.expectNotices("2: granted, unchanged in (101, 101], contended")
}

func TestOutdatedCheckKeepsTheTurnOfAnAppend(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.acquireLock(2, "show")
	a := newProvisionalAppend(9)
	h.False(h.submitAttempt(a))
	h.releaseLock(1, "show", "", nil)
	h.RecordVerdict(a.lease, &a.CommitRequest, &protocol.Verdict{Code: protocol.VerdictRetry})
	h.True(h.submitAttempt(a))
}

func TestEachPreemptionDoublesTheTimeOfTheNextHolder(t *testing.T) {
	h := newHarness(t)
	measureWait := func(chain uint64) time.Duration {
		h.holdLock(chain, "show")
		a, start := newProvisionalAppend(9), h.now
		h.False(h.submitAttempt(a))
		for h.notices = nil; len(h.notices) == 0; {
			h.advanceTime(timerInterval)
		}
		h.expectNotices("9: resubmit")
		h.True(h.submitAttempt(a))
		h.commitAll()
		return h.now - start
	}
	for chain, milliseconds := range []time.Duration{50, 100, 200, 400, 500, 500} {
		h.Equal(milliseconds*time.Millisecond, measureWait(uint64(chain+1)))
	}
	h.advanceTime(preemptionTimeoutLifetime)
	h.Equal(minPreemptionTimeout, measureWait(7))
}

func TestProvisionalAppendPreemptsADrain(t *testing.T) {
	h := newHarness(t)
	h.holdLock(1, "show")
	h.releaseLock(1, "show", "", newMember(1, "show"))
	a := newProvisionalAppend(9)
	h.False(h.submitAttempt(a))
	h.advanceTime(minPreemptionTimeout)
	h.expectNotices("9: resubmit")
	h.True(h.submitAttempt(a))
}

func TestConditionOnOtherTypesNeitherUsesNorEndsARetryHold(t *testing.T) {
	h := newHarness(t)
	h.applyOperation(1, &protocol.LockOperation{Kind: protocol.LockAcquireForRetry, Item: protocol.Item{Types: sold, Tags: hashTags([]string{"show"})}})
	a := newConditionalAppend(9, "show")
	a.Guards[0].Item.Types = []protocol.Fingerprint{hasher.HashType("Priced")}
	h.False(h.submitAttempt(a))
	a.WaitCount = protocol.MaxWaitCount
	h.True(h.submitAttempt(a))
	h.False(h.submitAttempt(newAppend(8, "show")))
	h.True(h.submitAttempt(newConditionalAppend(1, "show")))
}
