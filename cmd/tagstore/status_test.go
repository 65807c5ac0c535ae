package main

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestStatusAndMetricsShowABlockedDecider(t *testing.T) {
	t.Parallel()
	store := tagstoretest.Start(t)
	count := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, "Sold")
	unblocked := make(chan struct{})
	handle, err := decide.Register(store.Connect(t), decide.Decider[string, bool]{
		Name: "sell", Version: "7",
		Query: func(show string) []decide.Item { return []decide.Item{count.Select(show)} },
		Decide: func(show string, _ []decide.State) ([]dcb.Event, bool, error) {
			if <-unblocked; show == "unknown" {
				panic("no such show")
			}
			return []dcb.Event{{Type: "Sold", Tags: []string{show}}}, true, nil
		},
	}, decide.Options{})
	require.NoError(t, err)
	defer handle.Close()
	var call sync.WaitGroup
	defer call.Wait()
	unblock := sync.OnceFunc(func() { close(unblocked) })
	defer unblock()
	call.Go(func() {
		_, err := handle.Decide(t.Context(), "show:1")
		assert.NoError(t, err)
	})

	observer := store.Connect(t)
	waitForStatus := func(expectedMetric string, expectedPatterns ...string) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			status, err := observer.Status(t.Context())
			require.NoError(c, err)
			var output strings.Builder
			require.NoError(c, printStatus(&output, status))
			for _, pattern := range expectedPatterns {
				require.Regexp(c, pattern, output.String())
			}
		}, operatorTestTimeout, 200*time.Millisecond)
		response, err := http.Get("http://" + store.HTTPAddress + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(metrics), expectedMetric)
	}
	waitForStatus(`tagstore_decider_pending_calls{decider="sell"} 1`,
		`Health +healthy`, `Problem: Decider "sell" is stalled. 1 calls are unanswered`, `/\d+" +"7"`)
	unblock()
	waitForStatus(`tagstore_decider_calls_total{decider="sell",outcome="committed"} 1`, `"sell" +1 +1 +0 `, "No problems")
	_, err = handle.Decide(t.Context(), "unknown")
	require.Error(t, err)
	waitForStatus(`tagstore_decider_calls_total{decider="sell",outcome="failed"} 1`, `Last error of "sell".*no such show`)
}

// A restarted node has no cluster ID until it reaches a leader.
func TestStatusWithoutAClusterIDDoesNotClaimAnUninitializedCluster(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printStatus(&output, dcb.Status{}))
	require.Regexp(t, "^Cluster +unknown\n", output.String())
}

func TestStatusListsEarlierHistories(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printStatus(&output, dcb.Status{Histories: dcb.Histories{{ForkPosition: 3}, {ClusterID: "c1", ForkPosition: 8}}}))
	require.Regexp(t, "\nContinues +an unrecorded cluster through position 3\nContinues +c1 through position 8\n", output.String())
}

func TestStatusPrintsTheFirstSinglePointsOfFailure(t *testing.T) {
	var output strings.Builder
	points := slices.Repeat([]dcb.SinglePointOfFailure{{Description: "The loss.", Action: "Add nodes."}}, maxPrintedSinglePointCount+2)
	require.NoError(t, printStatus(&output, dcb.Status{SinglePointsOfFailure: points}))
	require.Contains(t, output.String(), "No problems.")
	require.Equal(t, maxPrintedSinglePointCount, strings.Count(output.String(), "Risk:    The loss.\nRemedy:  Add nodes.\n"))
	require.Contains(t, output.String(), "--json lists 2 more")
}
