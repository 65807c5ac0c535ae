package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func requireVerdict(c *testCluster, batch *protocol.CommitBatch, expected protocol.VerdictCode) *protocol.VerdictBatch {
	c.t.Helper()
	reply := callLeader[*protocol.VerdictBatch](c, batch)
	require.Equal(c.t, 1, reply.Verdicts.Len())
	require.Equal(c.t, expected, reply.Verdicts.Get(0).Code)
	return reply
}

func TestResendToNewLeaderReturnsRecordedVerdicts(t *testing.T) {
	c := startCluster(t, 3, Config{})
	batch := buildBatch(c.grantLease(), 1, 0)
	original := requireVerdict(c, batch, protocol.VerdictCommitted)
	leader, _ := c.waitForLeader()
	leader.cutPower()
	failureTime := c.now

	require.Equal(t, original.Verdicts, requireVerdict(c, batch, protocol.VerdictCommitted).Verdicts)
	require.Less(t, c.now-failureTime, 600*time.Millisecond, "simulated failover time")
	require.EqualValues(t, 1, c.readHead())

	dependent := buildBatch(batch.Lease, 2, 1)
	changeRequest(dependent, func(r *protocol.CommitRequest) { r.DependsOn = []uint64{1} })
	requireVerdict(c, dependent, protocol.VerdictCommitted)
}

func TestNewLeaderAcceptsOnlyHandoffPositionsThatCommitted(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease := c.grantLease()
	generation := requireVerdict(c, buildBatch(lease, 1, 0), protocol.VerdictCommitted).Generation
	leader, _ := c.waitForLeader()
	leader.cutPower()
	// The first dependent takes position 2 under the new leader.
	for index, expected := range []protocol.VerdictCode{protocol.VerdictCommitted, protocol.VerdictLeaderChanged} {
		position := uint64(index + 1)
		dependent := buildBatch(lease, position+1, position)
		changeRequest(dependent, func(r *protocol.CommitRequest) { r.Generation, r.HandoffPosition = generation, position })
		requireVerdict(c, dependent, expected)
	}
}

func TestPendingBatchIsDecidedOnce(t *testing.T) {
	c := startCluster(t, 3, Config{})
	batch := buildBatch(c.grantLease(), 1, 0)
	leader, _ := c.waitForLeader()
	leader.Step(clientAddress, batch)
	leader.Step(clientAddress, batch)
	c.runFor(100 * time.Millisecond)
	require.Len(t, takeReplies[*protocol.VerdictBatch](c), 1)
}

func TestDependencyOnRefusedAttemptFails(t *testing.T) {
	c := startCluster(t, 1, Config{})
	lease := c.grantLease()
	unwritten := buildBatch(lease, 1, 0)
	changeRequest(unwritten, func(r *protocol.CommitRequest) { r.Partitions = nil })
	requireVerdict(c, unwritten, protocol.VerdictRetry)
	requireVerdict(c, buildBatch(lease, 2, 0), protocol.VerdictCommitted)

	for index, dependencies := range [][]uint64{{2, 1}, {0}, {2 + 64*sequenceSetWords}} {
		dependent := buildBatch(lease, uint64(3+index), 1)
		changeRequest(dependent, func(r *protocol.CommitRequest) { r.DependsOn = dependencies })
		requireVerdict(c, dependent, protocol.VerdictDependencyFailed)
	}
}

func TestProposedWatermarkFencesDelayedBatch(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease := c.grantLease()
	leader, _ := c.waitForLeader()
	leader.Step(clientAddress, &protocol.CommitBatch{Lease: lease, Watermark: 3})
	leader.env.Sent = nil
	requireVerdict(c, buildBatch(lease, 1, 0), protocol.VerdictFenced)

	leader.cutPower()
	requireVerdict(c, buildBatch(lease, 2, 0), protocol.VerdictFenced)
	requireVerdict(c, buildBatch(lease, 3, 0), protocol.VerdictCommitted)
}

func TestBatchBelowBatchWatermarkIsIgnored(t *testing.T) {
	c := startCluster(t, 1, Config{})
	lease := c.grantLease()
	requireVerdict(c, buildBatch(lease, 1, 0), protocol.VerdictCommitted)
	callLeader[*protocol.VerdictBatch](c, &protocol.CommitBatch{Lease: lease, BatchWatermark: 3})
	c.nodes[0].Step(clientAddress, buildBatch(lease, 2, 1))
	c.runFor(100 * time.Millisecond)

	require.Empty(t, c.replies)
	require.Empty(t, c.nodes[0].state.findLease(lease).batches)
	require.EqualValues(t, 1, c.readHead())
}

func TestHeartbeatsRenewLeaseWithoutLogEntries(t *testing.T) {
	c := startCluster(t, 1, Config{})
	grant := callLeader[*protocol.LeaseGrant](c, &protocol.LeaseRequest{Nonce: 5})
	for range 50 {
		callLeader[*protocol.VerdictBatch](c, &protocol.CommitBatch{Lease: grant.Lease})
		c.runFor(100 * time.Millisecond)
	}
	require.Equal(t, grant, callLeader[*protocol.LeaseGrant](c, &protocol.LeaseRequest{Nonce: 5}))
	require.EqualValues(t, grant.Lease, c.nodes[0].Status().AppliedIndex)
}

func TestProposedExpiryFencesLeaseAndResendIsUnknown(t *testing.T) {
	c := startCluster(t, 1, Config{})
	lease, node := c.grantLease(), c.nodes[0]
	committed := buildBatch(lease, 1, 0)
	requireVerdict(c, committed, protocol.VerdictCommitted)
	node.diskStalled = true
	c.waitUntil("the expiry is proposed", func() bool { return node.env.Probes["sequencer_lease_expired"] > 0 })
	node.Step(clientAddress, buildBatch(lease, 2, 1))
	c.runFor(100 * time.Millisecond)
	require.Empty(t, c.replies, "the expiry has not committed")

	node.diskStalled = false
	c.runFor(100 * time.Millisecond)
	require.Equal(t, lease, callLeader[*protocol.LeaseExpired](c, committed).Lease)
	require.EqualValues(t, 1, c.readHead())
}

func TestSingleVoterServesHeadOnlyAfterItsFirstEntry(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.commitEvents(3)
	node := c.nodes[0]
	c.startNode(node, node.copyDisk())
	require.Less(t, node.state.head, uint64(3), "the latest commit index is not synced")
	c.waitUntil("Raft elects the node", func() bool { return node.member != nil && node.member.isRaftLeader() })

	require.EqualValues(t, 3, callNode[*protocol.HeadReply](c, node, &protocol.HeadRequest{}).Head)
	require.Positive(t, node.env.Probes["sequencer_request_deferred"])
}

func TestDroppedProposalLeavesNoWindowEntry(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease := c.grantLease()
	leader, followers := c.waitForLeader()
	generation := callLeader[*protocol.VerdictBatch](c, &protocol.CommitBatch{Lease: lease}).Generation
	// Raft drops proposals during a transfer, which here never completes.
	followers[0].isolated = true
	leader.member.node.TransferLeader(followers[0].memberID)
	leader.Step(clientAddress, buildBatch(lease, 1, 0))
	leader.Step(clientAddress, &protocol.LeaseRequest{Nonce: 9})
	require.Equal(t, 1, leader.env.Probes["sequencer_proposal_dropped"])
	// Raft aborts the transfer before the next flush, and would accept the next proposal.
	for range heartbeatsPerQuorumCheck {
		leader.member.node.Tick()
	}
	c.runFor(time.Second)
	require.Empty(t, takeReplies[*protocol.VerdictBatch](c))

	require.EqualValues(t, 1, requireVerdict(c, buildBatch(lease, 1, 0), protocol.VerdictCommitted).Verdicts.Get(0).Position)

	// A handoff may have named the dropped position, although the term is the same.
	dependent := buildBatch(lease, 2, 1)
	changeRequest(dependent, func(r *protocol.CommitRequest) { r.Generation, r.HandoffPosition = generation, 1 })
	require.Equal(t, generation>>32, requireVerdict(c, dependent, protocol.VerdictLeaderChanged).Generation>>32)
}

func TestIsolatedLeaderReleasesNoVerdictOrHead(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease := c.grantLease()
	deposed, _ := c.waitForLeader()
	deposed.isolated = true
	deposed.Step(clientAddress, buildBatch(lease, 1, 0))
	deposed.Step(clientAddress, &protocol.HeadRequest{})
	c.runFor(1500 * time.Millisecond)
	require.Equal(t, []protocol.Message{&protocol.NotLeader{}}, c.replies)

	c.commitEvents(2)
	deposed.isolated = false
	c.requireConvergedHead(2)
	leader, _ := c.waitForLeader()
	require.Equal(t, leader.id, callNode[*protocol.NotLeader](c, deposed, &protocol.HeadRequest{}).Leader)
}

func TestProposedIncarnationVoidsOlderQuorums(t *testing.T) {
	c := startCluster(t, 1, Config{})
	lease, node := c.grantLease(), c.nodes[0]
	node.diskStalled = true
	node.Step(protocol.Address{Node: node.id}, &protocol.Register{Info: buildNodeInfo(node.id), Nonce: 1, MapVersion: 1})
	c.waitUntil("the registration is proposed", func() bool { return node.leader.clusterMap.Version > 1 })
	node.diskStalled = false

	reply := requireVerdict(c, buildBatch(lease, 1, 0), protocol.VerdictRetry)
	retry := buildBatch(lease, 2, 0)
	retry.MapVersion = reply.Map.Version
	requireVerdict(c, retry, protocol.VerdictCommitted)
}

func TestInvalidPartitionsNeverCommit(t *testing.T) {
	c := startCluster(t, 1, Config{})
	lease := c.grantLease()
	for index, partitions := range [][]protocol.PartitionID{{testPartitionCount}, {1, 1}, {2, 1}} {
		batch := buildBatch(lease, uint64(index+1), 0)
		changeRequest(batch, func(r *protocol.CommitRequest) { r.Partitions = partitions })
		requireVerdict(c, batch, protocol.VerdictRetry)
	}
}

func TestVerdictWaitsForMajorityFsync(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease := c.grantLease()
	leader, followers := c.waitForLeader()
	leader.diskStalled, followers[0].diskStalled = true, true
	leader.Step(clientAddress, buildBatch(lease, 1, 0))
	c.runFor(time.Second)
	require.Empty(t, takeReplies[*protocol.VerdictBatch](c))
}

func TestLeaderWithStalledDiskCommitsAndHandsOver(t *testing.T) {
	c := startCluster(t, 3, Config{})
	slow, _ := c.waitForLeader()
	slow.diskStalled = true
	c.commitEvents(3)
	require.NotNil(t, slow.leader)

	c.runFor(time.Second)
	successor, _ := c.waitForLeader()
	require.NotEqual(t, slow.id, successor.id)
	c.commitEvents(1)
}
