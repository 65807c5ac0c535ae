package protocol

import "github.com/wildgate/tagstore/dcb"

// Restore is the state of the latest restore or import. While one is in progress
// the history is incomplete, so the cluster refuses all other appends and reads.
type Restore struct {
	// Version is that of the map in which this state began. It is 0 before the first restore.
	Version uint64
	// SourceID identifies the data that is being restored. It is 0 unless a restore is in progress.
	SourceID uint64
	// Position is the head at which the restore began, or at which it ended.
	Position uint64
	// Histories also has those that forced recoveries have ended. During a restore, a fork may exceed the head.
	Histories dcb.Histories
	// Standby is set while the cluster follows another. PredecessorID is the history that it followed until its promotion.
	Standby       *Standby
	PredecessorID string
	// SuccessorID, if not empty, is the standby in whose favour the cluster is read-only.
	SuccessorID string
}

// KeepsPositions reports whether the source of a restore in progress has positions of its own. The lowest bit of its ID tells.
func (r *Restore) KeepsPositions() bool { return r.SourceID&1 == 1 }

// IsInProgress reports whether the cluster refuses clients.
func (r *Restore) IsInProgress() bool { return r.SourceID != 0 }

// AdmitsAppend reports whether an append with the given RestoredAppend.Version may commit.
func (r *Restore) AdmitsAppend(version uint64) bool {
	if r.IsInProgress() || r.Standby != nil {
		return version == r.Version
	}
	return version == 0 && r.SuccessorID == ""
}

// isContinuedBy is true for the same source, and for any two backups, whose lowest two bits are 1. A restore compares their contents itself.
func (r *Restore) isContinuedBy(sourceID uint64) bool {
	return sourceID == r.SourceID || sourceID&3 == 1 && r.SourceID&3 == 1
}

// AdmitsChange reports whether change takes effect at head. Another source may take over only while nothing is written.
func (r *Restore) AdmitsChange(change *RestoreChange, head uint64) bool {
	if change.ExpectedVersion != r.Version {
		return false
	}
	if change.Standby != nil {
		return r.admitsStandbyChange(change.Standby, head)
	}
	return !r.IsReadOnly() && (!r.IsInProgress() || change.SourceID == 0 || r.isContinuedBy(change.SourceID) || head == r.Position)
}

// RestoreChange asks the leader to start, take over or end a restore. The sender learns the outcome from a HeadReply.
type RestoreChange struct {
	// ExpectedVersion must equal Restore.Version, so a delayed or repeated change is void.
	ExpectedVersion uint64
	// SourceID is 0 to end the restore.
	SourceID uint64
	// Histories, if set, replaces Restore.Histories.
	Histories *dcb.Histories
	// Standby, if set, takes the place of SourceID and Histories.
	Standby *StandbyChange
	// Only the log entries of data formats 4 and 5 have Fork and InheritsPositions.
	Fork              *ReleasedFork
	InheritsPositions bool
}

// RestoredAppend extends a CommitRequest of a restore or import. It is zero for any other.
type RestoredAppend struct {
	// Version is the Restore.Version under which alone the append may commit, or a plan ID.
	Version uint64
	// Timestamp, unless 0, replaces the leader's.
	Timestamp int64
	// KeyAfter is the position through which an earlier use of the key does not count. An append
	// with a position of its own sets it to the position before, since a history may have a key twice.
	// With a plan ID it is instead the position through which the plan knows the store.
	KeyAfter uint64
}

// PlanIDBit marks a RestoredAppend.Version that identifies the plan of an online import. Such an append commits only if no other
// import has committed one that the plan does not know. Only the leader tests that, and one of the sixth release refuses the append.
const PlanIDBit = 1 << 63

// ApplyRestoreChange returns the map after the log entry at index, which holds
// change and was applied at position head. It returns m itself if change is void.
func (m *ClusterMap) ApplyRestoreChange(change *RestoreChange, index, head uint64) *ClusterMap {
	if !m.Restore.AdmitsChange(change, head) {
		return m
	}
	next := *m
	if next.Version = index; change.Standby != nil {
		next.Restore.applyStandbyChange(change.Standby, index, head, m.FormatHistoryID())
		return &next
	}
	next.Restore.Version, next.Restore.SourceID = index, change.SourceID
	if !m.Restore.IsInProgress() || !m.Restore.isContinuedBy(change.SourceID) {
		next.Restore.Position = head
	}
	next.Restore.Histories = change.applyReleasedFork(m.Restore.Histories, head)
	if change.Histories != nil {
		next.Restore.Histories = change.Histories.Remove(m.FormatHistoryID())
	}
	if !next.Restore.IsInProgress() {
		next.Restore.Histories = next.Restore.Histories.Truncate(head)
	}
	return &next
}

// Code implements Codable.
func (r *Restore) Code(c *Codec) {
	r.codeProgress(c)
	if codeHistories(&r.Histories, c); c.GetVersion() >= FirstClusterVersion {
		CodeOptional(c, &r.Standby, (*Standby).Code)
		CodeString(c, &r.PredecessorID)
		CodeString(c, &r.SuccessorID)
	}
}

func (r *Restore) codeProgress(c *Codec) {
	c.Uvarint(&r.Version)
	c.Uvarint(&r.SourceID)
	c.Uvarint(&r.Position)
}

func codeHistories(histories *dcb.Histories, c *Codec) {
	CodeSlice(c, histories, func(history *dcb.History, c *Codec) {
		CodeString(c, &history.ClusterID)
		c.Uvarint(&history.ForkPosition)
		c.Bool(&history.IsComplete)
	})
}

// Code implements Codable.
func (m *RestoreChange) Code(c *Codec) {
	c.Uvarint(&m.ExpectedVersion)
	c.Uvarint(&m.SourceID)
	hasFork, hasHistories, hasStandby := m.Fork != nil, m.Histories != nil, m.Standby != nil
	if c.Bool(&m.InheritsPositions, &hasFork, &hasHistories, &hasStandby); hasFork {
		if c.decoding {
			m.Fork = new(ReleasedFork)
		}
		m.Fork.Code(c)
	}
	if hasHistories {
		if c.decoding {
			m.Histories = new(dcb.Histories)
		}
		codeHistories(m.Histories, c)
	}
	if hasStandby {
		if c.decoding {
			m.Standby = new(StandbyChange)
		}
		m.Standby.Code(c)
	}
}

// Code implements Codable.
func (a *RestoredAppend) Code(c *Codec) {
	c.Uvarint(&a.Version)
	c.Timestamp(&a.Timestamp)
	c.Position(&a.KeyAfter)
}
