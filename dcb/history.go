package dcb

import "slices"

// History is an earlier event sequence that a cluster continues, after a restore, an import with
// positions or a forced recovery.
type History struct {
	// ClusterID is empty if an earlier release, or the file of an import, did not record it.
	ClusterID string `json:"clusterId"`
	// ForkPosition is the last position at which that history is known to have the cluster's events.
	ForkPosition uint64 `json:"forkPosition"`
	// IsComplete records the statement of `restore --complete`, or of a promotion without loss: no client holds a position
	// of that history, or of a copy of it, whose event the cluster lacks.
	IsComplete bool `json:"isComplete,omitempty"`
}

// Histories has a cluster's earlier histories, oldest first, and each ClusterID once. It omits the
// current one, so it is empty for a cluster that continues none. No method modifies its receiver.
type Histories []History

// Find returns the history with clusterID.
func (h Histories) Find(clusterID string) (history History, exists bool) {
	if index := h.findIndex(clusterID); index >= 0 {
		return h[index], true
	}
	return History{}, false
}

// FindHistoryID returns SequencedEvent.HistoryID of position in the cluster currentID: the oldest recorded history that has the event.
func (h Histories) FindHistoryID(position uint64, currentID string) string {
	for index := range h {
		if position <= h[index].ForkPosition && h[index].ClusterID != "" {
			return h[index].ClusterID
		}
	}
	return currentID
}

func (h Histories) findIndex(clusterID string) int {
	return slices.IndexFunc(h, func(history History) bool { return history.ClusterID == clusterID })
}

// Merge returns h extended by added. Each replaces the history with its ClusterID, unless that has a higher ForkPosition.
func (h Histories) Merge(added ...History) Histories {
	merged := slices.Clone(h)
	for _, history := range added {
		if index := merged.findIndex(history.ClusterID); index < 0 {
			merged = append(merged, history)
		} else if history.ForkPosition >= merged[index].ForkPosition {
			merged[index] = history
		}
	}
	return merged
}

// Remove returns h without the history clusterID.
func (h Histories) Remove(clusterID string) Histories {
	if index := h.findIndex(clusterID); index >= 0 {
		return slices.Concat(h[:index], h[index+1:])
	}
	return h
}

// Truncate returns the list of a cluster that keeps only the events through head.
func (h Histories) Truncate(head uint64) Histories {
	truncated := slices.Clone(h)
	for index, history := range truncated {
		if history.ForkPosition > head {
			truncated[index] = History{ClusterID: history.ClusterID, ForkPosition: head}
		}
	}
	return truncated
}

// FindSharedPosition returns the position through which h and other prove that their owners have the same events.
func (h Histories) FindSharedPosition(other Histories) (position uint64) {
	for _, history := range h {
		if found, exists := other.Find(history.ClusterID); exists && history.ClusterID != "" {
			position = max(position, min(history.ForkPosition, found.ForkPosition))
		}
	}
	return position
}

// AcceptsBarePositions reports whether the cluster takes a position without a cluster ID. No fork
// bounds the ambiguous ones, because the list omits the other copies of an earlier history.
func (h Histories) AcceptsBarePositions() bool {
	return !slices.ContainsFunc(h, func(history History) bool { return !history.IsComplete })
}

// MaxHistoryCount bounds the Histories that a restore or import may pass to a cluster.
const MaxHistoryCount = 1024

// Validate returns an error unless h can be a cluster's list.
func (h Histories) Validate() error {
	const maxClusterIDBytes = 64
	if len(h) > MaxHistoryCount {
		return Errorf(CodeInvalidArgument, "histories has %d entries; the maximum is %d", len(h), MaxHistoryCount)
	}
	for index, history := range h {
		if len(history.ClusterID) > maxClusterIDBytes || h.findIndex(history.ClusterID) != index {
			return Errorf(CodeInvalidArgument, "histories[%d] has the clusterId %.80q; expected a distinct one of at most %d bytes", index, history.ClusterID, maxClusterIDBytes)
		}
	}
	return nil
}
