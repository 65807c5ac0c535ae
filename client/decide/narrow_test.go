package decide_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

// An item that lies inside the route item may be answered without a read. Each
// event stores the count that its decision saw, while a plain client also writes.
func testNarrowItems(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	s := newScenario(t, cluster, 0, decide.Options{})
	countEvents := func(count int, _ *dcb.Event) int { return count + 1 }
	visits, visitsAndImports := decide.NewFold(countEvents, "Visited"), decide.NewFold(countEvents, "Visited", "Imported")
	decider := decide.Decider[[]string, bool]{
		Name: t.Name(),
		Query: func(tags []string) []decide.Item {
			return []decide.Item{visits.Select(tags[0]), visits.Select(tags...), visitsAndImports.Select(tags...)}
		},
		Decide: func(tags []string, states []decide.State) ([]dcb.Event, bool, error) {
			seen := fmt.Sprint(tags, visits.Get(states[1]), visitsAndImports.Get(states[2]))
			return []dcb.Event{{Type: "Visited", Tags: tags, Data: []byte(seen)}}, true, nil
		},
	}
	head, err := s.observer.Head(s.ctx)
	require.NoError(t, err)
	var callers sync.WaitGroup
	for range 3 {
		handle, err := decide.Register(s.connectClient(), decider, options)
		require.NoError(t, err)
		t.Cleanup(handle.Close)
		for range 16 {
			callers.Go(func() {
				for range 30 {
					assert.NoError(t, s.writeVisit(handle))
				}
			})
		}
	}
	callers.Wait()

	log, err := s.observer.Read(s.ctx, dcb.ReadRequest{After: head, Query: dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Visited", "Imported"}}}}})
	require.NoError(t, err)
	require.Len(t, log.Events, 3*16*30)
	counts := map[string]int{}
	for _, event := range log.Events {
		tags := fmt.Sprint(event.Tags)
		if len(event.Metadata) == 0 {
			require.Equal(t, fmt.Sprint(event.Tags, counts["Visited"+tags], counts["Visited"+tags]+counts["Imported"+tags]), string(event.Data))
		}
		counts[event.Type+tags]++
	}
}

func (s *scenario) writeVisit(handle *decide.Handle[[]string, bool]) (err error) {
	tags := []string{fmt.Sprint(s.t.Name(), "page", rand.N(4)), fmt.Sprint(s.t.Name(), "visitor", rand.N(200))}
	if rand.N(10) > 0 {
		_, err = handle.Decide(s.ctx, tags)
		return err
	}
	_, err = s.observer.Append(s.ctx, dcb.AppendRequest{Events: []dcb.Event{{
		Type: []string{"Visited", "Imported"}[rand.N(2)], Tags: tags, Data: []byte(s.newHotCommand().ID), Metadata: map[string]string{"writer": "plain"},
	}}})
	return err
}

// invitation counts the events of Host in the room. It writes one that is also a guest's, unless Guest is empty.
type invitation struct{ Host, Guest string }

func newInvitationDecider(room string) decide.Decider[invitation, int] {
	count := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, "Invited")
	return decide.Decider[invitation, int]{
		Name: room,
		Query: func(command invitation) []decide.Item {
			return []decide.Item{count.Select(room), count.Select(room, command.Host)}
		},
		Decide: func(command invitation, states []decide.State) (events []dcb.Event, hostCount int, err error) {
			if command.Guest != "" {
				events = []dcb.Event{{Type: "Invited", Tags: []string{room, command.Host, command.Guest}, Data: fmt.Append(nil, room, count.Get(states[0]))}}
			}
			return events, count.Get(states[1]), nil
		},
	}
}

// Commands change narrow items that they do not query, while others commit or are refused on those items.
func testUnqueriedTags(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	const personCount, callerCount, callsPerCaller = 150, 16, 100
	s := newScenario(t, cluster, 0, decide.Options{})
	handle, err := decide.Register(s.observer, newInvitationDecider(t.Name()), options)
	require.NoError(t, err)
	defer handle.Close()
	var hosts [callerCount * callsPerCaller]string
	var outcomes [len(hosts)]decide.Outcome[int]
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for i := caller; i < len(hosts); i += callerCount {
				command := invitation{Host: fmt.Sprint(rand.N(personCount))}
				if rand.N(3) > 0 {
					command.Guest = fmt.Sprint(rand.N(personCount))
				}
				minPosition := s.knownPosition.Load()
				outcome, err := handle.Decide(s.ctx, command)
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, outcome.DecidedAt, minPosition, "the answer is older than the call")
				s.knownPosition.Store(max(outcome.DecidedAt, outcome.LastPosition))
				hosts[i], outcomes[i] = command.Host, outcome
			}
		})
	}
	callers.Wait()

	log, err := s.observer.Read(s.ctx, dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{t.Name()}}}}})
	require.NoError(t, err)
	positions := map[string][]uint64{}
	for _, event := range log.Events {
		for _, tag := range event.Tags {
			positions[tag] = append(positions[tag], event.Position)
		}
	}
	for i, outcome := range outcomes {
		expected, _ := slices.BinarySearch(positions[hosts[i]], outcome.DecidedAt+1)
		require.Equal(t, expected, outcome.Result, "%+v", outcome)
	}
}

// An item that takes its state from a wider route has not folded its own events,
// so as the route of another command it proves nothing about narrower items.
func testNestedRoutes(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	s := newScenario(t, cluster, 0, decide.Options{})
	tags := []string{t.Name(), "customer", "seat"}
	count := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, "Seated")
	// A command is the number of tags of its route.
	handle, err := decide.Register(s.observer, decide.Decider[int, int]{
		Name: t.Name(),
		Query: func(tagCount int) []decide.Item {
			return []decide.Item{count.Select(tags[:tagCount]...), count.Select(tags[:tagCount+1]...)}
		},
		Decide: func(tagCount int, states []decide.State) (events []dcb.Event, eventCount int, err error) {
			if eventCount = count.Get(states[1]); eventCount == 0 {
				events = []dcb.Event{{Type: "Seated", Tags: tags, Data: fmt.Append(nil, t.Name(), tagCount)}}
			}
			return events, eventCount, nil
		},
	}, options)
	require.NoError(t, err)
	defer handle.Close()

	outcomes := make(chan decide.Outcome[int], 3)
	recordOutcome := func(outcome decide.Outcome[int], err error) {
		assert.NoError(t, err)
		outcomes <- outcome
	}
	handle.DecideAsync(s.ctx, "", 1, func(outcome decide.Outcome[int], err error) {
		recordOutcome(outcome, err)
		// Commands that a callback submits start in one pass, before any read returns.
		handle.DecideAsync(s.ctx, "", 2, recordOutcome)
		handle.DecideAsync(s.ctx, "", 1, recordOutcome)
	})
	require.True(t, (<-outcomes).Committed)
	for range 2 {
		outcome := <-outcomes
		assert.Equal(t, 1, outcome.Result, "%+v", outcome)
	}
}
