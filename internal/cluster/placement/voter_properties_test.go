package placement

import (
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var voterSeedCount = flag.Uint64("placement.voter-seeds", 400, "number of random clusters in the property test of the voters")

// voterRun follows ChooseVoters through growth and outages, one change at a time like the leader.
type voterRun struct {
	*protocol.ClusterMap
	t *testing.T
	// trace describes the seed and its steps.
	trace []string
}

func TestVotersOfRandomClustersSurviveWhatAnyChoiceWould(t *testing.T) {
	for seed := range *voterSeedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		infos := drawNodeInfos(random)
		initialCount := 1 + random.IntN(len(infos))
		m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: 1}, infos[:initialCount], infos[random.IntN(initialCount)].ID)
		require.NoError(t, err)
		run, pending := &voterRun{ClusterMap: m, t: t, trace: []string{fmt.Sprint("seed ", seed)}}, infos[initialCount:]
		require.Zero(t, run.convergeVoters(), "changes after init: %v", run)
		run.checkVoters()
		for range 20 {
			if len(pending) > 0 && random.IntN(2) == 0 {
				run.trace = append(run.trace, fmt.Sprint("add ", pending[0].ID))
				putNode(m, protocol.Node{NodeInfo: pending[0]})
				pending = pending[1:]
			} else {
				run.changeLiveness(random)
			}
			if run.hasMajority(run.listVoterNodes(), isRunning) {
				run.convergeVoters()
				run.checkVoters()
			}
		}
	}
}

// drawNodeInfos returns up to 10 nodes in zones and machines of uneven sizes, in an order unrelated to their IDs.
func drawNodeInfos(random *rand.Rand) (infos []protocol.NodeInfo) {
	zoneCount, machinesPerZone := 1+random.IntN(5), 1+random.IntN(6)
	for _, index := range random.Perm(3 + random.IntN(8)) {
		zone := min(random.IntN(zoneCount), random.IntN(zoneCount+2))
		infos = append(infos, protocol.NodeInfo{ID: getNodeID(index), Zone: fmt.Sprint(zone), Machine: fmt.Sprint(zone, "-", random.IntN(machinesPerZone)), Roles: allRoles})
	}
	return infos
}

func isRunning(node *protocol.Node) bool { return !node.Down }

func getZone(node *protocol.Node) string { return node.Zone }

func getMachine(node *protocol.Node) string { return node.Machine }

func (r *voterRun) String() string {
	description := fmt.Sprintf("%q, voters %v", r.trace, r.Voters)
	for _, node := range r.Nodes {
		description += fmt.Sprintf("\n%s on %s: down %t, dead %t", node.ID, node.Machine, node.Down, node.Dead)
	}
	return description
}

// changeLiveness makes a node, a machine, a zone or all nodes up, down or dead.
func (r *voterRun) changeLiveness(random *rand.Rand) {
	getDomain := []func(*protocol.Node) string{func(node *protocol.Node) string { return string(node.ID) }, getMachine, getZone}[random.IntN(3)]
	domain, isDown, isDead := getDomain(&r.Nodes[random.IntN(len(r.Nodes))]), random.IntN(2) == 0, random.IntN(2) == 0
	startsAll := !isDown && random.IntN(2) == 0
	r.trace = append(r.trace, fmt.Sprintf("%s: down %t, dead %t, start all %t", domain, isDown, isDown && isDead, startsAll))
	for index := range r.Nodes {
		if node := &r.Nodes[index]; startsAll || getDomain(node) == domain {
			node.Down, node.Dead = isDown, isDown && (isDead || node.Dead)
		}
	}
}

func (r *voterRun) listVoterNodes() (nodes []protocol.NodeID) {
	for _, voter := range r.Voters {
		if !voter.Learner {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

func (r *voterRun) countNodes(nodes []protocol.NodeID, isCounted func(*protocol.Node) bool) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(id protocol.NodeID) bool { return !isCounted(r.FindNode(id)) }))
}

func (r *voterRun) hasMajority(voters []protocol.NodeID, isCounted func(*protocol.Node) bool) bool {
	return r.countNodes(voters, isCounted) > len(voters)/2
}

func (r *voterRun) convergeVoters() (changeCount int) {
	for ; r.changeOneVoter(); changeCount++ {
		require.Less(r.t, changeCount, 3*largeVoterCount, "the choice does not converge: %v", r)
	}
	return changeCount
}

func (r *voterRun) changeOneVoter() (hasChanged bool) {
	desired, voters := ChooseVoters(r.ClusterMap), r.listVoterNodes()
	for index, voter := range r.Voters {
		remaining := slices.DeleteFunc(slices.Clone(voters), func(id protocol.NodeID) bool { return id == voter.Node })
		isDesired := slices.Contains(desired, voter.Node)
		if !isDesired && (voter.Learner || len(voters) > len(desired) && r.hasMajority(remaining, isRunning)) {
			r.Voters = slices.Delete(r.Voters, index, index+1)
			return true
		}
		if isDesired && voter.Learner && isRunning(r.FindNode(voter.Node)) {
			r.Voters[index].Learner = false
			return true
		}
	}
	for _, id := range desired {
		if getMembership(r.ClusterMap, id) == membershipNone {
			r.Voters = append(r.Voters, protocol.Voter{Node: id, Learner: true})
			return true
		}
	}
	return false
}

// survivesEachLoss reports whether voters keep a majority without any one domain.
func (r *voterRun) survivesEachLoss(voters []protocol.NodeID, getDomain func(*protocol.Node) string) bool {
	return !slices.ContainsFunc(voters, func(lost protocol.NodeID) bool {
		return !r.hasMajority(voters, func(node *protocol.Node) bool { return !node.Down && getDomain(node) != getDomain(r.FindNode(lost)) })
	})
}

// hasRunningChoice reports whether any set of voterCount running nodes satisfies isSufficient.
func (r *voterRun) hasRunningChoice(voterCount int, isSufficient func([]protocol.NodeID) bool) bool {
	running := listNodeIDs(r.ClusterMap, isHealthy)
	for mask := range uint(1) << len(running) {
		if bits.OnesCount(mask) != voterCount {
			continue
		}
		var voters []protocol.NodeID
		for index, id := range running {
			if mask&(1<<index) != 0 {
				voters = append(voters, id)
			}
		}
		if isSufficient(voters) {
			return true
		}
	}
	return false
}

func (r *voterRun) checkVoters() {
	voters := r.listVoterNodes()
	require.Equal(r.t, ChooseVoters(r.ClusterMap), slices.Sorted(slices.Values(voters)), "%v", r)
	if len(listNodeIDs(r.ClusterMap, isHealthy)) >= smallVoterCount {
		require.Greater(r.t, r.countNodes(voters, isRunning)-1, len(voters)/2, "a restart would stop the cluster: %v", r)
	}
	if r.countNodes(voters, func(node *protocol.Node) bool { return node.Down && !node.Dead }) > 0 {
		// That voter keeps its vote until it is dead.
		return
	}
	survivesEachZoneLoss := func(voters []protocol.NodeID) bool { return r.survivesEachLoss(voters, getZone) }
	survivesEachMachineLoss := func(voters []protocol.NodeID) bool { return r.survivesEachLoss(voters, getMachine) }
	for domain, survives := range map[string]func([]protocol.NodeID) bool{"zone": survivesEachZoneLoss, "machine": survivesEachMachineLoss} {
		isPossible := r.hasRunningChoice(smallVoterCount, survives) || r.hasRunningChoice(largeVoterCount, survives)
		require.Equal(r.t, isPossible, survives(voters), "survival of each %s's loss: %v", domain, r)
	}
	if r.hasRunningChoice(largeVoterCount, func(large []protocol.NodeID) bool {
		machineCount, _ := countDomains(r.ClusterMap, large)
		return machineCount == largeVoterCount && (survivesEachZoneLoss(large) || !survivesEachZoneLoss(voters))
	}) {
		require.Len(r.t, voters, largeVoterCount, "%v", r)
	}
}
