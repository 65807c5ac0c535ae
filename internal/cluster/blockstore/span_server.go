package blockstore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const (
	// maxWaitingTransfers bounds the queued requests of peers, and maxRunningFetches those running that are no copies.
	maxWaitingTransfers = 1024
	maxRunningFetches   = 4
	// Each copy that is read at the same time needs coresPerCopy cores. A piece with the largest append
	// needs memoryPerPiece: for the stored block, the buffer of its rebuild, the new block and the frame.
	coresPerCopy   = 4
	memoryPerPiece = 32 << 20
	// Blocks with a weight of maxVisitedWeight end a reply, however few of their rows it needs.
	maxVisitedWeight = 8 << 20
)

type servedTransfer struct {
	from       protocol.Address
	request    *protocol.SpanRequest
	receivedAt time.Duration
	isRunning  bool
}

// isCopy reports whether no append waits for t.
func (t *servedTransfer) isCopy() bool { return t.request.IsCopy || t.request.IsComparison }

// spanServer sends applied ranges to peers, also while this node is behind.
type spanServer struct {
	*node
	directory *directory
	comparer  *comparer

	transfers []*servedTransfer
	// digests is dropped digestCacheTimeout after digestsUsedAt. isDigesting has the ranges that are being read.
	digests       map[digestRange]rangeDigests
	isDigesting   map[digestRange]bool
	digestsUsedAt time.Duration
}

func (s *spanServer) addRequest(from protocol.Address, request *protocol.SpanRequest) {
	if slices.ContainsFunc(s.transfers, func(t *servedTransfer) bool { return t.request.ID == request.ID && t.from == from }) {
		return
	}
	transfer := &servedTransfer{from: from, request: request, receivedAt: s.env.Now()}
	if !s.isHistoryConfirmed || !request.IsComparison && !s.comparer.hasCompared(request.Partitions, max(request.Through, request.Limit)) || len(s.transfers) >= maxWaitingTransfers {
		s.refuseTransfer(transfer)
	} else {
		s.transfers = append(s.transfers, transfer)
	}
}

func (s *spanServer) refuseTransfer(t *servedTransfer) {
	s.env.Probe("blockstore.span_refused")
	s.env.Send(t.from, &protocol.SpanReply{ID: t.request.ID, After: t.request.After, Covered: t.request.After})
}

func (s *spanServer) startTransfers() {
	if len(s.transfers) == 0 {
		if s.digests != nil && s.env.Now() >= s.digestsUsedAt+digestCacheTimeout {
			s.digests = nil
		}
		return
	}
	maxCount := max(1, int(s.config.MemoryBytes/memoryPerPiece))
	freeCounts := map[bool]int{false: min(maxRunningFetches, maxCount), true: max(1, min(s.config.CoreCount/coresPerCopy, maxCount))}
	for _, t := range s.transfers {
		if t.isRunning {
			freeCounts[t.isCopy()]--
		}
	}
	s.transfers = slices.DeleteFunc(s.transfers, func(t *servedTransfer) bool {
		switch {
		case t.isRunning:
		case t.request.IsComparison && t.request.After >= s.getApplied(t.request.Partitions):
			s.answerAsLacking(t)
			return true
		case t.request.After >= min(t.request.Through, s.getApplied(t.request.Partitions)) || s.mayLackTombstones(t.request) || s.env.Now() >= t.receivedAt+lookupTimeout:
			s.refuseTransfer(t)
			return true
		case t.needsDigest():
			isAnswered := s.advanceDigest(t, freeCounts[true])
			if t.isRunning {
				freeCounts[true]--
			}
			return isAnswered
		case freeCounts[t.isCopy()] > 0:
			freeCounts[t.isCopy()]--
			s.startTransfer(t)
		}
		return false
	})
}

// mayLackTombstones keeps an old disk from spreading what has been erased since. An append that waits for a block cannot wait for that too.
func (s *spanServer) mayLackTombstones(request *protocol.SpanRequest) bool {
	if request.IsCopy && len(s.erasures.unreadAddresses) > 0 {
		return true
	}
	applied := s.getApplied(request.Partitions)
	// If no peer can supply this node either, all replicas may have gaps, and only their parts together are complete.
	return applied < request.MinApplied || request.IsCopy && applied < s.getStartPosition() && !slices.ContainsFunc(s.groups, func(g *group) bool {
		return g.fetch != nil && s.env.Now() >= g.fetch.plannedAt+noProgressTimeout && hasIntersection(g.fetch.findFailingPartitions(splitFailureCount), request.Partitions)
	})
}

func (s *spanServer) startTransfer(t *servedTransfer) {
	request := *t.request
	request.Limit = min(max(request.Limit, request.Through), s.getApplied(request.Partitions))
	read := s.planSpanRead(s.directory, request)
	var reply *protocol.SpanReply
	var err error
	t.isRunning = true
	s.env.RunInBackground(func() { reply, err = read() }, func() {
		if s.transfers = slices.DeleteFunc(s.transfers, func(other *servedTransfer) bool { return other == t }); err != nil {
			s.reportReadFailure(err)
			if request.IsComparison && !errors.Is(err, durablefs.ErrReadFailed) {
				s.answerAsLacking(t)
			} else {
				s.refuseTransfer(t)
			}
			return
		}
		reply.ID, reply.Load = request.ID, s.getLoad()
		s.env.Send(t.from, reply)
	})
}

// planSpanRead returns the background work that answers request, whose Limit is applied.
func (n *node) planSpanRead(d *directory, request protocol.SpanRequest) func() (*protocol.SpanReply, error) {
	sections := slices.DeleteFunc(d.listSections(request.Partitions, request.After, request.Limit), func(next section) bool { return next.after > request.After })
	for _, next := range sections {
		request.Limit = min(request.Limit, next.through)
	}
	log, filter := n.log.NewSnapshot(), partitionFilter{n.view.Map.Hasher, request.Partitions}
	mask := n.erasures.getMask()
	// As they are stored, the blocks may also have a failed attempt of an erased append.
	mustRebuild := len(mask) > 0 || request.PurgeVersion != 0 && request.PurgeVersion != n.erasures.purgedVersion
	maxBytes := int(min(cmp.Or(request.MaxBytes, maxReplyBytes), maxReplyBytes)) / max(len(sections), 1)
	return func() (*protocol.SpanReply, error) {
		if request.HeldFrom > 0 && !mustRebuild && len(sections) == 1 && areSetsEqual(sections[0].open.partitions, request.Partitions) {
			reader := rangeReader{directoryState: sections[0].directoryState, log: log, after: request.After, through: request.Limit}
			if reply, err := reader.readWholeBlocks(filter, &request, maxBytes); reply != nil || err != nil {
				return reply, err
			}
		}
		replies := []*protocol.SpanReply{{After: request.After, Covered: request.After}}
		for index, next := range sections {
			reader := rangeReader{directoryState: next.directoryState, log: log, after: request.After, through: request.Limit}
			reply, err := reader.readSpans(partitionFilter{filter.hasher, next.partitions}, request.Through, maxBytes, nil)
			if err != nil {
				return nil, err
			}
			replies, request.Limit = append(replies[:index], reply), reply.Covered
		}
		merged, err := filter.mergeOwnedRows(replies, request.Fetched)
		if err != nil || !mustRebuild {
			return merged, err
		}
		return merged, mask.rebuildSpans(filter, merged)
	}
}

// readSpans lists the appends of the range that filter selects. It ends before the first one after target, or after the one whose weight reaches maxBytes.
// If held is not nil, the blocks will be sent as they are, except those that it lists.
func (r *rangeReader) readSpans(filter partitionFilter, target uint64, maxBytes int, held map[logExtent]bool) (*protocol.SpanReply, error) {
	reply := &protocol.SpanReply{After: r.after, Covered: r.through}
	var previous protocol.ListedCommit
	isVisited, isSent, replyWeight, visitedWeight, hasProgressed := map[logExtent]bool{}, map[logExtent]bool{}, 0, 0, false
	var tagError error
	err := r.visitRuns(func(block *loadedBlock, timestamp int64, rows []committedRow) bool {
		isWhole := isSubset(block.Partitions, filter.partitions)
		if !isWhole {
			if tagError = filter.hasher.DeriveTags(block.encoded, &block.Columns); tagError != nil {
				return false
			}
		}
		isHeld := isWhole && held[block.extent]
		for _, row := range rows {
			if row.position <= r.after || row.position > r.through {
				continue
			}
			// A block that is sent as it is costs nothing further for its other rows.
			isNew := !isHeld && !isVisited[block.extent]
			isFull := replyWeight >= maxBytes && (!isWhole || !isSent[block.extent]) || isNew && visitedWeight >= maxVisitedWeight
			if row.position > target || isFull && hasProgressed {
				reply.Covered = row.position - 1
				return false
			}
			if hasProgressed = true; isNew {
				isVisited[block.extent], visitedWeight = true, visitedWeight+weighBlock(block.encoded, &block.Columns)
			}
			if !isWhole && !filter.selectsRow(&block.Columns, &block.Rows[row.index]) {
				continue
			}
			if held == nil {
				replyWeight += weighRow(block.encoded, &block.Columns, &block.Rows[row.index])
			}
			if !isSent[block.extent] && !isHeld {
				if isSent[block.extent], reply.Blocks = true, append(reply.Blocks, block.encoded); held != nil {
					replyWeight += weighBlock(block.encoded, &block.Columns)
				}
			}
			attempt := protocol.AttemptID{Lease: protocol.LeaseID(block.Lease), Sequence: block.Rows[row.index].Sequence}
			next := protocol.ListedCommit{Commit: protocol.Commit{Attempt: attempt, Position: row.position, Timestamp: timestamp}}
			reply.Commits.Records = previous.AppendRecord(reply.Commits.Records, &next)
			reply.Commits.Count++
		}
		return true
	})
	// Another peer may be damaged elsewhere in the range, so the appends before the damage count.
	if err != nil && r.failedAfter > r.after {
		reply.Covered, err = min(r.failedAfter, r.through), nil
	}
	return reply, cmp.Or(err, tagError)
}
