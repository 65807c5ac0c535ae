package tagstorev1

import (
	"fmt"
	"slices"
	"time"
)

// The timing of a Routing session, on both of its sides.
const (
	RoutingHeartbeatInterval = 100 * time.Millisecond
	// MaxMissedHeartbeats is the number of the observer's own heartbeats after which
	// it ends an unresponsive session. Counting heartbeats, not elapsed time, keeps
	// an observer that was itself paused from ending healthy sessions.
	MaxMissedHeartbeats = 4
	// RoutingEpoch divides the gateway's clock. Each side sends at once if it has
	// sent nothing in the current epoch, and otherwise at the start of the next.
	RoutingEpoch = 5 * time.Millisecond
)

// The sizes of Routing messages.
const (
	// SlotCount is the length of RoutingTable.Slots.
	SlotCount = 1 << 10
	// MaxRelayCount bounds RoutingTable.Relays.
	MaxRelayCount = 64
	// MaxRouteSampleCount bounds MemberReport.Samples.
	MaxRouteSampleCount = 32
	// MaxSnapshotBytes bounds the data of all of MemberReport.Snapshots.
	MaxSnapshotBytes = 1 << 20
	// RoutingFrameBytes is the payload size from which further batches go into another frame.
	RoutingFrameBytes = 1 << 20
)

// GetNextEpoch returns the start of the epoch after that of clock.
func GetNextEpoch(clock time.Duration) time.Duration {
	return clock - (clock%RoutingEpoch+RoutingEpoch)%RoutingEpoch + RoutingEpoch
}

// Validate reports whether every index in t is in range.
func (t *RoutingTable) Validate() error {
	ownerCount, slotCount := len(t.Owners), min(len(t.Owners), 1)*SlotCount
	switch {
	case ownerCount > SlotCount || len(t.Slots) != slotCount:
		return fmt.Errorf("table has %d owners and %d slots; expected at most %d and %d", ownerCount, len(t.Slots), SlotCount, slotCount)
	case ownerCount > 0 && slices.Max(t.Slots) >= uint32(ownerCount):
		return fmt.Errorf("table.slots has index %d; expected less than the owner count %d", slices.Max(t.Slots), ownerCount)
	case len(t.Relays) > MaxRelayCount || t.ActiveRelayCount > uint32(len(t.Relays)):
		return fmt.Errorf("table has %d relays and active_relay_count %d; expected at most %d of each, and no more active than listed",
			len(t.Relays), t.ActiveRelayCount, MaxRelayCount)
	}
	return nil
}
