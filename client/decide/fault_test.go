package decide_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

func TestFaults(t *testing.T) {
	runOnCluster(t, map[string]func(*testing.T, *localcluster.Cluster){
		"OwnerKilled":              testOwnerKilled,
		"OwnerPaused":              testOwnerPaused,
		"OwnerSlow":                testOwnerSlow,
		"RefusalBehindPausedOwner": testRefusalBehindPausedOwner,
		"EachGatewayKilled":        testGatewayKilled,
	})
}

func testOwnerKilled(t *testing.T, cluster *localcluster.Cluster) {
	const historyEventCount = 5 * dcb.MaxAppendEvents
	s := newScenario(t, cluster, 2, decide.Options{})
	stop := s.startLoad(s.processes, s.newHotCommand)
	owner := s.waitForOwner()
	s.appendHotEvents(historyEventCount)
	s.waitForCommits(500)
	successor := s.processes[1-slices.Index(s.processes, owner)]
	successor.foldCount.Store(0)
	successor.executionCount.Store(0)
	// Close sends no replies, so the other process observes a crash with appends in flight.
	owner.handle.Close()
	s.waitForCommits(500)
	stop()
	s.checkCalls(dcb.CodeOutcomeUnknown)
	for _, c := range s.calls {
		if c.err != nil {
			require.ErrorIs(t, c.err, decide.ErrClosed, "only the owner's own callers may fail")
		}
	}
	readCount := successor.foldCount.Load() - successor.executionCount.Load()
	require.Less(t, readCount, int64(historyEventCount), "the successor must start from a snapshot")
}

// pauseProcess blocks the engine of p in its next execution, and with it its heartbeats.
func pauseProcess(t *testing.T, p *process) (resume func()) {
	resumed := make(chan struct{})
	p.beforeDecide.Store(new(func(reservation) error {
		<-resumed
		return nil
	}))
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return resume
}

func testOwnerPaused(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 3, decide.Options{})
	stop := s.startLoad(s.processes, s.newHotCommand)
	owner := s.waitForOwner()
	resume := pauseProcess(t, owner)
	s.waitForCommits(500)
	resume()
	for s.waitForOwner() != owner {
		require.NoError(t, s.ctx.Err())
	}
	stop()
	s.checkCalls()
}

func testOwnerSlow(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 3, decide.Options{})
	stop := s.startLoad(s.processes, s.newHotCommand)
	s.waitForOwner().beforeDecide.Store(new(func(reservation) error {
		time.Sleep(rand.N(10 * time.Millisecond))
		return nil
	}))
	s.waitForCommits(200)
	stop()
	s.checkCalls()
}

// The paused owner holds a command that it may commit once capacity is freed, so no refusal of it is final.
func testRefusalBehindPausedOwner(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 2, decide.Options{})
	stop := s.startLoad(s.processes, s.newHotCommand)
	owner := s.waitForOwner()
	other := s.processes[1-slices.Index(s.processes, owner)]
	stop()
	resume := pauseProcess(t, owner)
	refused := s.runCommand(other, "", s.newCommand(1, s.commitCount.Load(), "hot"))
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(refused.err))
	require.ErrorContains(t, refused.err, "may still commit")
	resume()
	s.checkCalls(dcb.CodeOutcomeUnknown)
}

func testGatewayKilled(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 3, decide.Options{})
	for index := range cluster.Nodes() {
		stop := s.startLoad(s.processes, s.newMixedCommand)
		s.waitForCommits(500)
		require.NoError(t, cluster.KillNode(index))
		s.waitForCommits(500)
		stop()
		require.NoError(t, cluster.RestartNode(index))
		require.NoError(t, cluster.WaitUntilReady(s.ctx))
	}
	s.checkCalls(dcb.CodeOutcomeUnknown)
}
