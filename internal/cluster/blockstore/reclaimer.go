package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// garbageDivisor makes a segment worth a rewrite once 1/garbageDivisor of its file is garbage.
const garbageDivisor = 4

// A node is quiet if no request has queued, and its log has grown by at most 1/quietGrowthDivisor of a segment in an interval.
const quietGrowthDivisor = 16

// A machine with up to maxSmallCoreCount cores has none to spare, and in a wide cluster is saturated by frames while its log grows slowly.
const maxSmallCoreCount, smallGrowthDivisor = 2, 16

// getLoadGrowthDivisor divides the growth of the log from which optional work yields to appends.
func (n *node) getLoadGrowthDivisor() int {
	if n.config.CoreCount <= maxSmallCoreCount {
		return smallGrowthDivisor
	}
	return 1
}

// activityMeter has the end of the log at the start of an interval, which ends at dueAt.
type activityMeter struct {
	logEnd uint64
	dueAt  time.Duration
}

// hasBeenQuiet is false until the interval has ended, and then starts the next one. growthDivisor lowers the allowed growth.
func (n *node) hasBeenQuiet(meter *activityMeter, interval time.Duration, growthDivisor int) bool {
	if !n.isDue(&meter.dueAt, interval) {
		return false
	}
	grownBytes := n.log.GetEnd() - meter.logEnd
	meter.logEnd += grownBytes
	return grownBytes <= uint64(n.config.SegmentBytes/quietGrowthDivisor/growthDivisor) && !n.isBusy()
}

// reclaimProgress holds addresses.
type reclaimProgress struct {
	// The sweep has passed the segments below sweptEnd. It reads those below inspectionEnd, which may have rows of
	// partitions that have left, and estimates the garbage of the others from their spans.
	sweptEnd, inspectionEnd uint64
	// The segments below purgedEnd have no garbage at all.
	purgedEnd uint64
}

type editRequest struct {
	address uint64
	rewrite recordlog.Rewrite
	done    func(error)
}

type purgeRequest struct {
	logEnd uint64
	done   func()
}

// reclaimer rewrites sealed segments, one at a time. It keeps what the durable checkpoint refers to, and so all that a restart
// would: no later span refers to an address below its replayFrom. Such a segment has no garbage that a search could need.
type reclaimer struct {
	*node
	writer      *logWriter
	prepared    *preparedTable
	directory   *directory
	repairer    *repairer
	searcher    *logSearcher
	checkpoints *checkpointer
	fetcher     *spanFetcher
	indexer     *indexer
	reads       *readQueue

	reclaimProgress
	// partitions has those that the log may store. generation voids the progress of a job during which garbage has arisen.
	partitions          protocol.PartitionSet
	generation          int
	edits               []editRequest
	purges              []purgeRequest
	isRunning           bool
	sweepDueAt, retryAt time.Duration
	activity            activityMeter
	// lacksRelocationSpace is set if a purge has stopped at a block that grows. The segments below inPlaceEnd have garbage only in such blocks.
	lacksRelocationSpace bool
	inPlaceEnd           uint64
}

// requestRewrite applies rewrite to the segment with address, which may be the active one. done follows once no other file of that segment remains.
func (r *reclaimer) requestRewrite(address uint64, rewrite recordlog.Rewrite, done func(error)) {
	r.edits = append(r.edits, editRequest{address, rewrite, done})
	r.env.ScheduleFlush(r.env.Now())
}

// requestPurge calls done once the entries that are logged now hold only rows that have committed, and that a hosted partition stores.
func (r *reclaimer) requestPurge(done func()) {
	r.purges = append(r.purges, purgeRequest{r.log.GetEnd(), done})
	r.env.ScheduleFlush(r.env.Now())
}

// extendPurges makes the requested purges cover the whole log.
func (r *reclaimer) extendPurges() {
	for index := range r.purges {
		r.purges[index].logEnd = r.log.GetEnd()
	}
}

// noteGarbage takes what has become garbage since its last call.
func (r *reclaimer) noteGarbage() {
	if !isSubset(r.partitions, r.hosted) {
		r.directory.garbageFrom, r.sweptEnd, r.inspectionEnd = 0, 0, r.log.GetEnd()
	}
	if r.partitions = r.hosted; r.directory.garbageFrom != maxAddress {
		r.purgedEnd, r.isCheckpointRequested = min(r.purgedEnd, r.log.FindSegment(r.directory.garbageFrom).Start), true
		r.inPlaceEnd, r.directory.garbageFrom = min(r.inPlaceEnd, r.log.FindSegment(r.directory.garbageFrom).Start), maxAddress
		r.generation++
	}
}

// sealSegment reports whether the segment with address is sealed. If it is active, the next one starts.
func (r *reclaimer) sealSegment(address uint64) bool {
	if r.log.IsSealed(address) {
		return true
	}
	if r.log.FindSegment(address).End == r.log.GetEnd() {
		r.log.EndActiveSegment()
		r.appendEntry(kindFiller, nil)
		r.writer.isRequested = true
		r.env.ScheduleFlush(r.env.Now())
	}
	return false
}

// getLimit returns the address below which segments may lose their garbage.
func (r *reclaimer) getLimit() uint64 {
	return min(r.checkpoints.durable.replayFrom, r.searcher.searchFrom)
}

// prepareSegment reports whether the segment with address may lose its garbage, and otherwise works towards that.
func (r *reclaimer) prepareSegment(address uint64) (segment recordlog.AddressRange, isReady bool) {
	if !r.sealSegment(address) {
		return segment, false
	}
	if segment = r.log.FindSegment(address); segment.End > r.getLimit() && r.checkpoints.next == nil && segment.End <= min(r.prepared.getFirstAddress(), r.searcher.searchFrom) {
		r.isCheckpointRequested = true
	}
	return segment, segment.End <= r.getLimit() && !r.checkpoints.isOutdated()
}

func (r *reclaimer) hasRequests() bool {
	return len(r.edits)+len(r.purges)+len(r.repairer.repaired) > 0
}

func (r *reclaimer) advanceReclaiming() {
	if r.noteGarbage(); r.isRunning || !r.hasRequests() && r.env.Now() < r.sweepDueAt {
		return
	}
	if len(r.edits) > 0 && r.sealSegment(r.edits[0].address) && r.checkpoints.prepareEdit() {
		request := r.edits[0]
		r.edits = r.edits[1:]
		r.startRewrite(request.address, request.rewrite, func(err error) {
			// Only a rewrite that knows the references may drop a loss. The next attempt then succeeds.
			if isLogDamage(err) && !slices.Contains(r.repairer.repaired, request.address) {
				r.repairer.repaired = append(r.repairer.repaired, request.address)
			}
			request.done(err)
		})
		return
	}
	if r.env.Now() < r.retryAt || len(r.purges) > 0 && r.advancePurge() {
		return
	}
	if len(r.repairer.repaired) > 0 {
		if segment, isReady := r.prepareSegment(r.repairer.repaired[0]); isReady {
			r.repairer.repaired = r.repairer.repaired[1:]
			r.startReclaiming(segment, reclaimInspected, func() {})
			return
		}
	}
	// An only replica requests a checkpoint after each rewrite. The wait for it must not cost an interval.
	if !r.checkpoints.isOutdated() && r.isDue(&r.sweepDueAt, r.getMaintenanceInterval()) {
		if r.advanceSweep(); !r.isRunning {
			r.purgeIfQuiet()
		}
		if !r.isRunning {
			r.mergeSmallSegments()
		}
	}
}

// mayPurgeAhead is false while reads use the tail's copy of the next segment, since a rewrite evicts that.
func (r *reclaimer) mayPurgeAhead() bool {
	isTailInUse := r.env.Now() < r.reads.tailUsedUntil && r.log.FindInTail(r.log.FindSegment(r.purgedEnd).Start, 1) != nil
	return r.hasBeenQuiet(&r.activity, r.getMaintenanceInterval(), r.getLoadGrowthDivisor()) && !isTailInUse && r.indexer.lagging == nil
}

// purgeIfQuiet works ahead by one segment per interval, so that the purge of an erasure covers only the recent log.
func (r *reclaimer) purgeIfQuiet() {
	if segment := r.log.FindSegment(r.purgedEnd); r.mayPurgeAhead() &&
		r.purgedEnd < segment.End && segment.End <= r.sweptEnd && segment.End <= r.getLimit() && !r.checkpoints.isOutdated() && !r.repairer.isSuspect(segment) {
		r.startReclaiming(segment, reclaimAll, func() { r.purgedEnd = segment.End })
	}
}

// advancePurge reports whether it has started a job.
func (r *reclaimer) advancePurge() bool {
	for len(r.purges) > 0 && r.purges[0].logEnd <= r.purgedEnd {
		done := r.purges[0].done
		r.purges = r.purges[1:]
		done()
	}
	if len(r.purges) == 0 {
		return false
	}
	mode, address, end := reclaimAll, r.purgedEnd, &r.purgedEnd
	// The space that a relocation lacks may be in later segments, as the originals of earlier relocations.
	if next := max(r.inPlaceEnd, r.purgedEnd); r.lacksRelocationSpace && next < r.purges[0].logEnd {
		mode, address, end = reclaimInPlace, next, &r.inPlaceEnd
	} else {
		r.lacksRelocationSpace = false
	}
	segment, isReady := r.prepareSegment(address)
	if isReady {
		r.startReclaiming(segment, mode, func() { *end = segment.End })
	}
	return isReady
}

func (r *reclaimer) advanceSweep() {
	segment := r.log.FindSegment(r.sweptEnd)
	// Without further appends, no checkpoint would pass the segments of a partition that has left.
	if r.sweptEnd < r.inspectionEnd {
		if _, isReady := r.prepareSegment(r.sweptEnd); !isReady {
			return
		}
	} else if segment.End == r.sweptEnd || segment.End > r.getLimit() || !r.log.IsSealed(r.sweptEnd) {
		return
	}
	_, _, isCompacted := r.log.DescribeSegment(r.sweptEnd)
	switch finish := func() { r.sweptEnd = segment.End }; {
	case r.repairer.isSuspect(segment) || segment.End <= r.purgedEnd:
		r.sweptEnd, r.sweepDueAt = segment.End, 0
	case r.sweptEnd < r.inspectionEnd:
		r.startReclaiming(segment, reclaimInspected, finish)
	case isCompacted:
		r.sweptEnd, r.sweepDueAt = segment.End, 0
	default:
		r.startReclaiming(segment, reclaimEstimated, finish)
	}
}

// reclaimMode says when a segment is rewritten.
type reclaimMode int

const (
	// reclaimEstimated reads the segment only if its spans show enough garbage.
	reclaimEstimated reclaimMode = iota
	// reclaimInspected rewrites the segment if that frees enough.
	reclaimInspected
	// reclaimInPlace is reclaimAll, except that it keeps the blocks that would grow.
	reclaimInPlace
	reclaimAll
	// reclaimMerged is reclaimAll for consecutive segments, which become one.
	reclaimMerged
)

// startReclaiming calls finish unless the job must be repeated. Only a purge is repeated after damage.
func (r *reclaimer) startReclaiming(segment recordlog.AddressRange, mode reclaimMode, finish func()) {
	stored, generation, log := r.checkpoints.durable, r.generation, r.log.NewSnapshot()
	edit := &segmentEdit{filter: partitionFilter{r.view.Map.Hasher, r.hosted}, isPurge: mode >= reclaimAll}
	var snapshot directory
	for index := range stored.chains {
		snapshot.chains = append(snapshot.chains, &stored.chains[index])
		edit.filter.partitions = uniteSets(edit.filter.partitions, stored.chains[index].open.partitions)
	}
	done := func(err error) {
		if err = cmp.Or(err, edit.err); err != nil {
			r.reportRewriteFailure(err)
		}
		if r.noteGarbage(); err == nil && len(edit.grown) > 0 {
			r.relocateBlocks(edit.grown)
		} else if generation == r.generation && (err == nil || mode != reclaimAll && isLogDamage(err)) {
			finish()
		}
		if address, isMissing := edit.findMissingAddress(); isMissing && edit.hasEnded {
			r.reportReadFailure(&addressError{address, recordlog.ErrDamaged})
		}
	}
	var liveBytes int64
	r.isRunning = true
	r.env.RunInBackground(func() {
		liveBytes = edit.addReferences(listReferences(log, snapshot.listSections(edit.filter.partitions, 0, maxPosition), segment))
	}, func() {
		path, fileBytes, _ := r.log.DescribeSegment(segment.Start)
		if r.isRunning = false; edit.err != nil || path == "" || mode == reclaimEstimated && (fileBytes-liveBytes)*garbageDivisor < fileBytes {
			r.sweepDueAt = 0
			done(nil)
			return
		}
		// At one segment per interval, refused appends could outpace the sweep. Garbage that does not exceed the live bytes can wait.
		if mode == reclaimEstimated && 2*liveBytes < fileBytes {
			r.sweepDueAt = 0
		}
		rewrite := recordlog.Rewrite{Edit: edit.editEntry, KnownAddresses: edit.addresses, IsComplete: edit.isComplete, IsOptional: mode < reclaimInPlace}
		if mode == reclaimMerged {
			rewrite.MergeEnd = segment.End
		}
		r.startRewrite(segment.Start, rewrite, done)
	})
}

func (r *reclaimer) relocateBlocks(blocks []logExtent) {
	r.isRunning = true
	r.fetcher.relocateBlocks(blocks, func(err error) {
		if r.isRunning, r.lacksRelocationSpace = false, errors.Is(err, recordlog.ErrDiskFull); err != nil {
			r.reportRewriteFailure(err)
		}
	})
}

// reportRewriteFailure leaves the node ready, since it needs no rewrite to serve.
func (r *reclaimer) reportRewriteFailure(err error) {
	if _, hasAddress := errors.AsType[*addressError](err); hasAddress && isLogDamage(err) {
		r.reportReadFailure(err)
	}
	r.retryAt = r.env.Now() + maintenanceSteps*r.getMaintenanceInterval()
	r.env.Logger().Warn("the garbage of a segment cannot be removed now", "error", err)
}

func (r *reclaimer) startRewrite(address uint64, rewrite recordlog.Rewrite, done func(error)) {
	// See isSameOrRewritten.
	rewrite.MinGeneration = r.checkpoints.durable.logEnd
	job := r.log.StartRewrite(address, rewrite)
	if job == nil {
		done(&addressError{address, fmt.Errorf("%w: no segment holds it", recordlog.ErrDamaged)})
		return
	}
	finish := func(err error) {
		if r.isRunning = false; errors.Is(err, durablefs.ErrSyncFailed) {
			r.failNode(err)
		}
		done(err)
	}
	r.isRunning = true
	r.env.RunInBackground(job.Run, func() {
		previousPath, _, _ := r.log.DescribeSegment(address)
		err := r.log.FinishCompaction(job)
		if err != nil {
			finish(err)
			return
		}
		if path, _, _ := r.log.DescribeSegment(address); path != previousPath {
			r.env.Probe("blockstore.segment_rewritten")
			// This spares the next start an audit. See restoreStages and suspectRewrittenSegments.
			r.isCheckpointRequested = r.isCheckpointRequested || rewrite.MergeEnd > 0 || r.selectUnreplicated(r.hosted) != nil
		}
		r.env.RunInBackground(func() { err = job.RemoveOriginal() }, func() { finish(err) })
	})
}

// segmentEdit keeps of a segment what its references need. Its methods run in the background.
type segmentEdit struct {
	filter  partitionFilter
	isPurge bool
	// unseen has the references of each entry that editEntry has not found intact yet.
	unseen map[logExtent][]reference
	// addresses has those of all referenced entries, in ascending order.
	addresses []uint64
	// grown has the blocks that a purge cannot rewrite in place.
	grown    []logExtent
	hasEnded bool
	err      error

	columns format.Columns
	rows    []committedRow
	fates   []format.RowFate
}

// addReferences estimates the bytes that they need.
func (e *segmentEdit) addReferences(list *referenceList) (liveBytes int64) {
	e.unseen, e.err = map[logExtent][]reference{}, list.findError()
	for _, next := range slices.Concat(list.entries, list.runs) {
		if !next.extent.getAddresses().Overlaps(list.addresses) {
			continue
		}
		if e.unseen[next.extent] = append(e.unseen[next.extent], next); next.run == nil {
			liveBytes += int64(next.extent.length)
		} else if e.rows, _ = next.run.decodeRows(e.rows, int(next.run.blockRowCount)); len(e.rows) > 0 {
			liveBytes += int64(next.extent.length) * int64(len(e.rows)) / int64(next.run.blockRowCount)
		}
	}
	for extent := range e.unseen {
		e.addresses = append(e.addresses, extent.address)
	}
	slices.Sort(e.addresses)
	return liveBytes
}

func (e *segmentEdit) editEntry(entry recordlog.Entry) (payload []byte, isKept bool) {
	extent := logExtent{entry.Address, uint32(len(entry.Payload))}
	references, block := e.unseen[extent], format.Block(entry.Payload)
	if len(references) == 0 || entry.Kind != kindBlock {
		delete(e.unseen, extent)
		return nil, len(references) > 0
	}
	if block.Decode(&e.columns) != nil || e.filter.hasher.DeriveTags(block, &e.columns) != nil {
		return nil, true
	}
	e.fates = append(e.fates[:0], slices.Repeat([]format.RowFate{format.RowRemoved}, len(e.columns.Rows))...)
	for _, next := range references {
		var err error
		if next.run == nil {
			return nil, true
		} else if e.rows, err = next.run.resolveRows(e.rows, &e.columns, next.chainPartitions, next.after, next.through); err != nil {
			return nil, true
		}
		for _, row := range e.rows {
			if next.after < row.position && row.position <= next.through {
				e.fates[row.index] = format.RowKept
			}
		}
	}
	delete(e.unseen, extent)
	isChanged := false
	for index := range e.columns.Rows {
		row := &e.columns.Rows[index]
		if !e.filter.selectsRow(&e.columns, row) {
			e.fates[index] = format.RowUnstored
		}
		isChanged = isChanged || e.fates[index] != format.RowKept && (row.HasKey || row.EventCount > 0)
	}
	if !isChanged {
		return nil, true
	}
	edited, err := block.RemoveRows(&e.columns, intersectSets(e.columns.Partitions, e.filter.partitions), e.fates)
	if isGrown := errors.Is(err, format.ErrChunkGrows); isGrown && e.isPurge {
		e.grown = append(e.grown, extent)
	} else if err != nil && !isGrown {
		e.err = extent.wrapError(err)
	}
	return edited, true
}

func (e *segmentEdit) isComplete() bool {
	e.hasEnded = true
	return len(e.unseen) == 0
}

func (e *segmentEdit) findMissingAddress() (address uint64, isMissing bool) {
	address = maxAddress
	for extent := range e.unseen {
		address = min(address, extent.address)
	}
	return address, len(e.unseen) > 0
}
