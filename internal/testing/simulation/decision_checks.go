package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

var verdictNames = map[decide.Verdict]string{
	decide.Failed: "failed", decide.Committed: "committed", decide.Refused: "refused", decide.Repeated: "repeated", decide.KeyReused: "key_reused",
	decide.TokenOutdated: "token_outdated",
}

// recordAnswer ends a call of this application.
func (a *application) recordAnswer(answered *decide.Command) {
	call, answer := answered.Call.(*decisionCall), answered.Answer
	if call.answer != nil {
		a.reportViolation("%v was answered again with %+v", call, answer)
	}
	call.answer, call.endedAt = &answer, min(call.endedAt, a.now)
	a.calls = slices.DeleteFunc(a.calls, func(other *decisionCall) bool { return other == call })
	a.writeTrace("%s answers %v", a.name, call)
	a.counters["decision."+verdictNames[answer.Verdict]]++
	if code := dcb.GetCode(answer.Err); answer.Verdict == decide.Refused && (code != dcb.CodeLimitExceeded || call.direct != nil) {
		// The history checks that this position was the head during the call.
		a.clients.history.RecordCount(call.startedAt, a.now, &dcb.CountRequest{}, dcb.CountResult{Position: answer.DecidedAt})
	} else if _, isStoreError := errors.AsType[*dcb.Error](answer.Err); isStoreError {
		a.counters["decision."+string(code)]++
	}
}

// recordDecisionAppend adds an executor's append to the history, which checks its key, its limits and
// its order in real time. The history gets no condition: checkDecisions checks what that has to ensure.
func (a *application) recordDecisionAppend(request *dcb.AppendRequest) func(dcb.AppendResult, error) {
	if len(request.Events) == 0 {
		a.applications.recordFence(request.IdempotencyKey, request.CallID)
		return func(_ dcb.AppendResult, err error) { a.countCheck(request.Condition.Chain, err) }
	}
	finish := a.clients.history.BeginAppend(a.now, &dcb.AppendRequest{Events: request.Events, Limits: request.Limits, IdempotencyKey: request.IdempotencyKey, IsProvisional: request.IsProvisional})
	return func(result dcb.AppendResult, err error) {
		switch code := dcb.GetCode(err); {
		case result.Duplicate || code == dcb.CodeIdempotencyKeyReused:
			// The history tells events apart by their metadata, and the store does not.
		case code == dcb.CodeConflict || code == dcb.CodeDependencyFailed:
			finish(a.now, result, errUnsent)
		case code == dcb.CodeLimitExceeded && !request.IsProvisional:
			finish(a.now, result, err)
			a.applications.limitRefusals = append(a.applications.limitRefusals, limitRefusal{request, dcb.ConvertError(err)})
		default:
			finish(a.now, result, err)
		}
	}
}

// countCheck counts the outcome of a member without events. checkRefusal checks the answer of its decision.
func (a *application) countCheck(link *dcb.ChainLink, err error) {
	basis := "committed_state"
	if len(link.HandoffIDs) > 0 {
		basis = "handoff"
	} else if len(link.DependsOn) > 0 {
		basis = "tentative_state"
	}
	a.counters[fmt.Sprintf("check.%s.%s", basis, cmp.Or(dcb.GetCode(err), "passed"))]++
}

// limitRefusal is an executor's append that exceeded a limit.
type limitRefusal struct {
	request *dcb.AppendRequest
	err     *dcb.Error
}

// decisionLog evaluates commands on the final log.
type decisionLog struct {
	events []dcb.SequencedEvent
	// states caches the state of an item after each of its events.
	states map[string][]loggedState
	// commits is indexed by key.
	commits        map[string]decisionCommit
	hasClockJumped bool
}

type loggedState struct {
	position, state uint64
	total           dcb.Total
}

// decisionCommit is the run of call whose events directly follow decidedAt.
type decisionCommit struct {
	call      *decisionCall
	decidedAt uint64
	result    decisionResult
}

func (l *decisionLog) getState(item decide.Item, head uint64) loggedState {
	name := formatItemName(item)
	states := l.states[name]
	if states == nil {
		states = []loggedState{{state: item.Fold.Initial.(uint64)}}
		for index := range l.events {
			if event := &l.events[index]; item.Matches(&event.Event) {
				last := states[len(states)-1]
				states = append(states, loggedState{event.Position, foldEvent(last.state, &event.Event), addToTotal(last.total, &event.Event)})
			}
		}
		l.states[name] = states
	}
	return states[sort.Search(len(states), func(index int) bool { return states[index].position > head })-1]
}

func addToTotal(total dcb.Total, event *dcb.Event) dcb.Total {
	return dcb.Total{Count: total.Count + 1, Quantity: total.Quantity + event.GetQuantity()}
}

// sumLimit returns the total of a limit of call, which is on the sales of a show, if events commit after head.
func (l *decisionLog) sumLimit(call *decisionCall, limit dcb.Limit, head uint64, events []dcb.Event) dcb.Total {
	total := l.getState(decide.NewItem(&call.decider.folds[salesFold], limit.Item.Tags), head).total
	for index := range events {
		if limit.Item.Matches(&events[index]) {
			total = addToTotal(total, &events[index])
		}
	}
	return total
}

// applyRule runs the command of call on the log through head.
func (l *decisionLog) applyRule(call *decisionCall, head uint64) ([]dcb.Event, decisionResult, error) {
	var states []uint64
	for _, item := range call.decider.listItems(call.command) {
		states = append(states, l.getState(item, head).state)
	}
	var totals []comparedTotal
	for _, item := range call.decider.convertItems(call.totals) {
		totals = append(totals, exactTotal(l.getState(item, head).total))
	}
	return call.applyRule(states, totals)
}

// hasEventsAfter compares as the store does for a repeated key, which ignores metadata.
func (l *decisionLog) hasEventsAfter(head uint64, expected []dcb.Event) bool {
	return len(expected) > 0 && slices.EqualFunc(l.events[head:min(int(head)+len(expected), len(l.events))], expected, func(stored dcb.SequencedEvent, event dcb.Event) bool {
		return stored.Type == event.Type && slices.Equal(stored.Tags, event.Tags) && bytes.Equal(stored.Data, event.Data) && stored.GetQuantity() == event.GetQuantity()
	})
}

// checkDecisions requires that each committed decision is its rule applied to the log before it, and that each answer is true.
func (c *cluster) checkDecisions(events []dcb.SequencedEvent) error {
	l := &decisionLog{events: events, states: map[string][]loggedState{}, commits: map[string]decisionCommit{}, hasClockJumped: c.clients.history.HasClockJumped}
	for head := uint64(0); head < uint64(len(events)); head++ {
		id, err := strconv.Atoi(events[head].Metadata[callField])
		if err != nil {
			continue
		}
		call := c.applications.calls[id]
		expected, result, _ := l.applyRule(call, head)
		if !l.hasEventsAfter(head, expected) || !maps.Equal(events[head].Metadata, expected[0].Metadata) {
			return fmt.Errorf("%v committed %v at position %d, but its rule gives the result %x there", call, events[head].Metadata, head+1, result.hash)
		}
		if call.direct != nil && slices.ContainsFunc(call.limits, func(limit dcb.Limit) bool { return !limit.Admits(l.sumLimit(call, limit, head, expected)) }) {
			return fmt.Errorf("%v committed at position %d, and exceeded its limit", call, head+1)
		}
		if earlier, exists := l.commits[call.key]; exists {
			return fmt.Errorf("key %q committed at positions %d and %d", call.key, earlier.decidedAt+1, head+1)
		}
		l.commits[call.key] = decisionCommit{call, head, result}
		head += uint64(len(expected) - 1)
	}
	for _, call := range c.applications.calls {
		if err := errors.Join(l.checkAnswer(call), c.applications.checkFenceCause(call)); err != nil {
			return fmt.Errorf("%v: %w", call, err)
		}
	}
	for _, refusal := range c.applications.limitRefusals {
		id, _ := strconv.Atoi(refusal.request.Events[0].Metadata[callField]) // Every run sets the field.
		if call := c.applications.calls[id]; !l.confirmsLimitRefusal(call, refusal) {
			return fmt.Errorf("%v was refused with %w, but its rule gives other events wherever the limit has that total", call, refusal.err)
		}
	}
	return nil
}

// confirmsLimitRefusal reports whether the refused events follow from the log at a head with the reported count.
func (l *decisionLog) confirmsLimitRefusal(call *decisionCall, refusal limitRefusal) bool {
	item, refused := refusal.request.Limits[refusal.err.LimitIndex].Item, refusal.request.Events
	var count uint64
	for index := range refused {
		if item.Matches(&refused[index]) {
			count++
		}
	}
	for head := 0; head <= len(l.events); head++ {
		if head > 0 && item.Matches(&l.events[head-1].Event) {
			count++
		}
		if count == refusal.err.Total.Count {
			if events, _, _ := l.applyRule(call, uint64(head)); len(events) > 0 && maps.Equal(events[0].Metadata, refused[0].Metadata) {
				return true
			}
		}
	}
	return false
}

func (l *decisionLog) checkAnswer(call *decisionCall) error {
	commit, answer := l.commits[call.key], call.answer
	switch {
	case answer == nil:
		return nil
	case answer.Verdict == decide.TokenOutdated:
		if commit.call == call {
			return fmt.Errorf("the call was fenced, but a run committed at position %d", commit.decidedAt+1)
		}
		return nil
	case answer.Verdict == decide.Refused:
		return l.checkRefusal(call, commit)
	case answer.Verdict == decide.Failed && answer.EventCount == 0:
		return checkFailure(call, commit)
	case commit.call == nil:
		return errors.New("the key is not in the log")
	case answer.DecidedAt != commit.decidedAt || answer.EventCount != len(commit.call.events):
		return fmt.Errorf("the key committed %d events after position %d", len(commit.call.events), commit.decidedAt)
	case answer.Verdict == decide.Failed:
		return nil
	}
	return l.checkCommittedAnswer(call, commit)
}

func (all *applications) recordFence(key string, callID uint32) {
	all.fencingCallIDs[key] = append(all.fencingCallIDs[key], callID)
}

// checkFenceCause requires that a fenced call has a caller's key, for which another call has sent a fence.
// A remote call has the ID 0 and does not renew its token, so its own fence ends it too.
func (all *applications) checkFenceCause(call *decisionCall) error {
	isOtherCall := func(callID uint32) bool { return callID != uint32(call.id+1) }
	if call.answer == nil || call.answer.Verdict != decide.TokenOutdated || call.hasCallerKey && slices.ContainsFunc(all.fencingCallIDs[call.key], isOtherCall) {
		return nil
	}
	return errors.New("the call was fenced, but its key is generated or has no fence of another call")
}

func checkFailure(call *decisionCall, commit decisionCommit) error {
	switch err := call.answer.Err; {
	case dcb.GetCode(err) == dcb.CodeOutcomeUnknown:
		return nil
	case !dcb.GetCode(err).IsTransient() && !errors.Is(err, errFoldFailed):
		return errors.New("a valid command may fail only transiently")
	case commit.call == call:
		return fmt.Errorf("the error is definite, but a run committed at position %d", commit.decidedAt+1)
	}
	return nil
}

// isEarlierCall reports whether a refusal of call must stop other. A clock that jumps can make a running call seem later.
func (l *decisionLog) isEarlierCall(other, call *decisionCall) bool {
	return other.endedAt < call.startedAt || other.startedAt < call.startedAt && !l.hasClockJumped
}

func (l *decisionLog) checkRefusal(call *decisionCall, commit decisionCommit) error {
	answer := call.answer
	if commit.call != nil && (commit.call == call || l.isEarlierCall(commit.call, call) || commit.decidedAt < answer.DecidedAt) {
		return fmt.Errorf("the command was refused, but %v committed at position %d", commit.call, commit.decidedAt+1)
	}
	if dcb.GetCode(answer.Err) == dcb.CodeLimitExceeded {
		return l.checkExceededLimit(call, dcb.ConvertError(answer.Err))
	}
	if events, result, err := l.applyRule(call, answer.DecidedAt); len(events) > 0 || answer.Result != result || !errors.Is(answer.Err, err) {
		return fmt.Errorf("the rule gives %d events, the result %+v and the error %w there", len(events), result, err)
	}
	return nil
}

// checkExceededLimit requires that no guard of a total is reported as a limit of the command.
func (l *decisionLog) checkExceededLimit(call *decisionCall, refusal *dcb.Error) error {
	if call.direct == nil {
		return nil // The append that exceeded the limit is checked by itself.
	}
	events, _, _ := l.applyRule(call, call.answer.DecidedAt)
	if len(events) == 0 || refusal.LimitIndex >= len(call.limits) {
		return fmt.Errorf("limits[%d] was exceeded, but the rule gives %d events and %d limits there", refusal.LimitIndex, len(events), len(call.limits))
	}
	limit := call.limits[refusal.LimitIndex]
	if total := l.sumLimit(call, limit, call.answer.DecidedAt, events); total != refusal.Total || limit.Admits(total) {
		return fmt.Errorf("limits[%d] has the total %+v there", refusal.LimitIndex, total)
	}
	return nil
}

// checkCommittedAnswer takes a call whose answer has the positions of commit.
func (l *decisionLog) checkCommittedAnswer(call *decisionCall, commit decisionCommit) error {
	answer := call.answer
	events, _, _ := l.applyRule(call, commit.decidedAt)
	isSameCommand := call.hash == commit.call.hash || len(events) == answer.EventCount && l.hasEventsAfter(commit.decidedAt, events)
	if isSameCommand == (answer.Verdict == decide.KeyReused) {
		return fmt.Errorf("the key was committed by %v, and it is %t that the command is the same", commit.call, isSameCommand)
	}
	expected, _ := encodeResult(commit.result) // It is nil if none was stored.
	if answer.Verdict == decide.Committed && answer.Result != commit.result || answer.Verdict != decide.Committed && !bytes.Equal(answer.EncodedResult, expected) {
		return fmt.Errorf("the original result is %+v", commit.result)
	}
	return nil
}
