package cursor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func drawNames(random *rand.Rand, prefix string) (names []string) {
	for range random.IntN(3) {
		names = append(names, fmt.Sprint(prefix, random.IntN(6)))
	}
	return names
}

func drawQuery(random *rand.Rand) (query dcb.Query) {
	for range 1 + random.IntN(4) {
		if item := (dcb.QueryItem{Types: drawNames(random, "T"), Tags: drawNames(random, "a")}); len(item.Types)+len(item.Tags) > 0 {
			query.Items = append(query.Items, item)
		}
	}
	return query
}

func findSkippedEvent(change *QueryChange, events []dcb.SequencedEvent) bool {
	return slices.ContainsFunc(change.Reads, func(read dcb.ReadRequest) bool {
		return slices.ContainsFunc(events[read.After:read.Before-1], func(event dcb.SequencedEvent) bool {
			return read.Query.Matches(&event.Event) && read.Group.Includes(event.Tags) && change.IsSkipped(event)
		})
	})
}

// Each generation has another division and query. Members stop at random positions, and a refused one passes on the joined cursors.
func TestChangingQueriesAndGroupsSkipNoEvent(t *testing.T) {
	const eventCount, generationCount = 16, 4
	refusalCount := 0
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		events, origin := make([]dcb.SequencedEvent, eventCount), random.Uint64N(3)
		for index := range events {
			event := dcb.Event{Type: fmt.Sprint("T", random.IntN(6)), Tags: append(drawNames(random, "a"), drawNames(random, "b")...)}
			events[index] = dcb.SequencedEvent{Position: uint64(index + 1), Event: event}
		}
		isDelivered, joined := make([]bool, eventCount), fmt.Sprintf("%d@c", origin)
		for generation := range generationCount {
			previous, err := Parse(joined)
			require.NoError(t, err)
			query, division := drawQuery(random), dcb.Group{TagPrefix: []string{"a", "b"}[random.IntN(2)], MemberCount: 1 + random.Uint32N(3)}
			var cursors []string
			for division.MemberIndex = range division.MemberCount {
				member := new(division)
				isExpected := func(event dcb.SequencedEvent) bool {
					return event.Position > origin && query.Matches(&event.Event) && member.Includes(event.Tags) && !isDelivered[event.Position-1]
				}
				start, err := Resume(previous.Marks, member)
				require.NoError(t, err)
				isRefused := findSkippedEvent(start.ApplyQuery(query), events)
				wouldSkip := slices.ContainsFunc(events, func(event dcb.SequencedEvent) bool { return isExpected(event) && start.isDelivered(event) })
				// A later generation may be refused for an event that only a query before the previous one has delivered.
				if generation < 2 || !isRefused {
					require.Equal(t, wouldSkip, isRefused, "seed %d, generation %d", seed, generation)
				}
				if isRefused {
					refusalCount, cursors = refusalCount+1, append(cursors, joined)
					continue
				}
				update := dcb.Update{Position: min(start.Start+random.Uint64N(eventCount/2), eventCount)}
				update.Events = slices.DeleteFunc(slices.Clone(events[start.Start:update.Position]), func(event dcb.SequencedEvent) bool { return !isExpected(event) })
				update = start.CompleteUpdate(update, "c")
				for _, event := range update.Events {
					isDelivered[event.Position-1] = true
				}
				cursors = append(cursors, update.Cursor)

				own, err := Parse(update.Cursor)
				require.NoError(t, err)
				resumed, err := Resume(own.Marks, member)
				require.NoError(t, err)
				require.False(t, findSkippedEvent(resumed.ApplyQuery(query), events), "seed %d: a member must be able to reconnect", seed)
			}
			joined = strings.Join(cursors, ",")
		}
	}
	require.Positive(t, refusalCount)
}
