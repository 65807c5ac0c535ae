package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func newUnconnectedClient(endpoints, gateways []string) *Client {
	c := &Client{config: Config{Endpoints: endpoints}}
	c.connections = newConnectionPool(c.config, c.ClusterID)
	c.gatewayRanking = newGatewayRanking(c.connections, true)
	c.gateways = gateways
	return c
}

func TestAdvisedGatewaysRankFirst(t *testing.T) {
	gateways := []string{"a:1", "b:1", "c:1", "d:1"}
	c := newUnconnectedClient(gateways, gateways)
	c.applyAdvice(&tagstorev1.PipelineResponse{FallbackGateway: "d:1"})
	require.Equal(t, "a:1", c.rankAddresses()[0], "a fallback is no reason to move")

	c.applyAdvice(&tagstorev1.PipelineResponse{MoveTo: "c:1"})
	require.Equal(t, []string{"c:1", "d:1", "a:1", "b:1"}, c.rankAddresses())

	c.failureTimes["c:1"] = time.Now()
	require.Equal(t, "d:1", c.rankAddresses()[0], "the assigned gateway failed")

	clear(c.failureTimes)
	c.applyGatewayInfo(&tagstorev1.GatewayInfo{Gateways: []string{"a:1", "b:1", "d:1"}})
	require.Equal(t, "d:1", c.rankAddresses()[0], "the assigned gateway is no longer advertised")
}

func TestAdviceForAFailedGatewayCausesNoMove(t *testing.T) {
	gateways := []string{"a:1", "b:1", "c:1"}
	c := newUnconnectedClient(nil, gateways)
	c.assignedGateway, c.failureTimes["c:1"] = "a:1", time.Now()
	c.applyAdvice(&tagstorev1.PipelineResponse{MoveTo: "c:1", FallbackGateway: "b:1"})
	require.Equal(t, gateways, c.rankAddresses())
}

func TestFailedAppendAloneCausesNoMoveToAFailedGateway(t *testing.T) {
	c := newUnconnectedClient(nil, []string{"a:1", "b:1"})
	selectAlternatives := func(isReady, hasLatestCallFailed bool) []string {
		return c.selectAlternatives(&session{
			connection: &connection{address: "a:1"}, info: &tagstorev1.GatewayInfo{Ready: isReady}, unhealthyTicks: maxUnhealthyTicks,
			failures: gatewayFailures{hasAppendFailed: true, hasLatestCallFailed: hasLatestCallFailed},
		})
	}
	require.Equal(t, []string{"b:1"}, selectAlternatives(true, false))
	c.failureTimes["b:1"] = time.Now()
	require.Empty(t, selectAlternatives(true, false))
	require.Equal(t, []string{"b:1"}, selectAlternatives(false, false), "the gateway is not ready")
	require.Equal(t, []string{"b:1"}, selectAlternatives(true, true), "the latest call has failed")
}
