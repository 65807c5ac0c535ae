package bench_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/bench/workload"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

// hangTimeout ends a run that never gets one of its answers.
const hangTimeout = 5 * time.Minute

func TestMain(m *testing.M) {
	clustertest.OmitsRaceDetector = true
	m.Run()
}

// startBench starts "tagstore bench". The returned function requires that it
// succeeds, and returns its standard output.
func startBench(t *testing.T, flags string, arguments ...string) func() []byte {
	t.Helper()
	binary := clustertest.BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binary,
		append(strings.Fields("bench "+flags+" --duration 1s --processes 3 --await-all-answers"), arguments...)...)
	var output, diagnostics bytes.Buffer
	command.Stdout, command.Stderr = &output, &diagnostics
	require.NoError(t, command.Start())
	return func() []byte {
		t.Helper()
		require.NoError(t, command.Wait(), "%s%s", &diagnostics, &output)
		return output.Bytes()
	}
}

func requireCleanReport(t *testing.T, output []byte) {
	t.Helper()
	var report struct {
		CommitCount, UnansweredCount, ViolationCount, Seats, HotSeatsSold, FollowerCount int
		FollowerLag                                                                      struct {
			Count int
			MaxMs *float64
		}
		PerCommit struct{ ClientNetworkBytes float64 }
	}
	require.NoError(t, json.Unmarshal(output, &report))
	require.Positive(t, report.CommitCount, "%s", output)
	require.Zero(t, report.UnansweredCount+report.ViolationCount, "%s", output)
	require.Equal(t, report.Seats, report.HotSeatsSold)
	if report.FollowerCount > 0 {
		require.Equal(t, report.CommitCount, report.FollowerLag.Count)
		require.NotNil(t, report.FollowerLag.MaxMs, "an event reached no follower")
	}
	if runtime.GOOS == "linux" {
		require.Greater(t, report.PerCommit.ClientNetworkBytes, 100.0, "an event has 100 random bytes")
	}
}

func TestCommandSellsOutOnATemporaryCluster(t *testing.T) {
	require.Contains(t, string(startBench(t, "onsale --rate 600 --seats 20 --seed 1")()), "sold out exactly: 20 of 20 seats")
}

func TestCommandsShareOneCluster(t *testing.T) {
	flags := " --json --seed 1 --endpoints " + strings.Join(clustertest.Start(t, localcluster.Config{}).GRPCEndpoints(), ",")
	for _, arguments := range []string{
		"onsale --rate 600 --seats 20 --buyers 10 --followers 3", "onsale --rate 600 --seats 20 --buyers 10 --style naive",
		"onsale --rate 600 --seats 20 --buyers 10 --style decide", "onsale --rate 600 --seats 20 --buyers 10 --trust-peers",
		"onsale --rate 600 --seats 20 --buyers 10 --style limit", "storm --rate 500", "unique --concurrency 2",
		"storm --concurrency 2 --interface grpc --reread", "storm --concurrency 2 --interface http",
		"storm --concurrency 20 --interface http --obey-retry-delay",
	} {
		t.Run(arguments, func(t *testing.T) { requireCleanReport(t, startBench(t, arguments+flags)()) })
	}
	for _, arguments := range []string{"onsale --rate 600 --seats 20 --followers 3", "contention mixed-writers --rate 200"} {
		t.Run("two shares of "+arguments, func(t *testing.T) {
			run := fmt.Sprint(arguments, " --start-at ", time.Now().Unix()+4, flags)
			paths := []string{filepath.Join(t.TempDir(), "0"), filepath.Join(t.TempDir(), "1")}
			waitForFirst := startBench(t, run, "--share", "0/2", "--write-records", paths[0])
			startBench(t, run, "--share", "1/2", "--write-records", paths[1])()
			waitForFirst()
			requireCleanReport(t, startBench(t, run, "--merge-files", strings.Join(paths, ","))())
		})
	}
}

// TestScenariosGiveRightAnswers requires no rate: a writer may get no answer, but never a wrong one.
func TestScenariosGiveRightAnswers(t *testing.T) {
	endpoints := strings.Join(clustertest.Start(t, localcluster.Config{}).GRPCEndpoints(), ",")
	runScenario := func(scenario workload.Scenario, style workload.Style, trustsPeers bool) {
		t.Run(fmt.Sprint(scenario.Name, "/", style, "/", trustsPeers), func(t *testing.T) {
			t.Parallel()
			// With this seed and rate, the wide writer has an arrival.
			rate := cmp.Or(map[string]int{"wide-decisions": 2000}[scenario.Name], 200)
			flags := fmt.Sprintf("contention %s --style %s --trust-peers=%t --rate %d --seats 350 --history 5000 --seed 1 --json", scenario.Name, style, trustsPeers, rate)
			output := startBench(t, flags, "--endpoints", endpoints)()
			var report struct {
				CommitCount, ViolationCount int
				Writers                     []struct{ Latency struct{ Count int } }
				Restarts                    struct{ RestartCount int }
			}
			require.NoError(t, json.Unmarshal(output, &report))
			require.Zero(t, report.ViolationCount, "%s", output)
			require.Positive(t, report.CommitCount, "%s", output)
			require.Len(t, report.Writers, len(scenario.Mix)+len(scenario.Others))
			if scenario.Name == "wide-decisions" {
				require.Positive(t, report.Writers[1].Latency.Count)
			}
			if scenario.Restart == workload.RestartRolling || scenario.Restart == workload.RestartUpgrade {
				require.Equal(t, 3, report.Restarts.RestartCount)
			}
		})
	}
	for _, scenario := range workload.Scenarios {
		runScenario(scenario, workload.StyleDecide, false)
		runScenario(scenario, workload.StyleDecide, true)
		if slices.Contains([]string{"hot-promo", "untagged-item", "rolling-restart"}, scenario.Name) {
			runScenario(scenario, workload.StyleNaive, false)
		}
	}
}
