package contention

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file bounds the wait of decisions on compared totals. They need no lock, and have a much shorter
// latency than a turn of every chain. Their group therefore waits for one holder only, and preempts a
// chain that is slow. Each preemption doubles the time of the next chain, so a slow writer still commits.

const (
	minPreemptionTimeout = 50 * time.Millisecond
	// preemptionTimeoutLifetime is how long a doubled timeout lasts after the latest wait that has needed it.
	preemptionTimeoutLifetime = 5 * time.Second
)

// preemption is the state of one lock.
type preemption struct {
	// timeout replaces minPreemptionTimeout until expiresAt.
	timeout, expiresAt time.Duration
}

func (p *preemption) getTimeout(now time.Duration) time.Duration {
	if now < p.expiresAt {
		return p.timeout
	}
	return minPreemptionTimeout
}

func hasPriority(request *protocol.CommitRequest) bool {
	return request.IsProvisional && request.Writer.Chain == 0
}

// prioritizeGroup makes the queued group c the next holder of l.
func (l *lock) prioritizeGroup(c *claim, now time.Duration) {
	if !c.hasPriority {
		c.hasPriority, c.prioritizedAt = true, now
	}
	index := slices.Index(l.queue, c)
	c.round = l.queue[0].round
	copy(l.queue[1:], l.queue[:index])
	l.queue[0] = c
}

// preemptChain passes l to a group with priority that has waited too long for a chain, or for its appends.
func (t *Table) preemptChain(l *lock, now time.Duration) {
	if len(l.queue) == 0 || !l.queue[0].hasPriority {
		return
	}
	waitDuration, timeout := now-l.queue[0].prioritizedAt, l.preemption.getTimeout(now)
	if waitDuration < minPreemptionTimeout {
		return
	}
	l.preemption = preemption{timeout, now + preemptionTimeoutLifetime}
	holder := l.holder
	if waitDuration < timeout || timeout >= dcb.LockYieldTimeout || holder != nil && (holder.kind != ClaimChain || !holder.chain.isGranted) {
		return
	}
	t.host.Probe("lock_preempted")
	if l.preemption.timeout *= 2; holder != nil {
		l.recordLateChain(holder.owner, now)
	}
	t.startHold(l, t.dequeueClaim(l, 0))
	t.advanceLock(l)
}
