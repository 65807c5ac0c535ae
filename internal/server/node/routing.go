package node

import (
	"github.com/wildgate/tagstore/internal/cluster/dispatch"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func (n *Node) newRoutingService() *dispatch.Service {
	// The service serializes the calls of GetGateways.
	var cachedView *protocol.View
	var gateways []*tagstorev1.GatewayAddress
	getGateways := func() []*tagstorev1.GatewayAddress {
		if view := n.view.Load(); view != cachedView {
			cachedView, gateways = view, nil
			for _, id := range placement.ChoosePreferredGateways(view.Map, view.Leader) {
				gateways = append(gateways, &tagstorev1.GatewayAddress{Id: protocol.GetGatewayID(id), Address: view.Map.FindNode(id).GRPCAddress})
			}
		}
		return gateways
	}
	return dispatch.New(dispatch.Config{GatewayID: protocol.GetGatewayID(n.info.ID), GetGateways: getGateways, PeerTLS: n.credentials.newConsoleTLS()})
}
