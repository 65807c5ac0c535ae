package blockstore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	// fetchDelay lets a block arrive that the other two replicas have acknowledged first. It also follows an empty reply.
	fetchDelay = 10 * time.Millisecond
	// A request times out after minFetchTimeout plus twice the latest round trip. Every second failure doubles both delays, up to maxFetchDelay.
	minFetchTimeout = 100 * time.Millisecond
	maxFetchDelay   = time.Second
	// A reply that has queued for maxQueueDelay halves the window of its fetch, or else the size of a piece, down to minTransferBytes.
	maxQueueDelay    = 50 * time.Millisecond
	minTransferBytes = 16 << 10
	// initialRangePositions is the first piece of a fetch from several replica sets.
	initialRangePositions = 256
	// No peer has finished the purge with unreachedPurgeVersion. Requests name it for committedOnlyDuration after each purge request.
	unreachedPurgeVersion = math.MaxUint64
	committedOnlyDuration = 10 * time.Second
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

func (s *setRequest) isFailing(minCount int) bool {
	return s.reply == nil && (int(s.failureCount) >= minCount || len(s.peers) == 0)
}

// rangeFetch obtains a range from one peer of each replica set, one piece after another. after advances with each.
type rangeFetch struct {
	positionRange
	// isCopy is set for a range that no request waits for. followsCopy is set once a copy has
	// reached the commits that the sequencer still lists, whose blocks the node has refused meanwhile.
	isCopy, followsCopy bool
	// mayHaveFailedRows is set once a piece may come as it is stored, with rows that never committed.
	mayHaveFailedRows bool
	// minApplied is as in protocol.SpanRequest.
	minApplied uint64
	// heldFrom, unless it is 0, is the first position of a fetch whose blocks stay prepared.
	heldFrom uint64
	// requests is nil between two pieces, and until startAt. They were planned at plannedAt.
	requests           []*setRequest
	startAt, plannedAt time.Duration
	// piece is the next piece, with verified blocks that cover partitions. It is nil until all replies are merged.
	piece     *protocol.SpanReply
	isMerging bool
	// ahead has the requests of up to window later pieces, in order. A piece is the appends that start in its range.
	ahead  [][]*setRequest
	window int
	// positionCount is the length of a range that has about the weight of one piece. It is 0 until one has arrived.
	positionCount uint64
	minRoundTrip  time.Duration
	budget        copyBudget
	// localCopyThrough is the end of the latest piece from the node's own log, and localCopyDueAt follows a failure of that.
	localCopyThrough uint64
	localCopyDueAt   time.Duration
}

func (f *rangeFetch) isPaced() bool { return f.isCopy || f.followsCopy }

// findFailingPartitions returns those whose request has failed at least minCount times.
func (f *rangeFetch) findFailingPartitions(minCount int) (partitions protocol.PartitionSet) {
	for _, set := range f.requests {
		if set.isFailing(minCount) {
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
	// Until committedOnlyUntil, requests ask for committed rows alone, so further purges do not outdate them.
	committedOnlyUntil time.Duration
	// loads has the latest load of each peer that has reported one.
	loads map[protocol.NodeID]reportedLoad
	// chargedPieceCount pieces that are requested ahead have been added to Config.CopyMemory.
	chargedPieceCount int
}

// chargePieceAhead reports whether the memory allows a further piece, which may hold the largest append.
func (c *transferClient) chargePieceAhead() bool {
	if c.config.CopyMemory != nil && !c.config.CopyMemory.TryAddBytes(dcb.MaxAppendTotalBytes) {
		return false
	}
	c.chargedPieceCount++
	return true
}

// releasePieces keeps the charge of aheadCount pieces.
func (c *transferClient) releasePieces(aheadCount int) {
	if c.config.CopyMemory != nil && aheadCount != c.chargedPieceCount {
		c.config.CopyMemory.AddBytes(int64(aheadCount-c.chargedPieceCount) * dcb.MaxAppendTotalBytes)
	}
	c.chargedPieceCount = aheadCount
}

type reportedLoad struct {
	load      protocol.NodeLoad
	expiresAt time.Duration
}

// advanceFetch sends the requests of f that are due. head is the sequencer's.
func (c *transferClient) advanceFetch(f *rangeFetch, head uint64) {
	now := c.env.Now()
	if f.requests == nil && f.piece == nil && !f.isMerging && f.after < f.through {
		c.startPiece(f, head)
	}
	for last := f.getLastRequests(); last != nil && len(f.ahead) < f.window && last[0].request.Through < f.through; last = f.getLastRequests() {
		if f.isPaced() && !f.budget.admitPiece(now, head) {
			c.env.ScheduleFlush(now + fetchDelay/2)
			break
		}
		if !c.chargePieceAhead() {
			break
		}
		f.ahead = append(f.ahead, c.planRequests(f, last[0].request.Through, f.through))
	}
	for set := range f.iterateRequests {
		if set.reply == nil && now >= set.resendAt && len(set.peers) > 0 {
			c.sendRequest(set)
		}
	}
	if f.requests != nil && !slices.ContainsFunc(f.requests, func(set *setRequest) bool { return set.reply == nil }) {
		c.mergePiece(f)
	}
}

func (f *rangeFetch) getLastRequests() []*setRequest {
	if len(f.ahead) == 0 {
		return f.requests
	}
	return f.ahead[len(f.ahead)-1]
}

func (f *rangeFetch) iterateRequests(yield func(*setRequest) bool) {
	for _, set := range slices.Concat(f.requests, slices.Concat(f.ahead...)) {
		if !yield(set) {
			return
		}
	}
}

// startPiece takes the next requests of f from ahead. It plans new ones if those start later, as they do after a reply that ended early.
func (c *transferClient) startPiece(f *rangeFetch, head uint64) {
	now, through := c.env.Now(), f.through
	f.ahead = slices.DeleteFunc(f.ahead, func(requests []*setRequest) bool { return requests[0].request.Through <= f.after })
	if len(f.ahead) > 0 {
		through = f.ahead[0][0].request.After
	}
	switch f.plannedAt = now; {
	case through <= f.after:
		f.requests, f.ahead = f.ahead[0], f.ahead[1:]
	case now < f.startAt || f.isPaced() && len(f.ahead) == 0 && !f.budget.admitPiece(now, head):
		c.env.ScheduleFlush(max(f.startAt, now+fetchDelay/2))
	default:
		f.requests = c.planRequests(f, f.after, through)
	}
}

// sendRequest asks a peer whose answer is outstanding only for an empty range. That reply
// arrives behind the awaited one, so resends do not fill a slow link with duplicates.
func (c *transferClient) sendRequest(set *setRequest) {
	now, request, timeout := c.env.Now(), set.request, minFetchTimeout+2*c.roundTrip
	if set.current != nil {
		c.env.Probe("blockstore.span_timeout")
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

// planRequests returns those of the piece that follows after, and ends at through or before.
func (c *transferClient) planRequests(f *rangeFetch, after, through uint64) (requests []*setRequest) {
	for id := range iteratePartitions(f.partitions) {
		var peers []peerAttempt
		for _, host := range listHosts(&c.view.Map.Partitions[id]) {
			if host != c.env.Address().Node {
				peers = append(peers, peerAttempt{id: host})
			}
		}
		index := slices.IndexFunc(requests, func(set *setRequest) bool { return slices.Equal(set.peers, peers) })
		if index < 0 {
			index, requests = len(requests), append(requests, &setRequest{peers: peers})
		}
		requests[index].request.Partitions.Add(id)
	}
	if f.positionCount > 0 || len(requests) > 1 {
		through = min(through, after+cmp.Or(f.positionCount, initialRangePositions))
	}
	// The range normally ends a reply, because one that ends early outdates the others.
	maxBytes := c.maxBytes
	if f.positionCount > 0 {
		maxBytes *= 2
	}
	f.budget.chargePiece(min(through-after, f.positionCount), c.env.Now())
	purgeVersion := uint64(unreachedPurgeVersion)
	if c.env.Now() >= c.committedOnlyUntil {
		purgeVersion, f.mayHaveFailedRows = c.view.Map.PurgeVersion, true
	}
	for _, set := range requests {
		set.request = protocol.SpanRequest{
			ID: c.newRequestID(), After: after, Through: through, Limit: f.through, Partitions: set.request.Partitions,
			MaxBytes: uint32(maxBytes), IsCopy: f.isCopy, MinApplied: f.minApplied, PurgeVersion: purgeVersion,
		}
		if len(requests) > 1 {
			set.request.Fetched = f.partitions
		}
	}
	if len(requests) == 1 {
		requests[0].request.HeldFrom = f.getHeldFrom(after)
	}
	return requests
}

// choosePeer rotates among those with the fewest failures. It prefers one that has not timed out recently, is not marked down, and is no learner,
// and then the one with the lower load: while this node is behind, each append waits for both.
func (c *transferClient) choosePeer(set *setRequest) (chosen *peerAttempt) {
	c.peerCursor++
	learner, minPenalty := c.view.Map.Partitions[listPartitions(set.request.Partitions)[0]].Learner, math.MaxInt
	for offset := range set.peers {
		peer := &set.peers[(c.peerCursor+offset)%len(set.peers)]
		penalty := 12 * peer.failureCount
		if c.env.Now() < c.avoidedUntil[peer.id] {
			penalty += 3
		}
		if reported := c.loads[peer.id]; c.env.Now() < reported.expiresAt {
			penalty += int(reported.load)
		}
		if node := c.view.Map.FindNode(peer.id); node == nil || node.Down || peer.id == learner {
			penalty += 3
		}
		if penalty < minPenalty {
			chosen, minPenalty = peer, penalty
		}
	}
	return chosen
}

// handleReply ignores a reply that does not belong to f. It accepts one after its timeout.
func (c *transferClient) handleReply(f *rangeFetch, from protocol.NodeID, reply *protocol.SpanReply) {
	for set := range f.iterateRequests {
		if set.request.ID == reply.ID && set.request.After == reply.After && set.reply == nil {
			c.acceptReply(f, set, from, reply)
		}
	}
}

func (c *transferClient) acceptReply(f *rangeFetch, set *setRequest, from protocol.NodeID, reply *protocol.SpanReply) {
	now := c.env.Now()
	index := slices.IndexFunc(set.peers, func(peer peerAttempt) bool { return peer.id == from })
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
	c.loads[from] = reportedLoad{min(reply.Load, protocol.LoadSaturated), now + busyDuration}
	c.transferredBytes += countBlockBytes(reply)
	set.reply, f.budget.load = reply, min(max(reply.Load, c.getLoad()), protocol.LoadSaturated)
	roundTrip := now - peer.sentAt
	c.roundTrip, f.minRoundTrip = min(max(roundTrip, c.roundTrip*7/8), maxFetchDelay), min(cmp.Or(f.minRoundTrip, roundTrip), roundTrip)
	switch isQueued := roundTrip > f.minRoundTrip+maxQueueDelay; {
	case f.budget.load != protocol.LoadLow && f.isPaced() && !f.budget.isOverdue() || isQueued && f.window > 0:
		f.window /= 2
	case isQueued:
		c.maxBytes = max(c.maxBytes/2, min(minTransferBytes, c.config.MaxTransferBytes))
	case c.maxBytes < c.config.MaxTransferBytes:
		c.maxBytes = min(2*c.maxBytes, c.config.MaxTransferBytes)
	case f.positionCount > 0:
		f.window = min(f.window+1, c.config.MaxPiecesAhead)
	}
}

func countBlockBytes(reply *protocol.SpanReply) (byteCount uint64) {
	for _, block := range reply.Blocks {
		byteCount += uint64(len(block))
	}
	return byteCount
}

func (c *transferClient) mergePiece(f *rangeFetch) {
	var replies []*protocol.SpanReply
	var bytesPerPosition float64
	length := f.requests[0].request.Through - f.requests[0].request.After
	for _, set := range f.requests {
		length = min(length, set.reply.Covered-set.reply.After)
		replies, bytesPerPosition = append(replies, set.reply), bytesPerPosition+float64(countBlockBytes(set.reply)+1)/float64(set.reply.Covered-set.reply.After)
	}
	filter, mayOmitBlocks := partitionFilter{c.view.Map.Hasher, f.partitions}, f.requests[0].request.HeldFrom > 0
	f.requests, f.isMerging = nil, true
	var piece *protocol.SpanReply
	var weight int
	var err error
	c.env.RunInBackground(func() { piece, weight, err = filter.mergeFetchedReplies(replies, mayOmitBlocks) }, func() {
		if f.isMerging = false; err != nil {
			c.env.Logger().Error("a peer has sent an unusable block", "error", err)
			f.startAt = c.env.Now() + minFetchTimeout
			return
		}
		// A short piece says little about the density of a long one.
		weightPerPosition := max(bytesPerPosition, float64(weight)/float64(piece.Covered-piece.After))
		f.positionCount = max(1, uint64(min(float64(c.maxBytes)/weightPerPosition, float64(max(4*length, f.positionCount)))))
		f.budget.bytesPerCore, f.budget.positionCount = weightPerPosition*float64(f.positionCount)/float64(c.config.CoreCount), f.positionCount
		if piece.Covered > f.after {
			f.piece = trimPiece(piece, f.after)
		}
	})
}

// trimPiece returns the part of piece that follows after.
func trimPiece(piece *protocol.SpanReply, after uint64) *protocol.SpanReply {
	trimmed := *piece
	if trimmed.After = after; piece.After < after {
		trimmed.Commits = protocol.EncodeCommits(slices.DeleteFunc(piece.Commits.Decode(), func(commit protocol.Commit) bool { return commit.Position <= after })...)
	}
	return &trimmed
}

// takePiece returns the next piece of f, or nil.
func (f *rangeFetch) takePiece() *protocol.SpanReply {
	piece := f.piece
	if piece != nil {
		f.piece, f.after = nil, piece.Covered
	}
	return piece
}
