package subscription

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// entryBytes covers an indexEntry with a key of its own, in a map that has just grown. groupBytes covers its groupCount.
	entryBytes, groupBytes = 304, 176
	// The maps are rebuilt when they have less than 1/shrinkFactor of their most keys, since a map keeps its memory.
	shrinkFactor = 4
)

// indexName is a tag or a type, or empty for queries that match every event.
type indexName struct {
	name   string
	isType bool
}

// indexKey has a zero group for subscribers without one.
type indexKey struct {
	indexName
	group dcb.Group
}

// indexEntry is queryIndex.entries[key][index].
type indexEntry struct {
	key      indexKey
	index    int
	follower *Follower
	// items has one item.
	items []dcb.QueryItem
}

// groupCount is the number of entries of the members of a group, which has MemberIndex 0.
type groupCount struct {
	group dcb.Group
	count int
}

// queryIndex finds the subscribers whose queries match an event. Each query
// item is stored under one of its tags, or under each type if it has no tag.
type queryIndex struct {
	entries map[indexKey][]*indexEntry
	keys    map[*Follower][]indexEntry
	// groups has the groups with entries under each name. An event is hashed once per
	// such group, whatever the number of members, and not at all for other groups.
	groups       map[indexName][]groupCount
	peakKeyCount int
}

func newQueryIndex() *queryIndex {
	return &queryIndex{entries: map[indexKey][]*indexEntry{}, keys: map[*Follower][]indexEntry{}, groups: map[indexName][]groupCount{}}
}

func countEntries(query dcb.Query) (count int) {
	for _, item := range query.Items {
		if len(item.Tags) > 0 {
			count++
		} else {
			count += len(item.Types)
		}
	}
	return max(count, 1)
}

// EstimateIndexBytes returns what the subscription of request may occupy in a Fanout, beside its queue.
func EstimateIndexBytes(request *dcb.SubscribeRequest) int {
	if request.Group != nil {
		return countEntries(request.Query) * (entryBytes + groupBytes)
	}
	return countEntries(request.Query) * entryBytes
}

func (x *queryIndex) addSubscriber(s *Follower) {
	// The capacity is exact, so the entries never move.
	entries := make([]indexEntry, 0, countEntries(s.query))
	addEntry := func(name indexName, items []dcb.QueryItem) {
		key := name.withGroup(s.group)
		entries = append(entries, indexEntry{key, len(x.entries[key]), s, items})
		x.entries[key] = append(x.entries[key], &entries[len(entries)-1])
		x.countEntry(key, 1)
	}
	if len(s.query.Items) == 0 {
		addEntry(indexName{}, []dcb.QueryItem{{}})
	}
	for index, item := range s.query.Items {
		items := s.query.Items[index : index+1]
		if len(item.Tags) > 0 {
			addEntry(indexName{name: x.selectLeastUsedTag(item.Tags, s)}, items)
			continue
		}
		for _, eventType := range item.Types {
			addEntry(indexName{eventType, true}, items)
		}
	}
	x.keys[s], x.peakKeyCount = entries, max(x.peakKeyCount, len(x.entries))
}

// selectLeastUsedTag keeps items of the form "common AND specific" from all
// being tested against each event of the common tag.
func (x *queryIndex) selectLeastUsedTag(tags []string, s *Follower) string {
	countUses := func(tag string) int { return len(x.entries[indexName{name: tag}.withGroup(s.group)]) }
	return slices.MinFunc(tags, func(a, b string) int { return cmp.Compare(countUses(a), countUses(b)) })
}

func (n indexName) withGroup(group *dcb.Group) indexKey {
	if group == nil {
		return indexKey{indexName: n}
	}
	return indexKey{n, *group}
}

func (x *queryIndex) countEntry(key indexKey, increment int) {
	if key.group == (dcb.Group{}) {
		return
	}
	group, counts := dcb.Group{TagPrefix: key.group.TagPrefix, MemberCount: key.group.MemberCount}, x.groups[key.indexName]
	index := slices.IndexFunc(counts, func(other groupCount) bool { return other.group == group })
	if index < 0 {
		index, counts = len(counts), append(counts, groupCount{group: group})
	}
	if counts[index].count += increment; counts[index].count == 0 {
		counts = slices.Delete(counts, index, index+1)
	}
	if x.groups[key.indexName] = counts; len(counts) == 0 {
		delete(x.groups, key.indexName)
	}
}

func (x *queryIndex) removeSubscriber(s *Follower) {
	for index := range x.keys[s] {
		removed := &x.keys[s][index]
		x.countEntry(removed.key, -1)
		entries := x.entries[removed.key]
		last := len(entries) - 1
		entries[last].index, entries[removed.index] = removed.index, entries[last]
		if x.entries[removed.key] = slices.Delete(entries, last, last+1); last == 0 {
			delete(x.entries, removed.key)
		}
	}
	delete(x.keys, s)
	if len(x.entries) < x.peakKeyCount/shrinkFactor {
		x.entries, x.groups, x.peakKeyCount = maps.Collect(maps.All(x.entries)), maps.Collect(maps.All(x.groups)), len(x.entries)
	}
}

// visitMatches calls visit, which must not change the index, at least once for each subscriber that event matches.
func (x *queryIndex) visitMatches(event *dcb.SequencedEvent, visit func(*Follower, *dcb.SequencedEvent)) {
	visitKey := func(key indexKey) {
		for _, entry := range x.entries[key] {
			if (dcb.Query{Items: entry.items, IncludesErasures: entry.follower.query.IncludesErasures}).Matches(&event.Event) {
				visit(entry.follower, event)
			}
		}
	}
	visitName := func(name indexName) {
		visitKey(indexKey{indexName: name})
		for _, counted := range x.groups[name] {
			member := counted.group
			member.MemberIndex = member.FindMember(event.Tags)
			visitKey(indexKey{name, member})
		}
	}
	visitName(indexName{})
	if erasure, isTombstone := event.GetErasure(); isTombstone {
		visitName(indexName{erasure.Type, true})
	} else {
		visitName(indexName{event.Type, true})
	}
	for _, tag := range event.Tags {
		visitName(indexName{name: tag})
	}
}
