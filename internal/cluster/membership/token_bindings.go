package membership

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// OfferTokenBindings replaces the bindings that the agent's heartbeats carry until the map has each of their digests.
func (a *Agent) OfferTokenBindings(offered protocol.TokenBindings) {
	a.offeredBindings = offered
	a.dropBoundOffers()
}

// dropBoundOffers follows each change of the map or the offers. Calls may be waiting for the remaining ones.
func (a *Agent) dropBoundOffers() {
	if a.acceptsTokenBindings() {
		a.offeredBindings = a.clusterMap.TokenBindings.ListUnbound(a.offeredBindings)
		a.upstream.urgent = a.upstream.urgent || len(a.offeredBindings) > 0
	}
}

func (a *Agent) acceptsTokenBindings() bool {
	return a.clusterMap != nil && a.clusterMap.GetClusterVersion() >= protocol.ClusterVersion7
}
