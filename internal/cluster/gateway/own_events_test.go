package gateway

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

func TestOnlyLimitsCountTheMatchingEventsOfTheirOwnAppend(t *testing.T) {
	names := rapid.SampledFrom([]string{"a", "b", "c"})
	quantities := rapid.SampledFrom([]int64{1, 2, 0, -3, math.MaxInt64, math.MinInt64})
	rapid.Check(t, func(property *rapid.T) {
		item := dcb.QueryItem{Types: rapid.SliceOfN(names, 0, 2).Draw(property, "itemTypes")}
		item.Tags = rapid.SliceOfN(names, max(0, 1-len(item.Types)), 3).Draw(property, "itemTags")
		request := &dcb.AppendRequest{
			Condition: &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{item}}, After: initialHead},
			Limits:    []dcb.Limit{{Item: item, After: initialHead, MaxCount: new(uint64(math.MaxUint32))}},
		}
		var expected protocol.Total
		for range rapid.IntRange(1, 6).Draw(property, "eventCount") {
			event := dcb.Event{
				Type: names.Draw(property, "type"), Tags: rapid.SliceOfN(names, 0, 5).Draw(property, "tags"),
				Quantity: rapid.Ptr(quantities, true).Draw(property, "quantity"),
			}
			request.Events = append(request.Events, event)
			if item.Matches(&event) {
				expected = expected.Add(protocol.NewTotal(event.GetQuantity()))
			}
		}
		h := newHarness(t)
		h.submitAppend(request)
		h.acknowledgePrepares("a", "b")
		guards := h.takeCommitBatch().Requests[0].Guards
		require.Zero(property, guards[0].Base, "the condition")
		require.Equal(property, expected, guards[1].Base, "the limit")
	})
}

func TestIndexedEventsGiveTheTotalsOfDirectComparison(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawNames := func(kind nameKind, count int) (names []protocol.Fingerprint) {
		for _, number := range random.Perm(5)[:count] {
			names = append(names, protocol.Fingerprint{High: uint64(kind), Low: uint64(number)})
		}
		return names
	}
	events, limits := make([]protocol.EventSummary, 100), make([]protocol.Guard, 100)
	for index := range events {
		events[index] = protocol.EventSummary{Type: drawNames(typeName, 1)[0], Tags: drawNames(tagName, random.IntN(5)), Quantity: random.Int64N(9) - 4}
		limits[index].Item = protocol.Item{Types: drawNames(typeName, random.IntN(3)), Tags: drawNames(tagName, random.IntN(3))}
	}
	translate.SumOwnEvents(limits, events)
	for _, limit := range limits {
		direct := []protocol.Guard{{Item: limit.Item}}
		translate.SumOwnEvents(direct, events)
		require.Equal(t, direct[0], limit)
	}
}
