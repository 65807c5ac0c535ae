package health

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The voters are a, b and c. The partitions are on a, b, c and on b, c, d.
func TestStatusNamesEachSinglePointOfFailureAndItsAction(t *testing.T) {
	for name, test := range map[string]struct {
		// zones and machines have a character per node.
		zones, machines string
		down            protocol.NodeID
		health          dcb.Health
		expected        []string
	}{
		"four machines without zones": {"    ", "1234", "", dcb.HealthHealthy, nil},
		"three zones":                 {"xyzx", "1234", "", dcb.HealthHealthy, nil},
		"one machine": {"    ", "1111", "", dcb.HealthHealthy, []string{
			`The loss of machine "1" would stop the sequencer and 2 of the partitions. Add nodes with the roles [sequencer storage], until 3 machines have them.`,
		}},
		"two zones": {"xxyy", "1234", "", dcb.HealthHealthy, []string{
			`The loss of zone "x" would stop the sequencer and 1 of the partitions. Add nodes with the roles [sequencer storage], until 3 zones have them.`,
			`The loss of zone "y" would stop 1 of the partitions. Add nodes with the roles [storage], until 3 zones have them.`,
		}},
		"some nodes without a zone": {"   x", "1234", "", dcb.HealthHealthy, []string{"The loss of the nodes without a zone would stop"}},
		"a third zone that is unused": {"xxyz", "1234", "", dcb.HealthDegraded, []string{
			`The loss of zone "x" would stop the sequencer and 1 of the partitions. Keep all nodes running`,
		}},
		"a third zone that is down": {"xxyz", "1234", "d", dcb.HealthDegraded, []string{
			`zone "x" would stop the sequencer and 2 of the partitions. Start`, `zone "y" would stop 1 of the partitions. Start`,
			`machine "2" in zone "x" would stop 1 of the partitions. Start`, `machine "3" in zone "y" would stop 1 of the partitions. Start`,
		}},
	} {
		t.Run(name, func(t *testing.T) {
			view, reports := buildHealthyCluster()
			for index := range view.Map.Nodes {
				node := &view.Map.Nodes[index]
				node.Zone, node.Machine, node.Down = strings.TrimSpace(test.zones[index:index+1]), test.machines[index:index+1], node.ID == test.down
			}
			delete(reports, test.down)
			status := BuildStatus("a", view, reports)
			require.Equal(t, test.health, status.Health)
			require.Equal(t, test.health == dcb.HealthHealthy, status.Redundant)
			require.Equal(t, test.health == dcb.HealthDegraded && test.down == "", strings.Contains(fmt.Sprint(status.Problems), `tolerate the loss of zone "x"`))
			require.Len(t, status.SinglePointsOfFailure, len(test.expected))
			for index, point := range status.SinglePointsOfFailure {
				require.Contains(t, point.Description+" "+point.Action, test.expected[index])
			}
		})
	}
}

func TestSinglePointsOfRandomClustersAreTheDomainsWhoseLossEndsAMajority(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		clusterMap, reports := &protocol.ClusterMap{}, reportTable{}
		var domains []failureDomain
		for index := range 1 + random.IntN(9) {
			info := protocol.NodeInfo{ID: protocol.NodeID(fmt.Sprint(index)), Zone: fmt.Sprint(random.IntN(4)), Machine: fmt.Sprint(random.IntN(2))}
			clusterMap.Nodes = append(clusterMap.Nodes, protocol.Node{NodeInfo: info})
			domains = append(domains, failureDomain{zone: info.Zone}, failureDomain{info.Zone, info.Machine})
			if random.IntN(6) > 0 {
				reports[info.ID] = &protocol.HealthReport{}
			}
		}
		drawGroup := func(maxSize int) (group []protocol.NodeID) {
			for _, index := range random.Perm(len(clusterMap.Nodes))[:min(len(clusterMap.Nodes), maxSize)] {
				group = append(group, clusterMap.Nodes[index].ID)
			}
			return group
		}
		voters := drawGroup(1 + random.IntN(6))
		for _, id := range voters {
			clusterMap.Voters = append(clusterMap.Voters, protocol.Voter{Node: id})
		}
		clusterMap.Partitions = []protocol.Partition{{Replicas: drawGroup(3)}, {Replicas: drawGroup(3)}}

		expected := map[failureDomain]singlePoint{}
		for _, lost := range domains {
			isStopped := func(group []protocol.NodeID) bool {
				running := slices.DeleteFunc(slices.Clone(group), func(id protocol.NodeID) bool { return reports[id] == nil })
				return 2*len(running) > len(group) && len(group) >= 2*len(slices.DeleteFunc(running, func(id protocol.NodeID) bool {
					node := clusterMap.FindNode(id)
					return node.Zone == lost.zone && (lost.machine == "" || node.Machine == lost.machine)
				}))
			}
			stopped := slices.DeleteFunc(slices.Clone(clusterMap.Partitions), func(partition protocol.Partition) bool { return !isStopped(partition.Replicas) })
			if point := (singlePoint{stopsSequencer: isStopped(voters), partitionCount: len(stopped)}); point != (singlePoint{}) {
				expected[lost] = point
			}
		}
		listed, _ := listSinglePoints(clusterMap, reports)
		actual := map[failureDomain]singlePoint{}
		for _, point := range listed {
			actual[failureDomain{point.Zone, point.Machine}] = singlePoint{stopsSequencer: point.StopsSequencer, partitionCount: point.PartitionCount}
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}
