package blockstore

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

const (
	// maxWaitingEpochs bounds the unanswered requests. Further ones are refused.
	maxWaitingEpochs = 8192
	// lookupTimeout is how long a request waits for its position.
	lookupTimeout = time.Second
	// maxReplyDelay bounds the wait of an acknowledgment for the results, and their wait for it.
	maxReplyDelay = 5 * time.Millisecond
	// Blocks from minLargeBlockBytes are refused while the tags of the prepared blocks take 1/preparedTagDivisor of Config.MemoryBytes.
	minLargeBlockBytes = 1 << 20
	preparedTagDivisor = 4
)

// waitingEpoch is a request whose reply still lacks a part.
type waitingEpoch struct {
	lane       protocol.Address
	request    *protocol.EpochRequest
	receivedAt time.Duration
	// reply holds the parts that are not sent yet. It is nil if there are none.
	reply *protocol.EpochReply
	// logEnd is the address from which the block is durable.
	logEnd                            uint64
	needsAcknowledgment, needsResults bool
	// isReading is set while the lookups are in the pool.
	isReading bool
	// partitions are those of the lookups. It is nil until they are needed.
	partitions protocol.PartitionSet
}

func (e *waitingEpoch) openReply() *protocol.EpochReply {
	if e.reply == nil {
		e.reply = &protocol.EpochReply{ID: e.request.ID}
	}
	return e.reply
}

func (e *waitingEpoch) acknowledge(status protocol.PrepareStatus) *protocol.EpochReply {
	reply := e.openReply()
	e.needsAcknowledgment, reply.HasAcknowledgment, reply.Status = false, true, status
	return reply
}

func (e *waitingEpoch) refuseLookups() {
	reply := e.openReply()
	e.needsResults, reply.HasResults, reply.IsUnavailable = false, true, true
}

// epochQueue stores the block of each request, executes its lookups, and answers with one frame.
type epochQueue struct {
	*node
	writer   *logWriter
	prepared *preparedTable
	indexer  *indexer
	feed     *feedFollower

	waiting []*waitingEpoch
	// awaitedPosition is the highest position for which a request waits.
	awaitedPosition uint64
	// largeBlockEnds has the end in the log of each gateway's latest large block.
	largeBlockEnds map[protocol.NodeID]uint64

	pool        *readPool
	freeBatches []*lookupBatch
	// hasFastSearches describes the latest large request.
	hasFastSearches bool
}

func (q *epochQueue) addRequest(lane protocol.Address, request *protocol.EpochRequest) {
	epoch := &waitingEpoch{
		lane: lane, request: request, receivedAt: q.env.Now(), needsAcknowledgment: true, needsResults: len(request.Keys)+len(request.Totals) > 0,
	}
	if len(request.Block) > 0 {
		q.stalls.recordRequest(epoch.receivedAt)
	}
	isQueueFull := len(q.waiting) >= maxWaitingEpochs
	if status := q.storeBlock(epoch, isQueueFull); status != protocol.PrepareStored {
		epoch.acknowledge(status)
	}
	if epoch.needsResults && (isQueueFull || q.view == nil || !q.canAnswer(q.getLookupPartitions(epoch), request.MinApplied)) {
		epoch.refuseLookups()
	}
	// Refusals wait for nothing, so that the lane can ask another replica.
	if epoch.reply != nil {
		q.sendReply(epoch)
	}
	if epoch.needsResults {
		q.awaitedPosition = max(q.awaitedPosition, request.MinApplied)
	}
	if epoch.needsAcknowledgment || epoch.needsResults {
		q.waiting = append(q.waiting, epoch)
	}
}

func (q *epochQueue) sendReply(epoch *waitingEpoch) {
	epoch.reply.StallLevel = q.stalls.getLevel()
	q.env.Send(epoch.lane, epoch.reply)
	epoch.reply = nil
}

func (q *epochQueue) storeBlock(epoch *waitingEpoch, isQueueFull bool) protocol.PrepareStatus {
	switch {
	case q.view == nil:
		return protocol.PrepareNotReady
	case isQueueFull:
		return protocol.PrepareOverloaded
	case len(epoch.request.Block) == 0:
		return protocol.PrepareStored
	case q.writer.isDiskFull():
		q.env.Probe("blockstore.block_refused_disk_full")
		return protocol.PrepareDiskFull
	case !slices.ContainsFunc(q.groups, func(g *group) bool { return g.isReplica && !g.hasGap() }):
		// The acknowledgment would not count, and a peer will supply the block.
		q.env.Probe("blockstore.block_refused_copying")
		return protocol.PrepareNotReady
	case q.writer.isBacklogged():
		q.env.Probe("blockstore.block_refused_write_backlog")
		return protocol.PrepareOverloaded
	case !slices.ContainsFunc(q.groups, q.keepsUpWithFeed):
		q.env.Probe("blockstore.block_refused_feed_lag")
		return protocol.PrepareOverloaded
	case q.indexer.index.IsBacklogged() || q.prepared.rowCount >= q.config.MaxPreparedRows || q.exceedsTagMemory(epoch):
		q.env.Probe("blockstore.block_refused_overloaded")
		return protocol.PrepareOverloaded
	}
	var err error
	if epoch.logEnd, err = q.prepared.storeBlock(epoch.request.Block, false); err != nil {
		q.env.Logger().Error("a lane has sent an unusable block", "lane", epoch.lane, "error", err)
		return protocol.PrepareNotReady
	}
	if len(epoch.request.Block) >= minLargeBlockBytes {
		if q.largeBlockEnds == nil {
			q.largeBlockEnds = map[protocol.NodeID]uint64{}
		}
		q.largeBlockEnds[epoch.lane.Node] = epoch.logEnd
	}
	if epoch.logEnd > q.log.GetDurableEnd() {
		q.writer.blockCount++
	}
	return protocol.PrepareStored
}

// exceedsTagMemory admits one large block of each gateway in any case, since the rows of the others may be waiting for it.
func (q *epochQueue) exceedsTagMemory(epoch *waitingEpoch) bool {
	if len(epoch.request.Block) < minLargeBlockBytes {
		return false
	}
	tagBytes, previousEnd, hasPrevious := int64(0), q.largeBlockEnds[epoch.lane.Node], false
	for _, lease := range q.prepared.leases {
		for _, block := range lease.blocks {
			tagBytes, hasPrevious = tagBytes+int64(format.FingerprintBytes*len(block.Tags)), hasPrevious || block.extent.getEnd() == previousEnd
		}
	}
	return hasPrevious && tagBytes >= q.config.MemoryBytes/preparedTagDivisor
}

func (q *epochQueue) keepsUpWithFeed(g *group) bool {
	return g.isReplica && q.feed.head <= g.feed.listed+q.config.MaxFeedLag && len(g.feed.pending) < q.config.MaxPendingCommits
}

// getLookupPartitions returns a superset of those that the lookups of epoch need, unless one is not hosted.
func (q *epochQueue) getLookupPartitions(epoch *waitingEpoch) protocol.PartitionSet {
	if len(q.groups) == 1 && q.indexer.lagging == nil && len(q.indexer.holes) == 0 {
		return q.hosted
	}
	if request := epoch.request; epoch.partitions == nil {
		epoch.partitions = slices.Clone(request.Homes)
		for _, key := range request.Keys {
			epoch.partitions.Add(q.getPartition(key))
		}
		nameIndex := 0
		for _, total := range request.Totals {
			if total.TagCount > 0 && nameIndex < len(request.Names) {
				epoch.partitions.Add(q.getPartition(request.Names[nameIndex]))
			}
			nameIndex += int(total.TagCount) + int(total.TypeCount)
		}
	}
	return epoch.partitions
}

// advanceLookups executes or refuses those of epoch, unless they have to wait. One position covers all their totals.
func (q *epochQueue) advanceLookups(epoch *waitingEpoch) {
	request, partitions := epoch.request, q.getLookupPartitions(epoch)
	switch {
	case !q.canAnswer(partitions, request.MinApplied):
		epoch.refuseLookups()
	case request.MinApplied <= q.getApplied(partitions) && (request.Through != 0 || len(request.Totals) == 0 || q.isAligned(partitions)):
		q.executeLookups(epoch, partitions)
	case q.env.Now() >= epoch.receivedAt+lookupTimeout:
		q.env.Probe("blockstore.lookup_abandoned")
		epoch.refuseLookups()
	default:
		q.awaitedPosition = max(q.awaitedPosition, request.MinApplied)
	}
}

// answerRequests executes the lookups whose position is applied, and sends the replies that are complete or have waited long enough.
func (q *epochQueue) answerRequests() {
	now := q.env.Now()
	q.awaitedPosition = 0
	for _, epoch := range q.waiting {
		switch {
		case !epoch.needsAcknowledgment:
		case epoch.logEnd <= q.log.GetDurableEnd():
			reply := epoch.acknowledge(protocol.PrepareStored)
			reply.Incarnation, reply.Ready = q.view.Incarnation, q.getAcknowledging()
			q.load.recordDelay(now-epoch.receivedAt-q.writer.getGroupInterval(), now)
		case q.writer.isOutOfSpace:
			epoch.acknowledge(protocol.PrepareDiskFull)
		}
		if epoch.needsResults && !epoch.isReading {
			q.advanceLookups(epoch)
		}
		if epoch.reply == nil {
			continue
		}
		if sendAt := q.getSendTime(epoch); now < sendAt {
			q.env.ScheduleFlush(sendAt)
		} else {
			q.sendReply(epoch)
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(epoch *waitingEpoch) bool {
		return !epoch.needsAcknowledgment && !epoch.needsResults
	})
}

func (q *epochQueue) getSendTime(epoch *waitingEpoch) time.Duration {
	if !epoch.needsAcknowledgment && !epoch.needsResults {
		return 0
	}
	return epoch.receivedAt + q.writer.getGroupInterval() + maxReplyDelay
}
