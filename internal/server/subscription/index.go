package subscription

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// indexKey has a tag, or a type, or neither for queries that match every event.
// group is zero for subscribers without one.
type indexKey struct {
	tag, eventType string
	group          dcb.Group
}

// queryIndex finds the subscribers whose queries match an event. Each query
// item is stored under one of its tags, or under each type if it has no tag.
type queryIndex struct {
	items map[indexKey]map[*Follower][]dcb.QueryItem
	keys  map[*Follower][]indexKey
	// groups has, for each key without its group, the groups that have items under it, with MemberIndex 0 and the number of
	// those items. An event is hashed once per such group, whatever the number of members, and not at all for other groups.
	groups map[indexKey]map[dcb.Group]int
}

func newQueryIndex() queryIndex {
	return queryIndex{items: map[indexKey]map[*Follower][]dcb.QueryItem{}, keys: map[*Follower][]indexKey{}, groups: map[indexKey]map[dcb.Group]int{}}
}

func (x queryIndex) addSubscriber(s *Follower) {
	if len(s.query.Items) == 0 {
		x.addItem(indexKey{}, s, dcb.QueryItem{})
	}
	for _, item := range s.query.Items {
		if len(item.Tags) > 0 {
			x.addItem(indexKey{tag: x.selectLeastUsedTag(item.Tags, s)}, s, item)
			continue
		}
		for _, eventType := range item.Types {
			x.addItem(indexKey{eventType: eventType}, s, item)
		}
	}
}

// selectLeastUsedTag keeps items of the form "common AND specific" from all
// being tested against each event of the common tag.
func (x queryIndex) selectLeastUsedTag(tags []string, s *Follower) string {
	countUses := func(tag string) int { return len(x.items[indexKey{tag: tag}.withGroup(s.group)]) }
	return slices.MinFunc(tags, func(a, b string) int { return cmp.Compare(countUses(a), countUses(b)) })
}

func (k indexKey) withGroup(group *dcb.Group) indexKey {
	if group != nil {
		k.group = *group
	}
	return k
}

func (x queryIndex) countItem(key indexKey, increment int) {
	group := dcb.Group{TagPrefix: key.group.TagPrefix, MemberCount: key.group.MemberCount}
	if key.group = (dcb.Group{}); x.groups[key] == nil {
		x.groups[key] = map[dcb.Group]int{}
	}
	if x.groups[key][group] += increment; x.groups[key][group] == 0 {
		delete(x.groups[key], group)
	}
	if len(x.groups[key]) == 0 {
		delete(x.groups, key)
	}
}

func (x queryIndex) addItem(key indexKey, s *Follower, item dcb.QueryItem) {
	if key = key.withGroup(s.group); x.items[key] == nil {
		x.items[key] = map[*Follower][]dcb.QueryItem{}
	}
	x.items[key][s] = append(x.items[key][s], item)
	x.keys[s] = append(x.keys[s], key)
	x.countItem(key, 1)
}

func (x queryIndex) removeSubscriber(s *Follower) {
	for _, key := range x.keys[s] {
		x.countItem(key, -1)
		if delete(x.items[key], s); len(x.items[key]) == 0 {
			delete(x.items, key)
		}
	}
	delete(x.keys, s)
}

// visitMatches calls visit at least once for each subscriber that event matches.
func (x queryIndex) visitMatches(event *dcb.SequencedEvent, visit func(*Follower, *dcb.SequencedEvent)) {
	visitKey := func(key indexKey) {
		for member := range x.groups[key] {
			if member.MemberCount > 0 {
				member.MemberIndex = member.FindMember(event.Tags)
			}
			for s, items := range x.items[key.withGroup(&member)] {
				if (dcb.Query{Items: items, IncludesErasures: s.query.IncludesErasures}).Matches(&event.Event) {
					visit(s, event)
				}
			}
		}
	}
	visitKey(indexKey{})
	if erasure, isTombstone := event.GetErasure(); isTombstone {
		visitKey(indexKey{eventType: erasure.Type})
	} else {
		visitKey(indexKey{eventType: event.Type})
	}
	for _, tag := range event.Tags {
		visitKey(indexKey{tag: tag})
	}
}
