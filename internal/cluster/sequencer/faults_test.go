package sequencer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var seedCount = flag.Uint64("sequencer.seeds", 40, "number of random fault schedules")

// faultRun sends batches to every node that believes it leads while faults occur.
type faultRun struct {
	*testCluster
	lease      protocol.LeaseID
	nextNumber uint64
	// acknowledged maps each position reported as committed to its sequence.
	acknowledged map[uint64]uint64
	oldDisks     map[*testNode]*vfs.MemFS
	// rolledBack is the latest node to lose its disk. The fault model allows
	// the next loss only after its recovery.
	rolledBack *testNode
}

func TestRandomFaultsLoseNoCommit(t *testing.T) { runFaultSchedules(t, (*faultRun).injectFault) }

func TestRandomSuspensionsAndLinkFailuresLoseNoCommit(t *testing.T) {
	runFaultSchedules(t, func(r *faultRun, node *testNode) {
		switch r.random.IntN(5) {
		case 0:
			node.suspended = true
		case 1:
			r.cutRandomLinks()
		default:
			r.injectFault(node)
		}
	})
}

// cutRandomLinks cuts each direction of each link with probability 1/3.
func (r *faultRun) cutRandomLinks() {
	isCut := map[[2]*testNode]bool{}
	for _, from := range r.nodes {
		for _, to := range r.nodes {
			isCut[[2]*testNode{from, to}] = r.random.IntN(3) == 0
		}
	}
	r.isDeliverable = func(from, to *testNode, _ protocol.Message) bool { return !isCut[[2]*testNode{from, to}] }
}

func runFaultSchedules(t *testing.T, injectFault func(*faultRun, *testNode)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startVersionedCluster(t, selectClusterVersion(seed), 3+2*int(seed%2), Config{SnapshotInterval: 8 << (seed % 7), SnapshotChunkBytes: 2048, LeaseTimeout: time.Hour})
			run := faultRun{testCluster: c, lease: c.grantLease(), acknowledged: map[uint64]uint64{}, oldDisks: map[*testNode]*vfs.MemFS{}}
			c.random, c.lossRate, c.delayRate = rand.New(rand.NewPCG(seed, 0)), 0.02, 0.3*float64(seed%3)
			c.addNode()
			for range 60 {
				run.sendBatches(time.Duration(c.random.IntN(500)) * time.Millisecond)
				injectFault(&run, c.nodes[c.random.IntN(len(c.nodes))])
			}
			run.healFaults()
			c.lossRate = 0
			c.waitUntilConverged()
			run.sendBatches(2 * time.Second)
			run.verifyFeeds()
		})
	}
}

func (r *faultRun) sendBatches(duration time.Duration) {
	for end := r.now + duration; r.now < end; r.runFor(5 * roundDuration) {
		for _, node := range r.listRunningNodes() {
			if node.leader != nil {
				r.nextNumber++
				batch := buildBatch(r.lease, r.nextNumber, node.state.head)
				batch.BatchWatermark = r.nextNumber
				node.Step(clientAddress, batch)
			}
		}
		for _, reply := range takeReplies[*protocol.VerdictBatch](r.testCluster) {
			if verdict := reply.Verdicts.Get(0); verdict.Code == protocol.VerdictCommitted {
				require.Zero(r.t, r.acknowledged[verdict.Position], "position %d was assigned twice", verdict.Position)
				r.acknowledged[verdict.Position] = reply.Number
			}
		}
	}
}

func (r *faultRun) injectFault(node *testNode) {
	switch r.random.IntN(13) {
	case 0:
		node.cutPower()
	case 1:
		node.isolated = true
	case 2:
		node.diskStalled = true
	case 3:
		r.oldDisks[node] = node.copyDisk()
	case 4, 5:
		r.rollBackDisk(node)
	case 6:
		for _, node := range r.nodes {
			r.startNode(node, node.copyDisk())
		}
	case 7, 8:
		r.changeRoles(node)
	default:
		r.healFaults()
	}
}

// changeRoles registers node with or without the sequencer role, which changes the desired voters.
func (r *faultRun) changeRoles(node *testNode) {
	info := buildNodeInfo(node.id)
	if r.random.IntN(2) == 0 {
		info.Roles = protocol.RoleStorage
	}
	for _, receiver := range r.listRunningNodes() {
		receiver.Step(protocol.Address{Node: node.id}, &protocol.Register{Info: info, Nonce: r.random.Uint64(), MapVersion: receiver.roster.Version})
	}
}

func (r *faultRun) rollBackDisk(node *testNode) {
	if previous := r.rolledBack; previous != nil && (previous.Sequencer == nil || previous.member == nil || previous.recovery != nil) {
		return
	}
	disk := r.oldDisks[node]
	if disk == nil {
		disk = vfs.NewCrashableMem()
	}
	delete(r.oldDisks, node)
	r.rolledBack = node
	r.startNode(node, disk)
}

func (r *faultRun) healFaults() {
	r.isDeliverable = nil
	for _, node := range r.nodes {
		node.isolated, node.diskStalled, node.suspended = false, false, false
		if node.Sequencer == nil {
			r.startNode(node, node.fs)
		}
	}
}

func (r *faultRun) verifyFeeds() {
	r.waitUntilConverged()
	require.NotEmpty(r.t, r.acknowledged)
	leader, _ := r.waitForLeader()
	for _, node := range r.nodes {
		if findMemberID(leader.roster.Voters, node.id) == 0 {
			continue
		}
		commits := callNode[*protocol.FeedFrame](r.testCluster, node, buildFeedRequest(0)).Partitions[0].Commits.Decode()
		for position, sequence := range r.acknowledged {
			if position > uint64(len(commits)) || commits[position-1].Attempt.Sequence != sequence {
				r.t.Fatalf("%s lacks sequence %d at position %d", node.id, sequence, position)
			}
		}
	}
}
