package decide_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/localcluster"
)

// An item that lies inside the route item may be answered without a read. Each
// event stores the count that its decision saw, while a plain client also writes.
func testNarrowItems(t *testing.T, cluster *localcluster.Cluster) {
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
	var callers sync.WaitGroup
	for range 3 {
		handle, err := decide.Register(s.connect(), decider, decide.Options{})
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

	log, err := s.observer.Read(s.ctx, dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Visited", "Imported"}}}}})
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
	tags := []string{fmt.Sprint("page", rand.N(4)), fmt.Sprint("visitor", rand.N(200))}
	if rand.N(10) > 0 {
		_, err = handle.Decide(s.ctx, tags)
		return err
	}
	_, err = s.observer.Append(s.ctx, dcb.AppendRequest{Events: []dcb.Event{{
		Type: []string{"Visited", "Imported"}[rand.N(2)], Tags: tags, Data: []byte(s.newHotCommand().ID), Metadata: map[string]string{"writer": "plain"},
	}}})
	return err
}
