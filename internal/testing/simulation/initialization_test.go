package simulation

import (
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// runWithoutInitializer runs script on nodes that no call of Initialize can bootstrap.
func runWithoutInitializer(t *testing.T, nodeCount int, script func(s scenario)) {
	runBootstrapScenario(t, repeatRoles(allRoles, nodeCount), func(s scenario) {
		s.hasStoppedInitializing = true
		for _, n := range s.nodes {
			s.killProcess(n)
			s.startProcess(n)
		}
		script(s)
	})
}

// claimFirstVoter acts as an initializer of the cluster clusterID that crashes once voters[0] has stored the map.
func (s scenario) claimFirstVoter(clusterID uint64, voters ...*node) {
	var infos []protocol.NodeInfo
	for _, voter := range voters {
		infos = append(infos, voter.info)
	}
	initialMap, err := placement.NewInitialMap(clusterID, protocol.Hasher{PartitionCount: uint16(s.settings.partitionCount)}, infos)
	s.NoError(err)
	replies := interceptMessages(s, func(to protocol.NodeID, _ *protocol.BootstrapReply) bool { return to == auditorAddress.Node })
	first := protocol.Address{Node: voters[0].info.ID, Actor: protocol.ActorSequencer}
	s.deliverMessage(envelope{auditorAddress, first, &protocol.ClusterQuery{}})
	s.deliverMessage(envelope{auditorAddress, first, &protocol.Bootstrap{Map: initialMap, Nonce: (*replies)[0].message.(*protocol.BootstrapReply).Nonce}})
	s.network.intercept = nil
	s.advanceTime(100 * time.Millisecond)
}

func (s scenario) restartOnEmptyDisk(n *node) {
	s.replaceDisk(n, disk.New(s.random))
	s.startProcess(n)
}

func TestClusterFormsAfterItsFirstVoterLosesItsDisk(t *testing.T) {
	runWithoutInitializer(t, 3, func(s scenario) {
		reconnect := s.isolateNodes(s.nodes[2])
		s.claimFirstVoter(1, s.nodes...)
		s.restartOnEmptyDisk(s.nodes[0])
		reconnect()
		s.waitUntilConverged()
	})
}

func TestAbandonedClusterFormsAfterTheCompetingOneLosesItsOnlyDisk(t *testing.T) {
	runWithoutInitializer(t, 4, func(s scenario) {
		yielding, remaining, competing := s.nodes[0], s.nodes[1], s.nodes[2]
		reconnect := s.isolateNodes(competing)
		s.claimFirstVoter(1, yielding, remaining, competing)
		s.claimFirstVoter(2, competing, remaining, s.nodes[3])
		reconnect()
		reconnect = s.cutLinks(func(from, to *node) bool { return from == competing && to != yielding })
		s.waitForCounter("sequencer_bootstrap_abandoned", 1)
		s.restartOnEmptyDisk(competing)
		reconnect()
		s.waitUntilConverged()
	})
}

// startInitialization returns the errors of the call, of which there is one once it has ended.
func (s scenario) startInitialization(n *node, nodeCount int) *[]error {
	results := new([]error)
	n.process.environments[protocol.ActorMembership].postStep(func() {
		n.process.agent.Initialize(s.settings.partitionCount, nodeCount, func(_ uint64, err error) { *results = append(*results, err) })
	})
	return results
}

func (s scenario) waitForInitialization(results *[]error) error {
	s.waitForCondition("the initialization has ended", func() bool { return len(*results) > 0 })
	return (*results)[0]
}

func TestMinorityOfTheSeedsCreatesNoCluster(t *testing.T) {
	runWithoutInitializer(t, 3, func(s scenario) {
		reconnect := s.isolateNodes(s.nodes[2])
		minority, majority := s.startInitialization(s.nodes[2], 1), s.startInitialization(s.nodes[0], 1)
		s.ErrorContains(s.waitForInitialization(minority), "no majority of the 3 seeds")
		s.NoError(s.waitForInitialization(majority))
		reconnect()
		s.waitUntilConverged()
	})
}

func TestInitializationsWithoutACommonVoterCreateOneCluster(t *testing.T) {
	runWithoutInitializer(t, 11, func(s scenario) {
		withheld := interceptMessages(s, func(protocol.NodeID, *protocol.Bootstrap) bool { return true })
		// These have the lowest IDs, and are the voters of the second call.
		reconnect := s.isolateNodes(append(s.nodes[:4:4], s.nodes[10])...)
		first := s.startInitialization(s.nodes[6], 3)
		s.waitForCondition("the first call has chosen its map", func() bool { return len(*withheld) > 0 })
		reconnect()
		s.ErrorContains(s.waitForInitialization(s.startInitialization(s.nodes[0], 3)), "node n6 is creating a cluster")
		s.network.intercept = nil
		s.NoError(s.waitForInitialization(first))
		s.waitUntilConverged()
	})
}
