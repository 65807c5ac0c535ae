package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/dcb"
)

// A request of a scoped token is admitted only if every event that it could match or write is in the scope.
// Results therefore need no filter, except those of idempotency keys and locks; see scoped_lane.go.

// Scope restricts a token. Its zero value allows nothing.
type Scope struct {
	// Read also covers conditions, limits, counts and locks, whose results describe events.
	Read, Append Filter
	// Namespace, unless empty, separates idempotency keys and checkpoints; see namespace.go.
	Namespace string
}

// Filter describes a set of events. An empty list does not restrict it, but with two it has no event.
type Filter struct {
	IncludesAll bool
	Types       []string
	// TagPrefixes must match one tag of an event that is read, and all tags of one that is appended.
	TagPrefixes []string
}

func (f *Filter) isEmpty() bool { return !f.IncludesAll && len(f.Types)+len(f.TagPrefixes) == 0 }

func (f *Filter) includesTag(tag string) bool {
	for _, prefix := range f.TagPrefixes {
		if strings.HasPrefix(tag, prefix) {
			return true
		}
	}
	return false
}

// findTypeViolation and the two functions below return "", or a description that continues the path of their argument.
func (f *Filter) findTypeViolation(types ...string) string {
	switch {
	case f.isEmpty():
		return " requires the read right"
	case len(f.Types) == 0:
		return ""
	case len(types) == 0:
		return fmt.Sprintf(" has no types; expected some of %q", f.Types)
	}
	for _, name := range types {
		if !slices.Contains(f.Types, name) {
			return fmt.Sprintf(" has the type %.80q; expected one of %q", name, f.Types)
		}
	}
	return ""
}

func (f *Filter) findItemViolation(item *dcb.QueryItem) string {
	if violation := f.findTypeViolation(item.Types...); violation != "" {
		return violation
	}
	if len(f.TagPrefixes) > 0 && !slices.ContainsFunc(item.Tags, f.includesTag) {
		return fmt.Sprintf(" has no tag that starts with one of %q", f.TagPrefixes)
	}
	return ""
}

func (f *Filter) findEventViolation(event *dcb.Event) string {
	if violation := f.findTypeViolation(event.Type); violation != "" || len(f.TagPrefixes) == 0 {
		return violation
	}
	if len(event.Tags) == 0 {
		return fmt.Sprintf(" has no tag that starts with one of %q", f.TagPrefixes)
	}
	for _, tag := range event.Tags {
		if !f.includesTag(tag) {
			return fmt.Sprintf(" has the tag %.80q, which starts with none of %q", tag, f.TagPrefixes)
		}
	}
	return ""
}

// findReadViolation takes an item whose tags are used as they are, without the prefix of a namespace.
func (s *Scope) findReadViolation(item *dcb.QueryItem) string {
	if violation := s.Read.findItemViolation(item); violation != "" {
		return violation + getCheckpointHint(item.Types...)
	}
	return s.findCheckpointViolation(item)
}

// findLookupViolation returns "" if a key lookup may describe event. It accepts
// what the token may append only within a namespace, whose keys no other team writes.
func (s *Scope) findLookupViolation(event *dcb.Event) string {
	if s.Read.IncludesAll || s.Namespace != "" && (event.Type == dcb.CheckpointType || s.Append.findEventViolation(event) == "") {
		return ""
	}
	return s.findReadViolation(&dcb.QueryItem{Types: []string{event.Type}, Tags: event.Tags})
}

// applyScope refuses a valid request that exceeds the scope of t, or whose type it does not know.
// It moves the keys and checkpoints of request into the namespace, so it must run once for each request.
func (t *Token) applyScope(request any) error {
	switch r := request.(type) {
	case *dcb.AppendRequest:
		if err := t.scopeEvents(r.Events); err != nil {
			return err
		}
		if err := t.scopeGuards(r.Condition, r.Limits, &r.IdempotencyKey); err != nil {
			return err
		}
		return t.requireVisibleAppend(r)
	case *dcb.CheckRequest:
		return t.scopeGuards(r.Condition, r.Limits, &r.IdempotencyKey)
	case *dcb.KeyRequest:
		return t.scopeKey(&r.IdempotencyKey)
	case *dcb.ReadRequest:
		if r.Before == 1 && !r.Backwards && len(r.Query.Items) == 0 { // Clients read this empty range to learn the head.
			return nil
		}
		return t.scopeQuery("query", &r.Query)
	case *dcb.SubscribeRequest:
		return t.scopeQuery("query", &r.Query)
	case *dcb.CountRequest:
		return t.scopeItems("", r.Items)
	case *dcb.TimeRange:
		return nil
	case *dcb.LockRequest:
		if violation := t.Scope.findReadViolation(new(r.GetItem())); violation != "" {
			return t.newScopeError("read", "the lock"+violation)
		}
		return nil
	}
	return t.newRefusedFeatureError("this call")
}

func (t *Token) newScopeError(right, violation string) error {
	return dcb.Errorf(dcb.CodePermissionDenied, "outside the %s scope of token %q: %s", right, t.Name, violation)
}

func (t *Token) newRefusedFeatureError(feature string) error {
	return dcb.Errorf(dcb.CodePermissionDenied, "token %q has a scope or a namespace, and %s is not available to such tokens", t.Name, feature)
}

func (t *Token) scopeEvents(events []dcb.Event) error {
	for index := range events {
		event := &events[index]
		if event.Type == dcb.CheckpointType {
			if isOwn, err := t.scopeCheckpointTags(event.Tags); err != nil {
				return err
			} else if isOwn {
				continue
			}
		}
		if violation := t.Scope.Append.findEventViolation(event); violation != "" {
			return t.newScopeError("append", fmt.Sprintf("events[%d]%s%s", index, violation, getCheckpointHint(event.Type)))
		}
	}
	return nil
}

// requireVisibleAppend refuses an append whose writer settles it by a key lookup or a check, as Decide does, if scopedLane would withhold that answer.
// A token without the read right has no lookups, and a namespace shows all that scopeEvents admits.
func (t *Token) requireVisibleAppend(request *dcb.AppendRequest) error {
	if request.Receipt.IsZero() && !request.IsProvisional || t.Scope.Read.isEmpty() || t.Scope.Namespace != "" {
		return nil
	}
	for index := range request.Events {
		if violation := t.Scope.findLookupViolation(&request.Events[index]); violation != "" {
			return t.newScopeError("read", fmt.Sprintf("events[%d]%s. Decide, and any append with result, commandHash or isProvisional, "+
				"needs the lookup of its key: give the token a namespace, or add the event to its read scope", index, violation))
		}
	}
	return nil
}

func (t *Token) scopeGuards(condition *dcb.AppendCondition, limits []dcb.Limit, key *string) error {
	if condition != nil {
		if err := t.scopeQuery("condition.failIfEventsMatch", &condition.FailIfEventsMatch); err != nil {
			return err
		}
	}
	for index := range limits {
		if violation, err := t.scopeItem(&limits[index].Item); err != nil {
			return err
		} else if violation != "" {
			return t.newScopeError("read", fmt.Sprintf("limits[%d].item%s", index, violation))
		}
	}
	return t.scopeKey(key)
}

func (t *Token) scopeQuery(path string, query *dcb.Query) error {
	if len(query.Items) == 0 && !t.Scope.Read.IncludesAll {
		return t.newScopeError("read", path+" has no items, and so matches every event")
	}
	return t.scopeItems(path, query.Items)
}

// scopeItems takes the path of the object that has items, which is empty for the request itself.
func (t *Token) scopeItems(path string, items []dcb.QueryItem) error {
	for index := range items {
		if violation, err := t.scopeItem(&items[index]); err != nil {
			return err
		} else if violation != "" {
			return t.newScopeError("read", strings.TrimPrefix(fmt.Sprintf("%s.items[%d]%s", path, index, violation), "."))
		}
	}
	return nil
}

func (t *Token) scopeItem(item *dcb.QueryItem) (violation string, err error) {
	if len(item.Types) == 1 && item.Types[0] == dcb.CheckpointType {
		if isOwn, err := t.scopeCheckpointTags(item.Tags); isOwn || err != nil {
			return "", err
		}
	}
	return t.Scope.findReadViolation(item), nil
}
