package endtoend

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
	"github.com/wildgate/tagstore/internal/testing/verify"
)

// buildFaults uses a duration at which progress is required during an outage too.
func buildFaults(kind string, targets ...int) (schedule []verify.Fault) {
	for _, target := range targets {
		schedule = append(schedule, verify.Fault{Kind: kind, Target: target, Duration: 500 * time.Millisecond})
	}
	return schedule
}

func buildLeaderFaults(kinds ...string) (schedule []verify.Fault) {
	for _, kind := range kinds {
		schedule = append(schedule, buildFaults(kind, verify.TargetLeader)...)
	}
	return schedule
}

func TestGuaranteesHoldUnderLoad(t *testing.T) {
	t.Parallel()
	for name, schedule := range map[string][]verify.Fault{
		"kill each node, then all":     slices.Concat(buildFaults("kill", 0, 1, 2), buildFaults("kill-all", 0)),
		"catch-up under load":          buildFaults("catch-up", 0),
		"rolling restart":              buildFaults("restart", 0, 1, 2),
		"each node on an empty disk":   buildFaults("wipe", 0, 1, 2),
		"each node on an old copy":     buildFaults("old-copy", 0, 1, 2),
		"flipped bits on each node":    slices.Concat(buildFaults("restart", 0), buildFaults("bit-flip", 0, 1, 2)),
		"add a node, drain the leader": buildLeaderFaults("add", "drain"),
		"unreachable leader":           buildLeaderFaults("pause", "isolate", "partial-cut", "wipe-with-lag"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFaults(t, verify.Config{Schedule: schedule})
		})
	}
}

// The test is not parallel, so that its cluster takes no processor time from those of TestGuaranteesHoldUnderLoad.
func TestGuaranteesHoldForDecidersWithDefaultOptions(t *testing.T) {
	runFaults(t, verify.Config{Schedule: buildLeaderFaults("kill", "pause", "isolate", "kill-all"), IsolatesDeciders: true})
}

func runFaults(t *testing.T, config verify.Config) verify.Report {
	directory := t.TempDir()
	config.Cluster = localcluster.Config{Binary: clustertest.BuildBinary(t), Directory: directory, PartitionCount: 16}
	config.Seed, config.WorkerCount, config.Rate, config.Progress = 1, 16, 300, t.Output()
	report, err := verify.Run(t.Context(), config)
	if err != nil {
		printNodeLogs(t, directory)
		t.Fatal(err)
	}
	requireCoverage(t, report)
	return report
}

func printNodeLogs(t *testing.T, directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		t.Logf("%s:\n%s", filepath.Base(path), content)
	}
}

// requireCoverage rejects a run that is clean because it did nothing.
func requireCoverage(t *testing.T, report verify.Report) {
	t.Helper()
	for _, name := range []string{"append.committed", "append.conflict", "decision.committed", "provisional.limit_exceeded", "check.passed", "read", "count", "subscription.update"} {
		if report.OperationCounts[name] == 0 {
			t.Errorf("the history has no %s operation: %v", name, report.OperationCounts)
		}
	}
}

func TestVerifyCommandChecksExistingCluster(t *testing.T) {
	t.Parallel()
	endpoints := strings.Join(clustertest.Start(t, localcluster.Config{}).GRPCEndpoints(), ",")
	binary, directory := clustertest.BuildBinary(t), filepath.Join(t.TempDir(), "output")
	for _, arguments := range [][]string{
		{"verify", "--json", "--endpoints", endpoints, "--seed", "1", "--duration", "2s", "--rate", "300", "--output-dir", directory},
		{"verify", "--json", "--check", filepath.Join(directory, "history.jsonl.gz")},
	} {
		command := exec.CommandContext(t.Context(), binary, arguments...)
		command.Stderr = t.Output()
		output, err := command.Output()
		requireNoError(t, err)
		var report verify.Report
		requireNoError(t, json.Unmarshal(output, &report))
		requireCoverage(t, report)
	}

	output, err := exec.CommandContext(t.Context(), binary, "verify", "--endpoints", endpoints, "--output-dir", directory+"2").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "requires an empty store") {
		t.Errorf("verify on a store with events returned %v; expected a refusal:\n%s", err, output)
	}
}

// The test is not parallel, because it runs two clusters.
func TestPromotedStandbyHasTheWholeHistory(t *testing.T) {
	report := runFaults(t, verify.Config{Schedule: buildLeaderFaults("kill", "pause", "kill-all"), Erases: true, HasStandby: true})
	if report.FaultCounts["standby"] == 0 || report.ErasureCount == 0 {
		t.Errorf("the run had %d faults of the standby and %d erasures; expected both", report.FaultCounts["standby"], report.ErasureCount)
	}
}
