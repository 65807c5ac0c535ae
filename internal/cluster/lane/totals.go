package lane

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file sums items over a fixed range of positions, for counts and for the guards that one reply cannot check.
// An item without tags needs every replica set, and a long one several replies.

// maxRequestQueries bounds what one request costs a replica, and its size. The unit is one name on one partition.
const maxRequestQueries = 1024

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
}

// totalPart is what one replica set still has to add to totals[index].
type totalPart struct {
	index int
	after uint64
}

// sumTotals fills the results of q, and then calls q.done, at once if it needs no lookup.
func (r *reader) sumTotals(q *totalQuery) {
	q.progressedAt = r.now
	r.startTotalRound(q)
}

func (r *reader) startTotalRound(q *totalQuery) {
	parts := make([][]totalPart, len(r.topology.sets))
	for index := range q.totals {
		total := &q.totals[index]
		total.result = protocol.TotalResult{}
		for _, set := range r.topology.sets {
			if total.after < q.through && (len(total.item.Tags) == 0 || set == r.topology.findSet(total.item.Tags[0])) {
				parts[set.index] = append(parts[set.index], totalPart{index, total.after})
			}
		}
	}
	q.round, q.pendingCount = q.round+1, 0
	for _, set := range r.topology.sets {
		r.requestTotals(q, set, parts[set.index], readClass)
	}
	if q.pendingCount == 0 {
		q.done(nil)
	}
}

// requestTotals has one request for parts outstanding at a time, so that a large query does not stand before the lookups of others.
func (r *reader) requestTotals(q *totalQuery, set *replicaSet, parts []totalPart, class lookupClass) {
	if len(parts) == 0 {
		return
	}
	request, round := &protocol.EpochRequest{ID: r.lookups.takeID(), MinApplied: q.through, Through: q.through}, q.round
	for queryCount := 0; len(request.Totals) < len(parts) && queryCount < maxRequestQueries; {
		part := parts[len(request.Totals)]
		item := &q.totals[part.index].item
		if queryCount += len(item.Tags) + len(item.Types); len(item.Tags) == 0 {
			request.Homes, queryCount = set.partitions, queryCount+max(1, len(item.Types))*len(r.topology.locations)/len(r.topology.sets)
		}
		request.Totals = append(request.Totals, protocol.TotalLookup{After: part.after, TagCount: uint16(len(item.Tags)), TypeCount: uint16(len(item.Types))})
		request.Names = append(append(request.Names, convertNames(item.Tags)...), convertNames(item.Types)...)
	}
	q.pendingCount++
	r.lookups.queueLookup(&lookup{request: request, id: request.ID, set: set, class: class, done: func(message protocol.Message, err *dcb.Error) {
		reply, _ := message.(*protocol.EpochReply)
		if err == nil {
			err = checkReplyShape(request, reply)
		}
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
			r.addTotals(q, set, parts, reply.Totals)
		}
	}})
}

// addTotals takes the results of the first of parts.
func (r *reader) addTotals(q *totalQuery, set *replicaSet, parts []totalPart, results []protocol.TotalResult) {
	rest, class := parts[len(results):], readClass
	for index, result := range results {
		sum := &q.totals[parts[index].index].result
		if sum.Total, sum.Position = sum.Total.Add(result.Total), max(sum.Position, result.Position); result.Resume != 0 {
			rest, class = append(rest, totalPart{parts[index].index, result.Resume}), longClass
		}
	}
	r.requestTotals(q, set, rest, class)
	if q.pendingCount--; q.pendingCount == 0 {
		q.done(nil)
	}
}
