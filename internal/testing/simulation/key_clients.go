package simulation

import (
	"fmt"
	"reflect"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// submitWithKeyLookup looks up the key of an append through any gateway, with or without
// a fence, before, during or after that append. A delayed append stands for a paused writer.
func (c *cluster) submitWithKeyLookup() {
	request := c.buildAppend()
	request.FenceToken, request.Receipt = dcb.NewFenceToken(c.clients.head), dcb.Receipt{Result: []byte(request.IdempotencyKey), CommandHash: c.random.Uint64()}
	drawDelay := func() time.Duration {
		return drawElement(c.random, 0, c.addJitter(c.getAppendLatency()), c.drawDuration(time.Millisecond, maxResendDelay))
	}
	answer := &outcome[dcb.AppendResult]{err: errUnanswered}
	c.scheduleAction(drawDelay(), func() {
		c.useLane(func(lane *gatewayLane) { answer = c.submitAppend(lane, request) })
	})
	c.scheduleAction(drawDelay(), func() {
		c.useLane(func(lane *gatewayLane) { c.submitKeyLookup(lane, request, answer.err == nil) })
	})
}

func (c *cluster) submitKeyLookup(lane *gatewayLane, request *dcb.AppendRequest, isAcknowledged bool) {
	lookup := &dcb.KeyRequest{IdempotencyKey: request.IdempotencyKey, Fence: c.drawOneIn(2)}
	submitCall(c, lane, lane.SubmitKeyLookups, lookup, func(status dcb.KeyStatus, err error) {
		c.writeTrace("key %+v: %+v %v", lookup, status, err)
		if !c.checkQueryError(err) {
			return
		}
		c.counters[fmt.Sprintf("key.committed_%t.fence_%t", status.Committed, lookup.Fence)]++
		c.clients.logChecks = append(c.clients.logChecks, func(log []dcb.SequencedEvent) error {
			position := uint64(findEvent(log, request) + 1)
			var expected dcb.KeyStatus
			if position != 0 && (status.Committed || isAcknowledged || lookup.Fence) {
				expected = dcb.KeyStatus{Committed: true, FirstPosition: position, LastPosition: position, Receipt: request.Receipt}
			}
			if !reflect.DeepEqual(status, expected) {
				return fmt.Errorf("the lookup %+v returned %+v, expected %+v", lookup, status, expected)
			}
			return nil
		})
	})
}
