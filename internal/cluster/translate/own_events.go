package translate

import (
	"math/big"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxDirectMatchCount is the product of events and limits up to which each pair is compared.
const maxDirectMatchCount = 256

// SumOwnEvents sets the Base of each of limits to the total of the events of their append that match it.
func SumOwnEvents(limits []protocol.Guard, events []protocol.EventSummary) {
	var sets eventSets
	if len(limits)*len(events) > maxDirectMatchCount {
		sets = indexEvents(limits, events)
	}
	for limitIndex := range limits {
		limit := &limits[limitIndex]
		isMatch := func(index int) bool { return MatchesEvent(&limit.Item, &events[index]) }
		if sets != nil {
			matches := sets.selectEvents(&limit.Item)
			isMatch = func(index int) bool { return matches.Bit(index) == 1 }
		}
		for index := range events {
			if isMatch(index) {
				limit.Base = limit.Base.Add(protocol.NewTotal(events[index].Quantity))
			}
		}
	}
}

// MatchesEvent reports whether event has one of the types of item, if that has any, and all of its tags.
func MatchesEvent(item *protocol.Item, event *protocol.EventSummary) bool {
	for _, tag := range item.Tags {
		if !slices.Contains(event.Tags, tag) {
			return false
		}
	}
	return len(item.Types) == 0 || slices.Contains(item.Types, event.Type)
}

// eventSets holds, for each type and tag that a limit names, one bit per event.
type eventSets map[protocol.Fingerprint]*big.Int

func indexEvents(limits []protocol.Guard, events []protocol.EventSummary) eventSets {
	sets := eventSets{}
	for index := range limits {
		for _, name := range slices.Concat(limits[index].Item.Types, limits[index].Item.Tags) {
			sets[name] = new(big.Int)
		}
	}
	for index, event := range events {
		sets.addEvent(index, event.Type)
		sets.addEvent(index, event.Tags...)
	}
	return sets
}

func (s eventSets) addEvent(index int, names ...protocol.Fingerprint) {
	for _, name := range names {
		if set := s[name]; set != nil {
			set.SetBit(set, index, 1)
		}
	}
}

func (s eventSets) selectEvents(item *protocol.Item) *big.Int {
	matches := new(big.Int)
	if len(item.Types) == 0 {
		matches.Not(matches)
	}
	for _, eventType := range item.Types {
		matches.Or(matches, s[eventType])
	}
	for _, tag := range item.Tags {
		matches.And(matches, s[tag])
	}
	return matches
}
