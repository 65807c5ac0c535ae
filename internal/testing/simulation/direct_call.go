package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/totals"
)

// This file takes the place of client/decide/direct.go: it performs the steps of a totals.Call.

// maxDirectConflictCount conflicts lead to the executor, as in package client/decide.
const maxDirectConflictCount = 3

// directCall is the state of a decisionCall with totals.
type directCall struct {
	*application
	call *decisionCall
	plan totals.Call
	// isRegistered is unset for a handler that lives for one request. It has no executor, and shares no estimate or state.
	isRegistered bool
	foldVersions map[string]foldVersion
	// seenVersions has the folds of the current run.
	seenVersions []foldVersion
	// request is the last one, which a cancellation aborts.
	request *pipelineCall
}

// foldVersion is the state of an item through position.
type foldVersion struct{ state, position uint64 }

func formatItemName(item decide.Item) string { return fmt.Sprint(item.Fold.Initial, item.Tags) }

func (a *application) startDirectCall(call *decisionCall, command *decide.Command) {
	d := &directCall{application: a, call: call, plan: totals.Call{Command: command, Estimates: a.estimates}, isRegistered: !a.drawOneIn(4), foldVersions: a.foldVersions}
	token := a.executor.GetFenceToken().Max(dcb.NewFenceToken(a.client.seenPosition))
	if !d.isRegistered {
		d.plan.Estimates, d.foldVersions = totals.NewEstimates(a.applications.estimateCount), map[string]foldVersion{}
		token = drawElement(a.random, token, dcb.NewFenceToken(0))
	}
	for _, item := range a.decider.convertItems(call.totals) {
		if a.clients.isRunning && a.drawPercent(a.applications.collisionPercent) {
			item.Key = 0
		}
		d.plan.Totals = append(d.plan.Totals, totals.NewTotal(item))
	}
	if command.BeginCall(token, 1, uint32(call.id+1), a.getTime()); !call.hasCallerKey {
		command.MarkKeyAsNew()
	}
	call.direct, command.HasGuards = d, true
	d.performStep(d.plan.Start())
}

func (d *directCall) performStep(step totals.Step) {
	if step != totals.StepDone && d.call.cancellation != nil {
		step = d.plan.Fail(fmt.Errorf("%w (%w)", errUnsent, d.call.cancellation))
	}
	switch step {
	case totals.StepDone:
		d.counters["totals."+verdictNames[d.plan.Command.Answer.Verdict]]++
		d.recordAnswer(d.plan.Command)
	case totals.StepRun:
		d.startRun()
	case totals.StepAppend:
		d.sendAppend()
	case totals.StepCheck:
		d.sendCheck()
	case totals.StepCount:
		d.sendCount()
	case totals.StepRead:
		d.startRead(new(d.plan.Review.Request), func(page dcb.ReadPage, err error) { d.performStep(d.plan.CompleteRead(page, err)) })
	case totals.StepWait:
		if d.plan.Ready != nil {
			d.counters["totals.wait_for_claims"]++
		}
		d.pollWait(d.now + d.plan.Delay)
	}
}

func (d *directCall) pollWait(deadline time.Duration) {
	select {
	case <-d.plan.Ready:
		d.performStep(d.plan.CompleteWait(false))
	default:
		delay := deadline - d.now
		if d.plan.Ready != nil {
			delay = min(delay, d.getAppendLatency()/2)
		}
		if delay <= 0 {
			d.performStep(d.plan.CompleteWait(true))
		} else {
			d.scheduleStep(delay, func() { d.pollWait(deadline) })
		}
	}
}

// startRun also uses the executor at random, as after the conflicts of another call.
func (d *directCall) startRun() {
	if d.plan.KeepsFolds() {
		d.counters["totals.fenced_failure"]++
		d.runRule()
		return
	}
	if command := d.plan.Command; d.isRegistered && len(command.Items) > 0 && d.plan.GetBefore() == 0 && (d.plan.ConflictCount >= maxDirectConflictCount || d.drawOneIn(4)) {
		d.counters["totals.execution"]++
		command.ArrivedAt = d.getTime()
		d.machine.Submit(command)
		return
	}
	d.seenVersions = nil
	d.loadFolds()
}

// deliverAnswer returns the command of a direct call to that call, and ends any other.
func (a *application) deliverAnswer(answered *decide.Command) {
	if d := answered.Call.(*decisionCall).direct; d != nil {
		a.scheduleStep(0, func() { d.performStep(d.plan.CompleteExecution()) })
	} else {
		a.recordAnswer(answered)
	}
}

// loadFolds completes seenVersions, and runs the rule.
func (d *directCall) loadFolds() {
	for _, item := range d.plan.Command.Items[len(d.seenVersions):] {
		version, isCached := d.foldVersions[formatItemName(item)]
		if !isCached || d.plan.GetBefore() != 0 {
			version, isCached = foldVersion{state: item.Fold.Initial.(uint64)}, false
		}
		if !isCached || version.position < d.plan.ConflictPosition {
			query := dcb.Query{Items: []dcb.QueryItem{{Types: item.Fold.Types, Tags: item.Tags}}}
			d.readFold(item, version.state, &dcb.ReadRequest{Query: query, After: version.position, Before: d.plan.GetBefore()})
			return
		}
		d.seenVersions = append(d.seenVersions, version)
	}
	d.runRule()
}

func (d *directCall) readFold(item decide.Item, state uint64, request *dcb.ReadRequest) {
	d.startRead(request, func(page dcb.ReadPage, err error) {
		if err == nil && d.clients.isRunning && d.drawPercent(d.applications.foldErrorPercent) {
			err = errFoldFailed
		}
		for index := range page.Events {
			state = foldEvent(state, &page.Events[index].Event)
		}
		switch {
		case err != nil:
			d.performStep(d.plan.FailRun(err))
		case page.HasMore:
			d.readFold(item, state, new(request.ContinueAfter(&page)))
		default:
			d.seenVersions = append(d.seenVersions, foldVersion{state, page.Position})
			if request.Before == 0 {
				d.foldVersions[formatItemName(item)] = foldVersion{state, page.Position}
			}
			d.loadFolds()
		}
	})
}

func (d *directCall) runRule() {
	var condition *dcb.AppendCondition
	var states []uint64
	for index, item := range d.plan.Command.Items {
		if index == 0 {
			condition = new(dcb.AppendCondition)
		}
		condition.FailIfEventsMatch.Items = append(condition.FailIfEventsMatch.Items, dcb.QueryItem{Types: item.Fold.Types, Tags: item.Tags})
		condition.ItemAfter, states = append(condition.ItemAfter, d.seenVersions[index].position), append(states, d.seenVersions[index].state)
	}
	run := new(decide.Run)
	d.call.fillRun(run, states, d.beginRun())
	d.performStep(d.plan.CompleteRun(run, condition))
}

// beginRun returns the arguments of the rule.
func (d *directCall) beginRun() (compared []comparedTotal) {
	d.plan.BeginRun()
	for index := range d.plan.Totals {
		compared = append(compared, &d.plan.Totals[index])
	}
	return compared
}

func copyPointer[Value any](pointer *Value) *Value {
	if pointer == nil {
		return nil
	}
	return new(*pointer)
}

// copyLimits stands for the client's encoding, since the next run reuses the memory of the guards.
func copyLimits(limits []dcb.Limit) []dcb.Limit {
	limits = slices.Clone(limits)
	for index := range limits {
		l := &limits[index]
		l.MinCount, l.MaxCount, l.MinQuantity, l.MaxQuantity = copyPointer(l.MinCount), copyPointer(l.MaxCount), copyPointer(l.MinQuantity), copyPointer(l.MaxQuantity)
	}
	return limits
}

func (d *directCall) sendAppend() {
	sent := new(d.plan.Append)
	sent.Limits = copyLimits(sent.Limits)
	d.traceValue("sends a direct append", sent)
	if slices.ContainsFunc(sent.Limits, func(limit dcb.Limit) bool { return limit.FencesKey }) {
		d.applications.recordFence(sent.IdempotencyKey, sent.CallID)
	}
	finish := d.clients.history.BeginAppend(d.now, sent)
	d.request = d.startAppend(sent, func(result dcb.AppendResult, err error) {
		d.writeTrace("%s append %q: %+v %v", d.name, sent.IdempotencyKey, result, err)
		// The history tells events apart by their metadata, and the store does not.
		if !result.Duplicate && dcb.GetCode(err) != dcb.CodeIdempotencyKeyReused {
			finish(d.now, result, err)
		}
		if err != nil {
			d.counters["totals.append."+string(dcb.GetCode(err))]++
		}
		if dcb.GetCode(err) == dcb.CodeLimitExceeded && d.drawPercent(d.applications.lateSendPercent) {
			d.duplicateAppend(sent)
		}
		d.performStep(d.plan.CompleteAppend(result, err, d.getTime()))
	})
}

// duplicateAppend delivers a copy of request later, of which the application learns nothing.
func (d *directCall) duplicateAppend(request *dcb.AppendRequest) {
	d.clients.history.BeginAppend(d.now, request)
	d.scheduleAction(d.drawLateDelay(), func() {
		d.useLane(func(lane *gatewayLane) {
			submitCall(d.cluster, lane, lane.SubmitAppends, request, func(dcb.AppendResult, error) {})
		})
	})
}

func (d *directCall) sendCheck() {
	sent := new(d.plan.Check)
	d.traceValue("sends a check", sent)
	d.applications.recordFence(sent.IdempotencyKey, sent.CallID)
	finish := d.clients.history.BeginCheck(d.now, sent)
	d.request = d.startCheck(sent, func(result dcb.CheckResult, err error) {
		d.writeTrace("%s check %q: %+v %v", d.name, sent.IdempotencyKey, result, err)
		finish(d.now, result, err)
		d.performStep(d.plan.CompleteCheck(result, err))
	})
}

func (d *directCall) sendCount() {
	sent, start := new(d.plan.Count), d.now
	d.counters["totals.replay"]++
	d.startCount(sent, func(result dcb.CountResult, err error) {
		if err == nil {
			d.clients.history.RecordCount(start, d.now, sent, result)
		}
		d.performStep(d.plan.CompleteCount(result, err))
	})
}
