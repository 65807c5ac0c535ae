package lane

import (
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// Naive contenders read an item's whole history before every attempt. Served together, those reads
// take all processor time and bandwidth, and each is stale when it arrives, so almost none leads to a commit.
// A lane therefore runs them in turns of bounded size, each of which takes its head only when it starts. See journal/storm.md.

const (
	// minRereadEvents is the page length from which the reads of a contended item wait for each other.
	minRereadEvents = 32
	// turnEventCount bounds the events that the reads of one turn return, unless it has only one.
	turnEventCount = 768
	// A read is refused after maxRereadWait, or at once if it has a small page and maxWaitingRereads wait.
	maxRereadWait     = time.Second
	maxWaitingRereads = 256
	maxRereadItems    = 64
	// A storm's first conflict follows its first reads. So identical reads of a long history also open a queue,
	// which refuses none of them, and starts them all if no conflict has come after firstConflictTimeout.
	// They then open none for sharedQueuePause, since the readers of an item without writers would wait again and again.
	firstConflictTimeout = 250 * time.Millisecond
	sharedQueuePause     = 30 * time.Second
	// An item has few replicas however many gateways read it. So after each turn, a lane
	// pauses for that turn's duration per gatewaysPerPause other gateways, up to maxPauseFactor times.
	gatewaysPerPause = 3
	maxPauseFactor   = 2
)

var errTooManyRereads = credit.NewRefusal("too many reads of the whole history of a contended item are waiting; read only the new events")

// rereadQueue orders the reads of one item.
type rereadQueue struct {
	item protocol.Fingerprint
	// The queue stays open until conflictDueAt, which is 0 from the first conflict on, and then while the item is contended.
	conflictDueAt time.Duration
	// waiting starts with the reads that have a full page, whose number the node's memory bounds.
	// The others return in that form if their page overflows, and must not lose a second turn.
	waiting []*pageQuery
	// turnLength is the number of reads in a turn.
	turnLength int
	// running, if set, belongs to the turn that started at startedAt. Otherwise the next one starts at nextAt.
	running           *pageQuery
	startedAt, nextAt time.Duration
	pauseFactor       int
	// retrySchedule has the refused reads. They return readInterval apart, as fast as the latest turn has served them.
	retrySchedule
	readInterval time.Duration
}

// refuseRead returns the result of continueCall.
func (queue *rereadQueue) refuseRead(q *pageQuery) bool {
	refusal := *errTooManyRereads
	refusal.RetryAfter = queue.reserveRetry(q.laneContext, refusal.RetryAfter, max(queue.readInterval, retryInterval))
	return q.continueCall(&refusal)
}

// iterateWholeItems yields the sum of the names of each item that q may read at length from its start.
func (q *pageQuery) iterateWholeItems(yield func(protocol.Fingerprint) bool) {
	if request := q.call.Request; request.Head != 0 || request.Limit != 0 && request.Limit < minRereadEvents {
		return
	}
	for _, item := range q.items {
		if item.after == 0 && !yield(translate.SumNames(item.Item)) {
			return
		}
	}
}

func (q *pageQuery) findRereadQueue() *rereadQueue {
	for item := range q.iterateWholeItems {
		if index := slices.IndexFunc(q.rereads, func(queue *rereadQueue) bool { return queue.item == item }); index >= 0 {
			return q.rereads[index]
		}
	}
	return nil
}

// mayNeedLostSet reports whether all replicas of a partition of q are down. Its turn could then last until its timeout.
func (q *pageQuery) mayNeedLostSet() bool {
	isLost := func(set *replicaSet) bool {
		return !slices.ContainsFunc(set.peers, func(p *peer) bool { return !p.isDown })
	}
	return slices.ContainsFunc(q.items, func(item readItem) bool {
		return len(item.Tags) == 0 && slices.ContainsFunc(q.topology.sets, isLost) ||
			slices.ContainsFunc(item.Tags, func(tag protocol.Fingerprint) bool { return isLost(q.topology.findSet(tag)) })
	})
}

// joinRereads reports whether a queue has taken or refused q.
func (q *pageQuery) joinRereads() bool {
	queue := q.findRereadQueue()
	switch {
	case queue == nil || q.mayNeedLostSet():
		return false
	case q.call.MaxResultBytes == 0:
		fullCount := sort.Search(len(queue.waiting), func(index int) bool { return queue.waiting[index].call.MaxResultBytes != 0 })
		queue.waiting = slices.Insert(queue.waiting, fullCount, q)
	case len(queue.waiting) < maxWaitingRereads || !q.contended.isContended(queue.item):
		queue.waiting = append(queue.waiting, q)
	default:
		queue.refuseRead(q)
	}
	return true
}

// detectRereads opens a queue if page is the long history of a contended item, or of one that several callers read at once.
func (q *pageQuery) detectRereads(page *dcb.ReadPage) {
	isShared := len(q.joined) > 0 && len(page.Events) >= turnEventCount && q.now >= q.sharedQueueAllowedAt
	if len(page.Events) < minRereadEvents || len(q.contended.items)+len(q.rereads) == 0 && !isShared {
		return
	}
	turnLength := max(turnEventCount/len(page.Events), 1)
	if queue := q.findRereadQueue(); queue != nil {
		if q.call.MaxResultBytes == 0 || !page.HasMore {
			queue.turnLength = turnLength
		}
		return
	}
	for item := range q.iterateWholeItems {
		if (isShared || q.contended.isContended(item)) && len(q.rereads) < maxRereadItems {
			q.env.Probe("gateway.rereads_queued")
			gatewayCount := len(placement.ChoosePreferredGateways(q.topology.clusterMap, q.heads.leader.announced))
			q.rereads = append(q.rereads, &rereadQueue{
				item: item, conflictDueAt: q.now + firstConflictTimeout, turnLength: turnLength, pauseFactor: min((gatewayCount-1)/gatewaysPerPause, maxPauseFactor),
			})
			return
		}
	}
}

// advanceRereads starts the reads that are due, and closes the queues of items that are no longer contended.
func (r *reader) advanceRereads() {
	r.rereads = slices.DeleteFunc(r.rereads, func(queue *rereadQueue) (isClosed bool) {
		if r.contended.isContended(queue.item) {
			queue.conflictDueAt = 0
		} else if r.now >= queue.conflictDueAt {
			if queue.conflictDueAt != 0 {
				r.sharedQueueAllowedAt = r.now + sharedQueuePause
			}
			queue.startReads(len(queue.waiting))
			return true
		}
		if queue.running != nil && queue.running.isFinished {
			// A read that has waited for a failover says nothing about its cost.
			queue.running, queue.nextAt = nil, r.now+min(r.now-queue.startedAt, minHedgeDelays[readClass])*time.Duration(queue.pauseFactor)
			queue.readInterval = min(queue.nextAt-queue.startedAt, maxRereadWait) / time.Duration(queue.turnLength)
		}
		switch {
		case queue.running != nil || len(queue.waiting) == 0:
		case r.now < queue.nextAt:
			r.env.ScheduleFlush(queue.nextAt)
		default:
			queue.running, queue.startedAt = queue.waiting[0], r.now
			queue.startReads(min(queue.turnLength, len(queue.waiting)))
			queue.waiting = slices.DeleteFunc(queue.waiting, func(q *pageQuery) bool {
				return r.now-q.startedAt >= maxRereadWait && !queue.refuseRead(q)
			})
		}
		return false
	})
}

func (queue *rereadQueue) startReads(count int) {
	for _, q := range queue.waiting[:count] {
		q.awaitHead(q.handleHead)
	}
	queue.waiting = slices.Delete(queue.waiting, 0, count)
}
