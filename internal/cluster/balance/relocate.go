package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file moves the main client of a saturated gateway to a nearly idle one. plan.go never
// moves a gateway's heaviest client, because between equal machines that would only move the load.

// relocationInterval keeps a client that saturates every gateway from moving all the time.
const relocationInterval = 10 * time.Second

// relocateClient moves at most one client per round. The target is the fastest machine that has spare capacity.
func (b *Balancer) relocateClient(gateways []*plannedGateway) {
	now := b.env.Now()
	getBenchmarkTime := func(g *plannedGateway) time.Duration { return b.peers[g.Node].report.BenchmarkTime }
	gateways = slices.DeleteFunc(slices.Clone(gateways), func(g *plannedGateway) bool {
		isVoter := g.Node == b.getNodeID() || slices.Contains(b.voters, g.Node)
		return isVoter || g.IsSlow || g.isSettling || g.isTarget || len(g.moves) > 0 || getBenchmarkTime(g) == 0
	})
	slices.SortStableFunc(gateways, func(x, y *plannedGateway) int { return cmp.Compare(getBenchmarkTime(x), getBenchmarkTime(y)) })
	index := slices.IndexFunc(gateways, func(g *plannedGateway) bool {
		return g.Utilization <= busyUtilization/2 && now >= b.peers[g.Node].mayBeTargetAt
	})
	if index < 0 || now < b.mayRelocateAt {
		return
	}
	target := gateways[index]
	for _, source := range slices.Backward(gateways) {
		p := b.peers[source.Node]
		if p.report.SaturatingClientID == 0 || target.coreCount < source.coreCount || getBenchmarkTime(target) > getBenchmarkTime(source)*5/4 {
			continue
		}
		p.mayBeTargetAt, b.mayRelocateAt = now+slownessPenalty, now+relocationInterval
		b.env.Probe("balance.client_relocated")
		source.clients = []protocol.ClientLoad{{ID: p.report.SaturatingClientID, Utilization: source.Utilization}}
		moveClient(source, 0, target)
		return
	}
}

// laneMeter measures the busy time of a gateway's lanes. That includes the wait for a core, which the
// utilization of the process does not show: a small virtual machine is saturated when that is about 50%.
type laneMeter struct {
	measuredAt, busyTime time.Duration
	utilization          protocol.Utilization
	// saturatedRoundCount counts consecutive rounds.
	saturatedRoundCount int
}

// addSample counts a lane that is busy for 80% of the time as fully utilized, because it also waits for its input.
func (m *laneMeter) addSample(busyTime, now time.Duration) {
	if now-m.measuredAt < RoundInterval/2 {
		return
	}
	m.utilization = smoothUtilization(m.utilization, float64(busyTime-m.busyTime)/float64(now-m.measuredAt)/0.8)
	if m.saturatedRoundCount++; m.utilization < overloadUtilization {
		m.saturatedRoundCount = 0
	}
	m.measuredAt, m.busyTime = now, busyTime
}

// describeLanes applies to a gateway that does not vote.
func (b *Balancer) describeLanes(report *protocol.LoadReport) {
	if len(b.voters) > 0 || b.config.GetLaneBusyTime == nil {
		return
	}
	b.speed.runBenchmark(b.config.MeasureProcessor, b.env.Now())
	b.lanes.addSample(b.config.GetLaneBusyTime(), b.env.Now())
	if report.LaneUtilization = b.lanes.utilization; b.lanes.saturatedRoundCount >= delaySampleCount {
		report.SaturatingClientID = b.config.Registry.findMainClient()
	}
}
