package dispatch

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A plain read-then-append loop learns of its own commit first, and so wins
// every race against a chain that tries to start. A reservation delays such
// appends for long enough that the chain can read and commit once.
const (
	// Beyond these limits, reservations are ignored and appends are not delayed.
	maxReservationCount = 4096
	maxDelayedBytes     = 16 << 20
	// delayedOverheadBytes is charged per delayed append.
	delayedOverheadBytes = 1024
)

// reservationTable is safe for concurrent use.
type reservationTable struct {
	// count is len(byKey), which appends test without the mutex.
	count        atomic.Int64
	delayedBytes atomic.Int64

	mutex sync.RWMutex
	byKey map[uint64]reservation
}

type reservation struct{ start, end time.Time }

// isExpired becomes true one duration after the end, so a key is reserved for at most half of the time.
func (r reservation) isExpired(now time.Time) bool { return now.Sub(r.end) >= r.end.Sub(r.start) }

func (t *reservationTable) addReservation(request *tagstorev1.Reservation, now time.Time) {
	limitDuration := func(microseconds uint32) time.Duration {
		return min(time.Duration(microseconds)*time.Microsecond, tagstorev1.MaxReservationDuration)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.byKey) < maxReservationCount && t.byKey[request.Key].isExpired(now) {
		start := now.Add(limitDuration(request.DelayMicroseconds))
		t.byKey[request.Key] = reservation{start, start.Add(limitDuration(request.DurationMicroseconds))}
		t.count.Store(int64(len(t.byKey)))
	}
}

func (t *reservationTable) expireReservations(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byKey, func(_ uint64, r reservation) bool { return r.isExpired(now) })
	t.count.Store(int64(len(t.byKey)))
}

// findDelay returns how long an append with condition must wait, or 0.
func (t *reservationTable) findDelay(condition *dcb.AppendCondition, now time.Time) (delay time.Duration) {
	if condition == nil || condition.Chain != nil {
		return 0
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, item := range condition.FailIfEventsMatch.Items {
		if r, exists := t.byKey[tagstorev1.HashTags(item.Tags)]; exists && !now.Before(r.start) {
			delay = max(delay, r.end.Sub(now))
		}
	}
	return delay
}

// WrapLane returns a lane whose appends obey the reservations of d. Later calls may overtake a delayed one.
func (d *Dispatcher) WrapLane(lane backend.Backend) backend.Backend {
	return &delayingLane{lane, &d.reservations}
}

type delayingLane struct {
	backend.Backend
	reservations *reservationTable
}

func (l *delayingLane) SubmitAppends(calls []backend.AppendCall) {
	if l.reservations.count.Load() == 0 {
		l.Backend.SubmitAppends(calls)
		return
	}
	now, immediate := time.Now(), make([]backend.AppendCall, 0, len(calls))
	for _, call := range calls {
		if delay := l.reservations.findDelay(call.Request.Condition, now); delay == 0 || !l.delayAppend(call, delay) {
			immediate = append(immediate, call)
		}
	}
	l.Backend.SubmitAppends(immediate)
}

// delayAppend reports false if too many appends are delayed already.
func (l *delayingLane) delayAppend(call backend.AppendCall, delay time.Duration) bool {
	delayedBytes := &l.reservations.delayedBytes
	if delayedBytes.Load() >= maxDelayedBytes {
		return false
	}
	byteCount := int64(new(tagstorev1.AppendBuffer).Convert(call.Request).SizeVT() + delayedOverheadBytes)
	delayedBytes.Add(byteCount)
	time.AfterFunc(delay, func() {
		delayedBytes.Add(-byteCount)
		l.Backend.SubmitAppends([]backend.AppendCall{call})
	})
	return true
}
