package blockstore

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// A round rewrites each segment once for all its targets. It starts eraseDelay after the
	// first tombstone or the previous round, or up to maxBusyEraseDelay after that while the node is not quiet.
	eraseDelay        = 2 * time.Second
	maxBusyEraseDelay = 5 * time.Minute
	// maxRoundTargets bounds the memory of a round.
	maxRoundTargets = 1 << 18
	// Targets within maxTargetGap positions share a visit of the directory.
	maxTargetGap = 4096
)

// eraser removes the bytes of erased events from the log. A round rewrites the blocks that spans list for its targets, and
// then purges all rows that no span lists: failed attempts and superseded copies, which no position finds. Only then do its targets leave the mask.
type eraser struct {
	*node
	directory *directory
	fetcher   *spanFetcher
	reclaimer *reclaimer
	repairer  *repairer

	// waitingSince is 0 unless targets wait and no round runs.
	waitingSince time.Duration
	activity     activityMeter
	round        *eraseRound
	replayDueAt  time.Duration
	// repeatedTargets has those that the previous round has not finished, in order.
	repeatedTargets []format.Target
}

type eraseRound struct {
	// mask has the targets. unfinished has those that a later round must repeat.
	mask       erasureMask
	unfinished []format.Target
	// segments has the blocks of each segment that is not rewritten yet, and grown those that need a relocation.
	segments     [][]*erasedBlock
	grown        []*erasedBlock
	purgeVersion uint64
	isWorking    bool
}

// erasedBlock has the rows of a block that belong to targets.
type erasedBlock struct {
	extent logExtent
	// id is the run's blockID.
	id                uint32
	rows              []committedRow
	isErased, isGrown bool
}

func (e *eraser) isIdle() bool {
	return e.round == nil && len(e.erasures.waiting)+len(e.erasures.unreadAddresses) == 0 && !e.needsPurge()
}

// needsPurge reports whether a round is due even without targets. No tombstone reaches a node without partitions, so that keeps no row.
func (e *eraser) needsPurge() bool {
	return e.erasures.purgedVersion != e.view.Map.PurgeVersion || e.hosted == nil && e.reclaimer.purgedEnd < e.reclaimer.inspectionEnd
}

// replayUnreadTombstones waits for all repairs. They do not suffice: a range is also intact again once its bytes have returned.
func (e *eraser) replayUnreadTombstones() {
	unread := e.erasures.unreadAddresses
	if len(unread) == 0 || len(e.repairer.suspects) > 0 || e.env.Now() < e.replayDueAt {
		return
	}
	// One segment at a time, since the machine waits for the reads.
	if damaged, err := e.directory.replayTombstones(unread[:1]); err == nil && damaged == nil {
		e.erasures.unreadAddresses, e.isCheckpointRequested = unread[1:], true
	} else if e.replayDueAt = e.env.Now() + e.getMaintenanceInterval(); err != nil {
		e.reportDiskError(err)
	}
}

func (e *eraser) advanceErasure() {
	e.replayUnreadTombstones()
	switch r := e.round; {
	case r == nil:
		e.startRoundIfDue()
	case r.isWorking:
	case len(r.segments) > 0:
		e.rewriteSegment(r)
	case len(r.grown) > 0:
		e.relocateGrownBlocks(r)
	default:
		e.finishRound(r)
	}
}

// finishRound omits the purge, which seals a segment, if the round has only repeated the failures of the previous one.
func (e *eraser) finishRound(r *eraseRound) {
	slices.Sort(r.unfinished)
	r.unfinished, r.isWorking = slices.Compact(r.unfinished), true
	finish := func() {
		e.erasures.waiting, e.erasures.active, e.round = e.erasures.waiting.addTargets(slices.Clone(r.unfinished)), nil, nil
		e.erasures.purgedVersion, e.repeatedTargets = r.purgeVersion, r.unfinished
	}
	if len(r.unfinished) > 0 && slices.Equal(r.unfinished, r.mask[0]) && slices.Equal(r.unfinished, e.repeatedTargets) && r.purgeVersion == e.erasures.purgedVersion && !e.needsPurge() {
		finish()
		return
	}
	e.reclaimer.requestPurge(func() {
		e.env.Probe("blockstore.erasure_finished")
		finish()
	})
}

func (e *eraser) startRoundIfDue() {
	if len(e.erasures.waiting) == 0 && !e.needsPurge() {
		e.waitingSince = 0
		return
	}
	now := e.env.Now()
	if e.waitingSince == 0 {
		e.waitingSince, e.activity = now, activityMeter{e.log.GetEnd(), now + eraseDelay}
	}
	if !e.hasBeenQuiet(&e.activity, eraseDelay, 1) && now < e.waitingSince+maxBusyEraseDelay {
		return
	}
	targets := e.erasures.waiting.listTargets()
	count := min(len(targets), maxRoundTargets)
	e.erasures.active, e.erasures.waiting = targets[:count:count], erasureMask(nil).addTargets(targets[count:])
	r := &eraseRound{mask: erasureMask{e.erasures.active}, purgeVersion: e.view.Map.PurgeVersion, isWorking: true}
	e.round, e.waitingSince = r, 0
	e.erasures.roundCount++
	// A repair that began before the tombstone may still bring the event from a peer that had not applied it.
	for _, repair := range e.fetcher.replacements {
		r.repeatRange(repair.after, repair.through)
	}
	sections, log := e.directory.listSections(e.hosted, 0, maxPosition), e.log.NewSnapshot()
	blocks := map[logExtent]*erasedBlock{}
	var err error
	e.env.RunInBackground(func() {
		for _, next := range sections {
			err = cmp.Or(r.findBlocks(next, log, blocks), err)
		}
	}, func() {
		if r.isWorking = false; err != nil {
			e.env.Logger().Warn("an erasure cannot read the directory, and will be repeated", "error", err)
		}
		var segmentEnd uint64
		for _, block := range slices.SortedFunc(maps.Values(blocks), func(a, b *erasedBlock) int { return cmp.Compare(a.extent.address, b.extent.address) }) {
			if block.extent.address >= segmentEnd {
				r.segments, segmentEnd = append(r.segments, nil), e.log.FindSegment(block.extent.address).End
			}
			r.segments[len(r.segments)-1] = append(r.segments[len(r.segments)-1], block)
		}
	})
}

// selectTargets returns those of the sorted targets whose appends start in (after, through].
func selectTargets(targets []format.Target, after, through uint64) []format.Target {
	countThrough := func(position uint64) int {
		count, _ := slices.BinarySearch(targets, format.NewTarget(position+1, 0))
		return count
	}
	return targets[countThrough(after):countThrough(through)]
}

func (r *eraseRound) repeatRange(after, through uint64) {
	r.unfinished = append(r.unfinished, selectTargets(r.mask[0], after, through)...)
}

// findBlocks adds the rows of the targets in next to blocks. It reads only spans, and continues after an error.
func (r *eraseRound) findBlocks(next section, log *recordlog.Reader, blocks map[logExtent]*erasedBlock) (err error) {
	reader := rangeReader{directoryState: next.directoryState, log: log}
	var rowsError error
	reader.skipsRun = func(listed *run) bool {
		var runError error
		reader.rows, runError = listed.decodeRows(reader.rows, int(listed.blockRowCount))
		for _, row := range reader.rows {
			if reader.after < row.position && row.position <= reader.through && r.mask.findEraser(row.position, true) != nil {
				block := cmp.Or(blocks[listed.block], &erasedBlock{extent: listed.block, id: listed.blockID})
				blocks[listed.block], block.rows = block, append(block.rows, row)
			}
		}
		rowsError = cmp.Or(rowsError, runError)
		return true
	}
	for targets := selectTargets(r.mask[0], next.after, next.through); len(targets) > 0; {
		count := 1
		for count < len(targets) && targets[count].GetAppendPosition()-targets[count-1].GetAppendPosition() <= maxTargetGap {
			count++
		}
		reader.after, reader.through, rowsError = targets[0].GetAppendPosition()-1, targets[count-1].GetAppendPosition(), nil
		if visitError := reader.visitRuns(nil); cmp.Or(visitError, rowsError) != nil {
			err, r.unfinished = cmp.Or(visitError, rowsError), append(r.unfinished, targets[:count]...)
		}
		targets = targets[count:]
	}
	return err
}

// rewriteSegment does not skip blocks that are erased already: after a crash, the segment's former file may remain.
func (e *eraser) rewriteSegment(r *eraseRound) {
	blocks := r.segments[0]
	r.segments, r.isWorking = r.segments[1:], true
	var blockError error
	addresses := make([]uint64, len(blocks))
	for index, block := range blocks {
		addresses[index] = block.extent.address
	}
	editEntry := func(entry recordlog.Entry) (payload []byte, isKept bool) {
		index, found := slices.BinarySearch(addresses, entry.Address)
		if !found {
			return nil, true
		}
		block := blocks[index]
		erased, fits, err := r.mask.eraseRows(entry.Payload, block)
		block.isErased, block.isGrown, blockError = err == nil && fits, err == nil && !fits, cmp.Or(blockError, err)
		return erased, true
	}
	e.reclaimer.requestRewrite(addresses[0], recordlog.Rewrite{Edit: editEntry, KnownAddresses: addresses}, func(err error) {
		r.isWorking = false
		for _, block := range blocks {
			if err == nil && block.isGrown {
				r.grown = append(r.grown, block)
			} else if err != nil || !block.isErased {
				e.repeatBlock(r, block, cmp.Or(err, blockError, recordlog.ErrDamaged))
			}
		}
	})
}

func (e *eraser) relocateGrownBlocks(r *eraseRound) {
	var extents []logExtent
	for _, block := range r.grown {
		extents = append(extents, block.extent)
	}
	r.isWorking = true
	e.fetcher.relocateBlocks(extents, func(err error) {
		for index := 0; err != nil && index < len(r.grown); index++ {
			e.repeatBlock(r, r.grown[index], err)
		}
		r.grown, r.isWorking = nil, false
	})
}

// repeatBlock leaves the targets of block to a later round, by which a repair may have replaced it.
func (e *eraser) repeatBlock(r *eraseRound, block *erasedBlock, cause error) {
	e.env.Logger().Warn("an erasure cannot rewrite a block, and will be repeated", "address", block.extent.address, "error", cause)
	for _, row := range block.rows {
		r.repeatRange(row.position-1, row.position)
	}
}

// eraseRows is format.Block.ReplaceItems for the items of target that the mask changes.
func (m erasureMask) eraseRows(encoded format.Block, target *erasedBlock) (erased format.Block, fits bool, err error) {
	var block format.Columns
	if err := encoded.Decode(&block); err != nil {
		return nil, false, err
	}
	var locations []format.ItemLocation
	var erasers []itemEraser
	for _, row := range target.rows {
		if row.index >= len(block.Rows) || getBlockID(&block) != target.id {
			return nil, false, format.ErrCorrupt
		}
		m.visitErasedItems(&block, &block.Rows[row.index], row.position, func(location format.ItemLocation, erase itemEraser) {
			locations, erasers = append(locations, location), append(erasers, erase)
		})
	}
	return encoded.ReplaceItems(&block, locations, func(index int, data []byte) ([]byte, error) { return erasers[index](data) })
}
