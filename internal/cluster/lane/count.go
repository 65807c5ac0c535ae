package lane

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// countQuery sums the matches of each item up to one position. A replica answers at whichever
// position it has applied, so the query subtracts the total after that position, from the same reply.
type countQuery struct {
	queryCall[*dcb.CountRequest, dcb.CountResult]
	items        []protocol.Item
	totals       []protocol.Total
	through      uint64
	pendingCount int
}

func newCountQuery(names *fingerprinter, call backend.CountCall) query {
	q := &countQuery{totals: make([]protocol.Total, len(call.Request.Items))}
	q.call = call
	for _, item := range call.Request.Items {
		q.items = append(q.items, names.hashItem(item))
	}
	return q
}

func (q *countQuery) startQuery(r *reader) {
	q.openCall(r)
	for _, item := range q.items {
		if len(item.Tags) == 0 {
			q.continueCall(newUnsupportedError("counts of items without tags"))
			return
		}
	}
	q.awaitHead(q.handleHead)
}

func (q *countQuery) handleHead(head uint64) {
	request := q.call.Request
	if request.After > head {
		q.continueCall(translate.NewBeyondHeadError("after", request.After, head))
		return
	}
	// Before 0 wraps around to no bound.
	if q.through = min(head, request.Before-1); request.After < q.through {
		q.pendingCount = len(q.items)
		for index := range q.items {
			q.requestTotal(index)
		}
	}
	q.finishIfComplete()
}

func (q *countQuery) requestTotal(index int) {
	item, request := &q.items[index], &protocol.EpochRequest{ID: q.lookups.takeID(), MinApplied: q.through}
	addTotalLookup(request, item, 0, q.call.Request.After)
	addTotalLookup(request, item, 0, q.through)
	q.lookups.queueLookup(&lookup{request: request, id: request.ID, set: q.topology.findSet(item.Tags[0]), class: readClass, done: func(message protocol.Message, err *dcb.Error) {
		reply, _ := message.(*protocol.EpochReply)
		if err == nil {
			err = checkReplyShape(request, reply)
		}
		if err == errMapChanged && q.now-q.startedAt < replicaTimeout {
			q.requestTotal(index)
		} else if q.continueCall(err) {
			q.totals[index] = protocol.Total(reply.Totals[0].Total).Subtract(protocol.Total(reply.Totals[1].Total))
			q.pendingCount--
			q.finishIfComplete()
		}
	}})
}

func (q *countQuery) finishIfComplete() {
	if q.pendingCount == 0 {
		q.finishCall(translate.BuildCountResult(q.totals, q.through))
	}
}
