package balance

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file moves the main client of a gateway, which plan.go never does: between equal machines and equal clients
// that would only move the load. The target is nearly idle, or gives its own, much lighter client in exchange.

const (
	// relocationInterval keeps a client that saturates every gateway from moving all the time.
	relocationInterval = 10 * time.Second
	// saturationPenalty keeps such a client from returning to a gateway that it has saturated.
	saturationPenalty = 5 * time.Minute
	// Between equal machines, a smaller difference follows the clients. A move delays a hot chain for seconds.
	minExchangeGain = protocol.FullUtilization * 35 / 100
	// A gateway without a main client and above maxIdleUtilization has other work, such as relaying commands.
	maxIdleUtilization = protocol.FullUtilization * 35 / 100
)

// relocateClient moves a client off at most one gateway per round, the busiest. The target is the idlest that qualifies.
func (b *Balancer) relocateClient(gateways []*plannedGateway) {
	now := b.env.Now()
	if now < b.mayRelocateAt {
		return
	}
	gateways = slices.DeleteFunc(slices.Clone(gateways), func(g *plannedGateway) bool {
		isVoter := g.Node == b.getNodeID() || slices.Contains(b.voters, g.Node)
		return isVoter || g.IsSlow || g.isSettling || g.isTarget || len(g.moves) > 0 || b.peers[g.Node].report.BenchmarkTime == 0
	})
	slices.SortStableFunc(gateways, compareUtilization)
	for _, source := range slices.Backward(gateways) {
		from := b.peers[source.Node]
		index := slices.IndexFunc(gateways, func(g *plannedGateway) bool {
			return now >= b.peers[g.Node].mayBeTargetAt && shouldRelocate(&from.report, &b.peers[g.Node].report)
		})
		if index < 0 {
			continue
		}
		from.mayBeTargetAt, b.mayRelocateAt = now+saturationPenalty, now+relocationInterval
		b.env.Probe("balance.client_relocated")
		target := gateways[index]
		source.clients = []protocol.ClientLoad{{ID: from.report.MainClientID, Utilization: source.Utilization}}
		target.clients = []protocol.ClientLoad{{ID: b.peers[target.Node].report.MainClientID, Utilization: target.Utilization}}
		if moveClient(source, 0, target); target.clients[0].ID != 0 {
			moveClient(target, 0, source)
		}
		return
	}
}

func shouldRelocate(source, target *protocol.LoadReport) bool {
	isIdle := target.MainClientID == 0 && target.GetLoad() <= maxIdleUtilization
	isLighter := target.MainClientID != 0 && 3*target.CallRate <= 2*source.CallRate && target.GetLoad()+minExchangeGain <= source.GetLoad()
	return source.IsSaturated && source.MainClientID != 0 && (isIdle || isLighter) &&
		target.CoreCount >= source.CoreCount && target.BenchmarkTime <= source.BenchmarkTime*5/4
}
