package replica

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A partition whose commits the sequencer has trimmed copies them from peers.
// This file plans the requests, copy_reply.go stores the replies, and
// copy_serve.go is the peer's side. journal/catch-up.md has the measurements.
//
// The unit is a range of positions, for all partitions that need it. One
// request per peer covers those partitions, and names the partitions of the
// requests before it, whose records it omits. A record is therefore transferred
// and logged once, however many partitions store it. Up to maxCopyWindow
// consecutive ranges are outstanding, so a round trip does not limit the rate.
//
// A range is stored once all its requests are answered and all its partitions
// have reached its start. A failed or shortened range leaves a hole, which the
// next new range fills while the later ones wait.

const (
	// maxCopyWindow bounds the active ranges, and separately the inactive ones.
	// Each is sized to hold about Config.MaxTransferBytes.
	maxCopyWindow = 16
	// From isolationFailureCount consecutive failures on, a partition copies one
	// position at a time, and shares no range with partitions of other peers.
	isolationFailureCount = 2
	// Even from saturated peers, a copy gains one position on the head for each
	// minCopyGainDivisor that the head advances. Otherwise load could keep a replica missing for ever.
	minCopyGainDivisor = 4
)

// copier is the node's copy of all partitions.
type copier struct {
	*nodeState
	budget  *backgroundBudget
	records *recordStore
	feed    *feedFollower
	writes  *logWriter

	// ranges is sorted by after.
	ranges []*copyRange
	// extraWindow, plus 1, is the current bound on the active ranges. It grows
	// with each stored range, and returns to 0 after a failure.
	extraWindow int
	density     densityEstimate
	// largestRecordBytes is the length of the largest recent record. It halves with each stored range.
	// A reply has whole records, so it can exceed Config.MaxTransferBytes by that much.
	largestRecordBytes int
	// rangeCount rotates the peers.
	rangeCount int
}

// partitionCopy is a partition's part of copier.
type partitionCopy struct {
	// end is the feed's position when the partition last had a gap. The node may
	// have refused the prepares before it, and a copy is cheaper than their fetches.
	end uint64
	// cursor is the position up to which the partition is listed or in active ranges.
	cursor uint64
	// failedPeers are avoided until all peers have failed.
	failedPeers []protocol.NodeID
	retryAt     time.Duration
	// startListed and startHead are the positions of the partition and of the head when the copy started.
	startListed, startHead uint64
}

// copyRange is the positions (after, through] of members.
type copyRange struct {
	after, through uint64
	members        []*partition
	// requests divides members among peers.
	requests []*copyRequest
	deadline time.Duration
	// isIsolated is set for the range of partitions whose requests keep failing.
	isIsolated bool
	// isAbandoned is set after a failure of one of its peers. Another range then
	// covers its positions, but it is still stored if its replies arrive first.
	isAbandoned bool
	// isActive is set if no hole precedes the range and it is not abandoned.
	isActive bool
	// isConfirmed is set once the deferred requests have been sent again.
	isConfirmed bool
	// longRecordBytes is the sum of the lengths in its deferrals.
	longRecordBytes int
	// supersededCount counts the later confirmations of the same positions.
	supersededCount int
}

type copyRequest struct {
	id         uint64
	peer       protocol.NodeID
	partitions []*partition
	// reply is nil until it has arrived.
	reply *protocol.TransferReply
	// deferredBytes is set from a deferral until its confirmation.
	deferredBytes uint32
}

func (c *copyRequest) isUnanswered() bool { return c.reply == nil }

func (c *copyRequest) isOutstanding() bool { return c.isUnanswered() && c.deferredBytes == 0 }

func (c *copyRange) isAnswered() bool {
	return !slices.ContainsFunc(c.requests, (*copyRequest).isUnanswered)
}

// needsCopy reports whether p has a gap that the feed cannot fill.
func (p *partition) needsCopy() bool { return p.trimmed > p.listed && p.damage == nil }

func (p *partition) getCopyEnd() uint64 { return max(p.trimmed, p.copy.end) }

// isCopying reports whether the next commits of p come from a copy instead of the feed.
func (p *partition) isCopying() bool { return p.listed < p.getCopyEnd() && p.damage == nil }

func (p *partition) isIsolated() bool { return p.transfer.failureCount >= isolationFailureCount }

// isCopyOverdue reports whether the copy of p has gained too little on head.
func (p *partition) isCopyOverdue(head uint64) bool {
	advance := head - p.copy.startHead
	return p.listed < p.copy.startListed+advance+advance/minCopyGainDivisor
}

// canExtendCopy excludes a partition that cannot apply more, which would stop the other members of its ranges.
func (k *copier) canExtendCopy(p *partition) bool {
	return k.findPartition(p.id) == p && p.damage == nil && !p.isMissingRecord()
}

// advanceCopy stores at most one range, so that other steps wait for no more, and requests further ones.
func (k *copier) advanceCopy() {
	isCopying := slices.ContainsFunc(k.hosted, (*partition).isCopying)
	if k.budget.recordHead(k.feed.head, isCopying); len(k.ranges) == 0 && !isCopying {
		k.extraWindow = 0
		return
	}
	k.expireCopyRanges()
	k.updateCopyCursors()
	if k.writes.isDiskFull() || k.writes.isLogBacklogged() {
		return
	}
	if index := slices.IndexFunc(k.ranges, k.canStoreRange); index >= 0 {
		stored := k.ranges[index]
		k.ranges = slices.Delete(k.ranges, index, index+1)
		if k.admitRange(stored) {
			k.storeRange(stored)
		}
		k.updateCopyCursors()
		k.requestFlush()
	}
	k.confirmDeferredRange()
	for k.requestIsolatedRange() || k.requestSharedRange() {
		k.updateCopyCursors()
	}
}

// updateCopyCursors also classifies the ranges, and removes those that cannot be stored.
func (k *copier) updateCopyCursors() {
	for _, p := range k.hosted {
		p.copy.cursor = p.listed
	}
	inactiveCount := 0
	k.ranges = slices.DeleteFunc(k.ranges, func(c *copyRange) bool {
		reachedCount, isNeeded := 0, false
		for _, p := range c.members {
			if !k.canExtendCopy(p) {
				return true
			}
			if isNeeded = isNeeded || p.listed < c.through; p.copy.cursor >= c.after {
				reachedCount++
			}
		}
		// Members that have separated would wait for each other.
		if !isNeeded || 0 < reachedCount && reachedCount < len(c.members) {
			return true
		}
		if c.isActive = reachedCount > 0 && (!c.isAbandoned || c.isAnswered()); !c.isActive {
			inactiveCount++
			return inactiveCount > maxCopyWindow && !c.isConfirmed
		}
		for _, p := range c.members {
			p.copy.cursor = max(p.copy.cursor, c.through)
		}
		return false
	})
}

func (k *copier) needsCopyRange(p *partition) bool {
	return p.copy.cursor < p.getCopyEnd() && k.now >= p.copy.retryAt && k.canExtendCopy(p) && k.writes.canLogFor(p, 0)
}

// requestIsolatedRange tests whether the next peer of a failing partition can supply it.
func (k *copier) requestIsolatedRange() (isRequested bool) {
	var members []*partition
	var peer protocol.NodeID
	for _, p := range k.hosted {
		if !p.isIsolated() || p.copy.cursor != p.listed || !k.needsCopyRange(p) {
			continue
		}
		if peers := k.listCopyPeers(p); members == nil {
			members, peer = []*partition{p}, k.rotatePeers(peers)
		} else if p.listed == members[0].listed && slices.Contains(peers, peer) {
			members = append(members, p)
		}
	}
	if members != nil {
		after := members[0].listed
		k.sendRange(&copyRange{after: after, through: after + 1, members: members, isIsolated: true,
			requests: []*copyRequest{{peer: peer, partitions: members}}}, 0)
	}
	return members != nil
}

// requestSharedRange requests the next range of the partitions at one cursor, if the window and the pacing allow it.
func (k *copier) requestSharedRange() (isRequested bool) {
	activeCount := 0
	for _, c := range k.ranges {
		if c.isActive && !c.isIsolated {
			activeCount++
		}
	}
	outstandingBytes := (activeCount + 1) * max(k.config.MaxTransferBytes, k.largestRecordBytes)
	isWindowFull := activeCount > k.extraWindow || activeCount > 0 && outstandingBytes > maxCopyWindow*k.config.MaxTransferBytes
	if isWindowFull || !k.budget.canCopy(k.now) {
		return false
	}
	candidates := slices.DeleteFunc(slices.Clone(k.hosted), func(p *partition) bool { return p.isIsolated() || !k.needsCopyRange(p) })
	if len(candidates) == 0 {
		return false
	}
	next := &copyRange{after: chooseCopyCursor(candidates, k.feed.head)}
	next.through = next.after + k.density.getSpan(k.config.MaxTransferBytes)
	var end uint64
	for _, p := range candidates {
		if p.copy.cursor == next.after {
			next.members, end = append(next.members, p), max(end, p.getCopyEnd())
		} else if p.copy.cursor > next.after {
			// From there on p is a member.
			next.through = min(next.through, p.copy.cursor)
		}
	}
	next.through = min(next.through, end)
	for _, c := range k.ranges {
		if c.after > next.after && !c.isAbandoned {
			next.through = min(next.through, c.after)
		}
	}
	next.requests = k.assignPeers(next.members)
	k.budget.recordCopy(next.through-next.after, k.now)
	k.sendRange(next, outstandingBytes)
	return true
}

// chooseCopyCursor returns the lowest cursor, so that partitions meet and share
// their records. It skips those that are more than twice as far from head as the
// nearest, so that a short gap does not wait for a rebuild or a move.
func chooseCopyCursor(candidates []*partition, head uint64) uint64 {
	var highest uint64
	for _, p := range candidates {
		highest = max(highest, p.copy.cursor)
	}
	lowest, minLag := uint64(math.MaxUint64), max(head, highest)-highest
	for _, p := range candidates {
		if highest-p.copy.cursor <= minLag {
			lowest = min(lowest, p.copy.cursor)
		}
	}
	return lowest
}

// assignPeers gives each peer all remaining members that it can supply, which keeps the requests few.
func (k *copier) assignPeers(members []*partition) (requests []*copyRequest) {
	for _, p := range members {
		peers := k.listCopyPeers(p)
		index := slices.IndexFunc(requests, func(request *copyRequest) bool { return slices.Contains(peers, request.peer) })
		if index < 0 {
			index, requests = len(requests), append(requests, &copyRequest{peer: k.rotatePeers(peers)})
		}
		requests[index].partitions = append(requests[index].partitions, p)
	}
	return requests
}

// rotatePeers spreads consecutive ranges over peers. It returns "" if there is none, and the request then times out.
func (k *copier) rotatePeers(peers []protocol.NodeID) protocol.NodeID {
	if len(peers) == 0 {
		return ""
	}
	return peers[k.rangeCount%len(peers)]
}

// listCopyPeers returns the peers of p that have not failed, without the learner unless only it remains.
func (k *copier) listCopyPeers(p *partition) []protocol.NodeID {
	peers := slices.DeleteFunc(k.listPeers(p), func(id protocol.NodeID) bool { return slices.Contains(p.copy.failedPeers, id) })
	if len(peers) == 0 {
		peers, p.copy.failedPeers = k.listPeers(p), nil
	}
	if last := len(peers) - 1; last > 0 && peers[last] == k.view.Map.Partitions[p.id].Learner {
		return peers[:last]
	}
	return peers
}

// sendRange sends the unanswered requests of c, whose replies queue behind outstandingBytes.
func (k *copier) sendRange(c *copyRange, outstandingBytes int) {
	k.env.Probe("replica.copy_requested")
	var omitted protocol.PartitionSet
	for _, request := range c.requests {
		request.id = k.newRequestID()
		message := &protocol.CopyRequest{ID: request.id, After: c.after, Through: c.through, Omitted: slices.Clone(omitted)}
		if message.MaxRecordBytes = k.getMaxRecordBytes(c.isIsolated); c.isConfirmed {
			message.MaxRecordBytes = unlimitedRecordBytes
		}
		for _, p := range request.partitions {
			message.Partitions = append(message.Partitions, p.id)
			message.IsOverdue = message.IsOverdue || p.isCopyOverdue(k.feed.head)
			omitted.Add(p.id)
			c.deadline = max(c.deadline, k.now+p.transfer.getTimeout(outstandingBytes))
		}
		if request.peer != "" && request.isUnanswered() {
			k.env.Send(protocol.Address{Node: request.peer, Actor: protocol.ActorReplica}, message)
		}
	}
	index := len(k.ranges)
	for index > 0 && k.ranges[index-1].after > c.after {
		index--
	}
	k.ranges = slices.Insert(k.ranges, index, c)
	k.rangeCount++
}

// densityEstimate holds the positions and the bytes of the recently stored ranges.
type densityEstimate struct{ positionCount, byteCount float64 }

const (
	// densityRangeCount is the number of full ranges that a densityEstimate covers.
	densityRangeCount = 4
	// initialCopySpan is the length of a range before any has been stored.
	initialCopySpan = 64
	// maxCopySpan bounds the length of a range, and of the part of one that a peer serves.
	maxCopySpan = 1 << 32
)

func (d *densityEstimate) recordRange(positionCount uint64, byteCount, targetBytes int) {
	d.positionCount, d.byteCount = d.positionCount+float64(positionCount), d.byteCount+float64(byteCount)
	if excess := d.byteCount / float64(densityRangeCount*targetBytes); excess > 1 {
		d.positionCount, d.byteCount = d.positionCount/excess, d.byteCount/excess
	}
}

// getSpan returns the number of positions that hold about targetBytes. It
// extrapolates to at most the number of positions that it has seen.
func (d *densityEstimate) getSpan(targetBytes int) uint64 {
	if d.positionCount == 0 {
		return initialCopySpan
	}
	return uint64(min(max(d.positionCount*float64(targetBytes)/max(d.byteCount, float64(targetBytes)), 1), maxCopySpan))
}
