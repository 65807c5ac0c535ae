package history

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// write groups the calls that sent the same events.
type write struct {
	calls []*appendCall
	// firstPosition is 0 if the events are not in the log.
	firstPosition uint64
}

type chainMember struct{ id, index uint64 }

func (c *checker) groupAppends(calls []*appendCall) {
	c.writes, c.chainMembers = make(map[uint64]*write, len(calls)), map[chainMember][]*appendCall{}
	for _, call := range calls {
		if len(call.Events) == 0 {
			continue
		}
		group := c.writes[call.Events[0].Digest]
		if group == nil {
			group = &write{}
			c.writes[call.Events[0].Digest] = group
		}
		group.calls = append(group.calls, call)
		if link := call.getChainLink(); link != nil {
			member := chainMember{link.ID, link.Index}
			c.chainMembers[member] = append(c.chainMembers[member], call)
		}
	}
}

// getFirstPosition returns where the events of call are in the log, or 0.
func (c *checker) getFirstPosition(call *appendCall) uint64 {
	if len(call.Events) == 0 {
		return 0
	}
	return c.writes[call.Events[0].Digest].firstPosition
}

// attributeWrite checks the append whose first event is at position first, and
// returns the number of log events that it accounts for.
func (c *checker) attributeWrite(group *write, first uint64) uint64 {
	call := group.calls[0]
	if !c.hasEventsAt(first, call.Events) {
		c.addViolation(KindAtomicity, call, "only part of the append is at position %d", first)
		return 1
	}
	if group.firstPosition != 0 {
		c.addViolation(KindIdempotency, call, "the events are at positions %d and %d", group.firstPosition, first)
	} else {
		group.firstPosition = first
		// The executor's probe of a limit has the events of its command, but no key.
		keyed := group.calls[max(slices.IndexFunc(group.calls, func(other *appendCall) bool { return other.Key != "" }), 0)]
		c.claimKey(keyed.Key, first, keyed)
		c.checkCommit(group)
	}
	return uint64(len(call.Events))
}

// checkCommit verifies that some call of group was entitled to commit. Of
// several such calls the earliest is assumed, which constrains real time least.
func (c *checker) checkCommit(group *write) {
	// A duplicate is a candidate too: the client may have resent the call.
	candidates := group.calls
	if index := slices.IndexFunc(candidates, (*appendCall).isOriginal); index >= 0 {
		if slices.ContainsFunc(candidates[index+1:], (*appendCall).isOriginal) {
			c.addViolation(KindIdempotency, candidates[index], "two calls were acknowledged without the duplicate flag")
		}
		candidates = candidates[index : index+1]
	}
	start, suspect := noEnd, candidates[0]
	violation := &Violation{KindRefusedCommit, "every call was refused, or preceded a refusal of the key"}
	for _, call := range candidates {
		if !mayHaveCommitted(call.Code) || c.stoppedCalls[callID{call.Key, call.Start}] {
			continue
		}
		if broken := c.findBrokenGuard(call, group.firstPosition-1); broken != nil {
			violation, suspect = broken, call
		} else {
			start = min(start, call.Start)
		}
	}
	if start == noEnd {
		c.addViolation(violation.Kind, suspect, "the append committed at position %d, but %s", group.firstPosition, violation.Description)
		return
	}
	c.addObservation(candidates[0], span{start, noEnd}, 0, group.firstPosition-1)
}

// findBrokenGuard returns why call must not commit at head, or nil.
func (c *checker) findBrokenGuard(call *appendCall, head uint64) *Violation {
	if after := call.getMaxAfter(); after > head {
		return &Violation{KindCondition, fmt.Sprintf("after, %d, is beyond the head", after)}
	}
	if conflictHead := c.findConflictHead(call); conflictHead <= head {
		return &Violation{KindCondition, fmt.Sprintf("the event at position %d fails its condition", conflictHead)}
	}
	if link := call.getChainLink(); link != nil {
		hasCommitted := func(member *appendCall) bool {
			position := c.getFirstPosition(member)
			// A gateway whose lease expired finds the call's own commit by its key, and reports a duplicate.
			return position != 0 && position <= head && mayHaveCommitted(member.Code) &&
				(!member.Result.Duplicate || len(c.writes[member.Events[0].Digest].calls) == 1)
		}
		for _, index := range link.DependsOn {
			if !slices.ContainsFunc(c.chainMembers[chainMember{link.ID, index}], hasCommitted) {
				return &Violation{KindChain, fmt.Sprintf("chain member %d did not commit before it", index)}
			}
		}
	}
	for index, limit := range call.Limits {
		if total := c.sumLimit(call, limit, head); !isWithinLimit(total, limit) {
			return &Violation{KindLimit, fmt.Sprintf("limits[%d] has total %+v", index, total)}
		}
	}
	return nil
}

// findConflictHead returns the lowest head at which the condition of call
// fails, or noBound.
func (c *checker) findConflictHead(call *appendCall) uint64 {
	head, link := uint64(noBound), call.getChainLink()
	items := call.listConditionItems()
	for index := range items {
		var seenCount uint64
		if link != nil && index < len(link.SeenCounts) {
			seenCount = link.SeenCounts[index]
		}
		if matches := c.listMatches(items[index:index+1], noBound, false, seenCount+1); uint64(len(matches)) > seenCount {
			head = min(head, matches[seenCount])
		}
	}
	return head
}

// sumLimit returns the total of limit if call commits at head.
func (c *checker) sumLimit(call *appendCall, limit dcb.Limit, head uint64) dcb.Total {
	state := c.foldItem(limit.Item, limit.After, head)
	for index := range call.Events {
		if own := &call.Events[index]; own.matchesItem(limit.Item) {
			state = state.addEvent(own)
		}
	}
	return state.Total
}

func isWithinLimit(total dcb.Total, limit dcb.Limit) bool {
	return (limit.MaxCount == nil || total.Count <= *limit.MaxCount) &&
		(limit.MinCount == nil || total.Count >= *limit.MinCount) &&
		(limit.MaxQuantity == nil || total.Quantity <= *limit.MaxQuantity) &&
		(limit.MinQuantity == nil || total.Quantity >= *limit.MinQuantity)
}

// isOriginal reports whether the store acknowledged this call as the one that committed.
func (a *appendCall) isOriginal() bool { return a.Code == "" && !a.Result.Duplicate }

func (a *appendCall) getChainLink() *dcb.ChainLink {
	if a.Condition == nil {
		return nil
	}
	return a.Condition.Chain
}

func (a *appendCall) listConditionItems() []boundedItem {
	if a.Condition == nil {
		return nil
	}
	return listBoundedItems(a.Condition.FailIfEventsMatch, a.Condition.After, a.Condition.ItemAfter)
}

func (a *appendCall) getMaxAfter() (after uint64) {
	for _, bounded := range a.listConditionItems() {
		after = max(after, bounded.after)
	}
	for _, limit := range a.Limits {
		after = max(after, limit.After)
	}
	return after
}
