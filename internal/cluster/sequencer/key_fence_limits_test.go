package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/contract/resend"
)

// delayedCall has begun a second before the first request to its cluster.
type delayedCall struct {
	*testCluster
	lease       protocol.LeaseID
	batchNumber uint64
	fence       resend.Fence
	startTime   time.Duration
}

func startDelayedCall(t *testing.T) *delayedCall {
	c := startCluster(t, 1, Config{SnapshotInterval: 2})
	call := &delayedCall{testCluster: c, lease: c.grantLease(), fence: resend.Fence{Token: dcb.NewFenceToken(0)}, startTime: c.now}
	c.runFor(time.Second)
	return call
}

func (d *delayedCall) sendRequest(keyHash uint64, id callID, isFence bool) protocol.Verdict {
	d.batchNumber++
	batch := buildBatch(d.lease, d.batchNumber, 0)
	changeRequest(batch, func(sent *protocol.CommitRequest) {
		sent.Key, sent.IsFence, sent.FenceToken = protocol.Fingerprint{Low: keyHash}, isFence, d.fence.Token
		sent.CallScope, sent.CallID = id.scope, id.number
	})
	return requireVerdict(d.testCluster, batch, protocol.VerdictKeyFenced).Verdicts.Get(0)
}

// runCall sends key 1 as a client does. It returns the code with which the call ends, or "" once it has renewed its token.
func (d *delayedCall) runCall(id callID, getAge func() time.Duration) dcb.Code {
	for {
		verdict := d.sendRequest(1, id, false)
		failure := dcb.NewFencedError(dcb.FenceToken{Position: verdict.Position, LogIndex: verdict.LogIndex}, verdict.FenceAge)
		failure.IsFenceAssumed, failure.HasEqualCallID = verdict.IsFenceAssumed, verdict.HasEqualCallID
		if !d.fence.RecordFailure(failure, getAge()) {
			return d.fence.ConvertFailure(failure).Code
		}
		if d.fence.Token != dcb.NewFenceToken(0) {
			return ""
		}
	}
}

func (d *delayedCall) getAge() time.Duration { return d.now - d.startTime }

// refuseOtherKeys returns the hash of the first one.
func (d *delayedCall) refuseOtherKeys(keyCount int) (firstKeyHash uint64) {
	const batchLength = 1 << 14
	firstKeyHash = (d.batchNumber + 1) * batchLength
	for range keyCount / batchLength {
		d.batchNumber++
		batch, requests := buildBatch(d.lease, d.batchNumber, 0), make([]protocol.CommitRequest, batchLength)
		for index := range requests {
			number := d.batchNumber*batchLength + uint64(index)
			requests[index] = protocol.CommitRequest{Sequence: number, Key: protocol.Fingerprint{Low: number}, IsFence: true}
		}
		batch.Requests, batch.BatchWatermark = protocol.EncodeRequests(requests...), d.batchNumber
		callLeader[*protocol.VerdictBatch](d.testCluster, batch)
	}
	return firstKeyHash
}

func TestSummarizedFencesOutlastALeaderAndARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{SnapshotInterval: 20})
	call := &delayedCall{testCluster: c, lease: c.grantLease(), fence: resend.Fence{Token: dcb.NewFenceToken(0)}}
	refusedKey := call.refuseOtherKeys(3 * minFenceCount)
	for unrefusedKey, injectFault := range []func(){
		func() {
			leader, _ := c.waitForLeader()
			leader.cutPower()
			c.waitForLeader()
			c.startNode(leader, leader.copyDisk())
		},
		func() {
			for _, n := range c.nodes {
				c.startNode(n, n.copyDisk())
			}
		},
	} {
		injectFault()
		call.lease, call.batchNumber = c.grantLease(), 0
		require.True(t, call.sendRequest(refusedKey, callID{1, 1}, false).IsFenceAssumed)
		leader, _ := c.waitForLeader()
		require.False(t, leader.leader.decider.fences.isFenced(uint64(unrefusedKey), call.fence.Token))
	}
}

func TestKeyThatWasNeverRefusedIsNotFenced(t *testing.T) {
	t.Parallel()
	call := startDelayedCall(t)
	call.refuseOtherKeys(2 * minFenceCount)
	call.runFor(summaryLifetime + time.Second)
	call.lease, call.batchNumber = call.grantLease(), 0
	require.Equal(t, dcb.CodeUnavailable, call.runCall(callID{1, 1}, call.getAge))
	call.fence = resend.Fence{Token: dcb.NewFenceToken(0)}
	require.Empty(t, call.runCall(callID{1, 2}, func() time.Duration { return -1 }), "a later call must continue")
}

func TestCallContinuesOnlyAfterARefusalThatIsCertainlyItsOwn(t *testing.T) {
	for name, test := range map[string]struct {
		refused, delayed callID
		expected         dcb.Code
	}{
		"equal random IDs":  {callID{0, 1}, callID{0, 1}, dcb.CodeUnavailable},
		"other random ID":   {callID{0, 1}, callID{0, 2}, dcb.CodeFenced},
		"other scope":       {callID{1 << 63, 1}, callID{8, 1}, dcb.CodeFenced},
		"one without scope": {callID{1 << 63, 1}, callID{0, 1}, dcb.CodeFenced},
		"equal ID in scope": {callID{1 << 63, 1}, callID{1 << 63, 1}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			call := startDelayedCall(t)
			call.sendRequest(1, test.refused, true)
			require.Equal(t, test.expected, call.runCall(test.delayed, call.getAge))
			call.startNode(call.nodes[0], call.nodes[0].copyDisk())
			call.fence = resend.Fence{Token: dcb.NewFenceToken(0)}
			if test.expected == dcb.CodeFenced {
				test.expected = dcb.CodeUnavailable
			}
			require.Equal(t, test.expected, call.runCall(test.delayed, call.getAge), "after a restart")
		})
	}
}

func TestLaterCallIsNotFencedAfterARestart(t *testing.T) {
	call := startDelayedCall(t)
	call.sendRequest(1, callID{1, 1}, true)
	call.runFor(10 * time.Second)
	call.lease, call.batchNumber = call.grantLease(), 0
	call.startTime = call.now
	call.runFor(time.Second)
	call.startNode(call.nodes[0], call.nodes[0].copyDisk())
	require.Equal(t, dcb.CodeUnavailable, call.runCall(callID{1, 2}, call.getAge))
	call.runFor(time.Second)
	call.fence, call.startTime = resend.Fence{Token: dcb.NewFenceToken(0)}, call.now
	require.Empty(t, call.runCall(callID{1, 3}, call.getAge), "its repetition must continue")
}

// This is the boundary of the fault model, with proof 5 of journal/impossibility-proofs.md.
func TestCallIsFencedOnlyIfItsClockDatesItBeforeTheRefusal(t *testing.T) {
	call := startDelayedCall(t)
	call.sendRequest(1, callID{1, 1}, true)
	require.Equal(t, dcb.CodeFenced, call.runCall(callID{1, 2}, call.getAge))
	require.Empty(t, call.runCall(callID{1, 3}, func() time.Duration { return 0 }), "a call whose clock has stopped counts as a later one")
}

func TestOneVotersClockCannotAdmitAnEarlierCall(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster, leader *testNode, followers []*testNode){
		"leader gains": func(_ *testCluster, leader *testNode, _ []*testNode) { leader.env.Time += 1500 * time.Millisecond },
		"follower gains": func(_ *testCluster, _ *testNode, followers []*testNode) {
			followers[0].env.Time += 1500 * time.Millisecond
		},
		"follower stops": func(_ *testCluster, _ *testNode, followers []*testNode) { followers[0].suspended = true },
		"leader gains and follower restarts with a later origin": func(c *testCluster, leader *testNode, followers []*testNode) {
			leader.env.Time += 1500 * time.Millisecond
			c.now += time.Hour
			c.startNode(followers[0], followers[0].copyDisk())
			c.now -= time.Hour
			c.waitUntilConverged()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, Config{LeaseTimeout: time.Hour})
			call := &delayedCall{testCluster: c, lease: c.grantLease(), fence: resend.Fence{Token: dcb.NewFenceToken(0)}, startTime: c.now}
			c.runFor(time.Second)
			call.sendRequest(1, callID{1, 1}, true)
			refusedAt := c.now
			leader, _ := c.waitForLeader()
			injectFault(c, leader, slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader }))
			require.NotEmpty(t, call.runCall(callID{1, 2}, call.getAge), "an earlier call must end")
			call.startTime = refusedAt + roundDuration
			require.Empty(t, call.runCall(callID{1, 3}, call.getAge), "a later call must continue")
		})
	}
}
