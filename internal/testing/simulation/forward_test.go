//go:build !columnar

package simulation

import (
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestLostForwarderDelaysAppendsByLessThan100ms(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 9, 3), func(s scenario) {
		var forwarder protocol.NodeID
		s.network.intercept = func(sent envelope) bool {
			if _, isForwarded := sent.message.(*protocol.ForwardRequest); isForwarded && forwarder == "" {
				forwarder = sent.to.Node
			}
			return sent.to.Node == forwarder || sent.from.Node == forwarder
		}
		for range 100 {
			startTime := s.now
			s.requireCommit(s.buildAppendTo(0))
			s.Less(s.now-startTime, 100*time.Millisecond)
		}
		s.Equal(1, s.counters["gateway.forward_timeout"], "one epoch is resent")
		s.Greater(s.counters["gateway.prepare_forwarded"], 50, "another gateway takes over")
		s.network.intercept = nil
	})
}
