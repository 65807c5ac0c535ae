package driver

import (
	"cmp"
	"time"

	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

const minCallWindow, initialCallWindow = 512, 4096

// A full window without any answer may hold only the commands of one blocked item, so it grows. From minOutagePeriods on, an
// outage is more likely, whose backlog must stay in front of it: behind it, the queues would lose the order and refuse commands.
// From maxOutagePeriods on it grows again, so that all commands reach the timeouts of their requests.
const minOutagePeriods, maxOutagePeriods, maxRecoveryPeriods = 4, 60, 100

// callWindow finds the number of calls that saturates the path of a process, with a queue delay of at most credit.MaxQueueDelay.
type callWindow struct {
	size int64
	// baseLatency is the least mean of a period, or 0. foreignLatency is a further part that a smaller window has not removed. It decays while the window is full.
	baseLatency, foreignLatency time.Duration
	// beforeShrinking is the first sample of the current series of late ones, or zero.
	beforeShrinking windowSample
	previousRate    float64
	// silentCount counts the consecutive periods in which the window was full, and no command was answered.
	silentCount int
	// remainingRecoveryCount is positive during an outage, and then while the window stays full, for at most maxRecoveryPeriods.
	remainingRecoveryCount int
}

// windowSample describes one period.
type windowSample struct {
	// activeCount calls had passed the window at its end. rate is in answers per second.
	activeCount int64
	rate        float64
	meanLatency time.Duration
	// isLate is set if most answers were late, isFull if the window has stopped a call, and hasNewDemand if more calls arrive than were served before.
	isLate, isFull, hasNewDemand bool
	// hasDownPartition is set if the window is full while some partitions are down. Their commands then explain a silence.
	hasDownPartition bool
}

func (w *callWindow) getLateLatency() time.Duration {
	if w.baseLatency == 0 {
		return core.Never
	}
	return w.baseLatency + w.foreignLatency + credit.MaxQueueDelay
}

func (w *callWindow) adjustSize(sample windowSample) {
	if w.remainingRecoveryCount--; !sample.isFull {
		w.remainingRecoveryCount = 0
	}
	if w.silentCount++; sample.meanLatency > 0 || !sample.isFull {
		w.silentCount = 0
	} else if sample.hasDownPartition {
		w.silentCount, w.beforeShrinking = 0, windowSample{}
	} else if minOutagePeriods <= w.silentCount && w.silentCount < maxOutagePeriods {
		w.remainingRecoveryCount = maxRecoveryPeriods
		return
	}
	// A period without an answer continues the previous state.
	if sample.isLate {
		w.shrinkSize(sample)
	} else if sample.meanLatency > 0 || w.beforeShrinking == (windowSample{}) {
		if w.beforeShrinking = (windowSample{}); sample.isFull {
			w.size, w.foreignLatency = w.size+w.size/8, w.foreignLatency-w.foreignLatency/512
		}
	}
	if sample.meanLatency > 0 {
		w.baseLatency = min(cmp.Or(w.baseLatency, sample.meanLatency), sample.meanLatency)
		w.foreignLatency = min(w.foreignLatency, sample.meanLatency-w.baseLatency)
		// By Little's law, this many calls are just not late. Answers come in bursts, so one period may overstate the rate.
		w.size = max(w.size, int64(min(sample.rate, w.previousRate)*w.getLateLatency().Seconds()))
	}
	w.size, w.previousRate = min(max(w.size, minCallWindow), core.MaxCommandCount), sample.rate
}

// shrinkSize undoes a halving that has lowered the rate, unless a rise of the demand explains the latency.
// That latency is then one of a slow machine or network, and no queue of this process.
func (w *callWindow) shrinkSize(sample windowSample) {
	w.beforeShrinking = cmp.Or(w.beforeShrinking, sample)
	before, isMinimal := w.beforeShrinking, w.size == minCallWindow && sample.activeCount <= 2*minCallWindow
	w.size = min(w.size, sample.activeCount) * 7 / 8
	if sample.activeCount > before.activeCount/2 && !isMinimal {
		return
	}
	if w.beforeShrinking = sample; sample.isFull && (isMinimal || !sample.hasNewDemand && sample.rate < before.rate*3/4) {
		w.beforeShrinking = windowSample{}
		w.size, w.foreignLatency = min(before.activeCount, 2*sample.activeCount), sample.meanLatency-w.baseLatency
	}
}
