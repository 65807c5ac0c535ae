package decide

import (
	"slices"
	"time"
)

// A set keeps all its locks until the slowest is granted. One decision on a hot show and a promo code thus gives that code the
// queue of the show, and the next sets pass that on to other shows, until one process at a time decides all contended commands.
// During a congestion, such a decision instead waits for its route first, and then reserves that lock while it requests the other.
// A reservation has a timeout, so it cannot deadlock.

const (
	// An overloaded executor refuses a decision after sheddingExpiryCount expired reservations. After maxExpiryCount, it joins a set.
	sheddingExpiryCount, maxExpiryCount = 2, 6
	// A lock with over maxExcessInterestCount more decisions than a route probably has the longer queue.
	maxExcessInterestCount = 3
)

// reservation keeps the lock of a route, while isActive, for a decision that waits for its other lock.
type reservation struct {
	decision *decision
	lock     *lock
	isActive bool
	// deadline is 0 until another writer waits for lock.
	deadline time.Duration
	// expiryCount includes the earlier reservations of the attempt.
	expiryCount int
}

// keepsLock is false if r is nil.
func (r *reservation) keepsLock(l *lock) bool { return r != nil && r.isActive && r.lock == l }

// findReservableLock returns the lock of the route of d, or nil. The other item must not be the route
// of other decisions, as in a transfer, since their reservations would wait for each other.
func (d *decision) findReservableLock() *lock {
	route := d.inputs[d.command.RouteIndex].lock
	if route == nil || len(d.locks) != 2 || !route.isContended && !route.isInSet || d.repeatsFoldOfRoute() ||
		slices.ContainsFunc(d.locks, func(l *lock) bool { return l.interestCount > route.interestCount+maxExcessInterestCount }) {
		return nil
	}
	return route
}

// waitWithReservation reports whether d, which lacks missing, now waits for its route, or has reserved that and waits for missing.
func (k *locker) waitWithReservation(d *decision, missing *lock) bool {
	r, route, expiryCount := k.reservations[d], d.findReservableLock(), 0
	if r != nil {
		expiryCount = r.expiryCount
	}
	switch {
	case route == nil || expiryCount >= maxExpiryCount || !k.host.isCongested():
		k.endReservation(r)
		return false
	case !k.isUsable(route, d):
		k.endReservation(r)
		missing = route
	case !r.keepsLock(route):
		r = &reservation{decision: d, lock: route, isActive: true, expiryCount: expiryCount}
		k.reservations[d], k.activeReservations = r, append(k.activeReservations, r)
		route.reservationCount++
	}
	if missing.waiters = append(missing.waiters, d); missing.state == lockIdle && !missing.isInSet {
		k.requestLock(missing, false)
	}
	return true
}

// endReservation does nothing if r is nil or has ended.
func (k *locker) endReservation(r *reservation) {
	if r != nil && r.isActive {
		r.isActive = false
		r.lock.reservationCount--
		k.markChanged(r.lock)
	}
}

// expireReservations leaves each such decision waiting for its other lock, after which it queues for its route again.
func (k *locker) expireReservations(now time.Duration) {
	k.activeReservations = slices.DeleteFunc(k.activeReservations, func(r *reservation) bool {
		switch {
		case !r.isActive || r.lock.state != lockYielding:
		case r.deadline == 0:
			r.deadline = now + maxServiceDuration<<min(r.expiryCount, 1)
		case now <= r.deadline:
		case r.decision.usedLockCount > 0:
			k.endReservation(r)
		default:
			k.endReservation(r)
			if r.expiryCount++; r.expiryCount >= sheddingExpiryCount {
				k.host.shedDecision(r.decision)
			}
		}
		return !r.isActive
	})
}
