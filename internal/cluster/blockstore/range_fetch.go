package blockstore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	// fetchDelay lets a block arrive that the other two replicas have acknowledged first. It also follows an empty reply.
	fetchDelay = 10 * time.Millisecond
	// A request times out after minFetchTimeout plus twice the latest round trip. Every second failure doubles both delays, up to maxFetchDelay.
	minFetchTimeout = 100 * time.Millisecond
	maxFetchDelay   = time.Second
	// A reply that takes longer than slowReplyLatency halves the size of the next one, down to minTransferBytes.
	slowReplyLatency = 250 * time.Millisecond
	minTransferBytes = 16 << 10
	// initialRangePositions is the first range of a fetch from several replica sets.
	initialRangePositions = 1024
)

// peerAttempt is the state of a request at one peer.
type peerAttempt struct {
	id protocol.NodeID
	// isAwaited is set from sentAt until the peer answers.
	isAwaited    bool
	sentAt       time.Duration
	failureCount int
}

// setRequest asks for the part of a range that belongs to the partitions with the same hosts.
type setRequest struct {
	peers   []peerAttempt
	request protocol.SpanRequest
	// current, unless it is nil, times out at resendAt. reply is nil until one has made progress.
	current      *peerAttempt
	reply        *protocol.SpanReply
	resendAt     time.Duration
	failureCount peerhealth.Backoff
}

func (s *setRequest) recordFailure() {
	s.current.failureCount++
	s.current, s.failureCount = nil, s.failureCount+1
}

// rangeFetch obtains a range from one peer of each replica set, one piece after another. after advances with each.
type rangeFetch struct {
	positionRange
	// isCopy is set for a range that no request waits for, and that is therefore paced.
	isCopy bool
	// minApplied is as in protocol.SpanRequest.
	minApplied uint64
	// requests is nil between two pieces, and until startAt. They were planned at plannedAt.
	requests           []*setRequest
	startAt, plannedAt time.Duration
	// piece is the next piece, with verified blocks that cover partitions. It is nil until all replies are merged.
	piece     *protocol.SpanReply
	isMerging bool
	// positionCount bounds a piece from several sets, so that none sends much more than the densest.
	positionCount uint64
	budget        copyBudget
}

// findFailingPartitions returns those whose request has failed at least minCount times.
func (f *rangeFetch) findFailingPartitions(minCount int) (partitions protocol.PartitionSet) {
	for _, set := range f.requests {
		if set.reply == nil && (int(set.failureCount) >= minCount || len(set.peers) == 0) {
			partitions = uniteSets(partitions, set.request.Partitions)
		}
	}
	return partitions
}

// transferClient sends the requests of fetches.
type transferClient struct {
	*node
	// roundTrip is that of the latest reply, and maxBytes the size of the next one.
	roundTrip time.Duration
	maxBytes  int
	// peerCursor spreads the requests. avoidedUntil has the peers that have timed out.
	peerCursor       int
	avoidedUntil     map[protocol.NodeID]time.Duration
	transferredBytes uint64
}

// advanceFetch sends the requests of f that are due. head is the sequencer's.
func (c *transferClient) advanceFetch(f *rangeFetch, head uint64) {
	now := c.env.Now()
	if f.requests == nil {
		if f.piece != nil || f.isMerging || f.after >= f.through {
			return
		}
		if now < f.startAt || f.isCopy && !f.budget.admitPiece(now, head) {
			c.env.ScheduleFlush(max(f.startAt, now+fetchDelay/2))
			return
		}
		c.planRequests(f)
	}
	for _, set := range f.requests {
		if set.reply == nil && now >= set.resendAt && len(set.peers) > 0 {
			c.sendRequest(set)
		}
	}
}

// sendRequest asks a peer whose answer is outstanding only for an empty range. That reply
// arrives behind the awaited one, so resends do not fill a slow link with duplicates.
func (c *transferClient) sendRequest(set *setRequest) {
	now, request, timeout := c.env.Now(), set.request, minFetchTimeout+2*c.roundTrip
	if set.current != nil {
		c.avoidedUntil[set.current.id] = now + avoidDuration
		set.recordFailure()
	}
	backoff := set.failureCount / 2
	set.current, set.resendAt = c.choosePeer(set), now+backoff.GetDelay(timeout, max(timeout, maxFetchDelay))
	if set.current.isAwaited {
		request.Through = request.After
	} else {
		set.current.isAwaited, set.current.sentAt = true, now
	}
	c.env.Probe("blockstore.span_requested")
	c.env.Send(protocol.Address{Node: set.current.id, Actor: protocol.ActorReplica}, &request)
}

func (c *transferClient) planRequests(f *rangeFetch) {
	f.plannedAt = c.env.Now()
	for id := range iteratePartitions(f.partitions) {
		var peers []peerAttempt
		for _, host := range listHosts(&c.view.Map.Partitions[id]) {
			if host != c.env.Address().Node {
				peers = append(peers, peerAttempt{id: host})
			}
		}
		index := slices.IndexFunc(f.requests, func(set *setRequest) bool { return slices.Equal(set.peers, peers) })
		if index < 0 {
			index, f.requests = len(f.requests), append(f.requests, &setRequest{peers: peers})
		}
		f.requests[index].request.Partitions.Add(id)
	}
	through := f.through
	if f.positionCount = cmp.Or(f.positionCount, initialRangePositions); len(f.requests) > 1 {
		through = min(through, f.after+f.positionCount)
	}
	for _, set := range f.requests {
		set.request = protocol.SpanRequest{
			ID: c.newRequestID(), After: f.after, Through: through, Limit: f.through, Partitions: set.request.Partitions,
			MaxBytes: uint32(max(c.maxBytes/len(f.requests), 1)), IsCopy: f.isCopy, MinApplied: f.minApplied,
		}
	}
}

// choosePeer rotates among those with the fewest failures. It prefers one that has not timed out recently, is not marked down, and is no learner.
func (c *transferClient) choosePeer(set *setRequest) (chosen *peerAttempt) {
	c.peerCursor++
	learner, minPenalty := c.view.Map.Partitions[listPartitions(set.request.Partitions)[0]].Learner, math.MaxInt
	for offset := range set.peers {
		peer := &set.peers[(c.peerCursor+offset)%len(set.peers)]
		penalty := 4 * peer.failureCount
		if c.env.Now() < c.avoidedUntil[peer.id] {
			penalty++
		}
		if node := c.view.Map.FindNode(peer.id); node == nil || node.Down || peer.id == learner {
			penalty++
		}
		if penalty < minPenalty {
			chosen, minPenalty = peer, penalty
		}
	}
	return chosen
}

// handleReply ignores a reply that does not belong to f. It accepts one after its timeout.
func (c *transferClient) handleReply(f *rangeFetch, from protocol.NodeID, reply *protocol.SpanReply) {
	index := slices.IndexFunc(f.requests, func(set *setRequest) bool { return set.request.ID == reply.ID && set.reply == nil })
	if index < 0 || reply.After != f.after {
		return
	}
	now, set := c.env.Now(), f.requests[index]
	index = slices.IndexFunc(set.peers, func(peer peerAttempt) bool { return peer.id == from })
	if index < 0 {
		return
	}
	peer := &set.peers[index]
	if peer.isAwaited = false; reply.Covered <= reply.After || reply.Covered > set.request.Limit {
		if peer == set.current {
			backoff := set.failureCount / 2
			set.resendAt = now + backoff.GetDelay(fetchDelay, maxFetchDelay/4)
			set.recordFailure()
		}
		return
	}
	delete(c.avoidedUntil, from)
	for _, block := range reply.Blocks {
		c.transferredBytes += uint64(len(block))
	}
	if set.reply, c.roundTrip = reply, min(now-peer.sentAt, maxFetchDelay); c.roundTrip > slowReplyLatency {
		c.maxBytes = max(c.maxBytes/2, min(minTransferBytes, c.config.MaxTransferBytes))
	} else if c.roundTrip < slowReplyLatency/2 {
		c.maxBytes = min(2*c.maxBytes, c.config.MaxTransferBytes)
	}
	if f.findFailingPartitions(0) == nil {
		c.mergePiece(f)
	}
}

func (c *transferClient) mergePiece(f *rangeFetch) {
	var replies []*protocol.SpanReply
	isBusy := c.isBusy()
	for _, set := range f.requests {
		replies, isBusy = append(replies, set.reply), isBusy || set.reply.IsBusy
	}
	requests, filter := f.requests, partitionFilter{c.view.Map.Hasher, f.partitions}
	f.requests, f.isMerging = nil, true
	var piece *protocol.SpanReply
	var err error
	c.env.RunInBackground(func() { piece, err = filter.mergeReplies(replies) }, func() {
		if f.isMerging = false; err != nil {
			c.env.Logger().Error("a peer has sent an unusable block", "error", err)
			f.startAt = c.env.Now() + minFetchTimeout
			return
		}
		if f.piece, f.positionCount = piece, piece.Covered-f.after; piece.Covered >= requests[0].request.Through {
			f.positionCount += f.positionCount/4 + 1
		}
		if len(piece.Blocks) == 0 {
			f.positionCount *= 4
		}
		f.budget.recordPiece(piece.Covered-f.after, c.env.Now(), isBusy)
	})
}

// takePiece returns the next piece of f, or nil.
func (f *rangeFetch) takePiece() *protocol.SpanReply {
	piece := f.piece
	if piece != nil {
		f.piece, f.after = nil, piece.Covered
	}
	return piece
}
