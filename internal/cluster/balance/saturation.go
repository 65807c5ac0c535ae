package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file measures how close a gateway is to its limit. The processor time of its process does not show that: it omits the
// kernel's network processing, other processes and the host, so a small virtual machine saturates when it is about 40%.

const (
	// A lane that runs for saturatedLaneShare of the time counts as fully utilized, because it also waits for its input.
	saturatedLaneShare = 0.8
	// Only the busiest of every sheddingDivisor gateways start to shed, since the others take over their work.
	sheddingDivisor = 4
)

// loadMeter tracks the utilization of the lanes or of the whole machine, whichever is higher.
type loadMeter struct {
	measuredAt, laneTime, machineTime time.Duration
	utilization                       protocol.Utilization
	// saturatedRoundCount counts consecutive rounds.
	saturatedRoundCount int
}

// addSample takes the total busy times per lane and per core.
func (m *loadMeter) addSample(laneTime, machineTime, now time.Duration) {
	if now-m.measuredAt < RoundInterval/2 {
		return
	}
	busyTime := float64(laneTime-m.laneTime) / saturatedLaneShare
	if m.machineTime != 0 {
		busyTime = max(busyTime, float64(machineTime-m.machineTime))
	}
	m.utilization = smoothUtilization(m.utilization, busyTime/float64(now-m.measuredAt))
	if m.saturatedRoundCount++; m.utilization < overloadUtilization {
		m.saturatedRoundCount = 0
	}
	m.measuredAt, m.laneTime, m.machineTime = now, laneTime, machineTime
}

// describeLoad applies to a gateway that does not vote.
func (b *Balancer) describeLoad(report *protocol.LoadReport) {
	if len(b.voters) > 0 || b.config.GetLaneBusyTime == nil {
		return
	}
	var machineTime time.Duration
	if b.ownsMachine {
		machineTime = b.config.GetMachineBusyTime()
	}
	b.speed.runBenchmark(b.config.MeasureProcessor, b.env.Now())
	b.load.addSample(b.config.GetLaneBusyTime(), machineTime, b.env.Now())
	report.MachineUtilization, report.IsSaturated = b.load.utilization, b.load.saturatedRoundCount >= delaySampleCount
	report.MainClientID, report.CallRate = b.config.Registry.findMainClient()
	isShedding := shouldShed(&b.load, b.table, b.config.Registry.IsShedding())
	if b.config.Registry.SetShedding(isShedding) && isShedding {
		b.env.Probe("balance.shedding")
	}
	if isShedding {
		// The lower utilization must not make the gateway a target for clients.
		report.MachineUtilization = max(report.MachineUtilization, overloadUtilization)
	}
}

func sortByUtilization(table []protocol.GatewayLoad) []protocol.GatewayLoad {
	return slices.SortedStableFunc(slices.Values(table), func(a, b protocol.GatewayLoad) int { return cmp.Compare(a.Utilization, b.Utilization) })
}

// shouldShed reports whether long reads should avoid this gateway. That needs no spare gateway, and moves no client.
func shouldShed(load *loadMeter, table []protocol.GatewayLoad, isShedding bool) bool {
	if len(table) < sheddingDivisor {
		return false
	}
	table = sortByUtilization(table)
	median := table[len(table)/2].Utilization
	if isShedding {
		return load.utilization >= busyUtilization && load.utilization+minGain > median
	}
	return load.saturatedRoundCount >= 2 && load.utilization >= max(median+minGain, table[len(table)-len(table)/sheddingDivisor].Utilization)
}

// isOnlyNodeOnMachine reports whether the load of the machine of self says something about that node.
func isOnlyNodeOnMachine(clusterMap *protocol.ClusterMap, self protocol.NodeID) bool {
	own := clusterMap.FindNode(self)
	return own != nil && own.Machine != "" &&
		!slices.ContainsFunc(clusterMap.Nodes, func(node protocol.Node) bool { return node.ID != self && node.Machine == own.Machine })
}
