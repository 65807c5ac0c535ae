package sequencer

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file connects the lock table to the leader.

const (
	// noticeFrameInterval is the least mean time between two frames that carry only lock
	// notices. Up to maxNoticeBurst of them leave at once, so a lone handover never waits.
	noticeFrameInterval = 2 * time.Millisecond
	maxNoticeBurst      = 8
	// shortNoticeFrameInterval applies while the leader has spare capacity.
	shortNoticeFrameInterval = noticeFrameInterval / 10
	// maxGracePeriod bounds a new leader's wait for reclaimed locks. It does not wait for a gateway
	// whose silence exceeds maxGraceSilence, which is two of its heartbeats.
	maxGracePeriod  = dcb.LockYieldTimeout
	maxGraceSilence = 2 * maintenanceInterval
)

// getNextGeneration returns a number that exceeds that of every earlier leader on
// any node. A term is not enough: a member can discard its leader and create another.
func (m *member) getNextGeneration() uint64 {
	m.leaderCount++
	return m.state.applied.Term<<32 | uint64(m.leaderCount)
}

// generationEnd is the head after the latest applied entry of one leader.
type generationEnd struct{ generation, head uint64 }

// generationEnds holds those of the latest leaders, newest first. Snapshots omit it.
type generationEnds [4]generationEnd

func (e *generationEnds) recordEntry(generation, head uint64) {
	if e[0].generation != generation {
		copy(e[1:], e[:])
	}
	e[0] = generationEnd{generation, head}
}

// hasCommitted reports whether position is known to have committed as the leader with generation assigned it.
func (e *generationEnds) hasCommitted(generation, position uint64) bool {
	return slices.ContainsFunc(e[:], func(end generationEnd) bool { return end.generation == generation && end.head >= position })
}

// advanceLocks ends the grace period once all gateways have reclaimed their locks.
func (l *leader) advanceLocks() {
	if l.graceEndsAt != 0 && (l.env.Now() >= l.graceEndsAt || !slices.ContainsFunc(l.state.leases, func(granted lease) bool {
		tracked := l.leases[granted.id]
		return tracked != nil && tracked.mayReclaim && tracked.silence <= maxGraceSilence
	})) {
		l.graceEndsAt = 0
		l.decider.locks.SetGracePeriod(false)
	}
	l.decider.locks.Advance()
}

func (l *leader) handleLockBatch(from protocol.Address, batch *protocol.LockBatch) {
	if tracked := l.leases[batch.Lease]; tracked != nil {
		tracked.address = from
		l.decider.locks.Apply(batch)
	}
}

// flushLockNotices sends the notices that no verdicts have taken along.
func (l *leader) flushLockNotices() {
	now := l.env.Now()
	if len(l.notifiedLeases) == 0 {
		return
	}
	if now < l.noticesDueAt {
		l.env.ScheduleFlush(l.noticesDueAt)
		return
	}
	interval := noticeFrameInterval
	if l.slots.acceptsFrequentFrames() {
		interval = shortNoticeFrameInterval
	}
	l.noticesDueAt = max(l.noticesDueAt, now-maxNoticeBurst*interval)
	for _, id := range l.notifiedLeases {
		if l.sendLockNotices(id) {
			l.noticesDueAt += interval
		}
	}
	l.notifiedLeases = l.notifiedLeases[:0]
}

// sendLockNotices reports whether the lease id had any notices.
func (l *leader) sendLockNotices(id protocol.LeaseID) bool {
	tracked := l.leases[id]
	if tracked == nil || len(tracked.notices) == 0 {
		return false
	}
	l.env.Send(tracked.address, &protocol.LockNotices{Lease: id, Generation: l.decider.generation, Notices: tracked.notices})
	tracked.notices, tracked.noticeBytes = make([]protocol.LockNotice, 0, len(tracked.notices)*3/2), 0
	return true
}

// lockHost implements contention.Host.
type lockHost struct{ leader *leader }

func (h lockHost) Now() time.Duration { return h.leader.env.Now() }

func (h lockHost) Probe(name string) { h.leader.env.Probe(name) }

func (h lockHost) GetHeads() (committed, decided uint64) {
	return h.leader.state.head, h.leader.decider.window.Head()
}

func (h lockHost) BoundLatestPosition(name protocol.Fingerprint) uint64 {
	return h.leader.decider.window.BoundLatestPosition(name)
}

func (h lockHost) HasLease(id protocol.LeaseID) bool { return h.leader.leases[id] != nil }

func (h lockHost) IsResponsive(id protocol.LeaseID) bool {
	return h.HasLease(id) && h.leader.leases[id].silence < dcb.LockYieldTimeout
}

func (h lockHost) IsSettled(attempt protocol.AttemptID) bool {
	tracked := h.leader.leases[attempt.Lease]
	return tracked == nil || attempt.Sequence < tracked.watermarks.sequence || tracked.committed.containsAll([]uint64{attempt.Sequence})
}

func (h lockHost) Notify(id protocol.LeaseID, notice protocol.LockNotice) {
	if tracked := h.leader.leases[id]; tracked != nil {
		if tracked.notices = append(tracked.notices, notice); len(tracked.notices) == 1 {
			h.leader.notifiedLeases = append(h.leader.notifiedLeases, id)
		}
		if tracked.noticeBytes += notice.EstimateBytes(); tracked.noticeBytes >= protocol.MaxLockMessageBytes {
			h.leader.sendLockNotices(id)
		}
	}
}
