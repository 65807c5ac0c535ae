package protocol

import "math"

// NoFork is the shared position of a history in which no position was assigned again.
const NoFork = math.MaxUint64

// Fork is the first position that an earlier history may have had for another event, or 0 if there is none.
type Fork uint64

// NewFork returns the fork that follows sharedPosition, which may be NoFork.
func NewFork(sharedPosition uint64) Fork { return Fork(sharedPosition + 1) }

// GetSharedPosition is the inverse of NewFork.
func (f Fork) GetSharedPosition() uint64 { return uint64(f) - 1 }

// Code stores the shared position, with 0 and NoFork exchanged, since data format 4 has 0 for no fork.
func (f *Fork) Code(c *Codec) {
	exchangeEnds := func(value uint64) uint64 {
		if value == 0 || value == NoFork {
			return ^value
		}
		return value
	}
	stored := exchangeEnds(f.GetSharedPosition())
	if c.Uvarint(&stored); c.decoding {
		*f = NewFork(exchangeEnds(stored))
	}
}

// Restore is the state of the latest restore or import. While one is in progress
// the history is incomplete, so the cluster refuses all other appends and reads.
type Restore struct {
	// Version is that of the map in which this state began. It is 0 before the first restore.
	Version uint64
	// SourceID identifies the data that is being restored. It is 0 unless a restore is in progress.
	SourceID uint64
	// Position is the head at which the restore began, or at which it ended.
	Position uint64
	// Fork is the earliest fork that a restore has caused, in this cluster or in one from which its events come.
	Fork Fork
}

// KeepsPositions reports whether the source of a restore in progress has positions of its own. The lowest bit of its ID tells.
func (r *Restore) KeepsPositions() bool { return r.SourceID&1 == 1 }

// GetSharedPosition returns the position through which all histories are equal, or NoFork.
func (r *Restore) GetSharedPosition(history *History) uint64 {
	if history.Version == 0 {
		return r.Fork.GetSharedPosition()
	}
	return min(r.Fork.GetSharedPosition(), history.SharedPosition)
}

// IsInProgress reports whether the cluster refuses clients.
func (r *Restore) IsInProgress() bool { return r.SourceID != 0 }

// AdmitsAppend reports whether an append with the given RestoredAppend.Version may commit.
func (r *Restore) AdmitsAppend(version uint64) bool {
	if r.IsInProgress() {
		return version == r.Version
	}
	return version == 0
}

// isContinuedBy is true for the same source, and for any two backups, whose lowest two bits are 1. A restore compares their contents itself.
func (r *Restore) isContinuedBy(sourceID uint64) bool {
	return sourceID == r.SourceID || sourceID&3 == 1 && r.SourceID&3 == 1
}

// AdmitsChange reports whether change takes effect at head. Another source may take over only while nothing is written.
func (r *Restore) AdmitsChange(change *RestoreChange, head uint64) bool {
	return change.ExpectedVersion == r.Version && (!r.IsInProgress() || change.SourceID == 0 || r.isContinuedBy(change.SourceID) || head == r.Position)
}

// RestoreChange asks the leader to start, take over or end a restore. The sender learns the outcome from a HeadReply.
type RestoreChange struct {
	// ExpectedVersion must equal Restore.Version, so a delayed or repeated change is void.
	ExpectedVersion uint64
	// SourceID is 0 to end the restore.
	SourceID uint64
	// Fork, if set, replaces Restore.Fork. No log entry of data format 4 has it.
	Fork *Fork
	// InheritsPositions forks the history at the head, unless Fork is earlier.
	InheritsPositions bool
}

// RestoredAppend extends a CommitRequest of a restore or import. It is zero for any other.
type RestoredAppend struct {
	// Version is the Restore.Version under which alone the append may commit.
	Version uint64
	// Timestamp, unless 0, replaces the leader's.
	Timestamp int64
	// KeyAfter is the position through which an earlier use of the key does not count. An append
	// with a position of its own sets it to the position before, since a history may have a key twice.
	KeyAfter uint64
}

// ApplyRestoreChange returns the map after the log entry at index, which holds
// change and was applied at position head. It returns m itself if change is void.
func (m *ClusterMap) ApplyRestoreChange(change *RestoreChange, index, head uint64) *ClusterMap {
	if !m.Restore.AdmitsChange(change, head) {
		return m
	}
	next := *m
	next.Version, next.Restore.Version, next.Restore.SourceID = index, index, change.SourceID
	if !m.Restore.IsInProgress() || !m.Restore.isContinuedBy(change.SourceID) {
		next.Restore.Position = head
	}
	switch {
	case change.Fork != nil && change.InheritsPositions:
		next.Restore.Fork = NewFork(min(change.Fork.GetSharedPosition(), head))
	case change.Fork != nil:
		next.Restore.Fork = *change.Fork
	case change.InheritsPositions && head > 0: // Every member must apply an entry of format 4 as that release did.
		next.Restore.Fork = NewFork(head)
	}
	return &next
}

// Code implements Codable.
func (r *Restore) Code(c *Codec) {
	c.Uvarint(&r.Version)
	c.Uvarint(&r.SourceID)
	c.Uvarint(&r.Position)
	r.Fork.Code(c)
}

// Code implements Codable.
func (m *RestoreChange) Code(c *Codec) {
	c.Uvarint(&m.ExpectedVersion)
	c.Uvarint(&m.SourceID)
	hasFork := m.Fork != nil
	if c.Bool(&m.InheritsPositions, &hasFork); !hasFork {
		return
	}
	if c.decoding {
		m.Fork = new(Fork)
	}
	m.Fork.Code(c)
}

// Code implements Codable.
func (a *RestoredAppend) Code(c *Codec) {
	c.Uvarint(&a.Version)
	c.Timestamp(&a.Timestamp)
	c.Position(&a.KeyAfter)
}
