package history

import (
	"cmp"
	"slices"
)

func (c *checker) checkRead(call *readCall) {
	c.report.OperationCounts["read"]++
	request := &call.Request
	if !c.checkHead(call.Head, call) {
		return
	}
	if request.Head == 0 {
		c.addObservation(call, call.span, call.Head, call.Head)
	} else if request.Head != call.Head {
		c.addViolation(KindReadPosition, call, "the continued read has head %d; expected %d", call.Head, request.Head)
	}

	after, through := call.getRange()
	items := listBoundedItems(request.Query, after, request.ItemAfter)
	limit := cmp.Or(request.Limit, noBound)
	expected := c.summarizePositions(c.listMatches(items, through, request.Backwards, limit))
	if call.Events != expected {
		c.addViolation(KindRead, call, "expected events %+v", expected)
		return
	}
	expectedPosition := through
	if expected.Count == limit && !request.Backwards {
		expectedPosition = expected.LastPosition
	}
	if call.HasMore && c.isAppendSplit(call, items) {
		c.addViolation(KindRead, call, "the page ends inside the append of position %d", expected.LastPosition)
	}
	if !call.HasMore && call.Position != expectedPosition {
		c.addViolation(KindReadPosition, call, "position is %d; expected %d", call.Position, expectedPosition)
	}
}

// isAppendSplit reports whether a later page of the read has an event of the same append as the last event of call.
func (c *checker) isAppendSplit(call *readCall, items []boundedItem) bool {
	last, request := call.Events.LastPosition, &call.Request
	if call.Events.Count == 0 {
		return false
	}
	if !request.Backwards {
		through := min(c.roundUpToBoundary(last), request.Before-1) // Before 0 wraps around to no bound.
		return slices.ContainsFunc(c.listMatches(items, through, true, 1), func(position uint64) bool { return position > last })
	}
	earlier := c.listMatches(listBoundedItems(request.Query, request.After, request.ItemAfter), last-1, true, 1)
	return len(earlier) > 0 && c.roundUpToBoundary(earlier[0]) >= last
}

// getRange returns the positions (after, through] that the page claims to cover.
func (r *readCall) getRange() (after, through uint64) {
	after, through = r.Request.After, r.Head
	if r.Request.Before != 0 {
		through = min(through, r.Request.Before-1)
	}
	switch {
	case r.HasMore && r.Request.Backwards:
		after = max(after+1, r.Position) - 1
	case r.HasMore:
		through = min(through, r.Position)
	}
	return after, through
}

func (c *checker) checkCount(call *countCall) {
	c.report.OperationCounts["count"]++
	head, totals := call.Result.Position, call.Result.Totals
	switch bound := call.Request.Before - 1; { // Before 0 wraps around to no bound.
	case head > bound:
		c.addViolation(KindCount, call, "position %d is not below before", head)
		return
	case head == bound && head <= c.head:
		c.addObservation(call, call.span, c.roundUpToBoundary(head), noBound)
	case c.checkHead(head, call):
		c.addObservation(call, call.span, head, head)
	default:
		return
	}
	if len(totals) != len(call.Request.Items) {
		c.addViolation(KindCount, call, "%d totals were returned for %d items", len(totals), len(call.Request.Items))
		return
	}
	for index, item := range call.Request.Items {
		if expected := c.foldItem(item, call.Request.After, head).Total; totals[index] != expected {
			c.addViolation(KindCount, call, "totals[%d] is %+v; expected %+v", index, totals[index], expected)
		}
	}
}

// delivery describes one update of a subscription in a violation.
type delivery struct {
	Request any
	Update  *update
}

func (c *checker) checkSubscription(call *subscription) {
	cursor := call.Request.After
	for index := range call.Updates {
		c.report.OperationCounts["subscription.update"]++
		current := &call.Updates[index]
		operation := delivery{&call.Request, current}
		startsAtHead := index == 0 && call.Request.FromNow
		if startsAtHead {
			cursor = current.Position
		}
		if !c.checkUpdate(call, operation, cursor) {
			return
		}
		minHead, maxHead := uint64(0), uint64(noBound)
		if current.Position > call.Request.After {
			minHead = c.roundUpToBoundary(current.Position)
		}
		if current.CaughtUp || startsAtHead {
			maxHead = current.Position
		}
		c.addObservation(operation, span{call.Start, current.Time}, minHead, maxHead)
		cursor = current.Position
	}
}

// checkUpdate reports whether the update holds exactly the matches after cursor, and leaves none of their appends incomplete.
func (c *checker) checkUpdate(call *subscription, operation delivery, cursor uint64) bool {
	current := operation.Update
	items := listBoundedItems(call.Request.Query, cursor, nil)
	listPositions := func(through uint64) []uint64 {
		return slices.DeleteFunc(c.listMatches(items, through, false, noBound), func(position uint64) bool {
			return !call.Request.Group.Includes(slices.Concat(c.getEvent(position).Tags, c.getEvent(position).ErasedTags))
		})
	}
	positions := listPositions(current.Position)
	switch expected := c.summarizePositions(positions); {
	case current.Position > max(c.head, call.Request.After):
		c.addViolation(KindDurability, operation, "position %d was delivered, but the log ends at %d", current.Position, c.head)
	case current.Position < cursor:
		c.addViolation(KindSubscription, operation, "the position moved backward from %d", cursor)
	case current.Events != expected:
		c.addViolation(KindSubscription, operation, "expected events %+v after position %d", expected, cursor)
	case len(positions) > 0 && len(listPositions(c.roundUpToBoundary(expected.LastPosition))) > len(positions):
		c.addViolation(KindSubscription, operation, "the update ends inside the append of position %d", expected.LastPosition)
	default:
		return true
	}
	return false
}
