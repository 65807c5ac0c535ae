package decide

import (
	"cmp"
	"container/list"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/dcb"
)

const (
	defaultCacheEventBytes = 64 << 20
	// These estimate the memory of a cached event, of each of its strings, and of a metadata map, beside their content.
	eventOverheadBytes, stringOverheadBytes, mapOverheadBytes = 256, 32, 320
)

// eventHistory has all events of one state, until it is evicted. The events are never modified, so histories may share them.
type eventHistory struct {
	events    []*dcb.Event
	byteCount int
	// element is nil after the eviction.
	element *list.Element
}

func (h *eventHistory) isEvicted() bool { return h.element == nil }

// eventCache bounds the memory of histories by evicting the least recently used ones.
type eventCache struct {
	// maxByteCount is Options.CacheEventBytes.
	maxByteCount, byteCount int
	// histories has the most recently used *eventHistory first.
	histories list.List
}

// addHistory returns a new history with the content of source, which has not been evicted.
func (c *eventCache) addHistory(source *eventHistory) *eventHistory {
	added := &eventHistory{events: slices.Clip(source.events)}
	added.element = c.histories.PushFront(added)
	c.addBytes(added, source.byteCount)
	return added
}

// markUsed reports false if history has been evicted.
func (c *eventCache) markUsed(history *eventHistory) bool {
	if !history.isEvicted() {
		c.histories.MoveToFront(history.element)
	}
	return !history.isEvicted()
}

// appendEvent adds a copy of event to history, unless that has been evicted.
func (c *eventCache) appendEvent(history *eventHistory, event *dcb.Event) {
	if c.markUsed(history) {
		detached, byteCount := detachEvent(event)
		history.events = append(history.events, detached)
		c.addBytes(history, byteCount)
	}
}

// addBytes takes the most recently used history. If that alone exceeds the bound, it evicts no other.
func (c *eventCache) addBytes(grown *eventHistory, byteCount int) {
	maxByteCount := cmp.Or(c.maxByteCount, defaultCacheEventBytes)
	grown.byteCount += byteCount
	if c.byteCount += byteCount; grown.byteCount > maxByteCount {
		c.evictHistory(grown)
	}
	for c.byteCount > maxByteCount {
		c.evictHistory(c.histories.Back().Value.(*eventHistory))
	}
}

func (c *eventCache) evictHistory(evicted *eventHistory) {
	c.byteCount -= evicted.byteCount
	c.histories.Remove(evicted.element)
	*evicted = eventHistory{}
}

// detachEvent returns a copy of event and about its size. The strings of the original may keep a whole page in memory.
func detachEvent(event *dcb.Event) (detached *dcb.Event, byteCount int) {
	detached, byteCount = &cloneEvents([]dcb.Event{*event})[0], eventOverheadBytes+len(event.Data)
	cloneString := func(text string) string {
		byteCount += stringOverheadBytes + len(text)
		return strings.Clone(text)
	}
	detached.Type = cloneString(event.Type)
	for i, tag := range detached.Tags {
		detached.Tags[i] = cloneString(tag)
	}
	if len(event.Metadata) > 0 {
		clear(detached.Metadata)
		byteCount += mapOverheadBytes
		for name, value := range event.Metadata {
			detached.Metadata[cloneString(name)] = cloneString(value)
		}
	}
	return detached, byteCount
}
