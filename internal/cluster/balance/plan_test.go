package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// assignment lists, per gateway, the utilization of each client.
type assignment [][]protocol.Utilization

// buildGateways returns what the gateways would report. A client's ID is its index.
func (a assignment) buildGateways() (gateways []*plannedGateway) {
	for index, clients := range a {
		slices.Sort(clients)
		slices.Reverse(clients)
		gateway := &plannedGateway{coreCount: 2}
		gateway.Node, gateway.ClientCount = protocol.NodeID(rune('a'+index)), uint32(len(clients))
		for id, utilization := range clients {
			if gateway.Utilization += utilization; id > 0 {
				gateway.clients = append(gateway.clients, protocol.ClientLoad{ID: uint64(id), Utilization: utilization})
			}
		}
		gateways = append(gateways, gateway)
	}
	return gateways
}

// applyPlan returns the assignment after one round. adjust may change the reports.
func (a assignment) applyPlan(adjust func(gateways []*plannedGateway)) (next assignment, moveCount int) {
	gateways := a.buildGateways()
	if adjust != nil {
		adjust(gateways)
	}
	planMoves(gateways)
	next = make(assignment, len(a))
	for index, gateway := range gateways {
		moveCount += len(gateway.moves)
		for id, utilization := range a[index] {
			target := index
			for _, move := range gateway.moves {
				if move.ClientID == uint64(id) {
					target = int(move.Target[0] - 'a')
				}
			}
			next[target] = append(next[target], utilization)
		}
	}
	return next, moveCount
}

func TestPlannedMoves(t *testing.T) {
	for name, test := range map[string]struct {
		before, expected assignment
		adjust           func([]*plannedGateway)
	}{
		"busy gateways get different targets": {
			before: assignment{{500, 490}, {480, 470}, nil, {0, 0}}, expected: assignment{{500}, {480}, {490}, {470, 0, 0}},
			adjust: func(g []*plannedGateway) { g[3].clients = nil },
		},
		"moderate clients use an idle gateway": {before: assignment{{200, 190}, {0}}, expected: assignment{{200}, {190, 0}}},
		"idle clients spread by count":         {before: assignment{{0, 0, 0, 0}, nil, nil}, expected: assignment{{0, 0}, {0}, {0}}},
		"the heaviest client gets a gateway of its own": {
			before: assignment{{800, 100, 100}, {100, 100, 100}, {100, 100, 100}}, expected: assignment{{800}, {100, 100, 100, 100}, {100, 100, 100, 100}},
		},
		"idle clients do not join a busy gateway":  {before: assignment{{800}, {0, 0, 0, 0}}, expected: assignment{{800}, {0, 0, 0, 0}}},
		"a move that keeps the maximum is useless": {before: assignment{{450, 450}, {450}}, expected: assignment{{450, 450}, {450}}},
		"uniform overload":                         {before: assignment{{500, 500}, {490, 490}, {480, 470}}, expected: assignment{{500, 500}, {490, 490}, {480, 470}}},
		"slow and settling gateways are no targets": {
			before: assignment{{500, 490}, nil, nil}, expected: assignment{{500, 490}, nil, nil},
			adjust: func(g []*plannedGateway) { g[1].IsSlow, g[2].isSettling = true, true },
		},
		"a client that would saturate a smaller machine stays": {
			before: assignment{{300, 300}, nil}, expected: assignment{{300, 300}, nil},
			adjust: func(g []*plannedGateway) { g[0].coreCount = 8 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			after, _ := test.before.applyPlan(test.adjust)
			require.Equal(t, test.expected, after)
		})
	}
}

func TestPlansConvergeAndIgnoreNoise(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		current := make(assignment, 2+random.IntN(18))
		for range random.IntN(3 * len(current)) {
			index := random.IntN(1 + random.IntN(len(current)))
			current[index] = append(current[index], protocol.Utilization(random.IntN(2)*random.IntN(600)))
		}
		description, moveCount := fmt.Sprint(current), 0
		for round := range 60 {
			var count int
			current, count = current.applyPlan(func(gateways []*plannedGateway) {
				for _, gateway := range gateways {
					gateway.Utilization += protocol.Utilization(random.Int64N(int64(utilizationNoise)))
				}
			})
			if round >= 30 {
				moveCount += count
			}
		}
		// Noise may enable a late move that was marginal, but no repeated ones.
		require.LessOrEqual(t, moveCount, 4, description)
	}
}
