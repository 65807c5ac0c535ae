package tagstorev1

import (
	"fmt"
	"slices"
)

// The sizes of Routing messages.
const (
	// SlotCount is the length of RoutingTable.Slots.
	SlotCount = 1 << 10
	// MaxRelayCount bounds RoutingTable.Relays.
	MaxRelayCount = 64
	// MaxRouteSampleCount bounds MemberReport.Samples. With that many, one round of reports gives each owner's rate within 10%.
	MaxRouteSampleCount = 128
	// MaxSnapshotBytes bounds the data of all of MemberReport.Snapshots.
	MaxSnapshotBytes = 1 << 20
	// RoutingFrameBytes is the payload size from which further batches go into another frame.
	RoutingFrameBytes = 1 << 20
)

// GetRelayColumnCount returns the number of columns in the grid of relayCount active relays.
func GetRelayColumnCount(relayCount int) int {
	if relayCount >= 4 && relayCount%2 == 0 {
		return 2
	}
	return 1
}

// Validate reports whether every index in t is in range. t may be nil.
func (t *RoutingTable) Validate() error {
	if t == nil {
		return nil
	}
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

// FindGatewayIndex returns the index of the gateway with id, or -1.
func FindGatewayIndex(gateways []*GatewayAddress, id uint64) int {
	return slices.IndexFunc(gateways, func(gateway *GatewayAddress) bool { return gateway.Id == id })
}
