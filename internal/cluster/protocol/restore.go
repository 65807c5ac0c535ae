package protocol

// Restore is the state of the latest restore or import. While one is in progress
// the history is incomplete, so the cluster refuses all other appends and reads.
type Restore struct {
	// Version is that of the map in which this state began. It is 0 before the first restore.
	Version uint64
	// SourceID identifies the data that is being restored. It is 0 unless a restore is in progress.
	SourceID uint64
	// Position is the head at Version.
	Position uint64
	// InheritedPosition is the last position that a restore took from another cluster's history, or 0.
	InheritedPosition uint64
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

// AdmitsChange reports whether change takes effect at head. Another source may take over only while nothing is written.
func (r *Restore) AdmitsChange(change *RestoreChange, head uint64) bool {
	return change.ExpectedVersion == r.Version && (!r.IsInProgress() || change.SourceID == 0 || head == r.Position)
}

// RestoreChange asks the leader to start, take over or end a restore. The sender learns the outcome from a HeadReply.
type RestoreChange struct {
	// ExpectedVersion must equal Restore.Version, so a delayed or repeated change is void.
	ExpectedVersion uint64
	// SourceID is 0 to end the restore.
	SourceID uint64
	// InheritsPositions moves Restore.InheritedPosition to the head.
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
	next.Version, next.Restore.Version, next.Restore.SourceID, next.Restore.Position = index, index, change.SourceID, head
	if change.InheritsPositions {
		next.Restore.InheritedPosition = head
	}
	return &next
}

// Code implements Codable.
func (r *Restore) Code(c *Codec) {
	c.Uvarint(&r.Version)
	c.Uvarint(&r.SourceID)
	c.Uvarint(&r.Position)
	c.Uvarint(&r.InheritedPosition)
}

// Code implements Codable.
func (m *RestoreChange) Code(c *Codec) {
	c.Uvarint(&m.ExpectedVersion)
	c.Uvarint(&m.SourceID)
	c.Bool(&m.InheritsPositions)
}

// Code implements Codable.
func (a *RestoredAppend) Code(c *Codec) {
	c.Uvarint(&a.Version)
	c.Timestamp(&a.Timestamp)
	c.Position(&a.KeyAfter)
}
