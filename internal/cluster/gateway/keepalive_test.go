package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestOnlyPreferredGatewayKeepsItsLinksOpen(t *testing.T) {
	for node, expectedRoundCount := range map[protocol.NodeID]int{"origin": 2, "unlisted": 0} {
		h := newForwardingHarness(t, node)
		h.gateway.config.KeepaliveInterval = 3 * expiryInterval
		for range 4 {
			h.gateway.now += expiryInterval
			h.gateway.keepLinksOpen()
		}
		require.Len(t, machinetest.TakeMessages[*protocol.PrepareBatch](h.env), 3*expectedRoundCount, node)
		require.Len(t, machinetest.TakeMessages[*protocol.ForwardReply](h.env), expectedRoundCount, node)
	}
}
