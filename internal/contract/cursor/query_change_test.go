package cursor

import (
	"fmt"
	"math/rand/v2"
	"reflect"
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
	query.IncludesErasures = random.IntN(2) == 0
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
			if random.IntN(4) == 0 {
				event = dcb.NewTombstone(&dcb.SequencedEvent{Position: 1, Event: event})
			}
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

func TestSignatureHasEveryFieldOfAQuery(t *testing.T) {
	// A new field needs a case in SignQuery, signedQuery and drawQuery.
	require.Equal(t, 2, reflect.TypeFor[dcb.Query]().NumField())
	require.Equal(t, 2, reflect.TypeFor[dcb.QueryItem]().NumField())
}

func TestCursorRecordsWhetherItHasPassedTombstones(t *testing.T) {
	sale := dcb.SequencedEvent{Position: 1, Event: dcb.Event{Type: "T0", Tags: []string{"a"}}}
	events := []dcb.SequencedEvent{sale, {Position: 2, Event: dcb.NewTombstone(&sale)}}
	for _, typeCount := range []int{1, maxSignatureNames, maxSignatureNames + 1} {
		var items []dcb.QueryItem
		for index := range typeCount {
			items = append(items, dcb.QueryItem{Types: []string{fmt.Sprint("T", index)}})
		}
		plain, withErasures := dcb.Query{Items: items}, dcb.Query{Items: items, IncludesErasures: true}
		isRefused := func(text string, query dcb.Query) bool {
			parsed, err := Parse(text)
			require.NoError(t, err)
			start, err := Resume(parsed.Marks, nil)
			require.NoError(t, err)
			return findSkippedEvent(start.ApplyQuery(query), events)
		}
		// The first release with erasures wrote this text for both queries.
		released := fmt.Sprintf("2@c~%s~0-2", SignQuery(withErasures))
		require.Equal(t, released, string(AppendMark(nil, Mark{Position: 2, Query: SignQuery(withErasures)}, "c")))
		require.False(t, isRefused(released, plain))
		require.False(t, isRefused(released, withErasures))

		text := string(AppendMark(nil, Mark{Position: 2, Query: SignQuery(plain)}, "c"))
		require.False(t, isRefused(text, plain))
		require.True(t, isRefused(text, withErasures))
		require.True(t, isRefused(text, dcb.Query{}))
		require.Equal(t, strings.Replace(released, "~0-", "~00-", 1), text, "that release must read the same signature and origin")
	}
}
