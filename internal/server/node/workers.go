package node

import (
	"strconv"
	"sync"

	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/worker"
)

func (n *Node) newWorkerHost() *worker.Host {
	formatID := func(node protocol.NodeID) string { return strconv.FormatUint(protocol.GetGatewayID(node), 36) }
	var mutex sync.Mutex
	var cachedView *protocol.View
	var addresses map[string]string
	getGateways := func() map[string]string {
		mutex.Lock()
		defer mutex.Unlock()
		if view := n.view.Load(); view != cachedView && view.Map != nil {
			cachedView, addresses = view, map[string]string{}
			for _, node := range view.Map.Nodes {
				if node.Roles&protocol.RoleGateway != 0 && !node.Down {
					addresses[formatID(node.ID)] = node.HTTPAddress
				}
			}
		}
		return addresses
	}
	return worker.NewHost(worker.Config{
		GatewayID: formatID(n.info.ID), GRPCAddress: n.listeners.grpc.Addr().String(), GetGateways: getGateways, PeerTLS: n.credentials.newConsoleTLS(),
		UsesTokens: n.config.TokensFile != "",
		Memory:     n.memory, ProbeStorage: n.probeStorage,
	})
}

// probeStorage asks one lane, since a cut affects all of them.
func (n *Node) probeStorage() (isCutOff bool) {
	return len(n.lanes) > 0 && queryActor(&health.Snapshot{}, n.lanes[0], (*lane.Lane).ProbeStorage)
}
