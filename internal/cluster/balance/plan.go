package balance

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file plans the moves of one round. A move cuts the client's chains, so
// there are only two reasons for one:
//
//   - It lowers the utilization of a busy gateway, or uses a nearly idle one, and leaves the target clearly below the source.
//   - It evens out the numbers of clients, and leaves the target no busier than
//     the source was. Idle clients are thus spread before their load begins.
//
// minGain exceeds utilizationNoise, so neither rule reverses a move of the other.

const (
	// busyUtilization is where queueing starts to add latency.
	busyUtilization     = protocol.FullUtilization / 2
	overloadUtilization = protocol.FullUtilization * 3 / 4
	minGain             = protocol.FullUtilization * 15 / 100
	utilizationNoise    = protocol.FullUtilization * 5 / 100
	// settlingTime is how long the reports of a source and a target take to reflect a move.
	settlingTime = 3 * RoundInterval
)

// plannedGateway is a gateway's state after the moves that are planned so far.
type plannedGateway struct {
	protocol.GatewayLoad
	coreCount uint32
	// clients may still move, heaviest first.
	clients []protocol.ClientLoad
	// isSettling excludes a gateway that took part in a recent move.
	isSettling bool

	isTarget bool
	moves    []protocol.ClientMove
}

// planMoves fills the moves of gateways. The clients of a slow gateway need
// none: they leave for their fallbacks once it is no longer advertised.
func planMoves(gateways []*plannedGateway) {
	gateways = slices.DeleteFunc(slices.Clone(gateways), func(g *plannedGateway) bool { return g.IsSlow || g.isSettling })
	// Each move consumes an element of clients, which bounds both loops.
	for planUtilizationMove(gateways) {
		continue
	}
	for planCountMove(gateways) {
		continue
	}
}

// lacksCapacity reports whether the plan leaves a client on an overloaded gateway for lack of a target.
func lacksCapacity(gateways []*plannedGateway) bool {
	isSettled := !slices.ContainsFunc(gateways, func(g *plannedGateway) bool { return g.isSettling })
	return isSettled && slices.ContainsFunc(gateways, func(g *plannedGateway) bool {
		return !g.IsSlow && g.Utilization >= overloadUtilization && len(g.clients) > 0 && g.clients[0].Utilization >= minGain
	})
}

func compareUtilization(a, b *plannedGateway) int {
	return cmp.Or(cmp.Compare(a.Utilization, b.Utilization), cmp.Compare(a.ClientCount, b.ClientCount))
}

func compareClientCount(a, b *plannedGateway) int {
	return cmp.Or(cmp.Compare(a.ClientCount, b.ClientCount), cmp.Compare(a.Utilization, b.Utilization))
}

// planUtilizationMove moves the heaviest client that fits from the busiest possible source to the idlest gateway.
func planUtilizationMove(gateways []*plannedGateway) (hasMoved bool) {
	slices.SortStableFunc(gateways, compareUtilization)
	for _, source := range slices.Backward(gateways) {
		if source.Utilization < busyUtilization && gateways[0].Utilization > minGain {
			break
		}
		for index, client := range source.clients {
			if client.Utilization > 0 && predictUtilization(gateways[0], source, client)+minGain <= source.Utilization {
				moveClient(source, index, gateways[0])
				return true
			}
		}
	}
	return false
}

// planCountMove moves the lightest client of the fullest possible source to the emptiest possible target.
func planCountMove(gateways []*plannedGateway) (hasMoved bool) {
	slices.SortStableFunc(gateways, compareClientCount)
	for _, source := range slices.Backward(gateways) {
		lightest := len(source.clients) - 1
		for _, target := range gateways {
			if lightest < 0 || target.ClientCount+2 > source.ClientCount {
				break
			}
			if predictUtilization(target, source, source.clients[lightest]) <= source.Utilization+utilizationNoise {
				moveClient(source, lightest, target)
				return true
			}
		}
	}
	return false
}

// predictUtilization returns that of target once it serves client of source.
func predictUtilization(target, source *plannedGateway, client protocol.ClientLoad) protocol.Utilization {
	return target.Utilization + client.Utilization*protocol.Utilization(source.coreCount)/protocol.Utilization(max(target.coreCount, 1))
}

func moveClient(source *plannedGateway, index int, target *plannedGateway) {
	client := source.clients[index]
	target.Utilization, target.isTarget = predictUtilization(target, source, client), true
	target.ClientCount++
	source.Utilization -= client.Utilization
	source.ClientCount--
	source.clients = slices.Delete(source.clients, index, index+1)
	source.moves = append(source.moves, protocol.ClientMove{ClientID: client.ID, Target: target.Node})
}
