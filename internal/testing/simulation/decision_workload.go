package simulation

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

const (
	// maxCallerCount bounds the unanswered calls of one application, and so the cost of a simulation with an outage.
	maxCallerCount = 24
	// bulkEventCount events make an executor read while it waits for a lock, and a few such appends make it keep a checkpoint.
	bulkEventCount    = 300
	wideItemCount     = 64
	wideCommandRarity = 60
)

// decisionCall is one call of a decider. Calls with one key usually share their command.
type decisionCall struct {
	*command
	// id is the index in applications.calls.
	id           int
	decider      *decider
	hasCallerKey bool
	// hash differs between calls whose commands differ, if only in metadata.
	hash uint64
	// A remote caller brings its own fence token, and the application does not learn of its cancellation.
	isRemote bool
	// endedAt is when the caller stopped waiting, for any reason. answer is nil unless it got one.
	startedAt, endedAt time.Duration
	cancellation       error
	answer             *decide.Answer
	// discardedHash is the result of the last run that discarded its state.
	discardedHash uint64
	// direct is nil unless the command has totals.
	direct *directCall
}

// Err implements decide.Call.
func (call *decisionCall) Err() error { return call.cancellation }

func (call *decisionCall) String() string {
	return fmt.Sprintf("call %d with key %q, items %v and totals %v from %v, with the answer %+v", call.id, call.key, call.items, call.totals, call.startedAt, call.answer)
}

// useApplication runs step in a random application that accepts calls, if the clients are running.
func (c *cluster) useApplication(step func(*application)) {
	if c.clients.isRunning && len(c.applications.running) > 0 {
		a := drawElement(c.random, c.applications.running...)
		a.runStep(func() {
			if !a.machine.IsDraining() && len(a.calls) < maxCallerCount {
				step(a)
			}
		})
	}
}

func (c *cluster) submitApplicationBursts() {
	if c.clients.isRunning {
		c.submitApplicationBurst()
		c.scheduleAction(c.addJitter(c.applications.burstInterval), c.submitApplicationBursts)
	}
}

// submitApplicationBurst submits overlapping calls, which form chains and queue for locks.
func (c *cluster) submitApplicationBurst() {
	for range 1 + c.random.IntN(c.applications.maxBurstSize) {
		c.scheduleAction(time.Duration(c.random.Int64N(int64(2*c.getAppendLatency()))), func() {
			if c.drawPercent(c.applications.appendPercent) {
				c.useApplication((*application).submitPlainAppend)
			} else {
				c.useApplication(func(a *application) { a.submitWithRepetitions(c.drawCommand(), c.drawOneIn(2)) })
			}
		})
	}
}

func (c *cluster) drawTag(prefix string, count int) string {
	return prefix + strconv.Itoa(c.random.IntN(count))
}

func (c *cluster) drawShowTag() string { return c.drawTag("show:", c.applications.showCount) }
func (c *cluster) drawCustomerTag() string {
	return c.drawTag("customer:", c.applications.customerCount)
}
func (c *cluster) drawPromotionTag() string { return c.drawTag("promotion:", 2) }

func buildEvent(eventType string, tags ...string) dcb.Event {
	event := dcb.Event{Type: eventType, Tags: slices.Compact(slices.Sorted(slices.Values(tags))), Quantity: new(int64(1))}
	if eventType == refundedType {
		event.Quantity = new(int64(-1))
	}
	return event
}

// drawSale returns a purchase or a refund, so that the quantity of a show stays near its limit.
func (c *cluster) drawSale(tags ...string) dcb.Event {
	return buildEvent(drawElement(c.random, soldType, refundedType), tags...)
}

func (c *cluster) drawSalesLimits(show string) []dcb.Limit {
	limit := dcb.Limit{Item: dcb.QueryItem{Types: foldTypes[salesFold], Tags: []string{show}}}
	if c.drawOneIn(4) {
		limit.MaxCount = new(c.random.Uint64N(200))
	} else {
		limit.MaxQuantity = new(c.random.Int64N(6))
	}
	return []dcb.Limit{limit}
}

// commandShapes extend a purchase on one show. A simulation uses a subset.
var commandShapes = []func(c *cluster, cmd *command, show string){
	// A narrow item.
	func(c *cluster, cmd *command, show string) {
		customer := c.drawCustomerTag()
		cmd.items, cmd.events[0] = append(cmd.items, commandItem{customerFold, []string{customer, show}}), c.drawSale(append(cmd.events[0].Tags, customer)...)
	},
	// An item that the owners of all shows write.
	func(c *cluster, cmd *command, _ string) {
		promotion := c.drawPromotionTag()
		cmd.items, cmd.events[0] = append(cmd.items, commandItem{allTypesFold, []string{promotion}}), c.drawSale(append(cmd.events[0].Tags, promotion)...)
	},
	// A second show, which may be the same one.
	func(c *cluster, cmd *command, _ string) {
		other := c.drawShowTag()
		if cmd.items = append(cmd.items, commandItem{salesFold, []string{other}}); c.drawOneIn(2) {
			cmd.events = append(cmd.events, c.drawSale(other))
		}
	},
	// A second fold on the tag of the show, which is mostly only read.
	func(c *cluster, cmd *command, show string) {
		if cmd.items = append(cmd.items, commandItem{changesFold, []string{show}}); c.drawOneIn(6) {
			cmd.events = append(cmd.events, buildEvent(changedType, show))
		}
	},
	// An item without tags.
	func(c *cluster, cmd *command, _ string) {
		if cmd.items = append(cmd.items, commandItem{kind: auditsFold}); c.drawOneIn(2) {
			cmd.events = append(cmd.events, buildEvent(auditedType))
		}
	},
	// Further events on the show, so that a page can end inside an append.
	func(c *cluster, cmd *command, show string) {
		for range 1 + c.random.IntN(3) {
			cmd.events = append(cmd.events, c.drawSale(show, c.drawCustomerTag()))
		}
	},
	// Sometimes so many items that the executor takes the lock of wide decisions.
	func(c *cluster, cmd *command, _ string) {
		if !c.drawOneIn(wideCommandRarity) {
			return
		}
		var tags []string
		for _, seat := range c.random.Perm(2 * wideItemCount)[:wideItemCount] {
			tags = append(tags, "seat:"+strconv.Itoa(seat))
			cmd.items = append(cmd.items, commandItem{changesFold, []string{tags[len(tags)-1]}})
		}
		cmd.events = append(cmd.events, buildEvent(changedType, tags[:wideItemCount/2]...))
	},
	// The show is written, but not read.
	func(_ *cluster, cmd *command, _ string) { cmd.items = cmd.items[min(1, len(cmd.items)-1):] },
	func(c *cluster, cmd *command, show string) { cmd.limits = c.drawSalesLimits(show) },
}

func (c *cluster) drawCommand() *command {
	if percent := c.applications.totalsPercent; percent > 0 && c.drawPercent(percent) {
		return c.drawTotalsCommand()
	}
	show := c.drawShowTag()
	cmd := &command{
		key: c.clients.generator.GenerateKey(), items: []commandItem{{salesFold, []string{show}}}, events: []dcb.Event{c.drawSale(show)},
		refusalRarity: c.applications.refusalRarity, refusesWithError: c.drawOneIn(8), isLocal: c.drawOneIn(30), hasLocalResult: c.drawOneIn(20),
		hasConstantData: c.drawOneIn(3),
	}
	for index, extend := range commandShapes {
		if c.drawPercent(c.applications.shapePercents[index]) {
			extend(c, cmd, show)
		}
	}
	return cmd
}

// submitWithRepetitions may cancel the call, and may use a caller's key again in any application:
// during the call or after it, and usually for the same command.
func (a *application) submitWithRepetitions(cmd *command, hasCallerKey bool) {
	call := a.submitCommand(cmd, hasCallerKey)
	delay := drawElement(a.random, a.addJitter(a.getAppendLatency()), a.drawDuration(time.Millisecond, maxResendDelay))
	isCanceled := a.drawPercent(a.applications.cancellationPercent)
	if isCanceled {
		a.scheduleStep(delay, func() {
			if call.endedAt = min(call.endedAt, a.now); !call.isRemote {
				call.cancellation = context.Canceled
			}
			if call.direct != nil && call.direct.request != nil {
				a.abortCall(call.direct.request)
			}
		})
	}
	if !hasCallerKey || !isCanceled && !a.drawPercent(a.applications.repetitionPercent) {
		return
	}
	if a.drawOneIn(10) {
		cmd = a.drawCommand()
		cmd.key = call.key
	}
	a.scheduleAction(delay+time.Microsecond, func() {
		a.useApplication(func(other *application) { other.submitWithRepetitions(cmd, true) })
	})
}

func (a *application) submitCommand(cmd *command, hasCallerKey bool) *decisionCall {
	if !hasCallerKey {
		cmd.key = a.generateKey(cmd.key, a.executor.GetPosition())
	}
	call := &decisionCall{command: cmd, id: len(a.applications.calls), decider: a.decider, hasCallerKey: hasCallerKey, hash: decide.HasResultBit, startedAt: a.now, endedAt: decide.Never}
	submitted := &decide.Command{Value: call, Items: a.decider.listItems(cmd), Call: call, Key: cmd.key, KeyMayBeUsed: hasCallerKey, ArrivedAt: a.getTime()}
	if hasCallerKey {
		call.hash |= xxhash.Sum64String(fmt.Sprint(a.applications.getCommandID(cmd), a.drawOneIn(6)))
	}
	submitted.Hash = call.hash
	a.applications.calls, a.calls = append(a.applications.calls, call), append(a.calls, call)
	a.writeTrace("%s submits %v", a.name, call)
	if len(cmd.totals) > 0 {
		a.startDirectCall(call, submitted)
		return call
	}
	if hasCallerKey && a.drawOneIn(8) {
		call.isRemote, submitted.FenceToken = true, a.executor.GetFenceToken()
	} else if hasCallerKey {
		submitted.BeginCall(a.executor.GetFenceToken(), 1, uint32(call.id+1), a.getTime())
	}
	a.machine.Submit(submitted)
	return call
}

func (c *cluster) generateKey(name string, position uint64) string {
	return resend.GenerateKey(name, c.observer.latestMap.FormatHistoryID(), position)
}

// getCommandID numbers the distinct commands.
func (all *applications) getCommandID(cmd *command) int {
	if all.commandIDs[cmd] == 0 {
		all.commandIDs[cmd] = len(all.commandIDs) + 1
	}
	return all.commandIDs[cmd]
}

func (c *cluster) submitBulkAppend(lane *gatewayLane) {
	request, show := &dcb.AppendRequest{}, c.drawShowTag()
	for index := range bulkEventCount {
		event := buildEvent([]string{soldType, refundedType}[index%2], show)
		event.Data = []byte(c.clients.generator.GenerateKey())
		request.Events = append(request.Events, event)
	}
	c.submitAppend(lane, request)
}

// submitPlainAppend writes to the deciders' items or to any others, and resends as the Go client does.
func (a *application) submitPlainAppend() {
	request, show := a.clients.generator.GenerateAppend(a.clients.head), a.drawShowTag()
	if !a.drawOneIn(4) {
		request = a.buildAppend()
		event := drawElement(a.random, a.drawSale(show), a.drawSale(show, a.drawCustomerTag()), a.drawSale(show, a.drawPromotionTag()), buildEvent(changedType, show))
		event.Data = request.Events[0].Data
		request.Events[0], request.IdempotencyKey = event, a.generateKey(request.IdempotencyKey, a.client.seenPosition)
		switch a.random.IntN(4) {
		case 0, 1:
			request.Limits = a.drawSalesLimits(show)
		case 2:
			request.Condition = buildCondition(show, a.client.seenPosition)
		}
	}
	a.sendPlainAppend(request)
	if request.IdempotencyKey == "" || len(request.Events) == 0 || !a.drawOneIn(8) {
		return
	}
	// Another application has the key refused, and then a third repeats the call.
	for index, repeated := range []*dcb.AppendRequest{workload.AddExceededLimit(*request), request}[:1+a.random.IntN(2)] {
		a.scheduleAction(time.Microsecond+time.Duration(index)*a.drawDuration(time.Millisecond, maxResendDelay), func() {
			a.useApplication(func(other *application) { other.sendPlainAppend(repeated) })
		})
	}
}

func (a *application) sendPlainAppend(request *dcb.AppendRequest) {
	finish := a.clients.history.BeginAppend(a.now, request)
	a.clients.history.RecordSubmission(a.now, a.now, request.IdempotencyKey)
	call := a.startAppend(request, func(result dcb.AppendResult, err error) {
		a.writeTrace("%s append %q: %+v %v", a.name, request.IdempotencyKey, result, err)
		finish(a.now, result, err)
	})
	if a.drawPercent(a.applications.cancellationPercent) {
		a.scheduleStep(a.drawDuration(time.Millisecond, maxResendDelay), func() { a.abortCall(call) })
	}
}
