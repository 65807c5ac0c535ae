package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
)

// unreadableRetryDelay is the time after which the log is tried again for a commit
// whose record was unreadable. A damaged record is fetched meanwhile.
const unreadableRetryDelay = 500 * time.Millisecond

// partition is the node's replica of one partition.
// durable <= logged <= applied <= listed always holds.
type partition struct {
	id protocol.PartitionID
	// index and work belong to a task while isBusy is set. The machine may then only
	// read the flushed position and the job count.
	index  *index.Index
	work   *indexWork
	isBusy bool
	// deferred holds the functions that wait for the task.
	deferred []func()
	// estimatedWork is set by listRunnable.
	estimatedWork int
	// isAwaitingJobs is set while deferred holds a call that starts index jobs.
	isAwaitingJobs bool
	// isFlushOutOfSpace is that of index after its latest job.
	isFlushOutOfSpace bool
	// isFlushFailing is set from a flush that failed until one succeeds.
	isFlushFailing bool
	// flushUrgency, mergeUrgency and size are those of index when it was last idle.
	flushUrgency, mergeUrgency int
	size                       partitionSize

	// isReplica is false for a learner and for an outgoing replica.
	isReplica bool
	// isUnconfirmed is set until the sequencer has accepted the history that a restart replayed.
	isUnconfirmed bool
	// comparison is nil unless the records predate the leaders' nonces, and have not been compared yet.
	comparison *comparison
	// required is the durable position at which the partition has caught up.
	required uint64
	// replayEnd is the highest applied position that the replayed batches and the checkpoint name.
	replayEnd uint64

	// listed is the position up to which every commit is applied or pending.
	listed uint64
	// applied is the position up to which the index holds every record.
	applied uint64
	// lastPosition is the last position of the last applied record.
	lastPosition uint64
	// logged is applied as of the latest appliedBatch, and durable as of the
	// latest one that is durable.
	logged, durable uint64
	// trimmed, while above listed, is the end of a gap that only a copy can fill.
	trimmed uint64

	// pending holds the commits in (applied, listed], in order.
	pending []locatedCommit
	// The commit at unreadablePosition is not located again until unreadableUntil.
	unreadablePosition uint64
	unreadableUntil    time.Duration
	// retained holds, in order, commits above listed whose records the log holds.
	// Their fence must not drop those that this node may have acknowledged: after
	// the loss of one other node, this one may have the only copy.
	retained []locatedCommit
	// acknowledgedEnd bounds the addresses of the records whose acknowledgment
	// counted for this partition.
	acknowledgedEnd uint64

	// unlogged holds the records in (logged, applied], and loggedLast is the
	// last position of the record before them.
	unlogged   []index.RecordLocation
	loggedLast uint64
	// unflushed lists the applied batches that a restart would have to replay.
	unflushed []unflushedBatch

	lookups           lookupQueue
	timeoutCheckDueAt time.Duration
	// expectedEventCount estimates the results of the new reads without tags.
	expectedEventCount int
	// scans were planned by a task, and are not queued yet.
	scans []queuedScan

	transfer transferState
	copy     partitionCopy
	// repairs lists applied records whose bytes in the log are damaged, by position.
	repairs []index.RecordLocation
	// damage is set when the index has to be rebuilt, and excludes tasks. canRebuild
	// follows once a peer has confirmed that it holds everything that the index does.
	damage     error
	canRebuild bool
	// searchedPosition is applied plus 1 as of the end of the latest search of the log.
	searchedPosition uint64
	// scrubbed is the position up to which the current scrub pass has come.
	scrubbed uint64
	// segmentCheck is nil unless the index may refer to a lost segment.
	segmentCheck *segmentCheck
	// Each of these tracks one kind of read.
	applyFailure, repairFailure, indexScrubFailure, recordScrubFailure deviceFailure
}

// locatedCommit is a commit with the location of its record, which may be missing.
type locatedCommit struct {
	protocol.Commit
	location location
}

func (c *locatedCommit) getRecordLocation() index.RecordLocation {
	return index.RecordLocation{Position: c.Position, Timestamp: c.Timestamp, Address: c.location.address, Length: c.location.length}
}

type unflushedBatch struct {
	address      uint64
	lastPosition uint64
	loggedAt     time.Duration
}

// searchCommits returns the index of the first of commits at or after position.
func searchCommits(commits []locatedCommit, position uint64) (index int, found bool) {
	return slices.BinarySearchFunc(commits, position, func(commit locatedCommit, position uint64) int {
		return cmp.Compare(commit.Position, position)
	})
}

// canServe reports whether the partition has caught up since it started and is intact.
func (p *partition) canServe() bool {
	return p.durable >= p.required && p.damage == nil && p.isConfirmed()
}

// isConfirmed reports whether the records of p are known to be those of the committed history.
func (p *partition) isConfirmed() bool { return !p.isUnconfirmed && !p.isComparing() }

// isCurrent reports whether acknowledgments may count for p. Withdrawing them
// from a partition that lags is what bounds its pending and retained commits.
func (n *nodeState) isCurrent(p *partition) bool {
	return p.canServe() && !p.isCopying() && len(p.pending)+len(p.retained) < n.config.MaxPendingCommits
}

// getPositionBefore returns the applied position of p once it has applied count pending commits.
func (p *partition) getPositionBefore(count int) uint64 {
	if count == len(p.pending) {
		return p.listed
	}
	return p.pending[count].Position - 1
}

func (p *partition) isMissingRecord() bool {
	return len(p.pending) > 0 && p.pending[0].location.isMissing()
}
