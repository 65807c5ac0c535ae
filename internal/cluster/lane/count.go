package lane

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// countQuery sums the matches of each item up to one position.
type countQuery struct {
	queryCall[*dcb.CountRequest, dcb.CountResult]
	sums totalQuery
}

func newCountQuery(names *fingerprinter, call backend.CountCall) query {
	q := new(countQuery)
	q.call, q.sums.done, q.sums.shouldContinue = call, q.finishCount, func() bool { return q.continueCall(nil) }
	for _, item := range call.Request.Items {
		q.sums.totals = append(q.sums.totals, rangeTotal{item: names.hashItem(item), after: call.Request.After})
	}
	return q
}

func (q *countQuery) startQuery(r *reader) {
	q.openCall(r)
	q.awaitHead(q.handleHead)
}

func (q *countQuery) handleHead(head uint64) {
	if after := q.call.Request.After; after > head {
		q.continueCall(translate.NewBeyondHeadError("after", after, head))
		return
	}
	// Before 0 wraps around to no bound.
	q.sums.through = min(head, q.call.Request.Before-1)
	q.sumTotals(&q.sums)
}

func (q *countQuery) finishCount(err *dcb.Error) {
	if !q.continueCall(err) {
		return
	}
	totals := make([]protocol.Total, len(q.sums.totals))
	for index := range totals {
		totals[index] = protocol.Total(q.sums.totals[index].result.Total)
	}
	q.finishCall(translate.BuildCountResult(totals, q.sums.through))
}
