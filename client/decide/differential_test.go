package decide_test

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

const generatedEventType = "Generated"

var (
	firstDifferentialSeed = flag.Uint64("differential.seed", 0, "first seed of TestDifferential")
	differentialSeedCount = flag.Uint64("differential.count", uint64(len(stateShapes)), "number of seeds of TestDifferential")
)

// TestDifferential runs generated deciders through forwarding, handovers and
// cuts, and compares each answer with a plain loop that folds the log.
func TestDifferential(t *testing.T) {
	tests := map[string]func(*testing.T, *localcluster.Cluster){}
	for seed := *firstDifferentialSeed; seed < *firstDifferentialSeed+*differentialSeedCount; seed++ {
		// Consecutive seeds cover every pair of shapes.
		shape := commandShapes[(seed+seed/uint64(len(stateShapes)))%uint64(len(commandShapes))]
		tests[fmt.Sprint(shape.name, seed)] = inBothModes(func(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
			options.Logger = slog.New(slog.DiscardHandler)
			// Some seeds give Decide the cached states, and some evict the events of a state within a round.
			options.TrustsDecide, options.CacheEventBytes = seed%3 == 1, []int{0, 0, 0, 32 << 10}[seed%4]
			shape.runTest(t, cluster, options, seed)
		})
	}
	runOnCluster(t, tests)
}

type generatedItem struct {
	shape stateShape
	tags  []string
}

type generatedCommand[P any] struct {
	ID          string
	ItemIndexes []int
	// ExceedsLimit makes the store refuse the command's append, which cuts the chain behind it.
	ExceedsLimit bool
	Payload      P
}

// generatedRules derive a command's events from all that they observe, and return the observation as the result.
type generatedRules[P any] struct {
	items           []generatedItem
	describePayload func(P) string
}

// generateItems returns two hot items, three narrow items inside the first, and two items that commands of both use.
func generateItems(prefix string, seed uint64, random *rand.Rand) (items []generatedItem) {
	for index, names := range [][]string{{"a"}, {"b"}, {"x", "a"}, {"y", "a"}, {"z", "a"}, {"p"}, {"q"}} {
		item := generatedItem{shape: stateShapes[random.IntN(len(stateShapes))]}
		if index%2 == 0 {
			item.shape = stateShapes[seed%uint64(len(stateShapes))]
		}
		for _, name := range names {
			item.tags = append(item.tags, prefix+":"+name)
		}
		items = append(items, item)
	}
	return items
}

func drawItemIndexes(random *rand.Rand) []int {
	indexes := []int{random.IntN(3) / 2}
	if indexes[0] == 0 && random.IntN(2) == 0 {
		indexes = append(indexes, 2+random.IntN(3))
	}
	if random.IntN(4) == 0 {
		indexes = append(indexes, 5+random.IntN(2))
	}
	return indexes
}

func (r generatedRules[P]) applyRule(command generatedCommand[P], descriptions []string) (events []dcb.Event, observation string) {
	observation = fmt.Sprintf("%s %q %q", command.ID, r.describePayload(command.Payload), descriptions)
	var tags []string
	for _, index := range command.ItemIndexes {
		tags = append(tags, r.items[index].tags[0])
	}
	hash := xxhash.Sum64String(observation)
	for range hash % 3 {
		hash /= 100
		events = append(events, dcb.Event{Type: generatedEventType, Tags: tags, Data: []byte(command.ID), Quantity: new(int64(hash % 100))})
	}
	return events, observation
}

func (r generatedRules[P]) buildDecider(name string) decide.Decider[generatedCommand[P], string] {
	return decide.Decider[generatedCommand[P], string]{
		Name: name, CopiesPointers: true,
		Query: func(command generatedCommand[P]) (items []decide.Item) {
			for _, index := range command.ItemIndexes {
				items = append(items, r.items[index].shape.selectItem(r.items[index].tags...))
			}
			return items
		},
		Decide: func(command generatedCommand[P], states []decide.State) ([]dcb.Event, string, error) {
			var descriptions []string
			for i, index := range command.ItemIndexes {
				descriptions = append(descriptions, r.items[index].shape.name, r.items[index].shape.describeState(states[i]))
			}
			events, observation := r.applyRule(command, descriptions)
			return events, observation, nil
		},
		Limits: func(command generatedCommand[P]) []dcb.Limit {
			if !command.ExceedsLimit {
				return nil
			}
			return []dcb.Limit{{Item: dcb.QueryItem{Tags: r.items[command.ItemIndexes[0]].tags}, MaxCount: new(uint64(0))}}
		},
	}
}

type generatedCall[P any] struct {
	command generatedCommand[P]
	outcome decide.Outcome[string]
	err     error
}

func runDifferentialTest[P any](t *testing.T, cluster *localcluster.Cluster, options decide.Options, seed uint64, buildPayload func(int64) P, describePayload func(P) string) {
	const handleCount, callerCount, callsPerCaller = 3, 24, 8
	s := newScenario(t, cluster, 0, decide.Options{})
	rules := generatedRules[P]{generateItems(t.Name(), seed, rand.New(rand.NewPCG(seed, 0))), describePayload}
	handles := make([]*decide.Handle[generatedCommand[P], string], handleCount)
	registerHandle := func(index int) {
		var err error
		handles[index], err = decide.Register(s.connectClient(), rules.buildDecider(t.Name()), options)
		require.NoError(t, err)
		t.Cleanup(handles[index].Close)
	}
	for index := range handles {
		registerHandle(index)
	}
	var mutex sync.Mutex
	var calls []generatedCall[P]
	runCaller := func(callerID int) {
		random := rand.New(rand.NewPCG(seed, uint64(callerID)+1))
		for callIndex := range callsPerCaller {
			c := generatedCall[P]{command: generatedCommand[P]{
				ID:          t.Name() + "/" + strconv.Itoa(callerID*callsPerCaller+callIndex),
				ItemIndexes: drawItemIndexes(random), ExceedsLimit: random.IntN(30) == 0, Payload: buildPayload(random.Int64N(1000)),
			}}
			if random.IntN(50) == 0 {
				// Another writer's event cuts the chains on these items.
				foreign := dcb.Event{Type: generatedEventType, Tags: rules.items[random.IntN(len(rules.items))].tags, Data: []byte("foreign")}
				_, err := s.observer.Append(s.ctx, dcb.AppendRequest{Events: []dcb.Event{foreign}})
				assert.NoError(t, err)
			}
			handle, key := handles[callerID%handleCount], []string{"", c.command.ID}[random.IntN(2)]
			// On a busy machine a queue can exceed its bound in time. That refusal writes nothing, or the log would have the command twice.
			for isRefused := true; isRefused; isRefused = dcb.GetCode(c.err) == dcb.CodeOverloaded && s.ctx.Err() == nil {
				if callIndex%2 == 0 {
					c.outcome, c.err = handle.DecideWithKey(s.ctx, key, c.command)
					continue
				}
				answered := make(chan struct{})
				handle.DecideAsync(s.ctx, key, c.command, func(outcome decide.Outcome[string], err error) {
					c.outcome, c.err = outcome, err
					close(answered)
				})
				<-answered
			}
			mutex.Lock()
			calls = append(calls, c)
			mutex.Unlock()
		}
	}
	// Each round but the last ends with the replacement of a handle, so every item changes its owner.
	for round := range handleCount + 1 {
		var callers sync.WaitGroup
		for callerIndex := range callerCount {
			callers.Go(func() { runCaller(round*callerCount + callerIndex) })
		}
		callers.Wait()
		if round < handleCount {
			handles[round].Close()
			registerHandle(round)
		}
	}
	var query dcb.Query
	for _, item := range rules.items {
		query.Items = append(query.Items, dcb.QueryItem{Tags: item.tags})
	}
	log, err := s.observer.Read(s.ctx, dcb.ReadRequest{Query: query})
	require.NoError(t, err)
	rules.compareWithLog(t, calls, log.Events)
}

func (r generatedRules[P]) compareWithLog(t *testing.T, calls []generatedCall[P], log []dcb.SequencedEvent) {
	eventsByCommand := map[string][]dcb.SequencedEvent{}
	for _, event := range log {
		eventsByCommand[string(event.Data)] = append(eventsByCommand[string(event.Data)], event)
	}
	var references []referenceFold
	for _, item := range r.items {
		references = append(references, item.shape.newReference())
	}
	slices.SortFunc(calls, func(a, b generatedCall[P]) int { return cmp.Compare(a.outcome.DecidedAt, b.outcome.DecidedAt) })
	for _, c := range calls {
		stored := eventsByCommand[c.command.ID]
		if c.command.ExceedsLimit && dcb.GetCode(c.err) == dcb.CodeLimitExceeded {
			require.Empty(t, stored, c.command.ID)
			continue
		}
		require.NoError(t, c.err, c.command.ID)
		for ; len(log) > 0 && log[0].Position <= c.outcome.DecidedAt; log = log[1:] {
			for index, item := range r.items {
				if !slices.ContainsFunc(item.tags, func(tag string) bool { return !slices.Contains(log[0].Tags, tag) }) {
					references[index].applyEvent(&log[0].Event)
				}
			}
		}
		var descriptions []string
		for _, index := range c.command.ItemIndexes {
			descriptions = append(descriptions, r.items[index].shape.name, references[index].describeState())
		}
		expectedEvents, expectedObservation := r.applyRule(c.command, descriptions)
		require.Equal(t, expectedObservation, c.outcome.Result, "at position %d", c.outcome.DecidedAt)
		require.Equal(t, len(expectedEvents) > 0, c.outcome.Committed, c.command.ID)
		require.False(t, c.outcome.Committed && c.command.ExceedsLimit, c.command.ID)
		require.Len(t, stored, len(expectedEvents), c.command.ID)
		for i, event := range stored {
			require.Equal(t, c.outcome.FirstPosition+uint64(i), event.Position, c.command.ID)
			require.Equal(t, expectedEvents[i].GetQuantity(), event.GetQuantity(), c.command.ID)
			require.ElementsMatch(t, expectedEvents[i].Tags, event.Tags, c.command.ID)
		}
	}
}
