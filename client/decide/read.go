package decide

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// maxEntriesPerRead bounds the items that share a read. Each returned event is matched against all of them.
const maxEntriesPerRead = 32

func (e *engine) requestRead(item *entry) {
	if item.isReading {
		return
	}
	item.isReading = true
	if item.readsAlone {
		e.sendRead([]*entry{item})
	} else {
		e.unreadEntries = append(e.unreadEntries, item)
	}
}

func (e *engine) sendReads() {
	for entries := range slices.Chunk(slices.Clone(e.unreadEntries), maxEntriesPerRead) {
		e.sendRead(entries)
	}
	e.unreadEntries = e.unreadEntries[:0]
}

// sendRead reads one page of the events that entries lack.
func (e *engine) sendRead(entries []*entry) {
	request := dcb.ReadRequest{Query: dcb.Query{Items: make([]dcb.QueryItem, len(entries))}, ItemAfter: make([]uint64, len(entries))}
	for i, item := range entries {
		request.Query.Items[i], request.ItemAfter[i] = item.toQueryItem(), item.position
	}
	stamp := e.takeStamp()
	e.client.ReadPageAsync(e.lifetime, &request, func(page dcb.ReadPage, err error) {
		e.post(func() {
			for _, item := range entries {
				e.completeRead(item, &page, stamp, err)
			}
		})
	})
}

// completeRead wakes the waiters of item, which request another read if they need one.
func (e *engine) completeRead(item *entry, page *dcb.ReadPage, stamp uint64, err error) {
	wasAlone := item.readsAlone
	if err == nil && len(item.tentative) == 0 {
		err = e.applyPage(item, page, stamp)
	}
	item.isReading, item.readsAlone = false, err != nil || page.HasMore
	if err != nil && wasAlone {
		for _, d := range item.takeWaiters() {
			e.failDecision(d, err)
		}
	}
	e.notifyWaiters(item)
}

func (e *engine) applyPage(item *entry, page *dcb.ReadPage, stamp uint64) error {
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
		e.history.replaceVersion(item, event.Position-1, version{state, item.eventCount + 1}, event.Position)
	}
	item.position = max(item.position, page.Position)
	if page.HasMore {
		// The cursor may lie inside an append, where no decision may observe the log.
		item.staleAt = e.clock
		return nil
	}
	item.hasOtherWriters = item.refreshedAt > 0 && item.eventCount > previousCount
	if item.hasOtherWriters {
		e.noteSharedItem()
	}
	item.refreshedAt = max(item.refreshedAt, stamp)
	return nil
}
