package decide

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// maxEntriesPerRead bounds the items that share a read. Each returned event is matched against all of them.
const maxEntriesPerRead = 32

// read is one request for the events that entries lack.
type read struct {
	entries   []*entry
	itemAfter []uint64
	// head is the position at which the read is evaluated, or 0 for a fresh head.
	head  uint64
	stamp uint64
}

func (e *engine) requestRead(item *entry, needsHead bool) {
	switch {
	case item.isReading:
	case item.readsAlone:
		e.enqueueRead(&read{entries: []*entry{item}})
	case needsHead:
		e.unreadAtHead = append(e.unreadAtHead, item)
	default:
		e.unreadAtSeen = append(e.unreadAtSeen, item)
	}
	item.isReading = true
}

// enqueueReads empties unread.
func (e *engine) enqueueReads(unread *[]*entry, head uint64) {
	for entries := range slices.Chunk(slices.Clone(*unread), maxEntriesPerRead) {
		e.enqueueRead(&read{entries: entries, head: head})
	}
	*unread = (*unread)[:0]
}

func (e *engine) enqueueRead(r *read) {
	r.stamp, r.itemAfter = e.takeStamp(), make([]uint64, len(r.entries))
	for i, item := range r.entries {
		r.itemAfter[i] = item.position
	}
	e.enqueueRequest(r)
}

// sendRequest reads one page.
func (r *read) sendRequest(e *engine, _ *appendBuffer) {
	request := dcb.ReadRequest{Query: dcb.Query{Items: make([]dcb.QueryItem, len(r.entries))}, ItemAfter: r.itemAfter, Head: r.head}
	for i, item := range r.entries {
		request.Query.Items[i] = item.toQueryItem()
	}
	e.client.ReadPageAsync(e.lifetime, &request, func(page dcb.ReadPage, err error) {
		e.postFunc(func() {
			for _, item := range r.entries {
				e.completeRead(item, &page, r, err)
			}
		})
	})
}

// completeRead wakes the waiters of item, which request another read if they need one.
func (e *engine) completeRead(item *entry, page *dcb.ReadPage, r *read, err error) {
	wasAlone := item.readsAlone
	if err == nil && len(item.tentative) == 0 {
		err = e.applyPage(item, page, r)
	}
	item.isReading, item.readsAlone = false, err != nil || page.HasMore
	if err != nil && wasAlone {
		for _, d := range item.takeWaiters() {
			e.failDecision(d, err)
		}
	}
	e.notifyWaiters(item)
}

func (e *engine) applyPage(item *entry, page *dcb.ReadPage, r *read) error {
	previousCount, query := item.eventCount, item.toQueryItem()
	for i := range page.Events {
		event := &page.Events[i]
		if event.Position <= item.position || !query.Matches(&event.Event) {
			continue
		}
		state, err := item.applyEvent(item.state, &event.Event)
		if err != nil {
			item.staleAt = e.clock
			return err
		}
		e.filter.addEvent(item, &event.Event, e.takeStamp())
		e.history.replaceVersion(item, event.Position-1, version{state, item.eventCount + 1}, event.Position)
	}
	item.position = max(item.position, page.Position)
	if page.HasMore {
		// The cursor may lie inside an append, where no decision may observe the log.
		item.staleAt = e.clock
		return nil
	}
	item.hasOtherWriters = item.loadedAt > 0 && item.eventCount > previousCount
	if item.hasOtherWriters {
		e.recordSharedItem()
	}
	item.loadedAt = max(item.loadedAt, r.stamp)
	if r.head == 0 {
		item.refreshedAt = max(item.refreshedAt, r.stamp)
	}
	return nil
}
