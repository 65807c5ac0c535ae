package decide

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/internal/await"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/driver"
	"github.com/wildgate/tagstore/internal/decide/totals"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

// A direct call runs on its caller's goroutine, and performs the steps of a totals.Call.

const (
	// After maxDirectConflictCount conflicts of its folds, or one whose retry delay exceeds maxDirectRetryDelay, a command runs in the executor.
	maxDirectConflictCount = 3
	maxDirectRetryDelay    = 10 * time.Millisecond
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
	foldCache  *foldCache
	onConflict func(command any, condition *dcb.AppendCondition, position uint64)
}

func (h *host) getTime() time.Duration {
	if h.driver == nil {
		return time.Since(clockOrigin)
	}
	return h.driver.GetTime()
}

// checkAdmission returns the time of a call that may start.
func (h *host) checkAdmission() (time.Duration, error) {
	if h.driver == nil {
		return h.getTime(), nil
	}
	return h.driver.CheckAdmission()
}

func (h *host) getFenceToken() dcb.FenceToken {
	if h.driver == nil {
		return h.client.GetFenceToken()
	}
	return h.client.GetFenceToken().Max(h.driver.GetFenceToken())
}

func (h *host) beginCall(command *core.Command, token dcb.FenceToken, startedAt time.Duration) {
	scope, id := h.client.AllocateCallID()
	command.BeginCall(token, scope, id, startedAt)
}

// callContext is the context of a direct call's requests.
type callContext struct {
	context.Context
	driver *driver.Driver
	// isFollowUp is set once the call has had an answer from the store or the executor.
	isFollowUp atomic.Bool
}

// Value also answers resend.FollowUpKey and resend.BlockedCountKey.
func (c *callContext) Value(key any) any {
	if key == (resend.FollowUpKey{}) && c.isFollowUp.Load() {
		return true
	}
	if key == (resend.BlockedCountKey{}) && c.driver != nil {
		return &c.driver.BlockedCount
	}
	return c.Context.Value(key)
}

// Err also reports Handle.Close, which does not close Done. The client polls it.
func (c *callContext) Err() error {
	if err := c.Context.Err(); err != nil || c.driver == nil {
		return err
	}
	return c.driver.GetCloseError()
}

// detach returns the context of a request that other calls of the handle may share.
func (c *callContext) detach() *callContext {
	if c.driver == nil {
		return c
	}
	return &callContext{Context: context.WithoutCancel(c), driver: c.driver}
}

// directCall is the core.Call of its command. It is recycled, unless an executor has seen it.
type directCall struct {
	*callContext
	*host
	machine totals.Call
	run     core.Run
	// items is the query. states has one element per item, and folds one per item that is no total.
	items  []core.Item
	states []State
	folds  []foldInput
	// executed is sent with each answer of the executor, which has the call's memory until then.
	executed     await.Signal
	isContended  bool
	inlineTotals [3]totals.Total
	inlineStates [3]State
}

var freeDirectCalls prefetch.Pool[directCall]

// newDirectCall is not inlined, since each frame below the rule counts toward the stack that a new goroutine must grow.
//
//go:noinline
func (h *host) newDirectCall(ctx context.Context, command *core.Command) *directCall {
	c := freeDirectCalls.Get()
	// The memory is cleared here, where it must be fetched anyway.
	*c = directCall{}
	c.callContext, c.host, c.items, c.states = &callContext{Context: ctx, driver: h.driver}, h, command.Items, c.inlineStates[:0]
	c.machine.Command, c.machine.Estimates, c.machine.Totals = command, h.estimates, c.inlineTotals[:0]
	command.Call, command.HasGuards, command.Items = c, true, nil
	for _, item := range c.items {
		if c.states = append(c.states, State{fold: item.Fold}); isTotal(item) {
			c.machine.Totals = append(c.machine.Totals, totals.NewTotal(item))
		} else {
			c.folds, command.Items = append(c.folds, foldInput{item: item}), append(command.Items, item)
		}
	}
	return c
}

// runDirectCall returns the answer of command. The caller must pass that to endDirectCall.
// isShared is set if the executor has seen command, and may still refer to it.
func (h *host) runDirectCall(ctx context.Context, command *core.Command) (answer *core.Answer, isShared bool) {
	c := h.newDirectCall(ctx, command)
	if err := c.performSteps(); err != nil {
		return &core.Answer{Err: err}, true
	}
	if isShared = c.executed != nil; !isShared {
		freeDirectCalls.Put(c)
	}
	h.rules.decodeStoredAnswer(command.Key, &command.Answer)
	return &command.Answer, isShared
}

func (h *host) endDirectCall(command *core.Command, answer *core.Answer) {
	if h.driver != nil {
		h.driver.EndCall(command, answer)
	}
}

// performSteps returns an error only if the call has ended while the executor has its command.
func (c *directCall) performSteps() (err error) {
	for step := c.machine.Start(); step != totals.StepDone && err == nil; {
		switch step {
		case totals.StepRun:
			if c.needsExecutor() {
				step, err = c.runInExecutor()
			} else {
				step = c.runRule()
			}
		case totals.StepAppend:
			step = c.sendAppend()
		case totals.StepCheck:
			step = c.sendCheck()
		case totals.StepCount:
			step = c.sendCount()
		case totals.StepRead:
			step = c.sendRead()
		case totals.StepWait:
			step = c.waitForTurn()
		}
	}
	return err
}

func (c *directCall) runInExecutor() (totals.Step, error) {
	c.executed, c.machine.Command.Span = await.NewSignal(), c.client.GetRecordingSpan(c.callContext)
	if err := c.host.driver.Submit(c.machine.Command); err != nil {
		return c.machine.Fail(err), nil
	}
	if err := c.executed.Wait(c.Context); err != nil {
		return totals.StepDone, err
	}
	c.executed.Recycle()
	c.isFollowUp.Store(true)
	return c.machine.CompleteExecution(), nil
}

func (c *directCall) sendAppend() totals.Step {
	m, ctx, command := &c.machine, c.callContext, c.machine.Command
	result, err := c.client.Append(ctx, m.Append)
	// The memory of the call has left the cache during the wait.
	prefetch.StartValue(ctx)
	prefetch.StartValue(command)
	prefetch.StartValue(c)
	ctx.isFollowUp.Store(true)
	if err == nil && !result.Duplicate && m.GetBefore() == 0 {
		c.foldCache.applyCommit(c.folds, result.LastPosition)
	}
	var now time.Duration
	if err != nil {
		now = c.getTime()
		c.observeFailure(m.Append.Condition, err)
	}
	return m.CompleteAppend(result, err, now)
}

func (c *directCall) sendCheck() totals.Step {
	result, err := c.client.Check(c.callContext, c.machine.Check)
	c.isFollowUp.Store(true)
	c.observeFailure(c.machine.Check.Condition, err)
	return c.machine.CompleteCheck(result, err)
}

func (c *directCall) sendCount() totals.Step {
	c.machine.Count.ClusterID = c.client.ClusterID()
	return c.machine.CompleteCount(c.client.Count(c.callContext, c.machine.Count))
}

func (c *directCall) sendRead() totals.Step {
	request := c.machine.Review.Request
	request.ClusterID = c.client.ClusterID()
	return c.machine.CompleteRead(c.client.ReadPageAtAnyGateway(c.callContext, request))
}

func (c *directCall) waitForTurn() totals.Step {
	if c.machine.Ready == nil && c.needsExecutor() {
		return c.machine.CompleteWait(false)
	}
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
	if len(c.folds) == 0 || c.host.driver == nil || c.machine.GetBefore() != 0 || c.machine.KeepsFolds() {
		return false
	}
	return c.isContended || c.foldCache.isContended(c.folds, c.getTime())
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
	if c.machine.ConflictCount+1 >= maxDirectConflictCount || failure.RetryAfter > maxDirectRetryDelay {
		c.isContended = true
		c.foldCache.markContended(c.folds[failure.ItemIndex].item, c.getTime()+contentionDuration)
	}
}

func (c *directCall) runRule() totals.Step {
	m := &c.machine
	var condition *dcb.AppendCondition
	var foldStates []State
	if len(c.folds) > 0 {
		var err error
		if !m.KeepsFolds() {
			err = c.foldCache.loadInputs(c.callContext, c.folds, m.ConflictPosition, m.GetBefore())
		}
		if err == nil {
			foldStates, err = c.foldCache.takeStates(c.folds, c.rules.trustsDecide)
		}
		if err != nil {
			return m.FailRun(err)
		}
		condition = buildCondition(c.folds, c.client.ClusterID())
	}
	run := &c.run
	*run = core.Run{}
	if c.decideRun(run, foldStates); len(c.folds) > 0 && run.Err == nil && m.GetBefore() == 0 {
		run.Events = cloneEvents(run.Events)
		run.Err = c.foldCache.foldOwnEvents(c.folds, run.Events)
	}
	c.rules.encodeResult(run)
	return m.CompleteRun(run, condition)
}

// decideRun calls Decider.Decide with the estimates, and with one of foldStates for each item that is no total.
func (c *directCall) decideRun(run *core.Run, foldStates []State) {
	c.machine.BeginRun()
	// A State that outlives the run must not reach the totals of a recycled call.
	running := &runningTotals{c.machine.Totals}
	defer func() { running.totals = nil }()
	totalCount := 0
	for i, item := range c.items {
		if isTotal(item) {
			c.states[i] = State{fold: item.Fold, value: running, totalIndex: totalCount}
			totalCount++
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
