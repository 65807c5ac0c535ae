package client_test

import (
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

// testGateway is an API server behind a TCP proxy that can drop all traffic.
type testGateway struct {
	server                 *apitest.Server
	address                string
	isSilent, isNotReady   atomic.Bool
	isIsolated, isForeign  atomic.Bool
	appendCount, readCount atomic.Int64
	byteCount              atomic.Int64
	// A test locks readMutex to stall reads.
	readMutex sync.RWMutex
}

func startGateways(t *testing.T, store *apitest.Store) (gateways []*testGateway, addresses []string) {
	nodes := make([]dcb.NodeStatus, 3)
	for i := range nodes {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		gateway := &testGateway{address: listener.Addr().String()}
		nodes[i] = dcb.NodeStatus{GRPCAddress: gateway.address, Alive: true, PreferredGateway: true}
		lane := store.NewLane()
		lane.Append = func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
			if gateway.isIsolated.Load() {
				return dcb.AppendResult{}, dcb.Errorf(dcb.CodeUnavailable, "no sequencer")
			}
			gateway.appendCount.Add(1)
			return store.Append(request)
		}
		lane.Read = func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
			gateway.readMutex.RLock()
			defer gateway.readMutex.RUnlock()
			gateway.readCount.Add(1)
			return store.Read(request)
		}
		gateway.server = apitest.StartServer(t, lane, api.Config{
			GetStatus: func() dcb.Status {
				return dcb.Status{ClusterID: strconv.FormatBool(gateway.isForeign.Load()), Nodes: nodes}
			},
			IsReady: func() bool { return !gateway.isNotReady.Load() },
		})
		gateways, addresses = append(gateways, gateway), append(addresses, gateway.address)
		defer func() { go gateway.runProxy(listener) }() // After nodes is complete.
	}
	return gateways, addresses
}

func (g *testGateway) runProxy(listener net.Listener) {
	for {
		incoming, err := listener.Accept()
		if err != nil {
			return
		}
		outgoing, err := net.Dial("tcp", g.server.GRPCAddress)
		if err != nil {
			_ = incoming.Close()
			continue
		}
		go g.forwardBytes(incoming, outgoing)
		go g.forwardBytes(outgoing, incoming)
	}
}

func (g *testGateway) forwardBytes(destination io.WriteCloser, source io.Reader) {
	buffer := make([]byte, 4096)
	for err := error(nil); err == nil; {
		var byteCount int
		if byteCount, err = source.Read(buffer); err == nil && !g.isSilent.Load() {
			g.byteCount.Add(int64(byteCount))
			_, err = destination.Write(buffer[:byteCount])
		}
	}
	_ = destination.Close()
}

func TestAppendsAndSubscriptionSurviveGatewayFailure(t *testing.T) {
	faults := map[string]func(*testGateway){
		"crash":     func(g *testGateway) { g.server.GRPCServer().Stop() },
		"shutdown":  func(g *testGateway) { g.server.Close() },
		"silent":    func(g *testGateway) { g.isSilent.Store(true) },
		"not ready": func(g *testGateway) { g.isNotReady.Store(true) },
		"isolated":  func(g *testGateway) { g.isIsolated.Store(true) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			var store apitest.Store
			gateways, addresses := startGateways(t, &store)
			c := apitest.Connect(t, client.Config{}, addresses...)
			var lastPosition, caughtUpCount uint64
			// Each delivered event triggers the next append.
			for update, err := range c.Subscribe(t.Context(), client.SubscribeRequest{FromNow: true}) {
				require.NoError(t, err)
				if update.CaughtUp {
					caughtUpCount++
				} else {
					require.Len(t, update.Events, 1)
					require.Equal(t, lastPosition, update.Events[0].Position)
				}
				if lastPosition == 3 {
					injectFault(gateways[0])
				}
				result, err := c.Append(t.Context(), *apitest.NewAppend(1))
				require.NoError(t, err)
				lastPosition++
				require.Equal(t, lastPosition, result.LastPosition)
				if gateways[1].appendCount.Load()+gateways[2].appendCount.Load() > 30 {
					break
				}
			}
			require.EqualValues(t, 1, caughtUpCount)
			require.GreaterOrEqual(t, gateways[0].appendCount.Load(), int64(3))
		})
	}
}

func TestClientsOfOneEndpointSpreadOverItsCluster(t *testing.T) {
	gateways, addresses := startGateways(t, new(apitest.Store))
	gateways[2].isForeign.Store(true)
	for range 60 {
		c := apitest.Connect(t, client.Config{}, addresses[0])
		require.Equal(t, slices.Sorted(slices.Values(addresses)), c.Gateways())
		_, err := c.Append(t.Context(), *apitest.NewAppend(1))
		require.NoError(t, err)
		require.NoError(t, c.Close())
	}
	require.Positive(t, gateways[0].appendCount.Load())
	require.Positive(t, gateways[1].appendCount.Load())
	require.Zero(t, gateways[2].appendCount.Load(), "a node with another cluster ID received an append")
}

func TestStatusOfNodeThatIsNotReady(t *testing.T) {
	expected := dcb.Status{Position: 1 << 50, Problems: []dcb.Problem{{Description: "d", Action: "a"}}}
	server := apitest.StartServer(t, &apitest.Lane{}, api.Config{GetStatus: func() dcb.Status { return expected }, IsReady: func() bool { return false }})
	status, err := apitest.Connect(t, client.Config{}, server.GRPCAddress).Status(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, status)
}

func TestUnreachableClusterIsUnavailable(t *testing.T) {
	server := apitest.StartServer(t, &apitest.Lane{}, api.Config{})
	c := apitest.Connect(t, client.Config{RetryTimeout: 200 * time.Millisecond}, server.GRPCAddress)
	server.GRPCServer().Stop()
	_, err := c.Head(t.Context())
	require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(err))
	_, err = client.Connect(t.Context(), client.Config{Endpoints: []string{server.GRPCAddress}})
	require.ErrorContains(t, err, "unavailable: no gateway is reachable: "+server.GRPCAddress)
}
