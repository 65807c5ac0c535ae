package gateway

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// keepLinksOpen sends an empty message to each peer of a preferred gateway. Otherwise
// a sudden load would begin with a TLS handshake between every gateway and every storage node.
func (g *Gateway) keepLinksOpen() {
	interval := g.config.KeepaliveInterval
	if interval == 0 || g.now < g.keepaliveAt && g.keepaliveMapVersion == g.topology.clusterMap.Version {
		return
	}
	g.keepaliveAt, g.keepaliveMapVersion = g.now+interval, g.topology.clusterMap.Version
	if !slices.Contains(placement.ChoosePreferredGateways(g.topology.clusterMap, g.leader.announced), g.env.Address().Node) {
		return
	}
	for _, p := range g.topology.sortedPeers {
		if !p.down {
			g.env.Send(p.address, &protocol.PrepareBatch{ID: probeBatchID})
		}
	}
	for _, f := range g.forwards.forwarders {
		g.env.Send(protocol.Address{Node: f.node, Actor: protocol.ActorGateway}, &protocol.ForwardReply{})
	}
}
