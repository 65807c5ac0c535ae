package endtoend

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

var appendCountPattern = regexp.MustCompile(`(?m)^tagstore_append_stage_seconds_count\{stage="commit"\} (\d+)$`)

// countAppends returns the number of appends that a node's gateway has committed.
func countAppends(t *testing.T, cluster *localcluster.Cluster, node int) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.Nodes()[node].HTTPAddress+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := appendCountPattern.FindSubmatch(body)
	require.NotNil(t, match, "node %d exports no count of appends", node)
	count, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return count
}

// connectMovableClient returns a client that follows advice and reports every failed call.
func connectMovableClient(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	t.Helper()
	store, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.GRPCEndpoints(), DisableRetries: true})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// listUsedGateways appends once through each of stores, and returns the nodes that served them.
func listUsedGateways(t *testing.T, cluster *localcluster.Cluster, stores []*client.Client) (nodes []int) {
	t.Helper()
	var countsBefore []int
	for node := range cluster.Nodes() {
		countsBefore = append(countsBefore, countAppends(t, cluster, node))
	}
	for _, store := range stores {
		_, err := store.Append(t.Context(), newAppend(time.Now().Format(time.RFC3339Nano), "probe"))
		require.NoError(t, err)
	}
	for node, countBefore := range countsBefore {
		if countAppends(t, cluster, node) > countBefore {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func TestLeaderSeparatesClientsThatShareAGateway(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{PartitionCount: 4})
	var pair []*client.Client
	waitUntil(t, "two clients share a gateway", func() bool {
		pair = append(pair, connectMovableClient(t, cluster))
		for _, other := range pair[:len(pair)-1] {
			if candidates := []*client.Client{other, pair[len(pair)-1]}; len(listUsedGateways(t, cluster, candidates)) == 1 {
				for _, store := range pair {
					if !slices.Contains(candidates, store) {
						require.NoError(t, store.Close())
					}
				}
				pair = candidates
				return true
			}
		}
		return false
	})
	waitUntil(t, "one of them has moved", func() bool { return len(listUsedGateways(t, cluster, pair)) == 2 })
}

func TestClientsSpreadAndLeaveSlowMachines(t *testing.T) {
	const nodeCount = 3
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: nodeCount, PartitionCount: 4, ProxyPeers: true})
	var stores []*client.Client
	for range nodeCount {
		stores = append(stores, connectMovableClient(t, cluster))
	}
	waitUntil(t, "each client has its own gateway", func() bool { return len(listUsedGateways(t, cluster, stores)) == nodeCount })

	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	var appendCount atomic.Int64
	for _, store := range slices.Repeat(stores, 2) {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, err := store.Append(t.Context(), newAppend(formatName("key", int(appendCount.Add(1))), "load"))
				assert.NoError(t, err)
			}
		})
	}
	slow := findNode(cluster, getStatus(t, cluster, 0).Leader)
	cluster.DelayNode(slow, 150*time.Millisecond)
	waitUntil(t, "another node leads", func() bool {
		leader := findNode(cluster, getStatus(t, cluster, (slow+1)%nodeCount).Leader)
		return leader >= 0 && leader != slow
	})
	waitUntil(t, "the clients have left the slow node", func() bool { return !slices.Contains(listUsedGateways(t, cluster, stores), slow) })
	stopWriters()
	writers.Wait()

	stores = append(stores, connectMovableClient(t, cluster))
	waitUntil(t, "a new client avoids the slow node too", func() bool { return !slices.Contains(listUsedGateways(t, cluster, stores), slow) })
	page, err := stores[0].Read(t.Context(), dcb.ReadRequest{Query: newTagQuery("load")})
	require.NoError(t, err)
	require.Len(t, page.Events, int(appendCount.Load()))
}
