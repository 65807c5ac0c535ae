package lane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// scriptedChain is a chain on the lock of counterItem, whose ID is 1 more than the index of its gateway.
type scriptedChain struct {
	*testCluster
	lane   backend.Backend
	id     uint64
	client backend.LockClient
}

func (c *testCluster) newChain(gatewayIndex uint64) *scriptedChain {
	return &scriptedChain{c, c.gateways[gatewayIndex].backend, gatewayIndex + 1, backend.LockClient{Yield: func(uint64, dcb.LockName) {}}}
}

func (s *scriptedChain) acquireLock() dcb.LockGrant {
	grant := new(outcome[dcb.LockGrant])
	s.lane.SubmitLocks([]backend.LockCall{{
		Client: &s.client, Request: &dcb.LockRequest{ChainID: s.id, Name: dcb.LockName{Tag: "counter"}, NoteFormat: 1, AcceptsHandoff: true},
		Done: func(result dcb.LockGrant, err error) { grant.recordAnswer(s.testCluster, result, err) },
	}})
	result, err := grant.awaitAnswer(s.testCluster)
	require.NoError(s.t, err)
	return result
}

func (s *scriptedChain) releaseLock(lastIndex uint64) {
	s.lane.SubmitLocks([]backend.LockCall{{Client: &s.client, Release: &dcb.LockRelease{ChainID: s.id, Name: dcb.LockName{Tag: "counter"}, LastIndex: lastIndex, Note: []byte("note")}}})
}

// startMember completes request and link.
func (s *scriptedChain) startMember(request dcb.AppendRequest, link dcb.ChainLink) *outcome[dcb.AppendResult] {
	link.ID, request.Events = s.id, []dcb.Event{{Type: "Counted", Tags: counterItem.Tags}}
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{counterItem}}, Chain: &link}
	return startCall(s.testCluster, s.lane.SubmitAppends, backend.AppendCall{Request: &request})
}

func (c *testCluster) requireFailedDependency(call *outcome[dcb.AppendResult]) {
	c.t.Helper()
	_, err := call.awaitAnswer(c)
	require.Equal(c.t, dcb.CodeDependencyFailed, dcb.GetCode(err), err)
}

func TestHandoffOfARefusedMemberFailsItsDependents(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	first, second := c.newChain(0), c.newChain(1)
	first.acquireLock()
	release := c.holdPackets(hasMessageType[protocol.EpochReply])
	first.startMember(dcb.AppendRequest{Limits: []dcb.Limit{{Item: counterItem, MaxCount: new(uint64(0))}}}, dcb.ChainLink{Index: 1})
	first.releaseLock(1)
	handoffID := second.acquireLock().Note.HandoffID
	require.NotZero(t, handoffID)
	dependent := second.startMember(dcb.AppendRequest{}, dcb.ChainLink{Index: 1, HandoffIDs: []uint64{handoffID}})
	release()
	c.requireFailedDependency(dependent)
}

func TestHandoffPositionOfALostLeaderCommitsNothing(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	first, second := c.newChain(0), c.newChain(1)
	first.acquireLock()
	release := c.holdPackets(hasMessageType[protocol.EpochReply])
	first.startMember(dcb.AppendRequest{}, dcb.ChainLink{Index: 1})
	first.releaseLock(1)
	dependent := second.startMember(dcb.AppendRequest{}, dcb.ChainLink{Index: 1, HandoffIDs: []uint64{second.acquireLock().Note.HandoffID}})
	release()
	// The leader assigns position 1 to the first member, but replicates nothing.
	leader, isDependentSent := c.findNode(c.gateways[0].view.Leader), false
	c.filterPacket = func(sent *packet) bool {
		batch, isBatch := sent.message.(*protocol.CommitBatch)
		isDependent := isBatch && sent.from.Node == c.gateways[1].info.ID && batch.Number == 1
		isDependentSent = isDependentSent || isDependent
		return !isDependent && (sent.from.Node != leader.info.ID || !hasMessageType[protocol.RaftMessage](sent))
	}
	c.waitUntil(func() bool { return isDependentSent })
	leader.cutPower()
	c.gateways[0].cutPower()
	require.EqualValues(t, 1, runCall(c, second.lane.SubmitAppends, &dcb.AppendRequest{Events: []dcb.Event{{Type: "Other"}}}).FirstPosition)
	c.filterPacket = nil
	c.requireFailedDependency(dependent)
	require.Positive(t, c.probes["sequencer_handoff_lost"])
}

func TestNoteBehindASubmittedMemberGetsItsPosition(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	first := c.newChain(0)
	first.acquireLock()
	release := c.holdPackets(hasMessageType[protocol.VerdictBatch])
	first.startMember(dcb.AppendRequest{}, dcb.ChainLink{Index: 1})
	c.waitUntil(func() bool { return len(c.gateways[0].lane.committer.batches) > 0 })
	first.releaseLock(1)
	c.runFor(20 * time.Millisecond)
	release()
	require.Equal(t, dcb.LockNote{Data: []byte("note"), Position: 1}, c.newChain(1).acquireLock().Note)
}

func TestDuplicateDoesNotSatisfyADependency(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	writer := c.newChain(0)
	for index := range uint64(2) {
		result, err := writer.startMember(dcb.AppendRequest{IdempotencyKey: "key"}, dcb.ChainLink{Index: index + 1}).awaitAnswer(c)
		require.NoError(t, err)
		require.Equal(t, index == 1, result.Duplicate)
	}
	c.requireFailedDependency(writer.startMember(dcb.AppendRequest{}, dcb.ChainLink{Index: 3, DependsOn: []uint64{2}, SeenCounts: []uint64{2}}))
}

func TestCheckOfAChainDoesNotPassWithACommittedKey(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	request := c.newRequestOn(0)
	c.runAppend(request)
	_, err := c.startAppend(&dcb.AppendRequest{IdempotencyKey: request.IdempotencyKey, Condition: &dcb.AppendCondition{
		FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{counterItem}}, Chain: &dcb.ChainLink{ID: 1, Index: 1},
	}}).awaitAnswer(c)
	require.Equal(t, dcb.CodeIdempotencyKeyReused, dcb.GetCode(err), err)
}

func TestHandoffOutlastsANewAttemptOfItsMember(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	first, second := c.newChain(0), c.newChain(1)
	first.acquireLock()
	release := c.holdPackets(hasMessageType[protocol.EpochReply])
	first.startMember(dcb.AppendRequest{}, dcb.ChainLink{Index: 1})
	first.releaseLock(1)
	dependent := second.startMember(dcb.AppendRequest{}, dcb.ChainLink{Index: 1, HandoffIDs: []uint64{second.acquireLock().Note.HandoffID}})
	c.restartStores(c.stores[0])
	release()
	result, err := dependent.awaitAnswer(c)
	require.NoError(t, err)
	require.EqualValues(t, 2, result.FirstPosition)
	require.Positive(t, c.probes["gateway.handoff_moved"])
}
