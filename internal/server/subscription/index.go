package subscription

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// indexKey has a tag, or a type, or neither for queries that match every event.
type indexKey struct{ tag, eventType string }

// queryIndex finds the subscribers whose queries match an event. Each query
// item is stored under one of its tags, or under each type if it has no tag.
type queryIndex struct {
	items map[indexKey]map[*subscriber][]dcb.QueryItem
	keys  map[*subscriber][]indexKey
}

func newQueryIndex() queryIndex {
	return queryIndex{items: map[indexKey]map[*subscriber][]dcb.QueryItem{}, keys: map[*subscriber][]indexKey{}}
}

func (x queryIndex) addSubscriber(s *subscriber) {
	if len(s.query.Items) == 0 {
		x.addItem(indexKey{}, s, dcb.QueryItem{})
	}
	for _, item := range s.query.Items {
		if len(item.Tags) > 0 {
			x.addItem(indexKey{tag: x.selectLeastUsedTag(item.Tags)}, s, item)
			continue
		}
		for _, eventType := range item.Types {
			x.addItem(indexKey{eventType: eventType}, s, item)
		}
	}
}

// selectLeastUsedTag keeps items of the form "common AND specific" from all
// being tested against each event of the common tag.
func (x queryIndex) selectLeastUsedTag(tags []string) string {
	return slices.MinFunc(tags, func(a, b string) int {
		return cmp.Compare(len(x.items[indexKey{tag: a}]), len(x.items[indexKey{tag: b}]))
	})
}

func (x queryIndex) addItem(key indexKey, s *subscriber, item dcb.QueryItem) {
	if x.items[key] == nil {
		x.items[key] = map[*subscriber][]dcb.QueryItem{}
	}
	x.items[key][s] = append(x.items[key][s], item)
	x.keys[s] = append(x.keys[s], key)
}

func (x queryIndex) removeSubscriber(s *subscriber) {
	for _, key := range x.keys[s] {
		if delete(x.items[key], s); len(x.items[key]) == 0 {
			delete(x.items, key)
		}
	}
	delete(x.keys, s)
}

// visitMatches calls visit at least once for each subscriber that event matches.
func (x queryIndex) visitMatches(event *dcb.SequencedEvent, visit func(*subscriber, *dcb.SequencedEvent)) {
	visitKey := func(key indexKey) {
		for s, items := range x.items[key] {
			if (dcb.Query{Items: items}).Matches(&event.Event) {
				visit(s, event)
			}
		}
	}
	visitKey(indexKey{})
	visitKey(indexKey{eventType: event.Type})
	for _, tag := range event.Tags {
		visitKey(indexKey{tag: tag})
	}
}
