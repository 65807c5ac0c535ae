package client_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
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
	proxy, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	go func() {
		for index := 0; ; index++ {
			incoming, err := proxy.Accept()
			if err != nil {
				return
			}
			outgoing, err := net.Dial("tcp", addresses[min(index, 2)])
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
	c := apitest.Connect(t, client.Config{DisableDiscovery: true}, proxy.Addr().String())
	gateways[0].server.GRPCServer().Stop()
	require.Eventually(t, func() bool {
		_, err := c.Append(t.Context(), *apitest.NewAppend(1))
		return err == nil
	}, 30*time.Second, 10*time.Millisecond)
	require.Positive(t, gateways[2].appendCount.Load())
}
