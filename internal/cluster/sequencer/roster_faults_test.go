package sequencer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Many changes of the voters lie between the copy of a disk and its return, and restarts leave some nodes down.
func TestRandomRosterChangesAndOldDisksLoseNoCommit(t *testing.T) {
	const nodeCount = 7
	for seed := range *seedCount / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startVersionedCluster(t, selectClusterVersion(seed), 1+2*int(seed%3), Config{SnapshotInterval: 8 << (seed % 7), LeaseTimeout: time.Hour})
			run := &rosterRun{faultRun: faultRun{testCluster: c, lease: c.grantLease(), acknowledged: map[uint64]uint64{}, oldDisks: map[*testNode]*vfs.MemFS{}}}
			for len(c.nodes) < nodeCount {
				c.addNode()
			}
			for _, node := range c.nodes {
				c.config.Seeds, run.oldDisks[node] = append(c.config.Seeds, node.id), node.copyDisk()
			}
			c.registerNodes()
			c.waitUntil("the cluster survives the loss of a disk", func() bool { return len(c.getLeaderMap().Voters) == 5 && c.nodes[0].state.countVoters() == 5 })
			c.waitUntilConverged()
			c.random, c.delayRate = rand.New(rand.NewPCG(seed, 0)), 0.3*float64(seed%2)
			for range 80 {
				run.sendCurrentBatches(time.Duration(c.random.IntN(700)) * time.Millisecond)
				run.sendViews()
				run.injectRosterFault(c.nodes[c.random.IntN(nodeCount)])
			}
			run.healFaults()
			c.waitForLeader()
			run.sendCurrentBatches(2 * time.Second)
			run.sendViews()
			run.verifyFeeds()
		})
	}
}

type rosterRun struct {
	faultRun
	// repairing is the latest node to lose its disk, until it is ready.
	repairing *testNode
}

// sendCurrentBatches is sendBatches with each leader's version of the map, since registrations void the earlier ones.
func (r *rosterRun) sendCurrentBatches(duration time.Duration) {
	for end := r.now + duration; r.now < end; r.runFor(20 * roundDuration) {
		for _, node := range r.listRunningNodes() {
			if node.leader != nil {
				r.nextNumber++
				batch := buildBatch(r.lease, r.nextNumber, node.state.head)
				batch.BatchWatermark, batch.MapVersion = r.nextNumber, node.leader.clusterMap.Version
				node.Step(clientAddress, batch)
			}
		}
		r.sendBatches(roundDuration)
	}
}

// sendViews gives the map of a leader that can commit to the nodes that reach it.
func (r *rosterRun) sendViews() {
	for _, leader := range r.listRunningNodes() {
		if leader.leader == nil || leader.isolated || !leader.leader.hasCaughtUpMajority(leader.leader.listVoters()) {
			continue
		}
		for _, node := range r.listRunningNodes() {
			if node.isolated {
				continue
			}
			node.Step(clientAddress, &protocol.View{Map: leader.state.clusterMap})
			if node == r.repairing && node.Status().Ready && len(node.Status().Warnings) == 0 {
				r.repairing = nil
			}
		}
	}
}

func (r *rosterRun) injectRosterFault(node *testNode) {
	switch r.random.IntN(12) {
	case 0:
		node.cutPower()
	case 1:
		node.isolated = true
	case 2:
		r.oldDisks[node] = node.copyDisk()
	case 3, 4:
		r.restartSomeNodes(node)
	case 5, 6, 7, 8:
		r.changeRoles(node)
	default:
		r.healFaults()
	}
}

// restartSomeNodes follows a power loss of all. If the fault model allows it, node has an old or empty disk.
func (r *rosterRun) restartSomeNodes(node *testNode) {
	for _, stopped := range r.nodes {
		stopped.cutPower()
	}
	if r.repairing == nil {
		r.repairing, node.fs = node, vfs.NewCrashableMem()
		if r.random.IntN(2) == 0 {
			node.fs = r.oldDisks[node].CrashClone(vfs.CrashCloneCfg{})
		}
	}
	for _, started := range r.nodes {
		if started == node || r.random.IntN(3) > 0 {
			r.startNode(started, started.fs)
		}
	}
	r.sendCurrentBatches(2 * time.Second)
}
