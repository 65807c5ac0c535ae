package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
)

// maxAppliesPerFlush bounds how long one partition can extend a parallel phase.
// A partition with 50,000 commits/s keeps up with as few as 7 phases per second.
const maxAppliesPerFlush = 8 << 10

// prefetchCount is the number of commits whose cache misses overlap.
const prefetchCount = 32

// partition is the node's replica of one partition.
// durable <= logged <= applied <= listed always holds.
type partition struct {
	id    protocol.PartitionID
	index *index.Index
	// isReplica is false for a learner and for an outgoing replica.
	isReplica bool
	// required is the durable position at which the partition has caught up.
	required uint64

	// listed is the position up to which every commit is applied or pending.
	listed uint64
	// applied is the position up to which the index holds every record.
	applied uint64
	// logged is applied as of the latest appliedBatch, and durable as of the
	// latest one that is durable.
	logged, durable uint64
	// trimmed, while above listed, is the end of a gap that only a copy can fill.
	trimmed uint64

	// updates are feed frames that the next parallel phase consumes.
	updates []feedUpdate
	// pending holds the commits in (applied, listed], in order.
	pending []locatedCommit
	// retained holds, in order, commits above listed whose prepares this node
	// may have acknowledged. Their fence must not drop them: after the loss of
	// one other node, this one may have the only copy.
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

	lookups []waitingLookup
	// blockedLookupCount is the prefix of lookups that was last found waiting for applied.
	blockedLookupCount int
	// expectedEventCount estimates the results of the new reads without tags.
	expectedEventCount int
	// results and scans are the output of a parallel phase.
	results []finishedLookup
	scans   []queuedScan

	transfer transferState
	// repairs lists applied records whose bytes in the log are damaged, by position.
	repairs []index.RecordLocation
	// damage is set when the index has to be rebuilt. canRebuild follows once a
	// peer has confirmed that it holds everything that the index does.
	damage     error
	canRebuild bool
	// scrubbed is the position up to which the current scrub pass has come.
	scrubbed uint64
}

// locatedCommit is a commit with the location of its record, which may be missing.
type locatedCommit struct {
	protocol.Commit
	location location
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
func (p *partition) canServe() bool { return p.durable >= p.required && p.damage == nil }

// isCurrent reports whether acknowledgments may count for p. Withdrawing them
// from a partition that lags is what bounds its pending and retained commits.
func (r *Replica) isCurrent(p *partition) bool {
	return p.canServe() && len(p.pending)+len(p.retained) < r.config.MaxPendingCommits
}

// countRunnable returns the queued commits and lookups that wait for nothing but their turn.
func (p *partition) countRunnable() int {
	count := len(p.lookups) - p.blockedLookupCount
	if len(p.pending) > 0 && !p.isMissingRecord() && p.damage == nil && !p.index.IsBacklogged() {
		count += len(p.pending)
	}
	return count
}

// countWork estimates the commits and lookups of the next parallel phase.
func (p *partition) countWork() int {
	count := p.countRunnable() + p.expectedEventCount
	for index := range p.updates {
		count += len(p.updates[index].commits) + p.blockedLookupCount
	}
	return count
}

func (p *partition) isMissingRecord() bool {
	return len(p.pending) > 0 && p.pending[0].location.isMissing()
}

func (r *Replica) consumeFeedUpdates(p *partition) {
	for _, update := range p.updates {
		p.trimmed = max(p.trimmed, update.trimmed)
		if max(update.from, update.trimmed) <= p.listed && len(p.pending) < r.config.MaxPendingCommits {
			for _, commit := range update.commits {
				if commit.Position > p.listed {
					p.pending = append(p.pending, locatedCommit{commit, r.locateCommit(p, commit)})
				}
			}
			p.listed = max(p.listed, update.to)
		} else if update.isMain {
			r.retainCommits(p, update.commits)
		}
	}
	clear(p.updates)
	p.updates = p.updates[:0]
	if count, _ := searchCommits(p.retained, p.listed+1); count > 0 {
		p.retained = slices.Delete(p.retained, 0, count)
	}
}

func (r *Replica) retainCommits(p *partition, commits []protocol.Commit) {
	for _, commit := range commits {
		// A rebuild may have retained commits that the main poll had not reached.
		if last := len(p.retained) - 1; last >= 0 && commit.Position <= p.retained[last].Position {
			continue
		}
		if record := r.prepared.findRecord(commit.Attempt); record != nil && record.address < p.acknowledgedEnd {
			p.retained = append(p.retained, locatedCommit{commit, record.markCommitted()})
		}
	}
}

// locateCommit finds the record of a commit that is neither pending nor applied in p.
func (r *Replica) locateCommit(p *partition, commit protocol.Commit) location {
	// A transferred record comes first, since it may replace a damaged one.
	if found := r.transferred.findSlot(commit.Position).location; !found.isMissing() {
		return found
	}
	if record := r.prepared.findRecord(commit.Attempt); record != nil {
		return record.markCommitted()
	}
	if index, found := searchCommits(p.retained, commit.Position); found {
		return p.retained[index].location
	}
	return location{}
}

// applyCommits applies pending commits up to the first whose record is missing.
func (r *Replica) applyCommits(p *partition) {
	if p.damage != nil {
		return
	}
	count := 0
	for ; count < len(p.pending); count++ {
		if count%prefetchCount == 0 {
			r.prefetchSummaries(p.pending[count:])
		}
		commit := &p.pending[count]
		if !r.ensureLocated(p, commit) || count == maxAppliesPerFlush || p.index.IsBacklogged() || !r.applyCommit(p, commit) {
			break
		}
	}
	p.pending = slices.Delete(p.pending, 0, count)
	p.applied = p.listed
	if len(p.pending) > 0 {
		p.applied = p.pending[0].Position - 1
	}
}

func (r *Replica) prefetchSummaries(commits []locatedCommit) {
	slots := make([]uint32, 0, prefetchCount)
	for index := range min(len(commits), prefetchCount) {
		slots = append(slots, commits[index].location.summarySlot)
	}
	r.summaries.PrefetchSlots(slots)
}

// ensureLocated reports whether the node has the record of commit, which may
// have arrived after the commit.
func (r *Replica) ensureLocated(p *partition, commit *locatedCommit) bool {
	if commit.location.isMissing() {
		commit.location = r.locateCommit(p, commit.Commit)
	}
	return !commit.location.isMissing()
}

func (r *Replica) applyCommit(p *partition, commit *locatedCommit) bool {
	record := index.RecordLocation{
		Position: commit.Position, Timestamp: commit.Timestamp,
		Address: commit.location.address, Length: commit.location.length,
	}
	if !p.index.ApplySummary(r.summaries, commit.location.summarySlot, record) && r.indexRecord(p, record) != nil {
		r.env.Probe("replica.unapplied_record_damaged")
		commit.location = location{}
		return false
	}
	p.unlogged = append(p.unlogged, record)
	return true
}

func (r *Replica) indexRecord(p *partition, record index.RecordLocation) error {
	read := func() (protocol.Record, error) {
		payload, err := r.log.ReadEntry(getLocation(record).getEntry())
		if err != nil {
			return nil, err
		}
		return payload[attemptBytes:], nil
	}
	if record.Length >= index.MinSharedRecordBytes {
		return p.index.ApplyShared(&r.parseCache, record, read)
	}
	encoded, err := read()
	if err != nil {
		return err
	}
	return p.index.Apply(record.Position, record.Timestamp, record.Address, encoded)
}
