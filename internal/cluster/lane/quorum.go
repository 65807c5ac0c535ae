package lane

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// This file takes the preparer's epochs from their start to the committer. Only an epoch that is late or refused is examined row by row.

// prepareResendDelay, times the number of sends so far, separates the resends of an epoch.
const prepareResendDelay = 250 * time.Millisecond

func (p *preparer) handleAcknowledgment(from protocol.NodeID, reply *protocol.EpochReply) {
	if node := p.topology.peers[from]; node != nil && (reply.Status == protocol.PrepareNotReady || reply.Status == protocol.PrepareStored && len(reply.Ready) == 0) {
		// It would refuse lookups, but late, because catching up takes all its time.
		node.RecordFailure(p.now, avoidDuration, avoidDuration)
	}
	d := p.deliveries[reply.ID]
	if d == nil || d.host.address.Node != from {
		return
	}
	if d.refusal = reply.Status; reply.Status != protocol.PrepareStored {
		p.failRefusedRows(d.epoch, reply.Status)
		return
	}
	d.host.storedID, d.host.storedAt = max(d.host.storedID, reply.ID), p.now
	d.host.RecordLatency(p.now - d.epoch.startedAt)
	d.recordRouterLatency(p.now)
	if reply.Incarnation == d.host.incarnation {
		p.countAcknowledgment(d, reply.Ready)
	}
}

// countAcknowledgment counts the node of d once for each partition in ready that its block covers.
func (p *preparer) countAcknowledgment(d *delivery, ready protocol.PartitionSet) {
	e, hosted := d.epoch, d.group.partitions
	if d.counted == nil {
		d.counted = make(protocol.PartitionSet, len(hosted))
	}
	for index := range min(len(ready), len(hosted)) {
		added := ready[index] & hosted[index] &^ d.counted[index]
		for d.counted[index] |= added; added != 0; added &= added - 1 {
			partition := 64*index + bits.TrailingZeros64(added)
			if count := &e.missingCounts[partition]; *count > 0 {
				if *count--; *count == 0 {
					p.completeQuorum(d, e.topology.locations[partition].set)
				}
			}
		}
	}
}

// completeQuorum records that d has completed a quorum in set. If that then lacks only the checks of a replica that has not acknowledged, they are hedged.
func (p *preparer) completeQuorum(d *delivery, set *replicaSet) {
	e := d.epoch
	e.hasProgressed = true
	e.completePart(set, p.now)
	if progress := &e.sets[set.index]; progress.pendingCount == 1 && progress.checks != nil && p.deliveries[progress.checks.carrierID].counted == nil {
		p.lookups.planHedge(progress.checks, d.host.peer)
	}
}

// failRefusedRows fails the rows with a partition that cannot reach a quorum because of status.
func (p *preparer) failRefusedRows(e *epoch, status protocol.PrepareStatus) {
	if status != protocol.PrepareOverloaded && status != protocol.PrepareDiskFull {
		return
	}
	isBlocked := make([]bool, len(e.sets))
	for index, set := range e.topology.sets {
		isBlocked[index] = !set.hasMajority(func(member *peer) bool {
			return !member.isDown && !slices.ContainsFunc(e.deliveries, func(d delivery) bool { return d.host.peer == member && d.refusal == status })
		})
	}
	e.removePreparing(func(a attempt, r *row) bool {
		index := slices.IndexFunc(r.participants, func(partition protocol.PartitionID) bool {
			return e.missingCounts[partition] > 0 && isBlocked[e.topology.locations[partition].set.index]
		})
		if index < 0 || r.skipsWrite {
			return false
		}
		if a.endAttempt(); status == protocol.PrepareOverloaded {
			p.intake.failRow(r, credit.NewRefusal("the replicas of partition %d are overloaded", r.participants[index]))
		} else {
			p.refuseWithoutQuorum(r, r.participants[index], "have a full disk")
		}
		return true
	})
}

// refuseWithoutQuorum takes a row whose attempt ends, and the reason of translate.NewNoQuorumError.
func (p *preparer) refuseWithoutQuorum(r *row, partition protocol.PartitionID, reason string) {
	if refusal := translate.NewPartitionDownError(partition, reason); p.convertToKeyFence(r, partition, refusal) {
		p.intake.retryRow(r)
	} else {
		p.intake.failRow(r, refusal)
	}
}

// finishChecks takes the answer to checks, or err.
func (p *preparer) finishChecks(e *epoch, set *replicaSet, checks *setChecks, message protocol.Message, err *dcb.Error) {
	e.checkedAt, e.hasProgressed = p.now, true
	if len(e.preparing) == 0 {
		return
	}
	e.completePart(set, p.now)
	p.applyChecks(checks, func(index int32) attempt { return attempt{e, index} }, message, err)
}

// releaseReadyRows outputs all rows of the complete epochs, and the ready rows of the late ones.
func (p *preparer) releaseReadyRows() {
	// The rows of all epochs share a commit batch. Otherwise the last rows of one would hold back the next for a whole interval.
	isReleasing := slices.ContainsFunc(p.incomplete, func(e *epoch) bool {
		return e.pendingSetCount == 0 || e.hasProgressed && p.now >= p.getSearchTime(e)
	})
	p.incomplete = slices.DeleteFunc(p.incomplete, func(e *epoch) bool {
		switch {
		case e.pendingSetCount == 0:
			for _, index := range e.preparing {
				p.ready = append(p.ready, attempt{e, index})
			}
			e.preparing, e.releasedAt = nil, p.now
		case !e.hasProgressed:
		case !isReleasing || p.now < e.searchAt:
			p.env.ScheduleFlush(p.getSearchTime(e))
		default:
			e.hasProgressed, e.releasedAt = false, p.now
			e.removePreparing(func(a attempt, r *row) bool {
				_, isMissing := e.findMissingQuorum(r)
				if isMissing || r.pendingCheckCount > 0 {
					return false
				}
				p.ready = append(p.ready, a)
				return true
			})
		}
		if p.releasedAt = max(p.releasedAt, e.releasedAt); len(e.preparing) > 0 {
			return false
		}
		p.closeEpoch(e)
		return true
	})
}

// closeEpoch frees all that e needs only to prepare rows.
func (p *preparer) closeEpoch(e *epoch) {
	for index := range e.deliveries {
		d := &e.deliveries[index]
		if delete(p.deliveries, d.request.ID); d.counted == nil {
			// The node is at least that slow.
			d.host.RecordLatency(max(p.now-e.startedAt, d.host.GetSilence(p.now)))
		}
	}
	for index, progress := range e.sets {
		if progress.pendingCount > 0 {
			e.topology.sets[index].window.Used -= int64(progress.rowCount)
		}
	}
	e.deliveries, e.preparing = nil, nil
}

// getWatermark returns the sequence below which all attempts have ended.
func (p *preparer) getWatermark() uint64 {
	endedCount := 0
	for endedCount < len(p.epochs) && p.epochs[endedCount].liveCount == 0 && len(p.epochs[endedCount].preparing) == 0 {
		endedCount++
	}
	if p.epochs = slices.Delete(p.epochs, 0, endedCount); len(p.epochs) == 0 {
		return p.nextSequence
	}
	return p.epochs[0].firstSequence
}

// findAttempt returns the attempt with sequence, if it has not ended.
func (p *preparer) findAttempt(sequence uint64) (a attempt, isLive bool) {
	index := sort.Search(len(p.epochs), func(index int) bool { return p.epochs[index].firstSequence > sequence }) - 1
	if index < 0 || sequence-p.epochs[index].firstSequence >= uint64(len(p.epochs[index].rows)) {
		return attempt{}, false
	}
	a = attempt{p.epochs[index], int32(sequence - p.epochs[index].firstSequence)}
	return a, a.getRow() != nil
}

// visitMembers calls visit with the member of each live attempt that has one, oldest first.
func (p *preparer) visitMembers(visit func(*member)) {
	for _, e := range p.epochs {
		for _, r := range e.rows {
			if r != nil && r.member != nil {
				visit(r.member)
			}
		}
	}
}

// changeLease takes a new lease, or 0. No attempt of the previous one may be able to commit any more, so
// the idempotency key tells whether an unanswered one did.
func (p *preparer) changeLease(lease protocol.LeaseID) {
	p.lease = lease
	for _, e := range p.incomplete {
		p.closeEpoch(e)
	}
	for _, e := range p.epochs {
		for index, r := range e.rows {
			if r != nil {
				attempt{e, int32(index)}.endAttempt()
				r.isUncertain = r.isUncertain || r.isSubmitted
				p.intake.retryRow(r)
			}
		}
	}
	p.nextSequence, p.epochs, p.incomplete, p.ready, p.rechecks = 1, nil, nil, nil, nil
}

// sweepEpochs adjusts the windows, and handles the epochs that are very late.
func (p *preparer) sweepEpochs() {
	p.adjustWindows()
	p.hasStalledSet.Store(p.isAnySetStalled())
	for _, e := range p.incomplete {
		if p.now-e.oldestAt >= prepareResendDelay {
			e.removePreparing(p.abandonLateRow)
		}
		if p.now >= e.resendAt && len(e.preparing) > 0 {
			p.resendEpoch(e)
		}
	}
}

// adjustWindows measures each set against the fastest. If all are slow, no window shrinks, and pausing the streams is right.
func (p *preparer) adjustWindows() {
	latencies, base := make([]time.Duration, len(p.topology.sets)), time.Duration(0)
	for index, set := range p.topology.sets {
		if latencies[index] = set.window.TakeLatency(); latencies[index] != 0 && (base == 0 || latencies[index] < base) {
			base = latencies[index]
		} else if latencies[index] == 0 && set.window.Used > 0 {
			latencies[index] = p.now - set.window.progressedAt
		}
	}
	for index, set := range p.topology.sets {
		if base != 0 {
			set.window.adjustLimits(latencies[index] - base)
		}
	}
}

// isAnySetStalled implements backend.StallReporter.
func (p *preparer) isAnySetStalled() bool {
	stalledCount := 0
	for _, set := range p.topology.sets {
		if set.window.Used > 0 && !set.hasMajority(func(replica *peer) bool { return replica.GetSilence(p.now) < prepareResendDelay }) {
			stalledCount++
		}
	}
	return stalledCount > 0 && stalledCount < len(p.topology.sets)
}

// abandonLateRow ends the attempt a if nobody waits for it, or its quorums are void.
func (p *preparer) abandonLateRow(a attempt, r *row) (isEnded bool) {
	partition, isMissing := a.epoch.findMissingQuorum(r)
	switch {
	case p.intake.hasCallEnded(r):
		p.intake.failRow(r, backend.ErrCallEnded)
	case p.intake.isLate(r) && isMissing:
		p.intake.failRow(r, translate.NewNoQuorumError(partition, "did not acknowledge in time"))
	case p.intake.isLate(r):
		p.intake.failRow(r, translate.NewCheckTimeoutError(r.participants))
	case isMissing && p.topology.hasChangedSince(r.participants, a.epoch.topology.clusterMap.Version):
		p.env.Probe("gateway.append_retried")
		p.intake.retryRow(r)
	case isMissing && p.topology.locations[partition].set.isDown():
		p.refuseWithoutQuorum(r, partition, "are down")
	default:
		return false
	}
	a.endAttempt()
	return true
}

func (p *preparer) resendEpoch(e *epoch) {
	e.sendCount++
	e.resendAt = p.now + prepareResendDelay*time.Duration(e.sendCount)
	for index := range e.deliveries {
		d := &e.deliveries[index]
		// A resend to a node that is working through earlier requests would only add to its backlog.
		if isQueued := p.now-d.host.storedAt < prepareResendDelay && d.request.ID > d.host.storedID; !isQueued && d.isQuorumMissing() {
			p.env.Probe("gateway.prepare_resent")
			d.host.recordRequest(p.now)
			p.env.Send(d.host.address, &protocol.EpochRequest{ID: d.request.ID, Block: d.request.Block})
		}
	}
}
