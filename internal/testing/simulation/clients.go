package simulation

import (
	"strconv"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/testing/history"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

const (
	maxBurstOperations = 12
	maxContenderCount  = 4
	contendedTagCount  = 3
	// maxResendDelay lets a resend arrive after its key has left the conflict window.
	maxResendDelay = 4 * time.Second
)

// clients is an open-loop workload and its history.
type clients struct {
	generator *workload.Generator
	history   history.History
	isRunning bool
	// head is the highest position that any answer has named.
	head uint64
	// logChecks cover the answers that the history does not.
	logChecks []logCheck
	// persons is nil without erasures. It has each under the first tag of each of its events.
	persons map[string]*person
}

// gatewayLane counts the calls that a lane still has to answer.
type gatewayLane struct {
	backend.Backend
	unansweredCount int
}

func (c *cluster) startClients() {
	c.clients.isRunning = true
	var arrive func()
	arrive = func() {
		if c.clients.isRunning {
			c.submitOperation()
			c.scheduleAction(c.addJitter(c.settings.operationInterval), arrive)
		}
	}
	arrive()
}

// getAppendLatency estimates the duration of an append without faults.
func (c *cluster) getAppendLatency() time.Duration {
	return 6*c.settings.networkLatency + 2*c.settings.syncLatency + 10*c.settings.flushDelay
}

// submitBurst submits overlapping operations, so that a fault finds some in every phase.
func (c *cluster) submitBurst() {
	for range c.random.IntN(maxBurstOperations) {
		c.scheduleAction(c.addJitter(c.getAppendLatency()), c.submitOperation)
	}
}

func (c *cluster) listLanes() (lanes []*gatewayLane) {
	for _, p := range c.listProcesses() {
		lanes = append(lanes, p.lanes...)
	}
	return lanes
}

// useLane calls submit with a random lane, if the clients and any gateway are running.
func (c *cluster) useLane(submit func(*gatewayLane)) {
	if lanes := c.listLanes(); c.clients.isRunning && len(lanes) > 0 {
		submit(drawElement(c.random, lanes...))
	}
}

func (c *cluster) submitOperation() {
	generator, head := c.clients.generator, c.clients.head
	if c.drawOneIn(6) {
		drawElement(c.random, c.submitLockedWriters, c.submitLockedWriters, c.submitWithKeyLookup)()
	}
	c.useLane(func(lane *gatewayLane) {
		switch percentile := c.random.IntN(100); {
		case percentile < 35:
			c.submitWithResends(lane, generator.GenerateAppend(head))
		case percentile < 50:
			request := generator.GenerateAppend(head)
			request.IdempotencyKey = ""
			c.submitAppend(lane, request)
		case percentile < 58:
			for _, member := range generator.GenerateChain(head) {
				c.submitAppend(lane, member)
			}
		case percentile < 70:
			c.submitContenders()
		case percentile < 88:
			c.submitRead(lane, generator.GenerateRead(head))
		default:
			c.submitCount(lane, generator.GenerateCount(head))
		}
	})
}

// submitWithResends may use the key of request again, through any gateway and
// whatever the outcome: usually with the same events, and sometimes with others.
func (c *cluster) submitWithResends(lane *gatewayLane, request *dcb.AppendRequest) {
	c.submitAppend(lane, request)
	if !c.drawOneIn(3) {
		return
	}
	resent := request
	if c.drawOneIn(5) {
		resent = c.clients.generator.GenerateAppend(c.clients.head)
		resent.IdempotencyKey = request.IdempotencyKey
	}
	c.scheduleAction(c.drawDuration(time.Millisecond, maxResendDelay), func() {
		c.useLane(func(lane *gatewayLane) { c.submitWithResends(lane, resent) })
	})
}

// submitContenders submits concurrent appends that each read one of a few tags and
// write one, which provokes lost updates and write skew.
func (c *cluster) submitContenders() {
	drawTag := func() string { return "contended:" + strconv.Itoa(c.random.IntN(contendedTagCount)) }
	for range 2 + c.random.IntN(maxContenderCount-1) {
		request := c.buildAppend(drawTag())
		request.Condition = buildCondition(drawTag(), c.clients.head)
		c.useLane(func(lane *gatewayLane) { c.submitAppend(lane, request) })
	}
}

// buildAppend returns an unconditional append of one unique event.
func (c *cluster) buildAppend(tags ...string) *dcb.AppendRequest {
	event := c.clients.generator.GenerateEvent(c.clients.head, 0)
	event.Tags = tags
	return &dcb.AppendRequest{Events: []dcb.Event{event}, IdempotencyKey: c.clients.generator.GenerateKey()}
}

func buildCondition(tag string, after uint64) *dcb.AppendCondition {
	return &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}}, After: after}
}

// outcome receives the answer to a call. Until then, err is errUnanswered.
type outcome[Result any] struct {
	result Result
	err    error
}

var errUnanswered = dcb.Errorf(dcb.CodeOutcomeUnknown, "the gateway has not answered")

// submitCall submits request, and passes the answer to record.
func submitCall[Request interface{ Validate() error }, Result any](
	c *cluster, lane *gatewayLane, submit func([]backend.Call[Request, Result]), request Request, record func(Result, error),
) *outcome[Result] {
	if err := request.Validate(); err != nil {
		c.reportViolation("the workload generated an invalid request: %w", err)
	}
	answer, isAnswered := &outcome[Result]{err: errUnanswered}, false
	lane.unansweredCount++
	submit([]backend.Call[Request, Result]{{Request: request, Done: func(result Result, err error) {
		if isAnswered {
			c.reportViolation("request %+v was answered twice", request)
		}
		*answer, isAnswered = outcome[Result]{result, err}, true
		lane.unansweredCount--
		record(result, err)
	}}})
	return answer
}

func (c *cluster) submitAppend(lane *gatewayLane, request *dcb.AppendRequest) *outcome[dcb.AppendResult] {
	return c.submitAppendAs(lane, backend.Caller{MayRead: true}, request, request)
}

// submitAppendAs adds recorded, which must be equivalent to request, to the history.
func (c *cluster) submitAppendAs(lane *gatewayLane, caller backend.Caller, request, recorded *dcb.AppendRequest) *outcome[dcb.AppendResult] {
	finish := c.clients.history.BeginAppend(c.now, recorded)
	submit := func(calls []backend.AppendCall) {
		calls[0].Caller = caller
		lane.SubmitAppends(calls)
	}
	return submitCall(c, lane, submit, request, func(result dcb.AppendResult, err error) {
		c.writeTrace("append %q: %+v %v", request.IdempotencyKey, result, err)
		c.clients.head = max(c.clients.head, result.LastPosition)
		finish(c.now, result, err)
	})
}

// submitRead continues the read through any gateway if it has further pages.
func (c *cluster) submitRead(lane *gatewayLane, request *dcb.ReadRequest) *outcome[dcb.ReadPage] {
	start := c.now
	return submitCall(c, lane, lane.SubmitReads, request, func(page dcb.ReadPage, err error) {
		if !c.checkQueryError(err) {
			return
		}
		c.clients.head = max(c.clients.head, page.Head)
		c.checkPersonalData(start, page.Events)
		c.clients.history.RecordRead(start, c.now, request, &page)
		if page.HasMore {
			c.counters["read continued"]++
			c.useLane(func(lane *gatewayLane) { c.submitRead(lane, new(request.ContinueAfter(&page))) })
		}
	})
}

func (c *cluster) submitCount(lane *gatewayLane, request *dcb.CountRequest) *outcome[dcb.CountResult] {
	start := c.now
	return submitCall(c, lane, lane.SubmitCounts, request, func(result dcb.CountResult, err error) {
		if c.checkQueryError(err) {
			c.clients.history.RecordCount(start, c.now, request, result)
		}
	})
}

// checkQueryError reports whether err is nil. A read or count may fail only transiently.
func (c *cluster) checkQueryError(err error) bool {
	if err != nil && !dcb.GetCode(err).IsTransient() {
		c.reportViolation("a valid query failed: %w", err)
	}
	return err == nil
}
