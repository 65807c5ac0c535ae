// Package clustertest starts real-process clusters from Go tests.
package clustertest

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/race"
)

const (
	startTimeout = 90 * time.Second
	// minRaceCoreCount is the number of cores from which clusters of nodes with
	// the race detector keep their production timeouts.
	minRaceCoreCount = 8
)

// OmitsRaceDetector, if TestMain sets it, builds the nodes of a -race run without
// the race detector, for tests that need them at full speed.
var OmitsRaceDetector bool

// buildOnce writes to the module's bin directory, under a name per test
// package, so that runs leave no temporary files and reuse the linked binary.
var buildOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("locate the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	binary := filepath.Join(root, "bin", "test", filepath.Base(os.Args[0]), "tagstore")
	detectsRaces := !OmitsRaceDetector && race.IsEnabled && runtime.NumCPU() >= minRaceCoreCount
	if detectsRaces {
		binary += "-race"
		// A node then fails at its first race, instead of at an exit that a test's kill prevents.
		if err := os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0"); err != nil {
			return "", err
		}
	}
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", detectsRaces), "-o", binary, "./cmd/tagstore")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build tagstore: %w\n%s", err, output)
	}
	return binary, nil
})

// BuildBinary builds cmd/tagstore, once per test process, and returns its path.
func BuildBinary(t testing.TB) string {
	t.Helper()
	binary, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start returns a ready cluster that stops with the test. Binary and Directory
// of config are optional. If the test fails, the end of each log is printed.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = BuildBinary(t)
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	config.KeepReservation = func(reservation io.Closer) {
		t.Cleanup(func() { _ = reservation.Close() }) // The socket has no data.
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for index := range cluster.Nodes() {
			if content, _ := os.ReadFile(cluster.Nodes()[index].LogPath); strings.Contains(string(content), "WARNING: DATA RACE") {
				t.Errorf("node %d has a data race:\n%s", index, content)
			}
		}
		if t.Failed() {
			for index := range cluster.Nodes() {
				t.Logf("log of node %d:\n%s", index, cluster.ReadLogTail(index))
			}
		}
		cluster.Stop()
	})
	return cluster
}
