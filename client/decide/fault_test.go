package decide_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
		"OwnerClosedWhileSoldOut":  testOwnerClosedWhileSoldOut,
		"EachGatewayKilled":        inBothModes(testGatewayKilled),
	})
}

// portableTotal captures no variables, so its states travel in snapshots. Only testOwnerKilled uses it.
var (
	portableFoldCount atomic.Int64
	portableTotal     = decide.NewFold(func(sum int64, event *dcb.Event) int64 {
		portableFoldCount.Add(1)
		return sum + event.GetQuantity()
	}, "Reserved")
)

func testOwnerKilled(t *testing.T, cluster *localcluster.Cluster) {
	const historyEventCount = 5 * dcb.MaxAppendEvents
	s := newScenario(t, cluster, 0, decide.Options{})
	s.sharedFold = portableTotal
	for range 2 {
		// A lock's note would also bring the state.
		s.addProcess(decide.Options{TrustsPeers: true, DisableTurns: true}, func(*decide.Decider[reservation, receipt]) {})
	}
	stop := s.startLoad(s.processes, s.newHotCommand)
	owner := s.waitForOwner()
	s.appendHotEvents(historyEventCount)
	s.waitForCommits(500)
	// The owner reports a snapshot every 500 ms.
	for range 30 {
		time.Sleep(50 * time.Millisecond)
		s.waitForCommits(10)
	}
	countReadEvents := func() int64 {
		return portableFoldCount.Load() - s.processes[0].countExecutions() - s.processes[1].countExecutions()
	}
	initialReadCount := countReadEvents()
	// Without its client the owner sends no replies, so the other process observes a crash with appends in flight.
	require.NoError(t, owner.client.Close())
	owner.handle.Close()
	s.waitForCommits(500)
	stop()
	s.checkCalls(dcb.CodeOutcomeUnknown, dcb.CodeUnavailable)
	for _, c := range s.calls {
		if c.err != nil {
			require.Same(t, owner, c.process, "only the owner's own callers may fail: %v", c.err)
		}
	}
	require.Less(t, countReadEvents()-initialReadCount, int64(historyEventCount), "the successor must start from a snapshot")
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
	s := newScenario(t, cluster, 3, trustingOptions)
	stop := s.startLoad(s.processes, s.newHotCommand)
	owner := s.waitForOwner()
	resume := pauseProcess(t, owner)
	s.waitForCommits(500)
	resume()
	require.True(t, s.runCommand(owner, "", s.newHotCommand()).outcome.Committed)
	s.waitForOwner()
	stop()

	// The hot item stays with its new owner, but the resumed process gets other slots.
	others := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p == owner })
	stop = s.startLoad(others, func() reservation { return s.newCommand(1, unlimited, fmt.Sprint("show", rand.N(100))) })
	for start := owner.countExecutions(); owner.countExecutions() < start+100; {
		s.waitForCommits(100)
	}
	stop()
	s.checkCalls()
}

func testOwnerSlow(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 3, trustingOptions)
	stop := s.startLoad(s.processes, s.newHotCommand)
	s.waitForOwner().beforeDecide.Store(new(func(reservation) error {
		time.Sleep(rand.N(10 * time.Millisecond))
		return nil
	}))
	s.waitForCommits(200)
	stop()
	s.checkCalls()
}

// The owner pauses while it accepts a command. The call ends, and another process refuses the same key.
func testRefusalBehindPausedOwner(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 2, trustingOptions)
	stop := s.startLoad(s.processes, s.newHotCommand)
	owner := s.waitForOwner()
	other := s.processes[1-slices.Index(s.processes, owner)]
	stop()
	command, key := s.newCommand(1, s.commitCount.Load()+1, "hot"), t.Name()
	ctx, cancel := context.WithCancel(s.ctx)
	resumed, resume := context.WithCancel(s.ctx)
	defer resume()
	owner.beforeDecide.Store(new(func(reservation) error {
		cancel()
		<-resumed.Done()
		return nil
	}))
	_, err := other.handle.DecideWithKey(ctx, key, command)
	require.ErrorIs(t, err, context.Canceled)

	// Its rule is stricter and it is in no group, so nothing but the fence can stop the paused run.
	deployed := s.addProcess(trustingOptions, func(d *decide.Decider[reservation, receipt]) {
		d.Decide = func(reservation, []decide.State) ([]dcb.Event, receipt, error) { return nil, receipt{}, nil }
	})
	outcome, err := deployed.handle.DecideWithKey(s.ctx, key, command)
	require.NoError(t, err)
	require.False(t, outcome.Committed)
	resume()
	require.True(t, s.runCommand(owner, "", s.newHotCommand()).outcome.Committed)
	status, err := s.observer.LookupKey(s.ctx, dcb.KeyRequest{IdempotencyKey: key})
	require.NoError(t, err)
	require.False(t, status.Committed, "the paused run committed after the refusal")
	s.checkCalls()
}

// The commands that the owner holds when it closes are refused elsewhere, and those refusals are final.
func testOwnerClosedWhileSoldOut(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 2, trustingOptions)
	stop := s.startLoad(s.processes, s.newHotCommand)
	owner := s.waitForOwner()
	stop()
	other := s.processes[1-slices.Index(s.processes, owner)]
	start := owner.countExecutions()
	stop = s.startLoad([]*process{other}, func() reservation { return s.newCommand(1, 1, "hot") })
	require.Eventually(t, func() bool { return owner.countExecutions() > start+100 }, testTimeout, time.Millisecond)
	owner.handle.Close()
	stop()
	s.checkCalls()
}

func testGatewayKilled(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	s := newScenario(t, cluster, 3, options)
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
