package dcb

import "slices"

// QueryItem matches an event whose type is among Types (when given) and that
// has all of Tags (when given). At least one list must be non-empty.
type QueryItem struct {
	Types []string `json:"types,omitempty"`
	Tags  []string `json:"tags,omitempty"`
}

// Matches reports whether event matches the item. No types or tags match a tombstone.
func (item QueryItem) Matches(event *Event) bool {
	if event.IsTombstone() {
		return len(item.Types)+len(item.Tags) == 0
	}
	if len(item.Types) > 0 && !slices.Contains(item.Types, event.Type) {
		return false
	}
	for _, tag := range item.Tags {
		if !slices.Contains(event.Tags, tag) {
			return false
		}
	}
	return true
}

// Query is a disjunction of items. A query without items matches every event.
type Query struct {
	Items []QueryItem `json:"items"`
	// IncludesErasures makes the query also match the tombstones of the events that its items match.
	IncludesErasures bool `json:"includesErasures,omitzero"`
}

// Matches reports whether event matches the query.
func (q Query) Matches(event *Event) bool {
	return len(q.Items) == 0 || slices.ContainsFunc(q.Items, func(item QueryItem) bool {
		return item.Matches(event) || q.IncludesErasures && item.MatchesErasure(event)
	})
}
