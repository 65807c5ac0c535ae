package protocol

import (
	"fmt"
	"slices"
)

// History tells apart the event sequences that a cluster has had. A forced
// recovery of the sequencer may lose commits and assign their positions again, so
// each one starts a new history. The zero value is the cluster's first history.
type History struct {
	Recoveries Recoveries
	// Version is that of the first map of this history.
	Version uint64
	// SharedPosition is the fork of the first history. Only snapshots of data formats 4 and 5 have it; see Restore.Histories.
	SharedPosition uint64
	// LeaseOffset exceeds the lease IDs of all earlier histories, whose records replicas may still hold in doubt.
	LeaseOffset uint64
}

// Recoveries is a set of forced recoveries, each named by a random ID.
type Recoveries []uint64

// Subtract returns the elements of r that other lacks.
func (r Recoveries) Subtract(other Recoveries) (difference Recoveries) {
	for _, id := range r {
		if !slices.Contains(other, id) {
			difference = append(difference, id)
		}
	}
	return difference
}

// GetHistoryID returns what clients know as the cluster ID. It equals ClusterID in the first history.
func (m *ClusterMap) GetHistoryID() uint64 {
	historyID := m.ClusterID
	for _, id := range m.History.Recoveries {
		historyID ^= id
	}
	return historyID
}

// IsInEarlierHistory reports whether node id may still run with the state of a history before that of m.
func (m *ClusterMap) IsInEarlierHistory(id NodeID) bool {
	if m.History.Version == 0 {
		return false
	}
	node := m.FindNode(id)
	return node == nil || node.Incarnation == 0
}

// Code implements Codable.
func (r *Recoveries) Code(c *Codec) {
	CodeSlice(c, r, func(id *uint64, c *Codec) { c.Fixed64(id) })
}

// Code implements Codable.
func (h *History) Code(c *Codec) {
	h.Recoveries.Code(c)
	c.Uvarint(&h.Version)
	c.Uvarint(&h.SharedPosition)
	c.Uvarint(&h.LeaseOffset)
}

const clusterIDFormat = "%016x"

// ListFormerHistoryIDs has each earlier result of FormatHistoryID. If several recoveries have started one history, it also has IDs that no cluster had.
func (m *ClusterMap) ListFormerHistoryIDs() (formerIDs []string) {
	historyID := m.ClusterID
	for _, id := range m.History.Recoveries {
		formerIDs, historyID = append(formerIDs, fmt.Sprintf(clusterIDFormat, historyID)), historyID^id
	}
	return formerIDs
}

// FormatHistoryID returns dcb.Status.ClusterID.
func (m *ClusterMap) FormatHistoryID() string { return fmt.Sprintf(clusterIDFormat, m.GetHistoryID()) }
