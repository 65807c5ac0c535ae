package decide

import (
	"reflect"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// A refusal is a verdict without events: a result, or an error of the decider. It becomes a check, which is a
// chain member without events. The sequencer tests its dependencies and its condition, and fences its key, in one step.
// The next member on the route is ordered behind it, or would make it conflict, but does not depend on it.

func (m *Append) isCheck() bool { return len(m.request.Events) == 0 || m.isProbe }

// needsFence reports whether an earlier run with the key of c must be stopped before c is refused with err.
// No error but a transient one reaches the origin of a forwarded command, which then runs it again.
func (c *Command) needsFence(err error) bool { return c.KeyMayBeUsed && (!c.IsForwarded || err == nil) }

// refuseDecision gives d an answer that follows from no state, unless its key has committed.
func (e *Executor) refuseDecision(d *decision, answer Answer) {
	if d.command.needsFence(answer.Err) {
		e.leaveLocks(d)
		request := dcb.KeyRequest{IdempotencyKey: d.command.Key, Fence: true, CallScope: d.command.CallScope, CallID: d.command.CallID}
		e.sendLookup(&Lookup{Request: request, decision: d, refusal: answer})
	} else {
		e.finishDecision(d, answer)
	}
}

// restartAfterDeniedAppend follows a member outside the token's scope. The gateway
// has not tested its condition, so its events may follow from an old state or a wrong estimate.
func (e *Executor) restartAfterDeniedAppend(m *Append) {
	d := m.decision
	d.deniedAppend = &Append{Err: m.Err, request: dcb.AppendRequest{Events: m.request.Events, Limits: slices.Clone(m.request.Limits)}}
	d.failureCount++
	e.restartDecision(d)
}

// convertDeniedRun makes run a refusal with the error of denied, if it would repeat that append.
func (r *runner) convertDeniedRun(run *Run, denied *Append) {
	hasSameItem := func(first, second dcb.Limit) bool { return reflect.DeepEqual(first.Item, second.Item) }
	if reflect.DeepEqual(run.Events, denied.request.Events) && slices.EqualFunc(run.Limits, denied.request.Limits, hasSameItem) {
		r.discardRun(run)
		run.Events, run.Limits, run.Result, run.Err = nil, nil, nil, denied.Err
	}
}
