package decide

import (
	"cmp"
	"context"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/internal/await"
	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/driver"
	"github.com/wildgate/tagstore/internal/decide/totals"
)

// A direct call runs on its caller's goroutine, and performs the steps of a totals.Call.

const (
	// After maxDirectConflictCount conflicts of its folds, a command runs in the executor.
	maxDirectConflictCount = 3
	// So do all commands with the item of the last conflict, for contentionDuration.
	contentionDuration = time.Second
)

// clockOrigin is the zero of the times of a host without a driver.
var clockOrigin = time.Now()

// host is what the calls of one handle share.
type host struct {
	client *client.Client
	// driver is nil without a registration.
	driver     *driver.Driver
	rules      *rules
	estimates  *totals.Estimates
	folds      *foldCache
	onConflict func(command any, condition *dcb.AppendCondition, position uint64)
}

func (h *host) getTime() time.Duration {
	if h.driver == nil {
		return time.Since(clockOrigin)
	}
	return h.driver.GetTime()
}

func (h *host) getFenceToken() dcb.FenceToken {
	if h.driver == nil {
		return h.client.GetFenceToken()
	}
	return h.client.GetFenceToken().Max(h.driver.GetFenceToken())
}

func (h *host) beginCall(command *core.Command, token dcb.FenceToken) {
	scope, id := h.client.AllocateCallID()
	command.BeginCall(token, scope, id, h.getTime())
}

// directCall is the context of its requests, and the core.Call of its command.
type directCall struct {
	context.Context
	*host
	machine totals.Call
	// items is the query. states has one element per item, and folds one per item that is no total.
	items  []core.Item
	states []State
	folds  []foldInput
	// executed is sent with each answer of the executor, which has the call's memory until then.
	executed     await.Signal
	inlineTotals [3]totals.Total
	inlineStates [3]State
}

type guardedCall interface{ getDirectCall() *directCall }

func (c *directCall) getDirectCall() *directCall { return c }

// Err also reports Handle.Close, which does not close Done. The client polls it.
func (c *directCall) Err() error {
	if c.driver == nil {
		return c.Context.Err()
	}
	return cmp.Or(c.Context.Err(), c.driver.GetCloseError())
}

// runDirectCall passes the answer of command to receiveAnswer, before Handle.Close can return.
func (h *host) runDirectCall(ctx context.Context, command *core.Command, receiveAnswer func(*core.Answer)) {
	c := &directCall{Context: ctx, host: h, items: command.Items}
	c.machine = totals.Call{Command: command, Estimates: h.estimates, Totals: c.inlineTotals[:0]}
	command.Call, command.HasGuards, command.Items, c.states = c, true, nil, c.inlineStates[:0]
	for _, item := range c.items {
		if c.states = append(c.states, State{fold: item.Fold}); isTotal(item) {
			c.machine.Totals = append(c.machine.Totals, totals.NewTotal(item))
		} else {
			c.folds, command.Items = append(c.folds, foldInput{item: item}), append(command.Items, item)
		}
	}
	answer := &command.Answer
	if err := c.performSteps(); err != nil {
		answer = &core.Answer{Err: err}
	}
	if h.driver != nil {
		defer h.driver.EndCall(command, answer)
	}
	h.rules.decodeStoredAnswer(command.Key, answer)
	receiveAnswer(answer)
}

// performSteps returns an error only if the call has ended while the executor has its command.
func (c *directCall) performSteps() error {
	m := &c.machine
	for step := m.Start(); step != totals.StepDone; {
		switch step {
		case totals.StepRun:
			if !c.needsExecutor() {
				step = c.runRule()
				break
			}
			c.executed = await.NewSignal()
			if err := c.driver.Submit(m.Command); err != nil {
				step = m.Fail(err)
			} else if err = c.executed.Wait(c.Context); err != nil {
				return err
			} else {
				step = m.CompleteExecution()
			}
		case totals.StepAppend:
			result, err := c.client.Append(c, m.Append)
			if err == nil && !result.Duplicate && m.GetBefore() == 0 {
				c.host.folds.applyCommit(c.folds, result.LastPosition)
			}
			c.observeFailure(m.Append.Condition, err)
			step = m.CompleteAppend(result, err, c.getTime())
		case totals.StepCheck:
			result, err := c.client.Check(c, m.Check)
			c.observeFailure(m.Check.Condition, err)
			step = m.CompleteCheck(result, err)
		case totals.StepCount:
			m.Count.ClusterID = c.client.ClusterID()
			step = m.CompleteCount(c.client.Count(c, m.Count))
		case totals.StepWait:
			step = c.waitForTurn()
		}
	}
	return nil
}

func (c *directCall) waitForTurn() totals.Step {
	select {
	case <-c.machine.Ready:
		return c.machine.CompleteWait(false)
	case <-time.After(c.machine.Delay):
		return c.machine.CompleteWait(true)
	case <-c.Done():
		return c.machine.Fail(c.Err())
	}
}

func (c *directCall) needsExecutor() bool {
	if len(c.folds) == 0 || c.driver == nil || c.machine.GetBefore() != 0 {
		return false
	}
	return c.machine.ConflictCount >= maxDirectConflictCount || c.host.folds.isContended(c.folds, c.getTime())
}

// observeFailure follows each request with the condition of the folds.
func (c *directCall) observeFailure(condition *dcb.AppendCondition, err error) {
	if dcb.GetCode(err) != dcb.CodeConflict {
		return
	}
	failure := dcb.ConvertError(err)
	if c.rules.counters.conflictCount.Add(1); c.onConflict != nil {
		c.onConflict(c.machine.Command.Value, condition, failure.Position)
	}
	if c.machine.ConflictCount+1 >= maxDirectConflictCount {
		c.host.folds.markContended(c.folds[failure.ItemIndex].item, c.getTime()+contentionDuration)
	}
}

func (c *directCall) runRule() totals.Step {
	m := &c.machine
	var condition *dcb.AppendCondition
	var foldStates []State
	if len(c.folds) > 0 {
		err := c.host.folds.loadInputs(c, c.folds, m.ConflictPosition, m.GetBefore())
		if err == nil {
			foldStates, err = c.host.folds.takeStates(c.folds, c.rules.trustsDecide)
		}
		if err != nil {
			return m.FailRun(err)
		}
		condition = buildCondition(c.folds, c.client.ClusterID())
	}
	var run core.Run
	if c.decideRun(&run, foldStates); len(c.folds) > 0 && run.Err == nil && m.GetBefore() == 0 {
		run.Events = cloneEvents(run.Events)
		run.Err = c.host.folds.foldOwnEvents(c.folds, run.Events)
	}
	c.rules.encodeResult(&run)
	return m.CompleteRun(&run, condition)
}

// decideRun calls Decider.Decide with the estimates, and with one of foldStates for each item that is no total.
func (c *directCall) decideRun(run *core.Run, foldStates []State) {
	c.machine.BeginRun()
	remainingTotals := c.machine.Totals
	for i, item := range c.items {
		if isTotal(item) {
			c.states[i], remainingTotals = State{item.Fold, &remainingTotals[0]}, remainingTotals[1:]
		} else {
			c.states[i], foldStates = foldStates[0], foldStates[1:]
		}
	}
	c.rules.decide(c.machine.Command.Value, run, c.states)
}

// decideInExecutor runs on the executor's goroutine.
func (c *directCall) decideInExecutor(run *core.Run, foldStates []State) {
	c.decideRun(run, foldStates)
	c.machine.GuardRun(run)
	run.CheckGuards = c.machine.BuildCheckGuards()
}
