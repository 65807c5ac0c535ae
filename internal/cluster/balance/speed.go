package balance

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file gives the leadership to the voter with the fastest processor. Every append passes through
// one goroutine of the leader, and virtual machines of one type differ in speed by up to a factor of two.

// MeasureProcessor returns the duration of a fixed computation, about 40 µs.
func MeasureProcessor() time.Duration {
	var values [1024]uint32
	for index := range values {
		values[index] = rand.Uint32() // The processor would learn the branches of a fixed order.
	}
	start := time.Now()
	slices.Sort(values[:])
	return time.Since(start)
}

// speedMeter holds one sample per round.
type speedMeter struct {
	// benchmarkTimes are results of MeasureProcessor, and busyTimes the time for which the sequencer's loop ran.
	benchmarkTimes, busyTimes delayWindow
	totalBusyTime             time.Duration
	// leadingSince is the latest round in which this node did not lead.
	leadingSince time.Duration
}

func (b *Balancer) measureSpeed() {
	m := &b.speed
	if len(b.voters) == 0 || b.config.MeasureProcessor == nil {
		return
	}
	m.benchmarkTimes.addSample(min(b.config.MeasureProcessor(), b.config.MeasureProcessor()), b.roundStartedAt)
	total := b.config.GetSequencerBusyTime()
	m.busyTimes.addSample(total-m.totalBusyTime, b.roundStartedAt)
	if m.totalBusyTime = total; len(b.gateways) == 0 {
		m.leadingSince = b.roundStartedAt
	}
}

// getBenchmarkTime returns the median, or 0 before there are enough samples.
func (m *speedMeter) getBenchmarkTime() time.Duration {
	if m.benchmarkTimes.sampleCount < delaySampleCount {
		return 0
	}
	return m.benchmarkTimes.estimateDelay(0).low
}

// findFasterVoters returns the voters on other machines that should lead instead of this node, fastest first.
//
// Load slows the benchmark through shared cores, and a handover under load delays the appends in flight.
// So speeds are compared only while the leader is nearly idle. A leader whose loop has become
// saturated gives way to any voter that is about as fast. One that has been saturated from the start stays.
func (b *Balancer) findFasterVoters() []protocol.NodeID {
	maxTime := b.speed.getBenchmarkTime()
	switch busyTime := b.speed.busyTimes.estimateDelay(saturatedUtilization); {
	case busyTime.high < RoundInterval/8:
		maxTime -= maxTime / 8
	case busyTime.low > RoundInterval*9/10 && b.roundStartedAt-b.speed.leadingSince > 3*delaySampleCount*RoundInterval:
		maxTime += maxTime / 8
	default:
		return nil
	}
	own := b.view.Map.FindNode(b.getNodeID())
	faster := slices.DeleteFunc(b.listSuccessors(), func(id protocol.NodeID) bool {
		node, benchmarkTime := b.view.Map.FindNode(id), b.peers[id].report.BenchmarkTime
		return benchmarkTime == 0 || benchmarkTime >= maxTime || own == nil || node == nil || node.Machine == own.Machine
	})
	slices.SortStableFunc(faster, func(x, y protocol.NodeID) int {
		return cmp.Compare(b.peers[x].report.BenchmarkTime, b.peers[y].report.BenchmarkTime)
	})
	return faster
}
