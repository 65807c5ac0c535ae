package lane

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/bulk"
)

// This file fetches the events of one page. An item with tags is one request, and one without is one request per
// replica set. The page ends where the first incomplete reply has stopped.

const (
	// pageBytes ends a page after the append that reaches it.
	pageBytes = 2 << 20
	// minEventBytes is the least that an event counts toward pageBytes. It bounds the decoded size of a page of tiny events.
	minEventBytes = 128
	// minBulkPageEvents is the length from which a page is decoded outside the lane, where it would delay appends.
	minBulkPageEvents = 128
	// A request without tags for more than maxShortSpan positions is in longClass.
	maxShortSpan = 1 << 10
)

type readItem struct {
	protocol.Item
	after uint64
}

// pageQuery builds one page.
type pageQuery struct {
	queryCall[*dcb.ReadRequest, dcb.ReadPage]
	items []readItem
	head  uint64
	// draft is replaced when the query starts again, which voids the outstanding requests.
	draft *pageDraft
}

func newPageQuery(names *fingerprinter, call backend.ReadCall) query {
	q, request := new(pageQuery), call.Request
	q.call = call
	for index, queryItem := range translate.GetQueryItems(request.Query) {
		item := readItem{names.hashItem(queryItem), translate.GetItemAfter(request.After, request.ItemAfter, index)}
		merged := slices.IndexFunc(q.items, func(other readItem) bool { return len(item.Tags)+len(other.Tags) == 0 && other.after == item.after })
		if merged < 0 {
			q.items = append(q.items, item)
		} else {
			q.items[merged].Types = append(q.items[merged].Types, item.Types...)
		}
	}
	return q
}

func (q *pageQuery) startQuery(r *reader) {
	q.openCall(r)
	if head := q.call.Request.Head; head > q.call.BarePosition && translate.CheckReadPositions(q.call.Request, q.history.head) == nil {
		q.handleHead(q.history.head)
	} else {
		q.awaitHead(q.handleHead)
	}
}

func (q *pageQuery) handleHead(head uint64) {
	if q.continueCall(translate.CheckReadPositions(q.call.Request, head)) {
		q.head = cmp.Or(q.call.Request.Head, head)
		q.requestMatches()
	}
}

func (q *pageQuery) requestMatches() {
	request := q.call.Request
	// Before 0 wraps around to no bound.
	d := &pageDraft{request: request, head: q.head, after: request.After, through: min(q.head, request.Before-1), strictBytes: q.call.MaxResultBytes}
	q.draft = d
	requestCount := 0
	for _, item := range q.items {
		if requestCount++; len(item.Tags) == 0 {
			requestCount += len(q.topology.sets) - 1
		}
	}
	for _, item := range q.items {
		selection := q.newRequest(requestCount)
		selection.After, selection.Types, selection.Tags = max(item.after, d.after), convertNames(item.Types), convertNames(item.Tags)
		switch {
		case selection.After >= d.through:
		case len(item.Tags) > 0:
			d.sources = append(d.sources, source{selection, q.topology.findSet(item.Tags[0])})
		default:
			for _, set := range q.topology.sets {
				selection.Homes, selection.Group = set.partitions, request.Group
				d.sources = append(d.sources, source{selection, set})
			}
		}
	}
	d.maySplitAppend = len(q.items) > 1
	q.continueSources()
}

// continueSources requests the next matches of each source that has not reached the end of the range.
func (q *pageQuery) continueSources() {
	d := q.draft
	for index := range d.sources {
		if next := &d.sources[index]; !next.isComplete() {
			q.sendRequest(next.request, next.set, next.skipCovered)
		}
	}
	q.advanceRead()
}

// newRequest returns one of requestCount for the draft's range. Several get twice their share of a page, since they are rarely even.
func (q *pageQuery) newRequest(requestCount int) protocol.EventRequest {
	d := q.draft
	maxBytes := max(1, d.getMaxBytes()*min(requestCount, 2)/requestCount)
	maxEvents := uint64(maxBytes/minEventBytes + 1)
	if limit := d.request.Limit; limit != 0 && d.request.Group == nil {
		maxEvents = min(maxEvents, limit)
	}
	return protocol.EventRequest{After: d.after, Through: d.through, IsBackward: d.request.Backwards, MaxEvents: uint32(maxEvents), MaxBytes: uint32(maxBytes)}
}

func (q *pageQuery) sendRequest(request protocol.EventRequest, set *replicaSet, recordCoverage func(*protocol.EventReply)) {
	d, class := q.draft, readClass
	if len(request.Tags) == 0 && request.Through-request.After > maxShortSpan {
		class = longClass
	}
	d.pendingCount++
	q.requestEvents(&request, set, class, func(reply *protocol.EventReply, err *dcb.Error) {
		switch {
		case q.draft != d || q.isFinished:
		case err == errMapChanged && q.now-q.startedAt < replicaTimeout:
			q.requestMatches()
		case q.continueCall(err):
			d.replies, d.eventCount, d.pendingCount = append(d.replies, reply), d.eventCount+len(reply.Events), d.pendingCount-1
			recordCoverage(reply)
			q.advanceRead()
		}
	})
}

func (q *pageQuery) advanceRead() {
	d := q.draft
	if d.pendingCount > 0 {
		return
	}
	var page *dcb.ReadPage
	var err *dcb.Error
	histories, historyID := q.history.restore.Histories, q.topology.historyID
	buildPage := func() { page, err = d.buildPage(histories, historyID) }
	answerPage := func() {
		if q.now = q.env.Now(); page != nil {
			q.finishCall(*page, nil)
		} else if q.continueCall(err) {
			q.continueSources()
		}
	}
	if d.eventCount < minBulkPageEvents {
		buildPage()
		answerPage()
	} else {
		q.env.RunInBackground(func() { bulk.Run(buildPage) }, answerPage)
	}
}
