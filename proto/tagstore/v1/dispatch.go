package tagstorev1

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// Timing of a Dispatch session, on both of its sides.
const (
	SessionHeartbeatInterval = 100 * time.Millisecond
	// MaxSilentHeartbeats is the number of the observer's own heartbeats after
	// which it ends a silent session. Counting heartbeats, not elapsed time,
	// keeps an observer that was itself paused from ending healthy sessions.
	MaxSilentHeartbeats = 7
)

// MaxReservationDuration bounds the delay and the duration of a Reservation.
const MaxReservationDuration = 250 * time.Millisecond

// HashTags returns the Dispatch key of a tag set, whatever its order.
func HashTags(tags []string) uint64 {
	var key uint64
	for _, tag := range tags {
		key += xxhash.Sum64String(tag)
	}
	return key
}
