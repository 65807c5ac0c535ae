package lane

import (
	"cmp"
	"slices"
)

// This file limits the concurrent long pages without tags. Such a page needs a reply from every replica set, so none
// completes once each set drops most requests. The excess waits here instead. See journal/group-reads.md.

const (
	// A request with slowRequestLatency is repeated, and its replica may have dropped it.
	slowRequestLatency = replicaTimeout / 3
	fastRequestLatency = slowRequestLatency / 2
)

// pageWindow starts pages in order of arrival. It has no limit until a request is slow.
type pageWindow struct {
	// limit is 0 before the first slow request.
	limit, runningCount int
	waiting             []*pageQuery
}

// admitPage starts the first draft, now or in its turn.
func (q *pageQuery) admitPage() {
	request := q.call.Request
	through := min(q.head, request.Before-1)
	maxVisitedEvents := min(cmp.Or(request.Limit, pageBytes), pageBytes) * uint64(request.Group.GetMemberCount())
	isLong := func(item readItem) bool {
		after := min(max(item.after, request.After), through)
		return len(item.Tags) == 0 && min(through-after, maxVisitedEvents) > maxShortSpan
	}
	if !slices.ContainsFunc(q.items, isLong) {
		q.startDraft()
		return
	}
	q.window.waiting = append(q.window.waiting, q)
	q.startWaitingPages()
}

func (r *reader) startWaitingPages() {
	// Pages that need a lost set must not time out one after another.
	for w := &r.window; len(w.waiting) > 0 && (w.limit == 0 || w.runningCount < w.limit || slices.ContainsFunc(r.topology.sets, r.lookups.isLost)); {
		q := w.waiting[0]
		if w.waiting[0], w.waiting = nil, w.waiting[1:]; q.continueRead(nil, nil) {
			q.isInWindow = true
			w.runningCount++
			q.startDraft()
		}
	}
}

// leaveWindow replaces a slow page by none, and a fast one by two.
func (q *pageQuery) leaveWindow() {
	if !q.isInWindow {
		return
	}
	w := &q.window
	q.isInWindow = false
	switch w.runningCount--; {
	case q.maxLatency >= slowRequestLatency:
		w.limit = max(1, w.runningCount)
	case q.maxLatency < fastRequestLatency && w.limit != 0:
		w.limit++
	}
	q.startWaitingPages()
}
