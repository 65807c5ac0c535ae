// Package totals decides a command on estimates of its totals. It has no goroutines, clocks or sockets, so the simulator runs it too.
//
// A rule can only compare a total. Each comparison narrows the range in which the run has the same outcome (total.go).
// The request carries those ranges as guards, and a failure reports the true totals for the next run. Safety rests on three rules:
//
//  1. An append commits only if each total is within its range, and no event has changed a fold. The rule on the exact log
//     then takes the same branches. So any send of any run may commit, and the key lets at most one of them.
//  2. A run without events is an answer only once the store has confirmed the same at one position.
//  3. All runs have one fence token and call ID. An answer without events follows a fence of the key, with no append in between.
//     That stops the call's own lost sends too. The fence is that of a check, or of a failure that was expected to end in a refusal.
//
// clients/vectors/totals.json has the behavior that all clients share.
package totals

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

const (
	// MaxAttemptCount bounds the runs of a command, together with the renewals of its fence token.
	MaxAttemptCount = 32
	// A request with an unknown outcome is repeated up to maxResendCount times, while the call is younger than maxResendAge.
	maxResendCount = 3
	maxResendAge   = 10 * time.Second
	// A call waits up to maxWaitCount times for the appends of other calls, and no more after a wait has reached waitTimeout.
	// Nor does it after a failed guard: its next check could fail again, whereas an append either commits or is refused.
	maxWaitCount = 4
	waitTimeout  = 250 * time.Millisecond
	// A failure reports only guarded totals, so a rule that compares them in sequence learns one per run.
	// After maxPartialReportCount failures every total has a guard, at least that of unreachableCount.
	maxPartialReportCount, unreachableCount = 2, 1 << 52
	// maxConflictDelay bounds the sum of the retry delays of a call's conflicts.
	maxConflictDelay = 10 * time.Second
)

var errTooManyAttempts = &dcb.Error{
	Code: dcb.CodeOverloaded, RetryAfter: 100 * time.Millisecond,
	Message: "the command has run 32 times, and each time a compared total or a fold had changed its outcome; compare totals with wider ranges, or use a fold",
}

// Step is the host's next work for a Call.
type Step uint8

// The steps.
const (
	// StepDone ends the call with Command.Answer.
	StepDone Step = iota
	// StepRun loads the folds, calls BeginRun, runs the rule, and calls CompleteRun. FailRun reports an error of a fold or of its read.
	// Except in a replay, the host may instead submit Command to an executor, which does the first three, and call CompleteExecution.
	StepRun
	// StepAppend sends Append and calls CompleteAppend.
	StepAppend
	// StepCheck sends Check and calls CompleteCheck.
	StepCheck
	// StepCount sends Count and calls CompleteCount.
	StepCount
	// StepRead reads one page of Review.Request and calls CompleteRead.
	StepRead
	// StepWait calls CompleteWait once Ready, which may be nil, is closed, or else after Delay.
	StepWait
)

type checkPurpose uint8

const (
	confirmsRun checkPurpose = iota
	fencesKey
	findsCommit
)

// Call is the state machine of one command. Start and each Complete method return the next step.
// The times are on the clock of Command.BeginCall.
type Call struct {
	// The host sets these fields. Command has Call, Key, Hash, KeyMayBeUsed and QueryError, and has had its BeginCall.
	Command   *core.Command
	Totals    []Total
	Estimates *Estimates

	// The arguments of the steps are valid until the next one.
	Append dcb.AppendRequest
	Check  dcb.CheckRequest
	Count  dcb.CountRequest
	Review *core.ReplayReview
	Ready  <-chan struct{}
	Delay  time.Duration
	// A run needs states that include ConflictPosition, which is that of the last of ConflictCount conflicts.
	ConflictPosition uint64
	ConflictCount    int

	// outcome is the answer that the current request confirms.
	outcome core.Answer
	purpose checkPurpose
	// reportPosition is that of the last failure, of which there were reportCount.
	reportPosition uint64
	reportCount    int
	// hasFailedAppend is set once a guard of an append has failed. A duplicate of that request may commit until the key is fenced.
	hasFailedAppend bool
	// failedTotalBit is that of the total at which the last append has failed, until the next run. isKeyFenced is set if that failure has fenced the key.
	failedTotalBit uint32
	isKeyFenced    bool
	// refusedTotalBit is that of the last failed guard of an append, if the rule has then refused. That guard of the next
	// append fences the key, since the check of a second refusal could fail as the first has.
	refusedTotalBit uint32
	// lastRun is the last one that was sent, or else the replay. original is set from the start of a replay.
	lastRun  core.RecordedRun
	original *dcb.KeyStatus

	attemptCount, resendCount, waitCount int
	conflictDelay                        time.Duration
	inlineLimits                         [3]dcb.Limit
}

// Start returns the first step.
func (c *Call) Start() Step {
	if err := c.Command.QueryError; err != nil {
		return c.FailRun(err)
	}
	return c.startRun()
}

// GetBefore returns 0, unless the run is a replay. Its folds then have only the events before that position.
func (c *Call) GetBefore() uint64 {
	if c.original == nil {
		return 0
	}
	return c.original.FirstPosition
}

// KeepsFolds reports whether the next run must have the states of the previous one, and so must not be an executor's.
// A failure has then fenced the key, and has shown those states to be current at the position of its totals.
func (c *Call) KeepsFolds() bool { return c.isKeyFenced }

func (c *Call) startRun() Step {
	if c.attemptCount++; c.attemptCount > MaxAttemptCount {
		return c.refuseOverload(errTooManyAttempts)
	}
	return StepRun
}

// BeginRun prepares Totals for the comparisons of a run.
func (c *Call) BeginRun() {
	if c.original == nil {
		c.Estimates.beginRun(c.Totals, c.isKeyFenced)
	}
	for i := 0; i < len(c.Totals) && c.reportCount >= maxPartialReportCount; i++ {
		c.Totals[i].CountExceeds(unreachableCount)
	}
}

// GuardRun adds the guards to the Limits of a run with events, or replaces those events with an error if they overflow a quantity.
// Those limits are valid until the next run.
func (c *Call) GuardRun(run *core.Run) {
	for i := 0; i < len(c.Totals) && run.Err == nil; i++ {
		if t := &c.Totals[i]; t.isGuarded() && !t.addEvents(run.Events) {
			run.Err = dcb.Errorf(dcb.CodeInvalidArgument, "the command's events overflow the 64-bit quantity of the total with types %q and tags %q", t.item.Types, t.item.Tags)
		}
	}
	if run.Err != nil || len(run.Events) == 0 {
		run.Events, run.Limits = nil, nil
	} else {
		run.Limits = append(c.inlineLimits[:0], run.Limits...)
		for i := range c.Totals {
			if t := &c.Totals[i]; t.isGuarded() {
				run.Limits = append(run.Limits, t.buildGuard(t.own, &t.bounds))
			}
		}
	}
}

// BuildCheckGuards returns the limits that confirm the current run without its events.
func (c *Call) BuildCheckGuards() (guards []dcb.Limit) {
	for i := range c.Totals {
		if t := &c.Totals[i]; t.isGuarded() {
			guards = append(guards, t.buildGuard(dcb.Total{}, new(guardBounds)))
		}
	}
	return guards
}

func (c *Call) countGuards() (count int) {
	for i := range c.Totals {
		if c.Totals[i].isGuarded() {
			count++
		}
	}
	return count
}

// CompleteRun takes the results of the rule, and the plain condition of the folds, which is nil without any. It keeps the memory of both.
func (c *Call) CompleteRun(run *core.Run, condition *dcb.AppendCondition) Step {
	command := c.Command
	command.Answer.ExecutionCount++
	if c.GuardRun(run); c.original != nil {
		return c.verifyReplay(run)
	}
	c.outcome = core.Answer{Result: run.Result, Err: run.Err}
	if c.failedTotalBit != 0 && c.settleFailure(len(run.Events) == 0) {
		c.outcome.Verdict, c.outcome.DecidedAt = core.Refused, c.reportPosition
		return c.finish(c.outcome)
	}
	if len(run.Events) == 0 {
		return c.confirmRefusal(condition)
	}
	if c.Ready = c.Estimates.claimTotals(c.Totals, c.waitCount < maxWaitCount && c.reportCount == 0); c.Ready != nil {
		c.waitCount, c.Delay = c.waitCount+1, waitTimeout
		return StepWait
	}
	c.requestFences(run.Limits)
	c.lastRun = command.RecordRun(run)
	c.Append = dcb.AppendRequest{
		Events: run.Events, Condition: condition, Limits: run.Limits, Receipt: c.lastRun.Receipt, IsProvisional: true,
		IdempotencyKey: command.Key, IsNewKey: !command.KeyMayBeUsed, FenceToken: command.FenceToken, CallScope: command.CallScope, CallID: command.CallID,
	}
	// A failure of this append may fence nothing, and a lost or duplicated send of it may commit later.
	command.KeyMayBeUsed = true
	return StepAppend
}

// requestFences marks the guards, which end limits, whose failures have always led to a refusal, or have just done so in this call.
func (c *Call) requestFences(limits []dcb.Limit) {
	refusingBits := c.Estimates.getRefusingBits() | c.refusedTotalBit
	for i := len(c.Totals) - 1; i >= 0 && refusingBits != 0; i-- {
		if c.Totals[i].isGuarded() {
			limits[len(limits)-1].FencesKey, limits = refusingBits&getTotalBit(i) != 0, limits[:len(limits)-1]
		}
	}
}

// settleFailure takes the run that follows the failed guard of an append, and reports whether it is a final refusal.
func (c *Call) settleFailure(isRefusal bool) (isFinal bool) {
	isConfirmed := c.isConfirmedByReport()
	if isConfirmed || c.isKeyFenced {
		c.Estimates.recordFailure(c.failedTotalBit, isConfirmed && isRefusal)
	}
	if c.refusedTotalBit = 0; isConfirmed && isRefusal {
		c.refusedTotalBit = c.failedTotalBit
	}
	isFinal = c.isKeyFenced && isConfirmed && isRefusal
	c.failedTotalBit, c.isKeyFenced = 0, false
	return isFinal
}

// CompleteWait reports whether Delay has ended the wait.
func (c *Call) CompleteWait(hasTimedOut bool) Step {
	if hasTimedOut && c.Ready != nil {
		c.waitCount = maxWaitCount
	}
	return c.startRun()
}

// confirmRefusal needs only the fence if the last failure has shown all guards of the run to hold.
func (c *Call) confirmRefusal(condition *dcb.AppendCondition) Step {
	c.outcome.Verdict = core.Refused
	if c.reportCount > 0 && condition == nil && c.isConfirmedByReport() {
		c.outcome.DecidedAt = c.reportPosition
		return c.fenceKey()
	}
	return c.startCheck(confirmsRun, condition, c.BuildCheckGuards())
}

// startCheck omits a key that no send can commit.
func (c *Call) startCheck(purpose checkPurpose, condition *dcb.AppendCondition, guards []dcb.Limit) Step {
	if c.purpose, c.Check = purpose, (dcb.CheckRequest{Condition: condition, Limits: guards}); c.Command.KeyMayBeUsed {
		c.Check.IdempotencyKey, c.Check.CallScope, c.Check.CallID = c.Command.Key, c.Command.CallScope, c.Command.CallID
	}
	return StepCheck
}

// CompleteCheck takes the reply to Check.
func (c *Call) CompleteCheck(result dcb.CheckResult, err error) Step {
	switch {
	case err != nil:
		return c.handleFailure(err)
	case result.Key.Committed:
		return c.answerCommit(result.Key)
	case c.purpose == findsCommit:
		return c.Fail(dcb.Errorf(dcb.CodeUnavailable, "the store has not found the commit of the used idempotency key"))
	case c.purpose == confirmsRun:
		c.outcome.DecidedAt = result.Position
	}
	return c.finish(c.outcome)
}

func (c *Call) isConfirmedByReport() bool {
	return !slices.ContainsFunc(c.Totals, func(t Total) bool { return t.isGuarded() && (!t.isInLastReport || !t.allows(t.report.total)) })
}

// CompleteAppend takes the reply to Append. It needs now only with an error.
func (c *Call) CompleteAppend(result dcb.AppendResult, err error, now time.Duration) Step {
	code := dcb.GetCode(err)
	switch {
	case c.original != nil:
		return c.completeReplay(err)
	case err == nil && !result.Duplicate:
		c.Estimates.releaseTotals(c.Totals, result.LastPosition)
		answer := core.NewCommitAnswer(core.Committed, result.FirstPosition, result.LastPosition)
		answer.Result, answer.EncodedResult = c.outcome.Result, c.Append.Receipt.Result
		return c.finish(answer)
	case code == dcb.CodeOutcomeUnknown:
		return c.resendAppend(err, now)
	case code == dcb.CodeFenced:
		return c.renewFenceToken(err, now)
	}
	defer c.Estimates.releaseTotals(c.Totals, 0)
	switch code {
	case "", dcb.CodeIdempotencyKeyReused:
		return c.lookUpCommit()
	case dcb.CodeInvalidArgument, dcb.CodePermissionDenied:
		// Invalid or forbidden events follow from the estimates as an error of the rule does.
		c.outcome = core.Answer{Err: err}
		return c.confirmRefusal(c.Append.Condition)
	case dcb.CodeLimitExceeded, dcb.CodeConflict:
		c.hasFailedAppend = true
	}
	if code == dcb.CodeLimitExceeded {
		return c.takeReport(dcb.ConvertError(err), true)
	}
	return c.handleFailure(err)
}

// handleFailure takes the error of an append or a check that has not committed.
func (c *Call) handleFailure(err error) Step {
	switch failure := dcb.ConvertError(err); failure.Code {
	case dcb.CodeLimitExceeded:
		return c.takeReport(failure, false)
	case dcb.CodeConflict:
		c.ConflictCount++
		c.ConflictPosition, c.Ready, c.Delay = max(c.ConflictPosition, failure.Position), nil, failure.RetryAfter
		if c.conflictDelay += c.Delay; c.conflictDelay > maxConflictDelay {
			return c.refuseOverload(&dcb.Error{Code: dcb.CodeOverloaded, RetryAfter: c.Delay, Message: "a fold of the command has too many writers; compare a total instead, or register the decider"})
		} else if c.Delay > 0 {
			return StepWait
		}
		return c.startRun()
	}
	return c.Fail(err)
}

// resendAppend settles a request before the rule runs again. Its lost send may still commit after a later failure that fences nothing.
func (c *Call) resendAppend(err error, now time.Duration) Step {
	command := c.Command
	command.MayHaveCommitted = true
	if c.resendCount++; c.resendCount > maxResendCount || command.GetAge(now) >= maxResendAge || command.Call.Err() != nil {
		return c.Fail(err)
	}
	return StepAppend
}

func (c *Call) renewFenceToken(err error, now time.Duration) Step {
	command := c.Command
	if command.Answer.Verdict, command.Answer.Err = core.TokenOutdated, err; !command.RenewFenceToken(now) {
		command.ConvertFencedAnswer()
		return c.finish(command.Answer)
	}
	c.Append.FenceToken = command.FenceToken
	if step := c.startRun(); step != StepRun {
		return step
	}
	return StepAppend
}

// takeReport takes the totals of an exceeded limit. The guards are the last limits of the request, which with isOfAppend is c.Append.
func (c *Call) takeReport(failure *dcb.Error, isOfAppend bool) Step {
	guardCount := c.countGuards()
	if len(failure.Totals) < guardCount {
		return c.Fail(dcb.Errorf(dcb.CodeUnavailable, "the store has reported %d totals for %d guards; upgrade the cluster", len(failure.Totals), guardCount))
	}
	limitIndex := len(failure.Totals) - guardCount
	c.failedTotalBit, c.isKeyFenced = 0, false
	for i := range c.Totals {
		t := &c.Totals[i]
		if t.isInLastReport = t.isGuarded(); t.isInLastReport {
			if t.report = (report{failure.Totals[limitIndex], failure.Position}); isOfAppend && limitIndex == failure.LimitIndex {
				c.failedTotalBit, c.isKeyFenced = getTotalBit(i), failure.HasFencedKey
			}
			limitIndex++
		}
	}
	c.reportPosition, c.reportCount = failure.Position, c.reportCount+1
	c.Estimates.shareReports(c.Totals)
	if failure.LimitIndex < len(failure.Totals)-guardCount && c.isConfirmedByReport() {
		// The rule on the exact log gives these events, and they exceed a limit of the application.
		failure.Totals = failure.Totals[:len(failure.Totals)-guardCount]
		c.outcome = core.Answer{Verdict: core.Refused, Err: failure, DecidedAt: failure.Position}
		return c.fenceKey()
	}
	return c.startRun()
}

// CompleteExecution takes the answer of an executor, whose runs have had BeginRun and GuardRun.
func (c *Call) CompleteExecution() Step {
	answer := c.Command.Answer
	switch code := dcb.GetCode(answer.Err); {
	case answer.Verdict == core.Failed && c.hasFailedAppend && code == dcb.CodeOverloaded:
		return c.refuseOverload(answer.Err)
	case answer.Verdict == core.Failed && c.hasFailedAppend && code == dcb.CodeUnavailable:
		return c.Fail(answer.Err)
	case answer.Verdict != core.Returned:
		return StepDone
	case code == dcb.CodeLimitExceeded:
		c.hasFailedAppend = true
		return c.takeReport(dcb.ConvertError(answer.Err), false)
	default:
		return c.lookUpCommit()
	}
}

// Fail ends the call, at any step, with an error that is no verdict of the rule.
func (c *Call) Fail(err error) Step {
	c.markPossibleCommit()
	return c.finish(c.Command.BuildFailure(c.original, err))
}

// markPossibleCommit makes an error without a fence outcome_unknown if an append has failed.
func (c *Call) markPossibleCommit() {
	c.Command.MayHaveCommitted = c.Command.MayHaveCommitted || c.hasFailedAppend
}

// refuseOverload ends the call at a bound of this process. A fence keeps err definite.
func (c *Call) refuseOverload(err error) Step {
	if !c.hasFailedAppend {
		return c.Fail(err)
	}
	c.outcome = core.Answer{Err: err}
	return c.fenceKey()
}

func (c *Call) finish(answer core.Answer) Step {
	c.Estimates.releaseTotals(c.Totals, 0)
	answer.ExecutionCount = c.Command.Answer.ExecutionCount
	c.Command.Answer = answer
	return StepDone
}
