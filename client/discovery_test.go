package client

import (
	"hash/maphash"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAvoidedGatewayRanksLast(t *testing.T) {
	gateways := []string{"a:1", "b:1", "c:1", "d:1"}
	c := &Client{config: Config{Endpoints: gateways}, gateways: gateways[:3], rankingSeed: maphash.MakeSeed(), moveTimes: map[string]time.Time{}}
	c.connections = newConnectionPool(c.config, c.ClusterID)
	now := time.Now()
	c.avoidGateway("a:1", now)
	require.Equal(t, "a:1", c.rankAddresses()[0], "3 gateways are too few")

	c.gateways = gateways
	c.avoidGateway("a:1", now)
	ranked := c.rankAddresses()
	require.Equal(t, "a:1", ranked[3])

	c.avoidGateway(ranked[0], now.Add(time.Second))
	require.Equal(t, ranked, c.rankAddresses())
	c.avoidGateway(ranked[0], now.Add(minMoveInterval))
	require.Equal(t, []string{ranked[1], ranked[2], "a:1", ranked[0]}, c.rankAddresses())
}
