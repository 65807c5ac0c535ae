package history

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// This file checks the answers that state all guards of a request at one position: a check, and the exceeded limit of a provisional append.

// BeginCheck records a check before it is sent, and returns the function that records its answer.
func (h *History) BeginCheck(start time.Duration, request *dcb.CheckRequest) func(end time.Duration, result dcb.CheckResult, err error) {
	call := &appendCall{
		span: span{Start: start}, Key: request.IdempotencyKey, Condition: request.Condition, Limits: request.Limits,
		Malformed: request.Validate() != nil, IsProvisional: true, IsCheck: true, Code: dcb.CodeUnavailable,
	}
	addOperation(h, &h.appends, call)
	return func(end time.Duration, result dcb.CheckResult, err error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		call.Position = result.Position
		call.recordAnswer(end, dcb.AppendResult{FirstPosition: result.Key.FirstPosition, LastPosition: result.Key.LastPosition, Duplicate: result.Key.Committed}, err)
	}
}

// isPassedCheck reports whether the key of a check was unused, and all its guards held.
func (a *appendCall) isPassedCheck() bool { return a.IsCheck && a.isOriginal() }

func (c *checker) checkPassedCheck(call *appendCall) {
	if !c.checkHead(call.Position, call) {
		return
	}
	if broken := c.findBrokenGuard(call, call.Position); broken != nil {
		c.addViolation(broken.Kind, call, "the check passed at head %d, but %s", call.Position, broken.Description)
	}
	c.observeRefusal(call, call.Position, call.Position)
}

// checkReportedCommit takes a check that has found its key.
func (c *checker) checkReportedCommit(call *appendCall) {
	first := c.keyPositions[call.Key]
	if first == 0 || call.Result.FirstPosition != first || call.Result.LastPosition != c.roundUpToBoundary(first) {
		c.addViolation(KindIdempotency, call, "the key was reported at other positions than those of the append at %d (0 is unused)", first)
		return
	}
	c.addObservation(call, call.span, call.Result.LastPosition, noBound)
}

// checkReportedTotals takes the exceeded limit of a check or a provisional append.
func (c *checker) checkReportedTotals(call *appendCall) {
	head := call.Position
	if !c.checkHead(head, call) {
		return
	}
	if len(call.Totals) != len(call.Limits) {
		c.addViolation(KindCount, call, "%d totals were reported for %d limits", len(call.Totals), len(call.Limits))
		return
	}
	for index, limit := range call.Limits {
		if expected := c.foldItem(limit.Item, limit.After, head).Total; call.Totals[index] != expected {
			c.addViolation(KindCount, call, "totals[%d] is %+v; expected %+v", index, call.Totals[index], expected)
		}
	}
	if expected := c.sumLimit(call, call.Limits[call.LimitIndex], head); call.Total != expected {
		c.addViolation(KindFalseRefusal, call, "limits[%d] has total %+v at head %d", call.LimitIndex, expected, head)
	}
	if conflictHead := c.findConflictHead(call); conflictHead <= head {
		c.addViolation(KindCondition, call, "totals were reported at head %d, but the event at position %d fails the condition", head, conflictHead)
	}
	c.observeRefusal(call, head, head)
}
