package balance

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file measures how close a node is to its limit. The processor time of its process does not show that: it omits the
// kernel's network processing, other processes and the host, so a small virtual machine saturates when it is about 40%.

const (
	// A lane that runs for saturatedLaneShare of the time counts as fully utilized, because it also waits for its input.
	saturatedLaneShare = 0.8
	// maxSmoothedRise bounds the lag of a loadMeter, so that the start of a load shows in one round.
	maxSmoothedRise = protocol.FullUtilization / 5
)

// BusyTimes are totals since an arbitrary start.
type BusyTimes struct {
	// Process is the processor time of the process.
	Process time.Duration
	// Lane is the mean time for which the loops of the lanes have run, and Sequencer that of the sequencer's loop.
	Lane, Sequencer time.Duration
	// Machine is the mean time for which the machine's cores were not idle, or 0 if that is unknown.
	Machine time.Duration
	// Stolen is the part of Machine in which the hypervisor withheld the cores.
	Stolen time.Duration
}

// loadMeter smooths utilizations over about two rounds.
type loadMeter struct {
	measuredAt time.Duration
	totals     BusyTimes
	// machine is the utilization of the lanes or of the whole machine, whichever is higher.
	process, machine protocol.Utilization
	// stolenShare is that of the latest sample.
	stolenShare float64
	// starvedRoundCount counts the consecutive rounds in which the process lacked processor time that others used.
	starvedRoundCount int
}

func (b *Balancer) measureLoad() {
	if now := b.env.Now(); now-b.meter.measuredAt >= RoundInterval/2 {
		b.meter.addSample(b.config.GetBusyTimes(b.ownsMachine()), b.config.CoreCount, now)
	}
}

func (m *loadMeter) addSample(totals BusyTimes, coreCount int, now time.Duration) {
	getShare := func(total, previous time.Duration) float64 {
		return float64(total-previous) / float64(now-m.measuredAt)
	}
	usedCores, sequencerShare, machineShare := getShare(totals.Process, m.totals.Process), getShare(totals.Sequencer, m.totals.Sequencer), 0.0
	if m.stolenShare = 0; m.totals.Machine != 0 {
		machineShare, m.stolenShare = getShare(totals.Machine, m.totals.Machine), getShare(totals.Stolen, m.totals.Stolen)
	}
	processShare := usedCores / float64(coreCount)
	m.process = smoothUtilization(m.process, processShare)
	m.machine = smoothUtilization(m.machine, max(machineShare, getShare(totals.Lane, m.totals.Lane)/saturatedLaneShare))
	// A leader that saturates its machine by itself has about half of it; the kernel has the rest.
	isMachineTaken := machineShare >= 0.9 && processShare < 1.0/3
	isLoopPreempted := sequencerShare >= 0.6 && usedCores < sequencerShare*3/4
	if m.starvedRoundCount++; !isMachineTaken && !isLoopPreempted {
		m.starvedRoundCount = 0
	}
	m.measuredAt, m.totals = now, totals
}

func smoothUtilization(previous protocol.Utilization, share float64) protocol.Utilization {
	latest := protocol.Utilization(min(share, 1) * float64(protocol.FullUtilization))
	return max((previous+latest)/2, latest-maxSmoothedRise)
}

// isOnlyNodeOnMachine reports whether the load of the machine of self says something about that node.
func isOnlyNodeOnMachine(clusterMap *protocol.ClusterMap, self protocol.NodeID) bool {
	own := clusterMap.FindNode(self)
	return own != nil && own.Machine != "" &&
		!slices.ContainsFunc(clusterMap.Nodes, func(node protocol.Node) bool { return node.ID != self && node.Machine == own.Machine })
}
