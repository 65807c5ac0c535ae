package translate

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestIndexedEventsGiveTheTotalsOfDirectComparison(t *testing.T) {
	const typeKind, tagKind = 1, 2
	random := rand.New(rand.NewPCG(1, 2))
	drawNames := func(kind uint64, count int) (names []protocol.Fingerprint) {
		for _, number := range random.Perm(5)[:count] {
			names = append(names, protocol.Fingerprint{High: kind, Low: uint64(number)})
		}
		return names
	}
	events, limits := make([]protocol.EventSummary, 100), make([]protocol.Guard, 100)
	for index := range events {
		events[index] = protocol.EventSummary{Type: drawNames(typeKind, 1)[0], Tags: drawNames(tagKind, random.IntN(5)), Quantity: random.Int64N(9) - 4}
		limits[index].Item = protocol.Item{Types: drawNames(typeKind, random.IntN(3)), Tags: drawNames(tagKind, random.IntN(3))}
	}
	SumOwnEvents(limits, events)
	for _, limit := range limits {
		direct := []protocol.Guard{{Item: limit.Item}}
		SumOwnEvents(direct, events)
		require.Equal(t, direct[0], limit)
	}
}
