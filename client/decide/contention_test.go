package decide_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

const unlimited = math.MaxInt32

// runOnCluster runs tests one after another on one cluster of three nodes.
func runOnCluster(t *testing.T, tests map[string]func(*testing.T, *localcluster.Cluster)) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
}

// inBothModes returns a test that runs test with the default options, and then with TrustsPeers.
func inBothModes(test func(*testing.T, *localcluster.Cluster, decide.Options)) func(*testing.T, *localcluster.Cluster) {
	return func(t *testing.T, cluster *localcluster.Cluster) {
		t.Run("Default", func(t *testing.T) { test(t, cluster, decide.Options{}) })
		t.Run("Trusting", func(t *testing.T) { test(t, cluster, trustingOptions) })
	}
}

func TestContention(t *testing.T) {
	runOnCluster(t, map[string]func(*testing.T, *localcluster.Cluster){
		"EveryMechanismGivesExactAnswers": testMechanisms,
		"SellsOutExactly":                 inBothModes(testSellOut),
		"PlainClientProgresses":           inBothModes(testPlainClient),
		"ProgressesInPlainStorm":          inBothModes(testPlainStorm),
		"ProgressesBesidePlainLoop":       inBothModes(testPlainLoop),
		"WideCommandProgresses":           inBothModes(testWideCommand),
		"VersionsDoNotMix":                testVersions,
		"NarrowStatesSeeUnqueriedTags":    inBothModes(testUnqueriedTags),
		"NestedRoutesAreExact":            inBothModes(testNestedRoutes),
		"NarrowItemsAreExact":             inBothModes(testNarrowItems),
	})
}

func (s *scenario) newHotCommand() reservation { return s.newCommand(1, unlimited, "hot") }

// newMixedCommand keeps totals near their bounds, so that refusals keep turning into acceptances and back.
func (s *scenario) newMixedCommand() reservation {
	names := []string{fmt.Sprint("show", rand.N(2)*rand.N(4))}
	if rand.N(5) == 0 {
		names = append(names, fmt.Sprint("promo", rand.N(10)))
	}
	return s.newCommand(rand.N[int64](9)-4, 20, names...)
}

func testMechanisms(t *testing.T, cluster *localcluster.Cluster) {
	for name, options := range map[string]decide.Options{
		"Default":      {},
		"All":          {TrustsPeers: true},
		"NoChains":     {TrustsPeers: true, DisableChains: true},
		"NoForwarding": {TrustsPeers: true, DisableForwarding: true},
		"NoTurns":      {TrustsPeers: true, DisableTurns: true},
		"ChainsOnly":   {TrustsPeers: true, DisableForwarding: true, DisableTurns: true},
		"TinyCache":    {TrustsPeers: true, CacheItemCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, cluster, 3, options)
			stop := s.startLoad(s.processes, s.newMixedCommand)
			// This bound also holds if the scenario has a longer timeout.
			require.Eventually(t, func() bool { return s.commitCount.Load() >= 150 }, testTimeout, time.Millisecond)
			s.waitForCommits(450)
			stop()
			s.checkCalls()
		})
	}
}

func testSellOut(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	const seatCount = 2000
	s := newScenario(t, cluster, 4, options)
	newCommand := func() reservation { return s.newCommand(1, seatCount, "show") }
	before, err := s.observer.Head(s.ctx)
	require.NoError(t, err)
	stop := s.startLoad(s.processes, newCommand)
	for s.runCommand(s.processes[0], "", newCommand()).outcome.Committed {
		require.NoError(t, s.ctx.Err())
	}
	require.False(t, s.runCommand(s.processes[1], "unused key", newCommand()).outcome.Committed)
	stop()
	s.checkCalls()
	after, err := s.observer.Head(s.ctx)
	require.NoError(t, err)
	require.EqualValues(t, seatCount, after-before, "refusals and key probes must write nothing")
}

// tryPlainAppend makes one attempt of a read-then-append loop on the hot tag.
func (s *scenario) tryPlainAppend() error {
	command := s.newHotCommand()
	query := dcb.Query{Items: []dcb.QueryItem{{Tags: command.Tags}}}
	page, err := s.observer.Read(s.ctx, dcb.ReadRequest{Query: query, Backwards: true, Limit: 1})
	if err == nil {
		_, err = s.observer.Append(s.ctx, dcb.AppendRequest{
			Events: []dcb.Event{command.toEvent()}, Condition: &dcb.AppendCondition{FailIfEventsMatch: query, After: page.Position},
		})
	}
	return err
}

func testPlainClient(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	s := newScenario(t, cluster, 2, options)
	stop := s.startLoad(s.processes, s.newHotCommand)
	s.waitForSteadyLoad(options)
	for commitCount := 0; commitCount < 3; {
		if err := s.tryPlainAppend(); dcb.GetCode(err) != dcb.CodeConflict {
			require.NoError(t, err)
			commitCount++
			s.waitForCommits(200)
		}
	}
	stop()
	s.checkCalls()
}

func testPlainStorm(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	s := newScenario(t, cluster, 2, options)
	storm, endStorm := context.WithCancel(s.ctx)
	var plainClients sync.WaitGroup
	defer plainClients.Wait()
	defer endStorm()
	for range 100 {
		plainClients.Go(func() {
			for storm.Err() == nil {
				assert.Contains(t, []dcb.Code{"", dcb.CodeConflict}, dcb.GetCode(s.tryPlainAppend()))
			}
		})
	}
	for range 3 {
		stop := s.startLoad(s.processes, s.newHotCommand)
		s.waitForCommits(300)
		stop()
	}
	s.checkCalls()
}

// A plain writer that chains its appends without reading is faster than any read and append of a slow decider.
func testPlainLoop(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	s := newScenario(t, cluster, 1, options)
	s.processes[0].beforeDecide.Store(new(func(reservation) error {
		time.Sleep(30 * time.Millisecond)
		return nil
	}))
	loop, endLoop := context.WithCancel(s.ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer endLoop()
	writer.Go(func() {
		condition := dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: s.newHotCommand().Tags}}}}
		for loop.Err() == nil {
			result, err := s.observer.Append(s.ctx, dcb.AppendRequest{Events: []dcb.Event{s.newHotCommand().toEvent()}, Condition: &condition})
			if dcb.GetCode(err) == dcb.CodeConflict {
				result.LastPosition, err = s.observer.Head(s.ctx)
			}
			assert.NoError(t, err)
			condition.After = result.LastPosition
		}
	})
	for range 3 {
		require.True(t, s.runCommand(s.processes[0], "", s.newHotCommand()).outcome.Committed)
	}
	s.checkCalls()
}

func testWideCommand(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	const hotTagCount = 6
	s := newScenario(t, cluster, 3, options)
	var names []string
	for i := range 300 {
		names = append(names, fmt.Sprint("account", i))
	}
	stop := s.startLoad(s.processes, func() reservation { return s.newCommand(1, unlimited, names[50*rand.N(hotTagCount)]) })
	s.waitForCommits(1000)
	for _, p := range s.processes {
		require.NoError(t, s.runCommand(p, "", s.newCommand(1, unlimited, names...)).err)
	}
	stop()
	s.checkCalls()
}

func testVersions(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 0, decide.Options{})
	for _, version := range []int64{1, 1, 2, 2} {
		p := s.addProcess(trustingOptions, func(d *decide.Decider[reservation, receipt]) { d.Version = fmt.Sprint(version) })
		p.beforeDecide.Store(new(func(command reservation) error {
			if command.Amount != version {
				t.Errorf("version %d ran a command of version %d", version, command.Amount)
			}
			return nil
		}))
	}
	stopOld := s.startLoad(s.processes[:2], s.newHotCommand)
	stopNew := s.startLoad(s.processes[2:], func() reservation { return s.newCommand(2, unlimited, "hot") })
	for i, p := range s.processes {
		s.waitForCommits(500)
		require.NoError(t, s.runCommand(p, "", s.newCommand(int64(1+i/2), unlimited, "hot")).err)
	}
	stopOld()
	stopNew()
	s.checkCalls()
}
