package lane

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestLaneIsIsolatedOnlyWhileNoNodeAnswers(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	c.runAppend(c.newRequestOn(0))
	node := c.gateways[0]
	c.holdPackets(func(sent *packet) bool {
		return sent.to.Node == node.info.ID && sent.from.Actor == protocol.ActorSequencer
	})
	c.afterRound = func() { require.False(t, node.lane.Status().IsIsolated) }
	c.runFor(time.Second)
	c.afterRound, c.filterPacket = nil, nil
	for _, node.isIsolated = range []bool{true, false} {
		c.runFor(600 * time.Millisecond)
		require.Equal(t, node.isIsolated, node.lane.Status().IsIsolated)
	}
}

func TestLaneThatIsCutOffWithItsZoneIsIsolated(t *testing.T) {
	c := startCluster(t, 1, 6, Config{})
	zones := map[protocol.NodeID]string{}
	for index, node := range c.nodes {
		node.info.Zone = fmt.Sprint("zone", index%3)
		zones[node.info.ID] = node.info.Zone
		c.startNode(node)
		c.waitUntil(func() bool { return c.getMap().FindNode(node.info.ID).Zone != "" })
	}
	c.runFor(2 * time.Second)
	for _, cutZone := range []string{"zone0", "", "zone1", "", "zone2"} {
		c.filterPacket = func(sent *packet) bool { return (zones[sent.from.Node] == cutZone) == (zones[sent.to.Node] == cutZone) }
		for range 70 {
			for _, gateway := range c.gateways {
				gateway.backend.SubmitAppends([]backend.AppendCall{{Request: c.newRequestOn(0), Done: func(dcb.AppendResult, error) {}}})
			}
			c.runFor(10 * time.Millisecond)
		}
		for _, gateway := range c.gateways {
			require.Equal(t, gateway.info.Zone == cutZone, gateway.lane.Status().IsIsolated, "gateway in %s, cut %q", gateway.info.Zone, cutZone)
		}
	}
}

func TestStorageProbeReportsACutFromAllReplicaSets(t *testing.T) {
	c := startCluster(t, 1, 6, Config{})
	node := c.gateways[0]
	for _, reachedSetCount := range []int{1, 0, 2} {
		c.holdPackets(func(sent *packet) bool {
			for _, set := range node.lane.topology.sets[:2-reachedSetCount] {
				for _, member := range set.peers {
					if sent.to == member.address && sent.from.Node == node.info.ID {
						return true
					}
				}
			}
			return false
		})
		var isCutOff bool
		for range storageRoundCount + 3 {
			isCutOff = node.lane.ProbeStorage()
			c.runFor(storageRoundInterval)
		}
		require.Equal(t, reachedSetCount == 0, isCutOff)
	}
}

func TestIdleLaneKeepsItsLinksOpen(t *testing.T) {
	c := startCluster(t, 1, 3, Config{KeepaliveInterval: time.Second})
	probed := map[protocol.NodeID]bool{}
	c.filterPacket = func(sent *packet) bool {
		if hasMessageType[protocol.EpochRequest](sent) && sent.from.Node == c.gateways[0].info.ID {
			probed[sent.to.Node] = true
		}
		return true
	}
	c.runFor(2 * time.Second)
	require.Len(t, probed, len(c.stores))
}
