package lane

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file sums items over a fixed range of positions, for counts and for the guards that one reply cannot check.
// An item without tags needs every replica set, and a long one several replies.

const (
	// maxRequestQueries bounds what one request costs a replica, and its size. The unit is one name on one partition.
	maxRequestQueries = 1024
	// maxHomeQueries divides the types of an item without tags, whose total a replica cannot interrupt.
	maxHomeQueries = 4 * maxRequestQueries
	// maxLongTotals share a request, and a query has maxLongRequests outstanding in each set.
	maxLongTotals   = 2
	maxLongRequests = 4
)

// rangeTotal is the total of item in (after, totalQuery.through].
type rangeTotal struct {
	item  protocol.Item
	after uint64
	// result.Position is that of a match after after, which may follow through. It is 0 if the range has none.
	result protocol.TotalResult
}

// totalQuery is the argument of sumTotals.
type totalQuery struct {
	totals []rangeTotal
	// through is a committed position.
	through uint64
	// shouldContinue is called after each reply. If it returns false, the query ends without a call of done.
	shouldContinue func() bool
	done           func(*dcb.Error)

	// A change of the map starts a new round, which voids the outstanding requests.
	round, pendingCount int
	progressedAt        time.Duration
	// nameCount counts the tags and types of totals.
	nameCount  int
	longQueues map[*replicaSet]*longQueue
}

// longQueue has the long parts of one round that wait for a request to one set.
type longQueue struct {
	parts        []totalPart
	pendingCount int
}

// totalPart is what one replica set still has to add to totals[index].
type totalPart struct {
	index int
	// types are those of the item, or some of them.
	types   []protocol.Fingerprint
	after   uint64
	serving tagChoice
	// isCounted is set once the tags of the item were counted for this part.
	isCounted bool
}

// sumTotals fills the results of q, and then calls q.done, at once if it needs no lookup.
func (r *reader) sumTotals(q *totalQuery) {
	for index := range q.totals {
		q.nameCount += len(q.totals[index].item.Tags) + len(q.totals[index].item.Types)
	}
	q.progressedAt = r.now
	r.startTotalRound(q)
}

func (r *reader) startTotalRound(q *totalQuery) {
	var parts, long []totalPart
	homeCount := max(1, len(r.topology.locations)/len(r.topology.sets))
	for index := range q.totals {
		total := &q.totals[index]
		if total.result = (protocol.TotalResult{}); total.after >= q.through {
			continue
		}
		part := totalPart{index: index, types: total.item.Types, after: total.after, serving: r.frequencies.findRarestTag(total.item.Tags)}
		if len(total.item.Tags) > 0 || len(part.types) == 0 {
			parts = append(parts, part)
			continue
		}
		for part.types = range slices.Chunk(total.item.Types, max(1, maxHomeQueries/homeCount)) {
			if q.nameCount > maxShortNames && len(part.types)*homeCount >= maxRequestQueries {
				long = append(long, part)
			} else {
				parts = append(parts, part)
			}
		}
	}
	q.round, q.pendingCount, q.longQueues = q.round+1, 1, nil
	if r.distributeParts(q, parts, false); len(long) > 0 {
		r.distributeParts(q, long, true)
	}
	q.finishStep()
}

func (q *totalQuery) finishStep() {
	if q.pendingCount--; q.pendingCount == 0 {
		q.done(nil)
	}
}

// distributeParts requests each of parts from the sets that have its events.
func (r *reader) distributeParts(q *totalQuery, parts []totalPart, isLong bool) {
	bySet := make([][]totalPart, len(r.topology.sets))
	for _, part := range parts {
		sets := r.topology.sets
		if tags := q.totals[part.index].item.Tags; len(tags) > 0 {
			sets = sets[r.topology.findSet(tags[part.serving.index]).index:][:1]
		}
		for _, set := range sets {
			bySet[set.index] = append(bySet[set.index], part)
		}
	}
	for _, set := range r.topology.sets {
		if parts := bySet[set.index]; len(parts) > 0 && isLong {
			r.requestLongTotals(q, r.topology, set, parts)
		} else {
			r.requestShortTotals(q, r.topology, set, parts)
		}
	}
}

// requestShortTotals has one request for parts outstanding at a time, so that a large query does not stand before the lookups of others.
func (r *reader) requestShortTotals(q *totalQuery, t *topology, set *replicaSet, parts []totalPart) {
	if len(parts) > 0 {
		r.requestTotals(q, t, set, parts, false, func(results []protocol.TotalResult) {
			r.addTotals(q, parts, results, false)
			r.requestShortTotals(q, t, set, parts[len(results):])
		})
	}
}

// requestLongTotals queues parts, and sends the requests that maxLongRequests allows.
func (r *reader) requestLongTotals(q *totalQuery, t *topology, set *replicaSet, parts []totalPart) {
	if q.longQueues == nil {
		q.longQueues = map[*replicaSet]*longQueue{}
	}
	queue := q.longQueues[set]
	if queue == nil {
		queue = new(longQueue)
		q.longQueues[set] = queue
	}
	for queue.parts = append(queue.parts, parts...); len(queue.parts) > 0 && queue.pendingCount < maxLongRequests; queue.pendingCount++ {
		first := queue.parts[:min(len(queue.parts), maxLongTotals)]
		queue.parts = queue.parts[r.requestTotals(q, t, set, first, true, func(results []protocol.TotalResult) {
			queue.pendingCount--
			r.requestLongTotals(q, t, set, r.addTotals(q, first, results, true))
		}):]
	}
}

// requestTotals requests the first of parts, and returns their number. It calls addResults unless the round has ended.
func (r *reader) requestTotals(q *totalQuery, t *topology, set *replicaSet, parts []totalPart, isLong bool, addResults func([]protocol.TotalResult)) int {
	request, round, class := &protocol.EpochRequest{ID: r.lookups.takeID(), MinApplied: q.through, Through: q.through, IsLong: isLong}, q.round, readClass
	if isLong || q.nameCount > maxShortNames {
		class = longClass
	}
	for queryCount := 0; len(request.Totals) < len(parts) && queryCount < maxRequestQueries; {
		part := parts[len(request.Totals)]
		item := protocol.Item{Tags: q.totals[part.index].item.Tags, Types: part.types}
		if queryCount += len(item.Tags) + len(item.Types); len(item.Tags) == 0 {
			request.Homes, queryCount = set.partitions, queryCount+max(1, len(item.Types))*len(t.locations)/len(t.sets)
		}
		addTotalLookup(request, &item, part.serving, part.after)
	}
	q.pendingCount++
	r.lookups.queueLookup(&lookup{request: request, id: request.ID, set: set, layoutVersion: t.layoutVersion, class: class, done: func(message protocol.Message, err *dcb.Error) {
		reply, _ := message.(*protocol.EpochReply)
		if err == nil {
			err = checkReplyShape(request, reply)
		}
		if r.continueRound(q, round, err) {
			addResults(reply.Totals)
			q.finishStep()
		}
	}})
	return len(request.Totals)
}

// continueRound reports whether round goes on after a step that ended with err, which may be nil.
func (r *reader) continueRound(q *totalQuery, round int, err *dcb.Error) bool {
	switch {
	case q.round != round:
	case !q.shouldContinue():
		q.round++
	case err == errMapChanged && r.now-q.progressedAt < replicaTimeout:
		r.startTotalRound(q)
	case err != nil:
		q.round++
		q.done(err)
	default:
		q.progressedAt = r.now
		return true
	}
	return false
}

// addTotals takes the results of the first of parts, and returns the long ones among them that are incomplete.
func (r *reader) addTotals(q *totalQuery, parts []totalPart, results []protocol.TotalResult, isLong bool) (rest []totalPart) {
	var long, uncounted []totalPart
	for index, result := range results {
		part := parts[index]
		sum := &q.totals[part.index].result
		sum.Total, sum.Position, part.after = sum.Total.Add(result.Total), max(sum.Position, result.Position), max(part.after, result.Resume)
		switch {
		case !result.IsDeclined && result.Resume == 0:
		case isLong:
			rest = append(rest, part)
		case part.isCounted || len(q.totals[part.index].item.Tags) < 2:
			long = append(long, part)
		default:
			uncounted = append(uncounted, part)
		}
	}
	if len(long) > 0 {
		r.distributeParts(q, long, true)
	}
	if len(uncounted) > 0 {
		r.chooseRarerTags(q, uncounted)
	}
	return rest
}

func (r *reader) chooseRarerTags(q *totalQuery, parts []totalPart) {
	items, round := make([]protocol.Item, len(parts)), q.round
	for index, part := range parts {
		items[index] = q.totals[part.index].item
	}
	q.pendingCount++
	r.countTags(items, q.through, func() bool { return r.continueRound(q, round, nil) }, func(choices []tagChoice, err *dcb.Error) {
		if r.continueRound(q, round, err) {
			for index := range parts {
				parts[index].serving, parts[index].isCounted = choices[index], true
			}
			r.distributeParts(q, parts, false)
			q.finishStep()
		}
	})
}
