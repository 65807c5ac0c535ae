package membership

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// traffic counts the messages of one phase, in both directions.
type traffic struct {
	leaderMessageCount int
	leaderByteCount    int
	leaderPeerCount    int
	// maxAgentMessageCount is that of the busiest agent.
	maxAgentMessageCount int
	mapVersionCount      int
	duration             time.Duration
}

func (c *testCluster) measureTraffic(phase string, run func()) traffic {
	var result traffic
	var buffer []byte
	peers, agentCounts := map[protocol.NodeID]bool{}, map[protocol.NodeID]int{}
	c.onDelivery = func(p *packet) {
		for _, ends := range [][2]protocol.Address{{p.from, p.to}, {p.to, p.from}} {
			if ends[0] == protocol.GetSequencerAddress(c.leader) {
				buffer = protocol.AppendMessage(buffer[:0], p.message)
				result.leaderMessageCount++
				result.leaderByteCount += len(buffer)
				peers[ends[1].Node] = true
			} else if ends[0].Actor == protocol.ActorMembership {
				agentCounts[ends[0].Node]++
			}
		}
		c.shareMap(p)
	}
	start, version := c.now, c.clusterMap.Version
	run()
	result.leaderPeerCount, result.maxAgentMessageCount = len(peers), slices.Max(slices.Collect(maps.Values(agentCounts)))
	result.mapVersionCount, result.duration = int(c.clusterMap.Version-version), c.now-start
	c.t.Logf("%s: %+v", phase, result)
	return result
}

// shareMap replaces an applicable delta with its result, so that thousands of
// agents in one process do not each allocate their own copy of the map.
func (c *testCluster) shareMap(p *packet) {
	if update, ok := p.message.(*protocol.MapUpdate); ok && update.Delta != nil && update.Delta.BaseVersion == c.byID[p.to.Node].agent.getMapVersion() {
		p.message = &protocol.MapUpdate{ClusterID: update.ClusterID, Leader: update.Leader, Term: update.Term, Map: c.versions[update.Delta.Version]}
	}
}

func (c *testCluster) stopRelays(count int) {
	tree := placement.NewRelayTree(c.clusterMap)
	for _, node := range c.nodes[len(c.clusterMap.Voters):] {
		if count > 0 && tree.GetRelays(node.info.ID) == nil {
			c.stopNode(node)
			count--
		}
	}
}

func TestProgressReachesLeaderInHeartbeatsOfRelays(t *testing.T) {
	const nodeCount = 300
	c := newTestCluster(t, nodeCount)
	require.NoError(t, c.initializeFrom(c.nodes[0], 64, nodeCount))
	c.electLeader(c.nodes[1])
	c.waitUntilConverged()
	expected, received := map[protocol.NodeID]uint64{}, map[protocol.NodeID]uint64{}
	c.onDelivery = func(p *packet) {
		if heartbeat, ok := p.message.(*protocol.Heartbeat); ok && p.to == protocol.GetSequencerAddress(c.leader) {
			for _, progress := range heartbeat.Progress {
				received[progress.Node] = progress.Report.Incarnation
			}
		}
	}
	for index, node := range c.nodes {
		expected[node.info.ID] = uint64(index)
		node.agent.Step(protocol.Address{Node: node.info.ID, Actor: protocol.ActorReplica}, &protocol.ProgressReport{Incarnation: uint64(index)})
	}
	c.runFor(3 * placement.HeartbeatInterval)
	require.Equal(t, expected, received)
}

func TestLostRelaysAndHostsAreDetectedWithoutDelayOrFalsePositive(t *testing.T) {
	c := newTestCluster(t, 1000)
	require.NoError(t, c.initializeFrom(c.nodes[0], 8, len(c.nodes)))
	c.electLeader(c.nodes[1])
	c.onDelivery = c.shareMap
	c.waitUntilConverged()
	tree := placement.NewRelayTree(c.clusterMap)
	hosts := slices.DeleteFunc(slices.Concat(c.clusterMap.Partitions[1].Replicas, c.clusterMap.Partitions[2].Replicas), func(id protocol.NodeID) bool { return tree.GetRelays(id) == nil })
	stopped := append(tree.GetRelays(hosts[0]), hosts[1])
	for _, id := range stopped {
		c.stopNode(c.byID[id])
	}
	version := c.clusterMap.Version
	c.runFor(placement.DefaultDownTimeout + 2*placement.HeartbeatInterval)
	for _, id := range stopped {
		require.True(t, c.clusterMap.FindNode(id).Down, id)
	}
	for ; version <= c.clusterMap.Version; version++ {
		require.False(t, c.versions[version].FindNode(hosts[0]).Down, "map %d marks the host whose relays are lost as down", version)
	}
}

func TestLateMapIsNotRepeatedAtEachHeartbeat(t *testing.T) {
	c := newTestCluster(t, 1500)
	require.NoError(t, c.initializeFrom(c.nodes[0], 8, len(c.nodes)))
	c.electLeader(c.nodes[1])
	mapCount, receivers := 0, map[protocol.NodeID]bool{}
	c.isDropped = func(p *packet) bool {
		update, isUpdate := p.message.(*protocol.MapUpdate)
		if isUpdate && update.Map != nil && p.from.Actor == protocol.ActorMembership {
			mapCount++
			receivers[p.to.Node] = true
			return true
		}
		return false
	}
	c.waitUntil(func() bool { return mapCount >= 100 })
	c.runFor(placement.HeartbeatInterval * 3 / 2)
	require.Len(t, receivers, mapCount)
	c.isDropped, c.onDelivery = func(*packet) bool { return false }, c.shareMap
	c.waitUntilConverged()
}

func TestSeedsAreNotOverloadedByASimultaneousStart(t *testing.T) {
	// A one-core node accepts maxSeedRate messages a second here, and drops the others.
	const nodeCount, seedCount, maxSeedRate = 3000, 3, 400
	c := newTestCluster(t, nodeCount)
	var seeds []protocol.NodeID
	for _, seed := range c.nodes[nodeCount-seedCount:] {
		seeds = append(seeds, seed.info.ID)
	}
	for _, node := range c.nodes {
		node.seeds = seeds
		c.startNode(node)
	}
	type seedSecond struct {
		seed   protocol.NodeID
		second time.Duration
	}
	counts, totalCount := map[seedSecond]int{}, 0
	c.isDropped = func(p *packet) bool {
		if p.from.Node == p.to.Node || !slices.Contains(seeds, p.to.Node) {
			return false
		}
		key := seedSecond{p.to.Node, c.now.Truncate(time.Second)}
		counts[key]++
		totalCount++
		return counts[key] > maxSeedRate
	}
	c.runFor(15 * time.Second)
	startCount := totalCount
	c.runFor(10 * time.Second)
	steadyRate := (totalCount - startCount) / 10 / seedCount
	require.NoError(t, c.initializeFrom(c.nodes[0], 64, nodeCount))
	initializationDuration := c.now - 25*time.Second
	c.electLeader(c.nodes[1])
	c.onDelivery = c.shareMap
	registrationDuration := c.waitUntilConverged()
	t.Logf("per seed: %d messages in 15 s, then %d/s; initialization %v, registration %v", startCount/seedCount, steadyRate, initializationDuration, registrationDuration)
	require.Less(t, steadyRate, maxSeedRate)
	require.Less(t, initializationDuration, 4*time.Second)
	require.Less(t, registrationDuration, 10*time.Second)
}

func TestLeaderLoadIsIndependentOfTheNodeCount(t *testing.T) {
	const maxPeerCount, stoppedRelayCount, roundCount = placement.MaxRelayCount + 5, 4, 10
	for _, nodeCount := range []int{300, 3000} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c := newTestCluster(t, nodeCount)
			require.NoError(t, c.initializeFrom(c.nodes[0], protocol.MaxPartitionCount, nodeCount))
			c.electLeader(c.nodes[1])

			startup := c.measureTraffic("registration", func() { c.waitUntilConverged() })
			require.LessOrEqual(t, startup.mapVersionCount, 50)
			require.LessOrEqual(t, startup.leaderPeerCount, maxPeerCount)

			c.runFor(2 * time.Second)
			idle := c.measureTraffic("idle", func() { c.runFor(roundCount * placement.HeartbeatInterval) })
			require.Zero(t, idle.mapVersionCount)
			require.LessOrEqual(t, idle.leaderMessageCount, 2*roundCount*maxPeerCount)
			require.LessOrEqual(t, idle.maxAgentMessageCount, 2*roundCount*2*placement.MaxRelayCount)

			election := c.measureTraffic("leader change", func() {
				c.electLeader(c.nodes[2])
				c.waitUntilConverged()
			})
			require.LessOrEqual(t, election.leaderMessageCount, 3*maxPeerCount)

			version := c.clusterMap.Version
			failure := c.measureTraffic("relay failure", func() {
				c.stopRelays(stoppedRelayCount)
				c.waitUntilConverged()
				c.runFor(2 * time.Second)
			})
			require.LessOrEqual(t, failure.leaderPeerCount, maxPeerCount+stoppedRelayCount)
			for ; version <= c.clusterMap.Version; version++ {
				require.False(t, slices.ContainsFunc(c.versions[version].Nodes, func(node protocol.Node) bool {
					return node.Down && c.byID[node.ID].agent != nil
				}), "map %d marks a running node as down", version)
			}
		})
	}
}
