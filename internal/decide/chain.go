package decide

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// chain is a pipeline of appends, and the holder of locks.
type chain struct {
	id, lastIndex uint64
	locker        *locker
}

// Append is a member of a chain or, for a replay, a resend with a used key.
type Append struct {
	// Result and Err are the reply.
	Result dcb.AppendResult
	Err    error

	// The fields up to decision do not change after the request is output.
	// Span is that of the command.
	Span    any
	request dcb.AppendRequest
	// chain is nil for a replay.
	chain *chain
	index uint64
	// effects has one element per item.
	effects         []effect
	dependsOn       []uint64
	follows         uint64
	inlineEffects   [3]effect
	inlineDependsOn [1]uint64

	decision *decision
	// result and refusalError are those of the run.
	result       any
	refusalError error
	// stamp is also the ID of the versions that the member creates.
	stamp uint64
	// readers are the members that depend on a write of this one, and write only other items.
	readers []memberReference
	// isCut is set once the member's writes have been removed from its entries.
	isCut, isAnswered bool
	// isProbe is set for a member that has events and cannot commit (limit_probe.go).
	isProbe bool
	// hasLocks is set if a lock may refer to the member after its reply.
	hasLocks bool
}

// memberReference is outdated if member has another stamp, since a committed one is reused.
type memberReference struct {
	member *Append
	stamp  uint64
}

// effect is a member's condition on one item, and the item's version after the member.
type effect struct {
	entry                       *entry
	after, seenCount, handoffID uint64
	// seenID is the ID of the version that the decision saw.
	seenID uint64
	next   version
	// isImplied is set for a narrow item whose events are exactly the matching ones that the member saw on the route.
	// Any event that fails its condition then also fails the route's.
	isImplied bool
}

func (f *effect) isWrite() bool { return f.next.id != f.seenID }

// AppendBuffer is the reusable memory of an append's request.
type AppendBuffer struct {
	request   dcb.AppendRequest
	condition dcb.AppendCondition
	link      dcb.ChainLink
}

// BuildRequest returns the request, which is valid until buffer is used again.
func (m *Append) BuildRequest(buffer *AppendBuffer) *dcb.AppendRequest {
	if buffer.request = m.request; m.chain != nil {
		buffer.request.Condition = m.buildCondition(buffer, true)
	}
	return &buffer.request
}

func (m *Append) buildCondition(buffer *AppendBuffer, omitsImplied bool) *dcb.AppendCondition {
	condition, link := &buffer.condition, &buffer.link
	query := &condition.FailIfEventsMatch
	query.Items, condition.ItemAfter, condition.Chain = query.Items[:0], condition.ItemAfter[:0], link
	query.IncludesErasures = true
	*link = dcb.ChainLink{ID: m.chain.id, Index: m.index, DependsOn: m.dependsOn, Follows: m.follows, SeenCounts: link.SeenCounts[:0], HandoffIDs: link.HandoffIDs[:0]}
	hasHandoff := false
	for i := range m.effects {
		if f := &m.effects[i]; !omitsImplied || !f.isImplied {
			query.Items, condition.ItemAfter = append(query.Items, f.entry.toQueryItem()), append(condition.ItemAfter, f.after)
			link.SeenCounts, link.HandoffIDs = append(link.SeenCounts, f.seenCount), append(link.HandoffIDs, f.handoffID)
			hasHandoff = hasHandoff || f.handoffID != 0
		}
	}
	if !hasHandoff {
		link.HandoffIDs = link.HandoffIDs[:0]
	}
	return condition
}

// canExtend reports whether the next member of c may depend on the tentative writes of item.
func (c *chain) canExtend(item *entry) bool {
	last := item.getLastWriter()
	return last == nil || last.chain == c && c.lastIndex+1-last.index < dcb.MaxChainDistance
}

func countMatches(item *Item, events []dcb.Event) (count uint64) {
	for i := range events {
		if item.Matches(&events[i]) {
			count++
		}
	}
	return count
}

// addEffect takes the state of item after events.
func (m *Append) addEffect(item *entry, state any, events []dcb.Event) {
	seen := item.getLatestVersion()
	f := effect{entry: item, after: item.position, seenCount: seen.eventCount - item.committed.eventCount, seenID: seen.id, next: seen}
	if item.handoffID != 0 {
		f.after, f.seenCount, f.handoffID = 0, seen.eventCount-item.tentative[0].eventCount, item.handoffID
	}
	if count := countMatches(&item.Item, events); count > 0 {
		f.next = version{item.Fold.toVersionState(state), seen.eventCount + count, m.stamp}
	}
	if last := item.getLastWriter(); last != nil && !slices.Contains(m.dependsOn, last.index) {
		m.dependsOn = append(m.dependsOn, last.index)
	}
	m.effects = append(m.effects, f)
}

func (m *Append) hasCommitted() bool { return m.isAnswered && m.Err == nil && !m.Result.Duplicate }
