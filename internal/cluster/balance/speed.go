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

// MeasureBestTime returns the least result of MeasureProcessor in about 10 ms. Other work hardly affects it.
func MeasureBestTime() time.Duration {
	best := MeasureProcessor()
	for range 200 {
		best = min(best, MeasureProcessor())
	}
	return best
}

// stealWeight converts stolen time into slowness. A host that withholds a tenth of the time also has busy
// sibling threads and caches, and its guests' loops take about 40% longer. See journal/sequencer-throughput.md.
const stealWeight = 4

// IncludeStolenTime returns measure, scaled by the recent share of time that the hypervisor withheld.
// The benchmark itself is too short to notice that. getStolenTime returns the total per core.
func IncludeStolenTime(measure, getStolenTime, getTime func() time.Duration) func() time.Duration {
	share, stolenTime, sampledAt := 0.0, getStolenTime(), getTime()
	return func() time.Duration {
		if now := getTime(); now-sampledAt >= 2*RoundInterval {
			latest := getStolenTime()
			share, stolenTime, sampledAt = float64(max(latest-stolenTime, 0))/float64(now-sampledAt), latest, now
		}
		return time.Duration(float64(measure()) * (1 + stealWeight*share))
	}
}

// speedMeter holds one sample per round.
type speedMeter struct {
	// benchmarkTimes are results of MeasureProcessor, and busyTimes the time for which the sequencer's loop ran.
	benchmarkTimes, busyTimes delayWindow
	totalBusyTime             time.Duration
}

func (b *Balancer) measureSpeed() {
	m := &b.speed
	if len(b.voters) == 0 {
		return
	}
	m.runBenchmark(b.config.MeasureProcessor, b.roundStartedAt)
	total := b.config.GetSequencerBusyTime()
	m.busyTimes.addSample(total-m.totalBusyTime, b.roundStartedAt)
	m.totalBusyTime = total
}

func (m *speedMeter) runBenchmark(measure func() time.Duration, round time.Duration) {
	m.benchmarkTimes.addSample(min(measure(), measure()), round)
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
// So small differences count only while the leader is nearly idle. A busy leader gives way to a much
// faster voter. A starved one, whose loop is busy for much longer than its whole process runs, counts as slower by that factor.
func (b *Balancer) findFasterVoters() []protocol.NodeID {
	maxTime := b.speed.getBenchmarkTime()
	processorTime := RoundInterval * time.Duration(b.meter.utilization) * time.Duration(b.config.CoreCount) / time.Duration(protocol.FullUtilization)
	switch busyTime := b.speed.busyTimes.estimateDelay(busyUtilization); {
	case b.speed.benchmarkTimes.sampleCount < delaySampleCount*3/2:
		return nil // The fastest voter may have started a little later.
	case busyTime.high < RoundInterval/8:
		maxTime -= maxTime / 5
	case busyTime.low >= RoundInterval*3/5 && processorTime < busyTime.low*3/4:
		maxTime = maxTime * busyTime.low / max(processorTime, busyTime.low/4)
	case busyTime.low < RoundInterval*3/4:
		return nil
	default:
		maxTime -= maxTime / 3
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
