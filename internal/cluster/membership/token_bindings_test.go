package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestFirstOfferBindsASecretAfterTheRaise(t *testing.T) {
	c := newUpgradedCluster(t)
	relayed := c.nodes[3]
	c.isDropped = func(p *packet) bool { return p.from.Node == relayed.info.ID && p.to.Node == c.leader }
	c.waitUntil(func() bool { return relayed.view.Relay != "" })
	expected := protocol.TokenBindings{{Digest: 2, Namespace: "shop"}}
	relayed.agent.OfferTokenBindings(expected)
	c.runFor(3 * time.Second)
	require.Empty(t, c.clusterMap.TokenBindings)

	require.NoError(t, c.raiseVersion(protocol.ClusterVersion7))
	c.waitUntil(func() bool { return len(relayed.view.Map.TokenBindings) > 0 })
	c.lossRate = 0.1
	c.nodes[0].agent.OfferTokenBindings(protocol.TokenBindings{{Digest: 1, Namespace: "north"}, {Digest: 2}})
	c.nodes[2].agent.OfferTokenBindings(protocol.TokenBindings{{Digest: 1, Namespace: "south"}, {Digest: 2}})
	c.runFor(10 * time.Second)
	require.Equal(t, expected, c.clusterMap.TokenBindings[1:])
	for _, node := range c.nodes {
		require.Equal(t, c.clusterMap.TokenBindings, node.view.Map.TokenBindings)
		require.Empty(t, node.agent.offeredBindings)
	}
}
