package measure

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// buildTimeline returns 30 s with 100 hot purchases and 1,000 others per
// second. The slowCount hot purchases around second 10 get outcome and latency.
func buildTimeline(style workload.Style, slowCount int, outcome workload.Outcome, latency time.Duration) *Timeline {
	timeline := NewTimeline(workload.NewPlan(workload.Parameters{Style: style, Duration: 30 * time.Second, ProcessCount: 1}))
	for i := range 30_000 {
		answer := record.Record{Kind: workload.KindOtherPurchase, Outcome: workload.Committed, Arrival: record.Micros(i * 1000), Latency: 200}
		timeline.AddRecord(&answer)
		if i%10 != 0 {
			continue
		}
		answer.Kind = workload.KindHotPurchase
		if first := 1000 - slowCount/2; i/10 >= first && i/10 < first+slowCount {
			answer.Outcome, answer.Latency = outcome, record.ToMicros(latency)
		}
		timeline.AddRecord(&answer)
	}
	return timeline
}

func TestLimitsHoldPerClassInEveryWindow(t *testing.T) {
	for _, test := range []struct {
		style     workload.Style
		slowCount int
		outcome   workload.Outcome
		latency   time.Duration
		expected  bool
	}{
		{workload.StyleDecide, 10, workload.Committed, 101 * time.Millisecond, true},
		{workload.StyleDecide, 11, workload.Committed, 101 * time.Millisecond, false},
		{workload.StyleDecide, 11, workload.Committed, 100 * time.Millisecond, true},
		{workload.StyleLimit, 1, workload.Committed, 2 * time.Second, true},
		{workload.StyleLimit, 2, workload.Committed, 2 * time.Second, false},
		{workload.StyleDecide, 2, workload.NoAnswer, 0, false},
		{workload.StyleNaive, 500, workload.NoAnswer, 0, true},
	} {
		classes := buildTimeline(test.style, test.slowCount, test.outcome, test.latency).SummarizeClasses()
		require.Equal(t, test.expected, classes[HotPurchases].WithinLimits, "%+v", test)
		require.True(t, classes[OtherShows].WithinLimits)
	}
	classes := buildTimeline(workload.StyleDecide, 1, workload.SoldOut, time.Second).SummarizeClasses()
	require.True(t, classes[HotPurchases].WithinLimits)
	require.False(t, classes[HotRefusals].WithinLimits)
}

func TestMissedWindowsAreListed(t *testing.T) {
	windows := buildTimeline(workload.StyleDecide, 11, workload.Committed, 101*time.Millisecond).SummarizeClasses()[HotPurchases].MissedWindows
	require.Len(t, windows, 9, "the windows that contain both second 9 and second 10")
	require.Equal(t, 1, windows[0].StartSecond)
	require.InDelta(t, 101, float64(windows[0].P99), 1)
}

func TestNoAnswerIsInfinite(t *testing.T) {
	timeline := buildTimeline(workload.StyleDecide, 4, workload.NoAnswer, 0)
	text, err := json.Marshal(timeline.SummarizeClasses()[HotPurchases].Latency)
	require.NoError(t, err)
	require.JSONEq(t, `{"count":3000,"p50Ms":0.2,"p99Ms":0.2,"p999Ms":null,"maxMs":null}`, string(text))
	require.True(t, timeline.GetSeries()[10].HotP99.IsInfinite())
	require.Equal(t, Sample{Second: 11, CommitCount: 1100, HotCommitCount: 100, P99: 0.2, HotP99: 0.2}, timeline.GetSeries()[11])
}

func TestEachWorkerHasItsOwnLatencies(t *testing.T) {
	timeline := NewTimeline(&workload.Plan{Sources: make([]workload.Source, 2)})
	timeline.AddRecord(&record.Record{Worker: 0, Outcome: workload.Committed, Latency: 200})
	timeline.AddRecord(&record.Record{Worker: 1, Outcome: workload.NoAnswer})
	latencies := timeline.SummarizeWorkers()
	require.Equal(t, Latency{Count: 1, P50: 0.2, P99: 0.2, P999: 0.2, Max: 0.2}, latencies[0])
	require.EqualValues(t, 1, latencies[1].Count)
	require.True(t, latencies[1].P50.IsInfinite())
}

func TestRateExcludesRefusalsAndLateCommits(t *testing.T) {
	require.Equal(t, 90.0, buildTimeline(workload.StyleDecide, 300, workload.SoldOut, 0).GetCommitRate(HotPurchases))
	require.Equal(t, 90.0, buildTimeline(workload.StyleDecide, 300, workload.Committed, 25*time.Second).GetCommitRate(HotPurchases))
}

func TestServerUsageSkipsNodesThatDoNotAnswer(t *testing.T) {
	var scrapeCount atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("/metrics", func(response http.ResponseWriter, _ *http.Request) {
		count := scrapeCount.Add(1)
		for i, name := range []string{cpuMetric, memoryMetric, diskMetric, networkMetric} {
			fmt.Fprintf(response, "# TYPE %s gauge\n%[1]s %d\n", name, count*int64(i+1))
		}
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	urls := []string{server.URL + "/metrics", server.URL + "/missing"}
	before := ScrapeServers(t.Context(), server.Client(), "", urls)
	usage := ScrapeServers(t.Context(), server.Client(), "", urls).GetUsageSince(before)
	require.Equal(t, ServerUsage{NodeCount: 2, MeasuredCount: 1, CPUSeconds: 1, PeakMemoryBytes: 4, DiskBytes: 3, NetworkBytes: 4}, usage)
}
