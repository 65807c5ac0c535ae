package simulation

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// submitChecks keeps sending provisional appends, checks of their keys and guards, and counts at a position.
// Each goes through any gateway, before, during or after the others.
func (c *cluster) submitChecks() {
	if !c.clients.isRunning {
		return
	}
	generator, head := c.clients.generator, c.clients.head
	request := generator.GenerateProvisionalAppend(head)
	request.FenceToken = dcb.NewFenceToken(head)
	finish := c.clients.history.BeginAppend(c.now, request)
	c.clients.history.RecordSubmission(c.now, c.now, request.IdempotencyKey)
	for _, submit := range []func(*gatewayLane){
		func(lane *gatewayLane) {
			submitCall(c, lane, lane.SubmitAppends, request, func(result dcb.AppendResult, err error) { finish(c.now, result, err) })
		},
		func(lane *gatewayLane) { c.submitCheck(lane, generator.GenerateCheck(request)) },
		func(lane *gatewayLane) { c.submitCount(lane, generator.GenerateBoundedCount(c.clients.head)) },
	} {
		c.scheduleAction(drawElement(c.random, 0, c.addJitter(c.getAppendLatency()), c.drawDuration(time.Millisecond, maxResendDelay)), func() { c.useLane(submit) })
	}
	c.scheduleAction(c.addJitter(4*c.settings.operationInterval), c.submitChecks)
}

func (c *cluster) submitCheck(lane *gatewayLane, request *dcb.CheckRequest) {
	finish := c.clients.history.BeginCheck(c.now, request)
	submitCall(c, lane, lane.SubmitChecks, request, func(result dcb.CheckResult, err error) {
		c.writeTrace("check %q: %+v %v", request.IdempotencyKey, result, err)
		finish(c.now, result, err)
	})
}
