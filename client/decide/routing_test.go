package decide_test

import (
	"errors"
	"fmt"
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

func TestRouting(t *testing.T) {
	runOnCluster(t, map[string]func(*testing.T, *localcluster.Cluster){
		"ReadOnlyItemDoesNotMakeOneOwner": testReadOnlyItem,
		"BusyOwnerKeepsItsItem":           testBusyOwner,
		"EveryOwnerClosesUnderLoad":       testOwnersClose,
	})
}

func testReadOnlyItem(t *testing.T, cluster *localcluster.Cluster) {
	settings := decide.NewFold(func(bool, *dcb.Event) bool { return true }, "SettingsChanged")
	s := newScenario(t, cluster, 0, decide.Options{})
	for range 2 {
		s.addProcess(trustingOptions, func(d *decide.Decider[reservation, receipt]) {
			query, run := d.Query, d.Decide
			d.Query = func(command reservation) []decide.Item {
				return append([]decide.Item{settings.Select("settings")}, query(command)...)
			}
			d.Decide = func(command reservation, states []decide.State) ([]dcb.Event, receipt, error) {
				return run(command, states[1:])
			}
		})
	}
	stop := s.startLoad(s.processes, func() reservation { return s.newCommand(1, unlimited, fmt.Sprint("show", rand.N(100))) })
	s.waitForCommits(1000)
	for _, p := range s.processes {
		for start := p.countExecutions(); p.countExecutions() < start+100; {
			s.waitForCommits(100)
		}
	}
	stop()
	s.checkCalls()
}

func testBusyOwner(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 2, trustingOptions)
	stop := s.startLoad(s.processes, s.newHotCommand)
	owner := s.waitForOwner()
	var once sync.Once
	owner.beforeDecide.Store(new(func(reservation) error {
		once.Do(func() { time.Sleep(time.Second) })
		return nil
	}))
	s.waitForCommits(300)
	require.Same(t, owner, s.waitForOwner())
	stop()
	s.checkCalls()
}

// No command fails, except those that a closed handle never took.
func testOwnersClose(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 4, trustingOptions)
	stop := s.startLoad(s.processes, s.newHotCommand)
	for range 3 {
		s.waitForOwner().handle.Close()
	}
	s.waitForCommits(300)
	stop()
	s.calls = slices.DeleteFunc(s.calls, func(c call) bool { return errors.Is(c.err, decide.ErrClosed) })
	s.checkCalls()
	log, err := s.observer.Read(s.ctx, dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: s.newHotCommand().Tags}}}})
	require.NoError(t, err)
	require.Equal(t, len(s.calls), len(log.Events), "a command committed although its call failed")
}
