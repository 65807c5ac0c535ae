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
	// groups counts the subscribers of each group, with MemberIndex 0. An event is
	// hashed once per group, whatever the number of members.
	groups map[dcb.Group]int
}

func newQueryIndex() queryIndex {
	return queryIndex{items: map[indexKey]map[*Follower][]dcb.QueryItem{}, keys: map[*Follower][]indexKey{}, groups: map[dcb.Group]int{}}
}

func (x queryIndex) addSubscriber(s *Follower) {
	x.countMember(s.group, 1)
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

func (x queryIndex) countMember(member *dcb.Group, increment int) {
	if member == nil {
		return
	}
	group := dcb.Group{TagPrefix: member.TagPrefix, MemberCount: member.MemberCount}
	if x.groups[group] += increment; x.groups[group] == 0 {
		delete(x.groups, group)
	}
}

func (x queryIndex) addItem(key indexKey, s *Follower, item dcb.QueryItem) {
	if key = key.withGroup(s.group); x.items[key] == nil {
		x.items[key] = map[*Follower][]dcb.QueryItem{}
	}
	x.items[key][s] = append(x.items[key][s], item)
	x.keys[s] = append(x.keys[s], key)
}

func (x queryIndex) removeSubscriber(s *Follower) {
	if x.keys[s] != nil {
		x.countMember(s.group, -1)
	}
	for _, key := range x.keys[s] {
		if delete(x.items[key], s); len(x.items[key]) == 0 {
			delete(x.items, key)
		}
	}
	delete(x.keys, s)
}

// visitMatches calls visit at least once for each subscriber that event matches.
func (x queryIndex) visitMatches(event *dcb.SequencedEvent, visit func(*Follower, *dcb.SequencedEvent)) {
	x.visitMemberMatches(dcb.Group{}, event, visit)
	for group := range x.groups {
		group.MemberIndex = group.FindMember(event.Tags)
		x.visitMemberMatches(group, event, visit)
	}
}

func (x queryIndex) visitMemberMatches(member dcb.Group, event *dcb.SequencedEvent, visit func(*Follower, *dcb.SequencedEvent)) {
	visitKey := func(key indexKey) {
		key.group = member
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
