package lane

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// epoch is a range of attempts that are stored and checked together. Row i has the sequence firstSequence+i.
type epoch struct {
	topology      *topology
	firstSequence uint64
	// rows has nil for an attempt that has ended. liveCount counts the others.
	rows      []*row
	liveCount int
	// preparing has the indexes of the rows that have not been passed to the committer, and may include ended ones.
	preparing []int32

	// missingCounts has, by partition, the acknowledgments that its quorum lacks.
	missingCounts []uint8
	sets          []setProgress
	// pendingSetCount counts the sets that lack a quorum or the answer to their checks.
	pendingSetCount int
	deliveries      []delivery
	sendCount       int

	// hasProgressed is set if rows may have become ready since the last search for them, which is allowed from searchAt on.
	hasProgressed bool
	// oldestAt is the earliest arrival of a row, and releasedAt the latest time at which rows became ready.
	oldestAt, releasedAt                     time.Duration
	startedAt, checkedAt, searchAt, resendAt time.Duration
	isRouted                                 bool
}

// setProgress is what an epoch still needs of one replica set.
type setProgress struct {
	// pendingCount counts the partitions without a quorum, and 1 for unanswered checks.
	pendingCount int32
	// rowCount is charged to the set's window while pendingCount is not 0. It includes the row with lastSequence.
	rowCount     int32
	lastSequence uint64
	// checks is nil unless they are part of a delivery.
	checks *lookup
}

// delivery is the request of one epoch to one node.
type delivery struct {
	epoch   *epoch
	host    host
	group   *hostGroup
	request *protocol.EpochRequest
	// router, unless it is nil, has carried request. It is bypassed at bypassAt.
	router   *peer
	bypassAt time.Duration
	// refusal is the status of the latest answer, or PrepareStored if it has refused nothing.
	refusal protocol.PrepareStatus
	// counted has the partitions for which an acknowledgment has counted.
	counted protocol.PartitionSet
}

// attempt refers to a row for as long as it belongs to one epoch.
type attempt struct {
	epoch *epoch
	index int32
}

// getRow returns nil once the attempt has ended.
func (a attempt) getRow() *row { return a.epoch.rows[a.index] }

// endAttempt lets the watermark pass the attempt, which must not have ended.
func (a attempt) endAttempt() {
	a.epoch.rows[a.index] = nil
	a.epoch.liveCount--
}

// findMissingQuorum returns a participant of r of which no majority has answered.
func (e *epoch) findMissingQuorum(r *row) (partition protocol.PartitionID, isMissing bool) {
	index := slices.IndexFunc(r.participants, func(partition protocol.PartitionID) bool { return e.missingCounts[partition] > 0 })
	if r.skipsWrite || index < 0 {
		return 0, false
	}
	return r.participants[index], true
}

// completePart records a quorum or the answer to the checks of set.
func (e *epoch) completePart(set *replicaSet, now time.Duration) {
	progress := &e.sets[set.index]
	if progress.pendingCount--; progress.pendingCount == 0 {
		e.pendingSetCount--
		e.hasProgressed = true
		set.window.Used, set.window.progressedAt = set.window.Used-int64(progress.rowCount), now
		set.window.RecordLatency(now - e.startedAt)
	}
}

// removePreparing visits the live rows that are not ready, and keeps those for which visitRow returns false.
func (e *epoch) removePreparing(visitRow func(attempt, *row) (isRemoved bool)) {
	e.preparing = slices.DeleteFunc(e.preparing, func(index int32) bool { return e.rows[index] == nil || visitRow(attempt{e, index}, e.rows[index]) })
}

// isQuorumMissing reports whether the node of d can still add to a quorum.
func (d *delivery) isQuorumMissing() bool {
	for partition, count := range d.epoch.missingCounts {
		if id := protocol.PartitionID(partition); count > 0 && d.group.partitions.Contains(id) && !d.counted.Contains(id) {
			return true
		}
	}
	return false
}
