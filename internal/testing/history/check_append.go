package history

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// checkAppend verifies the answer to call. Whether its events may be in the log
// is the subject of checkCommit.
func (c *checker) checkAppend(call *appendCall) {
	c.report.OperationCounts[call.describeOutcome()]++
	switch call.Code {
	case "":
		switch {
		case call.isPassedCheck():
			c.checkPassedCheck(call)
		case call.IsCheck:
			c.checkReportedCommit(call)
		default:
			c.checkAcknowledgment(call)
		}
	case dcb.CodeConflict:
		c.checkConflict(call)
	case dcb.CodeLimitExceeded:
		c.checkLimitRefusal(call)
	case dcb.CodeDependencyFailed:
		// A gateway may also fail a dependency that it has not seen.
		c.observeRefusal(call, 0, noBound)
	case dcb.CodeIdempotencyKeyReused:
		c.checkKeyReuse(call)
	case dcb.CodeInvalidArgument:
		c.checkInvalidArgument(call)
	}
}

func (a *appendCall) describeOutcome() string {
	prefix := "append."
	if a.IsCheck {
		prefix = "check."
	} else if a.IsProvisional {
		prefix = "provisional."
	}
	switch {
	case a.Code != "":
		return prefix + string(a.Code)
	case a.Result.Duplicate:
		return prefix + "duplicate"
	case a.IsCheck:
		return prefix + "passed"
	}
	return prefix + "committed"
}

func (c *checker) checkAcknowledgment(call *appendCall) {
	first := c.getFirstPosition(call)
	last := first + uint64(len(call.Events)) - 1
	switch {
	case first == 0:
		c.addViolation(KindDurability, call, "the acknowledged events are not in the log")
	case call.Result.FirstPosition != first || call.Result.LastPosition != last:
		c.addViolation(KindDurability, call, "the acknowledged events are at positions %d to %d", first, last)
	default:
		c.addObservation(call, call.span, last, noBound)
	}
}

func (c *checker) checkConflict(call *appendCall) {
	selectsEvent := func(bounded boundedItem) bool {
		return call.Position > bounded.after && c.getEvent(call.Position).matchesItem(bounded.item)
	}
	if call.Position > c.head || !slices.ContainsFunc(call.listConditionItems(), selectsEvent) {
		c.addViolation(KindFalseConflict, call, "the condition matches no event at position %d", call.Position)
		return
	}
	conflictHead := c.findConflictHead(call)
	if conflictHead == noBound {
		c.addViolation(KindFalseConflict, call, "no item ever has more matches than its seen count")
		return
	}
	c.observeRefusal(call, max(conflictHead, call.Position), noBound)
}

// checkLimitRefusal relies on the reported count, which identifies the heads at
// which the limit was evaluated.
func (c *checker) checkLimitRefusal(call *appendCall) {
	if call.LimitIndex < 0 || call.LimitIndex >= len(call.Limits) || isWithinLimit(call.Total, call.Limits[call.LimitIndex]) {
		c.addViolation(KindFalseRefusal, call, "total %+v does not exceed limits[%d]", call.Total, call.LimitIndex)
		return
	}
	if call.IsProvisional {
		c.checkReportedTotals(call)
		return
	}
	limit := call.Limits[call.LimitIndex]
	bounded := boundedItem{limit.Item, limit.After}
	storedCount := call.Total.Count - c.sumLimit(call, limit, 0).Count
	minHead := c.findHeadWithCount(bounded, storedCount)
	if minHead == noBound || c.sumLimit(call, limit, minHead) != call.Total {
		c.addViolation(KindFalseRefusal, call, "limits[%d] has total %+v at no head", call.LimitIndex, call.Total)
		return
	}
	c.observeRefusal(call, minHead, c.findHeadWithCount(bounded, storedCount+1)-1)
}

// observeRefusal handles a refusal that is true from minHead to maxHead. The key
// takes precedence over every guard, so it must have been unused at that head.
func (c *checker) observeRefusal(call *appendCall, minHead, maxHead uint64) {
	minHead = c.roundUpToBoundary(minHead)
	lastUnused := c.getLastHeadWithoutKey(call.Key)
	switch {
	case minHead > maxHead:
		c.addViolation(KindAtomicity, call, "the refusal is true only inside the append that ends at position %d", minHead)
	case minHead > lastUnused:
		c.addViolation(KindIdempotency, call, "the refusal is true from head %d, but the key committed at position %d", minHead, lastUnused+1)
	default:
		c.addObservation(call, call.span, minHead, min(maxHead, lastUnused))
	}
}

// roundUpToBoundary returns the lowest head that includes position.
func (c *checker) roundUpToBoundary(position uint64) uint64 {
	for !c.isBoundary[position] {
		position++
	}
	return position
}

func (c *checker) checkKeyReuse(call *appendCall) {
	switch position := c.keyPositions[call.Key]; {
	case position == 0 || position != call.Position:
		c.addViolation(KindIdempotency, call, "the key was reported at position %d, but is at %d (0 is unused)", call.Position, position)
	case position == c.getFirstPosition(call):
		c.addViolation(KindIdempotency, call, "the key was reported as reused, but committed with the same events")
	default:
		c.addObservation(call, call.span, c.roundUpToBoundary(position), noBound)
	}
}

// checkInvalidArgument accepts the refusal of a well-formed request only if one
// of its positions was beyond the head.
func (c *checker) checkInvalidArgument(call *appendCall) {
	if call.Malformed {
		return
	}
	if after := call.getMaxAfter(); after > 0 {
		c.addObservation(call, call.span, 0, after-1)
	} else {
		c.addViolation(KindFalseRefusal, call, "a valid request was refused as invalid")
	}
}
