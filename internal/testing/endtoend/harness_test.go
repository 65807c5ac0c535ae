package endtoend

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

// waitTimeout only ends a test that would otherwise hang.
const waitTimeout = time.Minute

func connectClient(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	config.DisableDiscovery, config.RetryTimeout = true, waitTimeout
	store, err := client.Connect(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// connectToNode returns a client that uses one gateway and resends after transient errors.
func connectToNode(t *testing.T, cluster *localcluster.Cluster, node int) *client.Client {
	t.Helper()
	return connectClient(t, client.Config{Endpoints: cluster.GRPCEndpoints()[node : node+1]})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, condition string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isMet(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %s until %s", waitTimeout, condition)
		}
	}
}

// restartNodes returns once all of nodes are ready.
func restartNodes(t *testing.T, cluster *localcluster.Cluster, nodes ...int) {
	t.Helper()
	for _, node := range nodes {
		requireNoError(t, cluster.RestartNode(node))
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	requireNoError(t, cluster.WaitUntilReady(ctx, nodes...))
}

func getStatus(t *testing.T, cluster *localcluster.Cluster, node int) dcb.Status {
	t.Helper()
	status, err := cluster.NewAdminClient(node).GetStatus(t.Context())
	requireNoError(t, err)
	return status
}

func newTagQuery(tags ...string) (query dcb.Query) {
	for _, tag := range tags {
		query.Items = append(query.Items, dcb.QueryItem{Tags: []string{tag}})
	}
	return query
}

// newAppend returns a request with one event per tag. The key is also the event type.
func newAppend(key string, tags ...string) dcb.AppendRequest {
	request := dcb.AppendRequest{IdempotencyKey: key}
	for _, tag := range tags {
		request.Events = append(request.Events, dcb.Event{Type: key, Tags: []string{tag}})
	}
	return request
}

// sendConcurrently sends requests[i] through stores[i modulo their count].
func sendConcurrently(ctx context.Context, stores []*client.Client, requests []dcb.AppendRequest) ([]dcb.AppendResult, []error) {
	results, errs := make([]dcb.AppendResult, len(requests)), make([]error, len(requests))
	var group sync.WaitGroup
	for index, request := range requests {
		group.Go(func() { results[index], errs[index] = stores[index%len(stores)].Append(ctx, request) })
	}
	group.Wait()
	return results, errs
}

// requireCopyCount reads each event of a request of newAppend by its own tag.
func requireCopyCount(t *testing.T, store *client.Client, request dcb.AppendRequest, expected int) {
	t.Helper()
	for _, event := range request.Events {
		item := dcb.QueryItem{Types: []string{event.Type}, Tags: event.Tags}
		page, err := store.Read(t.Context(), dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{item}}})
		if err != nil || len(page.Events) != expected {
			t.Fatalf("read of %+v returned %d events and error %v; expected %d events", item, len(page.Events), err, expected)
		}
	}
}

// requireSingleCommit resends an append that has not committed, twice.
func requireSingleCommit(t *testing.T, store *client.Client, request dcb.AppendRequest) {
	t.Helper()
	for _, expected := range []bool{false, true} {
		if result, err := store.Append(t.Context(), request); err != nil || result.Duplicate != expected {
			t.Fatalf("the resend returned %+v and error %v; expected duplicate = %t", result, err, expected)
		}
	}
	requireCopyCount(t, store, request, 1)
}

// requireFirstCommit does its own resends, so it knows whether one of them explains a duplicate.
func requireFirstCommit(t *testing.T, address string, request dcb.AppendRequest) dcb.AppendResult {
	t.Helper()
	store := connectClient(t, client.Config{Endpoints: []string{address}, DisableRetries: true})
	for isInDoubt, deadline := false, time.Now().Add(waitTimeout); ; time.Sleep(10 * time.Millisecond) {
		result, err := store.Append(t.Context(), request)
		if code := dcb.GetCode(err); code.IsTransient() && time.Now().Before(deadline) {
			isInDoubt = isInDoubt || code == dcb.CodeOutcomeUnknown
			continue
		}
		if err != nil || result.Duplicate && !isInDoubt {
			t.Fatalf("the append returned %+v and error %v; expected a commit, which is a duplicate only after an unknown outcome", result, err)
		}
		return result
	}
}

func findNode(cluster *localcluster.Cluster, peerAddress string) int {
	return slices.IndexFunc(cluster.Nodes(), func(node localcluster.Node) bool { return node.PeerAddress == peerAddress })
}

func formatName(prefix string, number int) string { return fmt.Sprintf("%s:%d", prefix, number) }
