package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file moves the only client of a gateway to an unused gateway with a better processor. plan.go never
// moves a gateway's heaviest client, because between equal machines that would only move the load.

// relocationInterval keeps a client that saturates every gateway from moving all the time.
const relocationInterval = 10 * time.Second

// relocateClient moves at most one client per round. A move cuts the client's chains, so
// the client must be idle, or its gateway saturated.
func (b *Balancer) relocateClient(gateways []*plannedGateway) {
	now := b.env.Now()
	getBenchmarkTime := func(g *plannedGateway) time.Duration { return b.peers[g.Node].report.BenchmarkTime }
	gateways = slices.DeleteFunc(slices.Clone(gateways), func(g *plannedGateway) bool {
		isVoter := g.Node == b.getNodeID() || slices.Contains(b.voters, g.Node)
		return isVoter || g.IsSlow || g.isSettling || g.isTarget || len(g.moves) > 0 || getBenchmarkTime(g) == 0
	})
	slices.SortStableFunc(gateways, func(x, y *plannedGateway) int { return cmp.Compare(getBenchmarkTime(x), getBenchmarkTime(y)) })
	index := slices.IndexFunc(gateways, func(g *plannedGateway) bool { return g.ClientCount == 0 && now >= b.peers[g.Node].mayBeTargetAt })
	if index < 0 {
		return
	}
	target := gateways[index]
	for _, source := range slices.Backward(gateways) {
		p := b.peers[source.Node]
		isIdleAndSlower := source.Utilization <= utilizationNoise && getBenchmarkTime(target) <= getBenchmarkTime(source)*3/4
		isSaturated := p.report.IsSaturated && now >= b.mayRelocateAt && getBenchmarkTime(target) <= getBenchmarkTime(source)*3/2
		if p.report.SoleClientID == 0 || target.coreCount < source.coreCount || !isIdleAndSlower && !isSaturated {
			continue
		}
		if isSaturated {
			p.mayBeTargetAt, b.mayRelocateAt = now+slownessPenalty, now+relocationInterval
		}
		b.env.Probe("balance.client_relocated")
		source.clients = []protocol.ClientLoad{{ID: p.report.SoleClientID, Utilization: source.Utilization}}
		moveClient(source, 0, target)
		return
	}
}

// saturationMeter counts the consecutive rounds in which a gateway's lanes hardly waited for work.
// Their busy time includes the wait for a core, which the process's utilization does not show.
type saturationMeter struct {
	measuredAt, busyTime time.Duration
	roundCount           int
}

// addSample reports whether the lanes are saturated.
func (m *saturationMeter) addSample(busyTime, now time.Duration) bool {
	if m.roundCount++; busyTime-m.busyTime < (now-m.measuredAt)*4/5 {
		m.roundCount = 0
	}
	m.measuredAt, m.busyTime = now, busyTime
	return m.roundCount >= delaySampleCount
}

// describeGateway adds to report what relocateClient needs.
func (b *Balancer) describeGateway(report *protocol.LoadReport) {
	if len(b.voters) > 0 || b.config.GetLaneBusyTime == nil {
		return
	}
	b.speed.runBenchmark(b.config.MeasureProcessor, b.env.Now())
	report.SoleClientID = b.config.Registry.findSoleClient()
	report.IsSaturated = b.saturation.addSample(b.config.GetLaneBusyTime(), b.env.Now())
}
