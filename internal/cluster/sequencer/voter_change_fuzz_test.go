package sequencer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var voterChangeSeedCount = flag.Uint64("sequencer.voter-change-seeds", 25, "number of random fault schedules during a change of the voters")

// voterChangeRegressionSeeds have failed on earlier code. TestReportOfARemovedVoterDoesNotStayTheFloor has their cause.
var voterChangeRegressionSeeds = []uint64{1016687, 2016927, 3000672}

type voterChangeScenario struct {
	voterCount  int
	startChange func(c *testCluster, voter *testNode)
	// proposalCounts holds the choices for the number of proposed voter changes before the first fault.
	proposalCounts []int
}

var voterChangeScenarios = []voterChangeScenario{
	{1, addTwoSequencers, []int{4, 4, 4, 3, 2}},
	{3, addTwoSequencers, []int{2, 2, 4, 4, 3}},
	{3, startReplacement, []int{2, 2, 3, 3, 1}},
	{5, startReplacement, []int{2, 2, 3, 3, 1}},
	{5, (*testCluster).drainVoter, []int{1, 1, 1, 2, 2}},
}

var downVoterScenarios = []voterChangeScenario{
	{3, markVotersDown(1, 1), []int{2, 2, 3, 3, 1}},
	{5, markVotersDown(2, 0), []int{1, 1, 2, 2}},
	{5, markVotersDown(2, 1), []int{2, 2, 3, 3, 1}},
}

// markVotersDown suspends no node, so a marked one takes part in the run like one whose heartbeats were lost.
func markVotersDown(downCount, spareCount int) func(*testCluster, *testNode) {
	return func(c *testCluster, _ *testNode) {
		leader, followers := c.waitForLeader()
		var change protocol.MapChange
		for _, index := range c.random.Perm(len(followers))[:downCount] {
			change.Nodes = append(change.Nodes, protocol.NodeChange{Kind: protocol.NodeDown, Node: followers[index].id})
		}
		for range spareCount {
			change.Registrations = append(change.Registrations, protocol.Register{Info: buildNodeInfo(c.addNode().id), Nonce: 1})
		}
		leader.leader.proposeMapChange(change)
	}
}

func addTwoSequencers(c *testCluster, _ *testNode) {
	leader, _ := c.waitForLeader()
	for range 2 {
		node := c.addNode()
		leader.Step(protocol.Address{Node: node.id}, &protocol.Register{Info: buildNodeInfo(node.id), Nonce: 1, MapVersion: leader.roster.Version})
	}
}

func startReplacement(c *testCluster, voter *testNode) { c.replaceVoter(voter) }

type linkFault int

const (
	linkIntact linkFault = iota
	linkDropsAll
	linkDropsAppends
)

// voterChangeRun injects faults during a change of the voters, and then replaces one disk with an old or empty one.
type voterChangeRun struct {
	*testCluster
	lease       protocol.LeaseID
	batchNumber uint64
	// committedHead is the highest head that any node has applied.
	committedHead uint64
	// clusterMaps holds applied maps, in the order of their versions.
	clusterMaps []*protocol.ClusterMap
	oldDisks    map[*testNode][]*vfs.MemFS
	linkFaults  map[[2]*testNode]linkFault
}

func TestRandomFaultsDuringAVoterChangeLoseNoCommit(t *testing.T) {
	runVoterChangeSeeds(t, voterChangeScenarios, voterChangeRegressionSeeds...)
}

func TestRandomFaultsWhileVotesLeaveDownNodesLoseNoCommit(t *testing.T) {
	runVoterChangeSeeds(t, downVoterScenarios)
}

func runVoterChangeSeeds(t *testing.T, scenarios []voterChangeScenario, seeds ...uint64) {
	seeds = slices.Clone(seeds)
	for seed := range *voterChangeSeedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run := startVoterChangeRun(t, scenarios[seed%uint64(len(scenarios))], seed)
			run.commitDuringFaults()
			run.loseOneDisk()
			for range 1 + run.random.IntN(2) {
				run.sendRecentMaps()
				run.runRounds(500+run.random.IntN(600), false)
				run.replaceFaults()
				run.stopAndStartNodes()
			}
			run.healFaults()
			run.runRounds(400, false)
			leader, _ := run.waitForLeader()
			require.GreaterOrEqual(t, leader.state.head, run.committedHead, "the leader lacks a committed event")
			require.GreaterOrEqual(t, leader.state.clusterMap.Version, leader.roster.Version, "the leader lacks a committed map")
		})
	}
}

func startVoterChangeRun(t *testing.T, scenario voterChangeScenario, seed uint64) *voterChangeRun {
	c := startVersionedCluster(t, selectClusterVersion(seed), scenario.voterCount, Config{})
	c.random = rand.New(rand.NewPCG(seed, 5))
	c.commitEvents(1)
	r := &voterChangeRun{
		testCluster: c, lease: c.grantLease(), committedHead: 1,
		oldDisks: map[*testNode][]*vfs.MemFS{}, linkFaults: map[[2]*testNode]linkFault{},
	}
	leader, _ := c.waitForLeader()
	scenario.startChange(c, r.drawNode())
	r.copyDisks()
	r.waitForProposals(scenario.proposalCounts[c.random.IntN(len(scenario.proposalCounts))])
	r.copyDisks()
	r.clusterMaps = append(r.clusterMaps, leader.state.clusterMap)
	c.delayRate = c.random.Float64() * 0.5 * float64(c.random.IntN(2))
	c.isDeliverable = func(from, to *testNode, message protocol.Message) bool {
		fault := r.linkFaults[[2]*testNode{from, to}]
		return fault == linkIntact || fault == linkDropsAppends && !hasRaftType(message, raftpb.MsgApp)
	}
	return r
}

func (r *voterChangeRun) drawNode() *testNode { return r.nodes[r.random.IntN(len(r.nodes))] }

func (r *voterChangeRun) drawLinkFault() linkFault { return linkDropsAll + linkFault(r.random.IntN(2)) }

func (r *voterChangeRun) getNewestMap() *protocol.ClusterMap {
	return r.clusterMaps[len(r.clusterMaps)-1]
}

func (r *voterChangeRun) copyDisks() {
	for _, node := range r.nodes {
		r.oldDisks[node] = append(r.oldDisks[node], node.copyDisk())
	}
}

func (r *voterChangeRun) waitForProposals(proposalCount int) {
	isProposed := map[uint64]bool{}
	r.waitUntil(fmt.Sprintf("%d voter changes are proposed", proposalCount), func() bool {
		for _, node := range r.nodes {
			if node.leader != nil && node.leader.voters.pendingIndex != 0 {
				isProposed[node.leader.voters.pendingIndex] = true
			}
		}
		return len(isProposed) >= proposalCount
	})
}

func (r *voterChangeRun) commitDuringFaults() {
	for phase := range 1 + r.random.IntN(3)*r.random.IntN(2) {
		r.replaceFaults()
		if phase == 0 && r.random.IntN(2) == 0 {
			// The voter change and the next batches then share an acknowledgment.
			r.setDisksStalled(true)
			r.runRounds(4, true)
			r.setDisksStalled(false)
		}
		roundCounts := []int{2, 5, 15, 60, 400}
		r.runRounds(roundCounts[r.random.IntN(len(roundCounts))]+r.random.IntN(4), true)
		if r.random.IntN(3) == 0 {
			r.sendRecentMaps()
			r.stopAndStartNodes()
			r.copyDisks()
		}
	}
}

func (r *voterChangeRun) setDisksStalled(isStalled bool) {
	for _, node := range r.nodes {
		node.diskStalled = isStalled
	}
}

func (r *voterChangeRun) runRounds(roundCount int, sendsBatches bool) {
	for round := range roundCount {
		for _, node := range r.listRunningNodes() {
			if node.leader != nil && sendsBatches && (round < 2 || r.random.IntN(12) == 0) {
				r.batchNumber++
				batch := buildBatch(r.lease, r.batchNumber, node.state.head)
				batch.MapVersion = node.state.clusterMap.Version
				node.Step(clientAddress, batch)
			}
		}
		r.runRound()
		r.replies = nil
		for _, node := range r.listRunningNodes() {
			r.committedHead = max(r.committedHead, node.state.head)
			if clusterMap := node.state.clusterMap; clusterMap != nil && clusterMap.Version > r.getNewestMap().Version {
				r.clusterMaps = append(r.clusterMaps, clusterMap)
			}
		}
	}
}

// replaceFaults draws new link faults and disk stalls.
func (r *voterChangeRun) replaceFaults() {
	clear(r.linkFaults)
	switch r.random.IntN(5) {
	case 0:
	case 1:
		for _, from := range r.nodes {
			for _, to := range r.nodes {
				if r.random.IntN(4) == 0 {
					r.linkFaults[[2]*testNode{from, to}] = r.drawLinkFault()
				}
			}
		}
	default:
		fault, isInGroup := r.drawLinkFault(), r.drawNodeGroup()
		for _, from := range r.nodes {
			for _, to := range r.nodes {
				if isInGroup[from] != isInGroup[to] {
					r.linkFaults[[2]*testNode{from, to}] = fault
				}
			}
		}
	}
	for _, node := range r.nodes {
		node.diskStalled = r.random.IntN(12) == 0
	}
}

// drawNodeGroup returns half of the nodes, or a smallest majority that includes a leader.
func (r *voterChangeRun) drawNodeGroup() (isInGroup map[*testNode]bool) {
	isInGroup = map[*testNode]bool{}
	for _, index := range r.random.Perm(len(r.nodes))[:len(r.nodes)/2] {
		isInGroup[r.nodes[index]] = true
	}
	if r.random.IntN(2) != 0 {
		return isInGroup
	}
	for _, leader := range r.listRunningNodes() {
		if leader.leader == nil {
			continue
		}
		isInGroup = map[*testNode]bool{leader: true}
		for _, index := range r.random.Perm(len(r.nodes)) {
			if node := r.nodes[index]; len(isInGroup) <= leader.state.countVoters()/2 && slices.Contains(leader.listOtherVoters(), node.id) {
				isInGroup[node] = true
			}
		}
	}
	return isInGroup
}

// sendRecentMaps sends the newest map, or with probability 1/4 the previous one, to none, some or all of the nodes.
func (r *voterChangeRun) sendRecentMaps() {
	threshold := r.random.IntN(4)
	for _, node := range r.listRunningNodes() {
		if r.random.IntN(2) < threshold {
			index := max(0, len(r.clusterMaps)-1-r.random.IntN(4)/3)
			node.Step(clientAddress, &protocol.View{Map: r.clusterMaps[index]})
		}
	}
}

func (r *voterChangeRun) stopAndStartNodes() {
	for _, node := range r.nodes {
		if node.Sequencer != nil && r.random.IntN(14) == 0 {
			node.cutPower()
		}
		if node.Sequencer == nil && r.random.IntN(2) == 0 {
			r.startNode(node, node.fs)
		}
	}
}

// loseOneDisk prefers a node that has every commit. With fewer than three voters, the fault model allows no loss.
func (r *voterChangeRun) loseOneDisk() {
	target := r.drawNode()
	for range 3 {
		if target.Sequencer != nil && (target.state.head < r.committedHead || target.roster.Version < r.getNewestMap().Version) {
			target = r.drawNode()
		}
	}
	r.replaceFaults()
	if r.random.IntN(3) > 0 {
		r.disconnectCurrentNodesExcept(target)
	}
	if newest := (state{clusterMap: r.getNewestMap()}); newest.countVoters() < 3 {
		return
	}
	disks := append([]*vfs.MemFS{vfs.NewCrashableMem()}, r.oldDisks[target]...)
	if len(r.initialMap.Voters) == 1 {
		// A disk from the time of the only voter names no other.
		for _, node := range r.nodes {
			r.config.Seeds = append(r.config.Seeds, node.id)
		}
	}
	r.startNode(target, disks[r.random.IntN(len(disks))])
}

// disconnectCurrentNodesExcept stops or isolates the other nodes that have applied every commit, and ends all other link faults and stalls.
func (r *voterChangeRun) disconnectCurrentNodesExcept(excluded *testNode) {
	clear(r.linkFaults)
	for _, node := range r.listRunningNodes() {
		node.diskStalled = false
		switch {
		case node == excluded || node.state.head != r.committedHead || node.state.applied.Index < r.getNewestMap().Version:
		case r.random.IntN(2) == 0:
			node.cutPower()
		default:
			for _, peer := range r.nodes {
				r.linkFaults[[2]*testNode{node, peer}], r.linkFaults[[2]*testNode{peer, node}] = linkDropsAll, linkDropsAll
			}
		}
	}
}

func (r *voterChangeRun) healFaults() {
	clear(r.linkFaults)
	r.delayRate = 0
	r.setDisksStalled(false)
	for _, node := range r.nodes {
		if node.Sequencer == nil {
			r.startNode(node, node.fs)
		}
	}
}
