package broker

import (
	"slices"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// The bounds of a group's snapshots. All of them fit into one frame.
	maxSnapshotCount      = 256
	maxGroupSnapshotBytes = 4 << 20
	// maxGatewaySnapshotBytes bounds the snapshots of all groups.
	maxGatewaySnapshotBytes = 64 << 20
)

// snapshotStore keeps the latest states that owners have reported, for their successors. Owners
// report hot items most often, so evicting the oldest report keeps the items with long histories.
type snapshotStore struct {
	// snapshots is in the order of arrival.
	snapshots    []*tagstorev1.StateSnapshot
	byteCount    int
	gatewayBytes *int
}

func (s *snapshotStore) addSnapshot(snapshot *tagstorev1.StateSnapshot) {
	if index := slices.IndexFunc(s.snapshots, func(other *tagstorev1.StateSnapshot) bool { return other.Key == snapshot.Key }); index >= 0 {
		s.removeSnapshot(index)
	}
	// The copy drops unknown fields, which byteCount would miss.
	s.snapshots = append(s.snapshots, &tagstorev1.StateSnapshot{Key: snapshot.Key, Position: snapshot.Position, Data: snapshot.Data})
	s.byteCount += len(snapshot.Data)
	*s.gatewayBytes += len(snapshot.Data)
	for len(s.snapshots) > maxSnapshotCount || s.byteCount > maxGroupSnapshotBytes || *s.gatewayBytes > maxGatewaySnapshotBytes {
		s.removeSnapshot(0)
	}
}

func (s *snapshotStore) removeSnapshot(index int) {
	s.byteCount -= len(s.snapshots[index].Data)
	*s.gatewayBytes -= len(s.snapshots[index].Data)
	s.snapshots = slices.Delete(s.snapshots, index, index+1)
}

func (s *snapshotStore) clearAll() {
	*s.gatewayBytes -= s.byteCount
	s.snapshots, s.byteCount = nil, 0
}

// selectSnapshots returns the latest snapshots of the keys that are in unsent, or that isSelected accepts.
func (s *snapshotStore) selectSnapshots(unsent []*tagstorev1.StateSnapshot, isSelected func(key uint64) bool) (selected []*tagstorev1.StateSnapshot) {
	for _, snapshot := range s.snapshots {
		if isSelected(snapshot.Key) || slices.ContainsFunc(unsent, func(other *tagstorev1.StateSnapshot) bool { return other.Key == snapshot.Key }) {
			selected = append(selected, snapshot)
		}
	}
	return selected
}
