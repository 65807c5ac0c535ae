package endtoend

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

func TestRollingRestartFailsNoAppend(t *testing.T) {
	t.Parallel()
	const writerCount, appendsPerStep, appendInterval = 4, 100, 5 * time.Millisecond
	cluster := clustertest.Start(t, localcluster.Config{})
	store := connectClient(t, client.Config{Endpoints: cluster.GRPCEndpoints()})

	var writers sync.WaitGroup
	var isStopped atomic.Bool
	var appendCount atomic.Uint64
	stopWriters := func() { isStopped.Store(true); writers.Wait() }
	defer stopWriters()
	for range writerCount {
		writers.Go(func() {
			for ; !isStopped.Load(); time.Sleep(appendInterval) {
				name := formatName("order", int(appendCount.Add(1)))
				if _, err := store.Append(t.Context(), newAppend(name, name)); err != nil {
					t.Errorf("append %s: %v", name, err)
				}
			}
		})
	}
	for node := range cluster.Nodes() {
		target := appendCount.Load() + appendsPerStep
		waitUntil(t, "the writers make progress", func() bool { return appendCount.Load() >= target })
		requireNoError(t, cluster.StopNode(node))
		restartNodes(t, cluster, node)
	}
	stopWriters()
	if head, err := store.Head(t.Context()); err != nil || head != appendCount.Load() {
		t.Errorf("the head is %d with error %v; expected %d", head, err, appendCount.Load())
	}
}
