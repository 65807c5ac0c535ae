package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/contract/pacing"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// One item can need a whole processor, so balancing rates does not help an owner on a slow or busy machine.
// An owner whose commands queue exchanges all its slots with a member that has less work and no queue.

const (
	// An owner is saturated while its queue delay exceeds maxQueueDelay.
	maxQueueDelay = 25 * time.Millisecond
	// The first exchange follows once saturated ticks outnumber the others by minSaturatedTicks, which a cold start does not reach.
	// Each recent one quadruples that, since the item may be too much for any member.
	minSaturatedTicks = 12
	// A successor has at most this fraction of the saturated owner's rate.
	maxSuccessorRateRatio = 2.0 / 3
)

// queueMonitor follows the queue delay of one member.
type queueMonitor struct {
	// meanBusyTime is that of one report, with the wait for the router and the stalls. It is 0 until the member has had a command.
	delay, meanBusyTime time.Duration
	saturatedTicks      int
	// remainingPenaltyTicks is positive for a member that recently lost its slots for its queue delay.
	remainingPenaltyTicks int
}

func (q *queueMonitor) recordReport(report *tagstorev1.MemberReport) {
	q.delay = time.Duration(report.QueueDelayNanoseconds)
	if busyTime := (time.Duration(report.BusyMicroseconds) + time.Duration(report.IntakeMicroseconds)) * time.Microsecond; busyTime > 0 {
		busyTime += time.Duration(report.StallMicroseconds) * time.Microsecond
		q.meanBusyTime = (3*cmp.Or(q.meanBusyTime, busyTime) + busyTime) / 4
	}
}

// getRank is lowest for the best successor. A member of unknown speed comes after those that are known to keep up.
func (q *queueMonitor) getRank() time.Duration {
	return cmp.Or(q.meanBusyTime, pacing.HeartbeatInterval/2)
}

func (q *queueMonitor) handleTick() {
	q.remainingPenaltyTicks = max(q.remainingPenaltyTicks-1, 0)
	if q.saturatedTicks = min(q.saturatedTicks+1, penaltyTicks); q.delay <= maxQueueDelay {
		q.saturatedTicks = max(q.saturatedTicks-2, 0)
	}
}

// replaceOverloadedOwner exchanges at most one element of owners, whose rates are given, with another member.
func replaceOverloadedOwner(members []*member, owners []uint64, rates []float64) {
	requiredTicks := minSaturatedTicks
	for _, m := range members {
		if m.queue.remainingPenaltyTicks > 0 {
			requiredTicks *= 4
		}
	}
	for _, saturated := range members {
		if saturated.queue.saturatedTicks >= requiredTicks && saturated.queue.delay > maxQueueDelay && exchangeSlots(saturated, members, owners, rates) != nil {
			saturated.queue.saturatedTicks, saturated.queue.remainingPenaltyTicks = 0, penaltyTicks
			return
		}
	}
}

// exchangeSlots swaps previous with its best successor in owners, whose rates are given. It returns nil if there is none.
func exchangeSlots(previous *member, members []*member, owners []uint64, rates []float64) (successor *member) {
	getRate := func(m *member) float64 {
		if index := slices.Index(owners, m.session.memberID); index >= 0 {
			return rates[index]
		}
		return 0
	}
	for _, m := range members {
		if m.isFit() && m.queue.saturatedTicks+m.queue.remainingPenaltyTicks == 0 && getRate(m) < maxSuccessorRateRatio*getRate(previous) &&
			(successor == nil || m.queue.getRank() < successor.queue.getRank()) {
			successor = m
		}
	}
	if successor != nil {
		from, to := slices.Index(owners, previous.session.memberID), slices.Index(owners, successor.session.memberID)
		if owners[from] = successor.session.memberID; to >= 0 {
			owners[to] = previous.session.memberID
		}
	}
	return successor
}
