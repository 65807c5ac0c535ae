package gateway

import (
	"slices"
	"sort"
	"time"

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
	// An item has few replicas however many gateways read it. So after each turn, a lane
	// pauses for that turn's duration per gatewaysPerPause other gateways, up to maxPauseFactor times.
	gatewaysPerPause = 3
	maxPauseFactor   = 2
)

// rereadQueue orders the reads of one item.
type rereadQueue struct {
	item protocol.Fingerprint
	// waiting starts with the reads that have a full page, whose number the node's memory bounds.
	// The others return in that form if their page overflows, and must not lose a second turn.
	waiting []*readOperation
	// turnLength is the number of reads in a turn.
	turnLength int
	// running, if set, belongs to the turn that started at startedAt. Otherwise the next one starts at nextAt.
	running           *readOperation
	startedAt, nextAt time.Duration
	pauseFactor       int
}

type rereadQueues []*rereadQueue

// iterateWholeItems yields the sum of the names of each item that r may read at length from its start.
func (r *readOperation) iterateWholeItems(yield func(protocol.Fingerprint) bool) {
	if request := r.call.Request; request.Head != 0 || request.Limit != 0 && request.Limit < minRereadEvents {
		return
	}
	for _, item := range r.items {
		if item.after == 0 && !yield(translate.SumNames(item.Item)) {
			return
		}
	}
}

// findQueue returns nil if r need not wait.
func (queues rereadQueues) findQueue(r *readOperation) *rereadQueue {
	for item := range r.iterateWholeItems {
		if index := slices.IndexFunc(queues, func(q *rereadQueue) bool { return q.item == item }); index >= 0 {
			return queues[index]
		}
	}
	return nil
}

// mayNeedLostPartition reports whether all replicas of a partition of r are down. Its turn could then last until its timeout.
func (r *readOperation) mayNeedLostPartition(t *topology) bool {
	isLost := func(replicas []*peer) bool {
		return !slices.ContainsFunc(replicas, func(p *peer) bool { return !p.down })
	}
	return slices.ContainsFunc(r.items, func(item readItem) bool {
		if len(item.Tags) == 0 {
			return slices.ContainsFunc(t.replicas, isLost)
		}
		return slices.ContainsFunc(item.Tags, func(tag protocol.Fingerprint) bool { return isLost(t.replicas[t.clusterMap.Hasher.GetPartition(tag)]) })
	})
}

var errTooManyRereads = credit.NewRefusal("too many reads of the whole history of a contended item are waiting; read only the new events")

func (q *rereadQueue) addRead(g *Gateway, r *readOperation) {
	switch {
	case r.call.MaxResultBytes == 0:
		fullCount := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].call.MaxResultBytes != 0 })
		q.waiting = slices.Insert(q.waiting, fullCount, r)
	case len(q.waiting) < maxWaitingRereads:
		q.waiting = append(q.waiting, r)
	default:
		r.failOperation(g, errTooManyRereads)
	}
}

func (q *rereadQueue) refuseLateReads(g *Gateway) {
	q.waiting = slices.DeleteFunc(q.waiting, func(r *readOperation) bool {
		if g.now-r.startedAt >= maxRereadWait {
			r.failOperation(g, errTooManyRereads)
		}
		return r.finished
	})
}

// detectRereads opens a queue if the page of r is the long history of a contended item.
func (g *Gateway) detectRereads(r *readOperation) {
	queues := &g.runningReads.rereads
	if len(r.events) < minRereadEvents || len(g.contended) == 0 {
		return
	}
	turnLength := max(turnEventCount/len(r.events), 1)
	if q := queues.findQueue(r); q != nil {
		if r.call.MaxResultBytes == 0 || !r.truncated {
			q.turnLength = turnLength
		}
		return
	}
	for item := range r.iterateWholeItems {
		if g.contended[item] != nil && len(*queues) < maxRereadItems {
			g.env.Probe("gateway.rereads_queued")
			gatewayCount := len(placement.ChoosePreferredGateways(g.topology.clusterMap, g.leader.announced))
			*queues = append(*queues, &rereadQueue{item: item, turnLength: turnLength, pauseFactor: min((gatewayCount-1)/gatewaysPerPause, maxPauseFactor)})
			return
		}
	}
}

// advanceRereads starts the reads that are due, and closes the queues of items that are no longer contended.
func (g *Gateway) advanceRereads() {
	g.runningReads.rereads = slices.DeleteFunc(g.runningReads.rereads, func(q *rereadQueue) (isClosed bool) {
		if g.contended[q.item] == nil {
			q.startReads(g, len(q.waiting))
			return true
		}
		if q.running != nil && q.running.finished {
			// A read that has waited for a failover says nothing about its cost.
			q.running, q.nextAt = nil, g.now+min(g.now-q.startedAt, minHedgeDelays[readClass])*time.Duration(q.pauseFactor)
		}
		switch {
		case q.running != nil || len(q.waiting) == 0:
		case g.now < q.nextAt:
			g.env.ScheduleFlush(q.nextAt)
		default:
			q.running, q.startedAt = q.waiting[0], g.now
			q.startReads(g, min(q.turnLength, len(q.waiting)))
			q.refuseLateReads(g)
		}
		return false
	})
}

func (q *rereadQueue) startReads(g *Gateway, count int) {
	for _, r := range q.waiting[:count] {
		g.requestHead(r)
	}
	q.waiting = slices.Delete(q.waiting, 0, count)
}
