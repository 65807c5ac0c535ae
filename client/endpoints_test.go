package client_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestEveryAddressOfEndpointIsTriedAndResolvedAgain(t *testing.T) {
	gateways, addresses := startGateways(t, new(apitest.Store))
	var record atomic.Pointer[[]string]
	record.Store(&[]string{addresses[0], addresses[1]})
	client.SetResolver(t, func() []string { return *record.Load() })
	gateways[0].isSilent.Store(true)
	c := apitest.Connect(t, client.Config{DisableDiscovery: true}, addresses[0])
	_, err := c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)

	record.Store(&[]string{addresses[1], addresses[2]})
	gateways[1].isIsolated.Store(true)
	_, err = c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)
	require.Positive(t, gateways[2].appendCount.Load())
}

func TestConnectionToNodeOfAnotherClusterIsNotKept(t *testing.T) {
	gateways, addresses := startGateways(t, new(apitest.Store))
	gateways[1].isForeign.Store(true)
	// Like a DNS record that lags, the proxy leads one connection to the foreign node.
	balancer := startBalancer(t, func(index int) string { return addresses[min(index, 2)] })
	c := apitest.Connect(t, client.Config{DisableDiscovery: true}, balancer)
	gateways[0].server.GRPCServer().Stop()
	require.Eventually(t, func() bool {
		_, err := c.Append(t.Context(), *apitest.NewAppend(1))
		return err == nil
	}, 30*time.Second, 10*time.Millisecond)
	require.Positive(t, gateways[2].appendCount.Load())
}

func TestClientLeavesUnreadyGatewayBehindLoadBalancer(t *testing.T) {
	gateways, addresses := startGateways(t, new(apitest.Store))
	// The balancer notices the fault only after the client's second connection.
	balancer := startBalancer(t, func(index int) string { return addresses[min(index/2, 1)] })
	c := apitest.Connect(t, client.Config{DisableDiscovery: true, RetryTimeout: 30 * time.Second}, balancer)
	gateways[0].isIsolated.Store(true)
	gateways[0].isNotReady.Store(true)
	_, err := c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)
	_, err = c.ReadRange(t.Context(), &dcb.ReadRequest{})
	require.NoError(t, err)
	require.Zero(t, gateways[0].readCount.Load(), "the pool must have the new connection")
}

// startBalancer returns the address of a TCP proxy. selectAddress takes the index of each connection.
func startBalancer(t *testing.T, selectAddress func(index int) string) string {
	proxy, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = proxy.Close() })
	go func() {
		for index := 0; ; index++ {
			incoming, err := proxy.Accept()
			if err != nil {
				return
			}
			outgoing, err := net.Dial("tcp", selectAddress(index))
			if err != nil {
				return
			}
			for _, ends := range [][2]net.Conn{{incoming, outgoing}, {outgoing, incoming}} {
				go func() {
					_, _ = io.Copy(ends[0], ends[1])
					_ = ends[0].Close()
				}()
			}
		}
	}()
	return proxy.Addr().String()
}
