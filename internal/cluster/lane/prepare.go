package lane

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// This file starts epochs. One is complete when each of its partitions has a quorum, and all checks are answered.

const (
	// maxEpochBytes of payloads and commit requests end an epoch. Further rows start another at the same time.
	maxEpochBytes = 2 << 20
	// Rows of minLargeRowBytes have separate epochs. Small rows then neither wait for their transfer nor share their refusal.
	minLargeRowBytes = 64 << 10
	// maxWaitingLargeBytes of such rows start an epoch at once.
	maxWaitingLargeBytes = 256 << 10
	// refusalSlots sizes the direct-mapped cache of limits that have refused a row within refusalLifetime.
	refusalSlots    = 1 << 10
	refusalLifetime = time.Second
)

// preparer owns the epochs of the current lease, and each attempt until it is ready to commit.
type preparer struct {
	*laneContext
	intake  *intake
	lookups *lookupTable
	reader  *reader
	locks   *lockTable

	// lease is 0 while the lane has none.
	lease        protocol.LeaseID
	nextSequence uint64
	// epochs has those with live attempts, oldest first, and incomplete those with rows that are not ready.
	epochs, incomplete []*epoch
	// deliveries has the unanswered requests of the incomplete epochs, by ID.
	deliveries map[uint64]*delivery
	// ready is the output, which the committer takes.
	ready []attempt
	// rechecks has the attempts that the committer has returned.
	rechecks []attempt

	// frameNumber counts the groups of frames, and frameCount those of the latest.
	frameNumber uint64
	frameCount  int
	// lookupsDueAt is the earliest time at which a busy lane sends lookups that belong to no epoch.
	lookupsDueAt time.Duration
	pacer

	blocks     blockWriter
	checks     checkWriter
	longChecks longChecker
	refusals   refusalCache
	// hasStalledSet is read by other goroutines.
	hasStalledSet atomic.Bool
}

// isEpochDue reports whether the next epoch may start. isIdle is set if nothing that the lane has sent is unanswered.
func (p *preparer) isEpochDue(isIdle bool) bool {
	var extraWait time.Duration
	if count := len(p.incomplete); count > 0 && p.incomplete[count-1] == p.epochs[len(p.epochs)-1] {
		extraWait = p.getIncompleteWait(p.incomplete[count-1])
	}
	rowCount := p.intake.countWaitingRows()
	startAt := p.getStartTime(p.now, extraWait, isIdle, rowCount)
	if p.now < startAt && rowCount+len(p.lookups.unsent)+len(p.reader.heads.waiters) > 0 {
		p.env.ScheduleFlush(startAt)
	}
	return p.now >= startAt || p.intake.arrivals.outweighsFrames()
}

// startEpochs sends all waiting rows, and the lookups if they are due.
func (p *preparer) startEpochs(isIdle bool) {
	p.frameNumber, p.frameCount = p.frameNumber+1, 0
	p.intake.arrivals.largeBytes.Store(0)
	firstNew, hasWork := len(p.incomplete), len(p.lookups.unsent) > 0 && (isIdle || p.now >= p.lookupsDueAt)
	sendsLookups, busyInterval := hasWork, p.getBusyInterval()
	if waiting := p.intake.waiting; p.lease != 0 && len(waiting) > 0 {
		var large []*row
		small := slices.DeleteFunc(waiting, func(r *row) bool {
			if r.isLarge() {
				large = append(large, r)
			}
			return r.isLarge()
		})
		for _, rest := range [][]*row{small, large} {
			for len(rest) > 0 {
				rest = p.startEpoch(rest)
			}
		}
		clear(waiting)
		p.intake.waiting, hasWork = waiting[:0], true
		p.longChecks.startSums()
	}
	if sendsLookups {
		p.sendLookups()
	}
	if hasWork {
		isRouted := slices.ContainsFunc(p.incomplete[firstNew:], func(e *epoch) bool { return e.isRouted })
		p.recordFrames(p.now, max(p.getFrameInterval(isRouted), busyInterval))
	}
	for _, e := range p.incomplete[firstNew:] {
		// Rows that need no answer are ready at once.
		if e.searchAt = min(p.nextAt+p.config.MaxEpochWait, p.now+p.lookups.getLateEpochDelay()); e.pendingSetCount == 0 {
			p.env.ScheduleFlush(p.now)
		}
	}
}

// sendLookups uses no routers, so a page may need a frame for each replica set. Beyond
// Config.MaxEpochFrames, those frames delay only the next lookups, and not the next epoch.
func (p *preparer) sendLookups() {
	maxFrameCount := max(p.frameCount, p.config.MaxEpochFrames)
	for _, l := range p.lookups.unsent {
		p.lookups.openLookup(l)
		p.sendRequest(l.peer, nil, l.request)
	}
	clear(p.lookups.unsent)
	if p.lookups.unsent = p.lookups.unsent[:0]; p.usesRouters() && p.frameCount > maxFrameCount {
		p.lookupsDueAt, p.frameCount = p.now+time.Duration(p.frameCount-maxFrameCount)*p.config.FrameInterval, maxFrameCount
	}
}

func (r *row) isLarge() bool { return len(r.events)+int(r.commitBytes) >= minLargeRowBytes }

// sendRequest sends request directly if router is nil.
func (p *preparer) sendRequest(target, router *peer, request protocol.Message) {
	next, to := target, target.address
	if router != nil {
		next, to = router, to.WithRouter(router.address.Node)
		if p.topology.idleRouters[to.Via] != nil {
			router.recordRequest(p.now)
		}
	}
	if next.framedEpoch != p.frameNumber && !next.isLocal {
		next.framedEpoch = p.frameNumber
		p.frameCount++
		p.otherNodes.RecordRequest(p.now)
	}
	target.recordRequest(p.now)
	p.env.Send(to, request)
}

// startEpoch takes the first of rows, and returns the rest.
func (p *preparer) startEpoch(rows []*row) []*row {
	t := p.topology
	e := &epoch{
		topology: t, firstSequence: p.nextSequence, rows: make([]*row, 0, min(len(rows), maxEpochBytes/commitEntryBytes)),
		missingCounts: make([]uint8, len(t.locations)), sets: make([]setProgress, len(t.sets)),
		oldestAt: p.now, startedAt: p.now, checkedAt: p.now, resendAt: p.now + prepareResendDelay, sendCount: 1, hasProgressed: true,
	}
	p.blocks.startBlocks(t, p.lease)
	p.checks.startChecks(t, &p.history)
	hasBlockedSet := slices.ContainsFunc(t.sets, func(set *replicaSet) bool { return set.window.IsFull() || set.isDown() })
	for byteCount := 0; len(rows) > 0 && byteCount < maxEpochBytes; rows = rows[1:] {
		r := rows[0]
		r.skipsWrite = len(r.commit.Events) == 0 || r.isRefusalCertain() || !r.isRetried && r.member == nil && (p.history.restore.IsReadOnly() || p.refusals.expectsRefusal(r, p.now))
		if err := p.admitRow(r, hasBlockedSet); err != nil {
			p.intake.failRow(r, err)
			continue
		}
		p.addRow(e, r)
		byteCount += len(r.header) + len(r.events) + int(r.commitBytes)
	}
	if e.liveCount = len(e.rows); e.liveCount > 0 {
		p.nextSequence += uint64(e.liveCount)
		e.preparing = make([]int32, e.liveCount)
		for index := range e.preparing {
			e.preparing[index] = int32(index)
		}
		p.epochs, p.incomplete = append(p.epochs, e), append(p.incomplete, e)
		if p.sendEpoch(e); p.checks.hasSharedTotal {
			p.env.Probe("gateway.total_shared")
		}
	}
	return rows
}

func (s *replicaSet) isDown() bool { return !s.hasMajority(func(p *peer) bool { return !p.isDown }) }

// admitRow returns the reason, if any, why r gets no further attempt.
func (p *preparer) admitRow(r *row, hasBlockedSet bool) *dcb.Error {
	if p.intake.hasCallEnded(r) {
		return backend.ErrCallEnded
	}
	if p.intake.isLate(r) {
		return translate.NewCheckTimeoutError(r.participants)
	}
	if !hasBlockedSet {
		return nil
	}
	for _, partition := range r.participants {
		if set := p.topology.locations[partition].set; set.isDown() && !r.skipsWrite {
			if refusal := translate.NewPartitionDownError(partition, "are down"); !p.convertToKeyFence(r, partition, refusal) {
				return refusal
			}
			return nil
		} else if set.window.refusesRow(r) && !r.batch.isLight && !r.isRetried && r.member == nil {
			// The refusal of a chain member would fail all behind it, and its writer has its own window.
			p.env.Probe("gateway.partition_overloaded")
			return translate.ErrPartitionOverloaded
		}
	}
	return nil
}

func (p *preparer) addRow(e *epoch, r *row) {
	index := int32(len(e.rows))
	e.rows, e.oldestAt = append(e.rows, r), min(e.oldestAt, r.batch.startedAt)
	sequence := e.firstSequence + uint64(index)
	if r.member != nil {
		p.locks.startAttempt(r.member, attempt{e, index}, sequence)
	}
	r.commit.Sequence, r.commit.Partitions = sequence, nil
	p.checks.addRow(attempt{e, index}, index, &p.longChecks)
	if r.skipsWrite {
		return
	}
	r.commit.Partitions = r.participants[:r.storingCount]
	p.blocks.addRow(r)
	for _, partition := range r.participants {
		found := &e.topology.locations[partition]
		progress := &e.sets[found.set.index]
		if progress.lastSequence != sequence {
			progress.lastSequence, progress.rowCount = sequence, progress.rowCount+r.getWindowCost()
		}
		if e.missingCounts[partition] == 0 {
			e.missingCounts[partition] = uint8(len(found.set.peers)/2 + 1)
			progress.pendingCount++
			for _, groupIndex := range found.groups {
				p.blocks.groups[groupIndex].isNeeded = true
			}
		}
	}
}

// sendEpoch sends each needed node its block, which is empty if it only hosts partitions of guards, and one replica of each set its checks.
func (p *preparer) sendEpoch(e *epoch) {
	e.deliveries = make([]delivery, 0, len(e.topology.peers))
	for index := range e.topology.groups {
		if group, writer := &e.topology.groups[index], &p.blocks.groups[index]; writer.isNeeded {
			block := writer.Finish()
			for _, member := range group.hosts {
				request := &protocol.EpochRequest{ID: p.lookups.takeID(), Block: block}
				e.deliveries = append(e.deliveries, delivery{epoch: e, host: member, group: group, request: request})
			}
		}
	}
	for index, set := range e.topology.sets {
		progress := &e.sets[index]
		if checks := p.checks.takeChecks(index); checks != nil {
			progress.pendingCount++
			p.startChecks(e, set, checks)
		}
		if progress.pendingCount > 0 {
			e.pendingSetCount++
			if set.window.Used == 0 {
				set.window.progressedAt = p.now
			}
			set.window.Used += int64(progress.rowCount)
		}
	}
	if p.shouldRoute(e) {
		p.routeDeliveries(e)
	}
	for index := range e.deliveries {
		d := &e.deliveries[index]
		p.deliveries[d.request.ID] = d
		p.sendRequest(d.host.peer, d.router, d.request)
	}
}

// startChecks adds checks to the request with the chosen replica's block, so that one reply answers both.
func (p *preparer) startChecks(e *epoch, set *replicaSet, checks *setChecks) {
	checks.request.ID = p.lookups.takeID()
	l := &lookup{request: &checks.request, id: checks.request.ID, set: set, class: checkClass, layoutVersion: e.topology.layoutVersion}
	l.done = func(reply protocol.Message, err *dcb.Error) { p.finishChecks(e, set, checks, reply, err) }
	p.lookups.openLookup(l)
	index := slices.IndexFunc(e.deliveries, func(d delivery) bool { return d.host.peer == l.peer && len(d.request.Keys)+len(d.request.Totals) == 0 })
	if index < 0 {
		p.sendRequest(l.peer, nil, l.request)
		return
	}
	carrier := e.deliveries[index].request
	carrier.MinApplied, carrier.Keys, carrier.Totals, carrier.Names = checks.request.MinApplied, checks.request.Keys, checks.request.Totals, checks.request.Names
	p.lookups.attachLookup(l, carrier.ID)
	e.sets[set.index].checks = l
}

// refusalCache remembers the totals with which limits have recently refused rows. The first attempt
// of a row whose limit excludes that total stores nothing, and is repeated if the sequencer would admit it.
type refusalCache struct {
	slots [refusalSlots]struct {
		item      uint64
		total     protocol.Total
		expiresAt time.Duration
	}
}

func (c *refusalCache) recordRefusal(limit *protocol.Guard, total protocol.Total, now time.Duration) {
	item := translate.SumNames(limit.Item).Low
	slot := &c.slots[item%refusalSlots]
	slot.item, slot.total, slot.expiresAt = item, total, now+refusalLifetime
}

func (c *refusalCache) expectsRefusal(r *row, now time.Duration) bool {
	for index := int(r.conditionCount); index < len(r.commit.Guards); index++ {
		limit := &r.commit.Guards[index]
		item := translate.SumNames(limit.Item).Low
		if slot := &c.slots[item%refusalSlots]; slot.item == item && now < slot.expiresAt && !limit.Admits(slot.total) {
			return true
		}
	}
	return false
}
