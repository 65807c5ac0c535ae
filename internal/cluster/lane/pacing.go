package lane

import (
	"cmp"
	"time"

	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

// This file decides when the next epoch starts. A frame costs far more than a row in it, so work is batched once, here.
// An epoch starts with one frame to each storage node that the waiting work needs. The next one starts
//
//   - when this one is complete, but not before getFrameInterval, nor before getBusyInterval;
//   - at the latest after getIncompleteWait more, so a partition without a quorum delays no others;
//   - at once, if nothing that was sent is unanswered, so a lone caller never waits. But if many rows have
//     arrived meanwhile, only when no further ones do: callers that wait for their answers stop, and others do not;
//   - at once, if maxWaitingLargeBytes of large rows wait.
//
// No safety property depends on any of this.

const (
	// minCollectedRows are waiting when a lane becomes idle that has more than a few callers.
	minCollectedRows = 8
	// Rows have stopped arriving if none has come for the interval of an epoch, divided by quietDivisor.
	quietDivisor = 4
	// Each row lengthens the interval of its epoch by maxRowInterval, or by Config.FrameInterval if that is less, up to maxBusyInterval.
	maxRowInterval  = 20 * time.Microsecond
	maxBusyInterval = 6 * time.Millisecond
)

// getBusyInterval returns the least interval of the epoch of the waiting rows, whose syncs and wakeups cost as much with few frames as with many.
// It shrinks to 0 below one row per maxRowInterval, and is bounded by the latency of earlier epochs. See journal/roofline.md.
func (p *preparer) getBusyInterval() time.Duration {
	for _, e := range p.epochs {
		if e.liveCount > 0 {
			return min(time.Duration(len(p.intake.waiting))*min(maxRowInterval, p.config.FrameInterval), (p.now-e.startedAt)*3/2, maxBusyInterval)
		}
	}
	return 0
}

// getLatencyShare returns the interval at which the mean wait for an epoch adds a fifth to the latency of its rows, or 0 before the first commit.
// Shorter epochs then gain little. And if machines queue, their frames would lengthen those queues. See journal/waits-in-series.md.
func (p *preparer) getLatencyShare() time.Duration { return p.commitLatency.GetLatency() * 2 / 5 }

// getFrameInterval returns Config.FrameInterval for each frame of the latest group. If that is long and commits are fast, it returns as little as 3/5 of it.
func (p *preparer) getFrameInterval(isRouted bool) time.Duration {
	if isRouted {
		// More frequent epochs would have smaller blocks than the direct ones that they replace.
		return time.Duration(max(p.frameCount, p.config.MaxEpochFrames)) * p.config.FrameInterval
	}
	fullInterval := time.Duration(p.frameCount) * p.config.FrameInterval
	return min(fullInterval, max(cmp.Or(p.getLatencyShare(), fullInterval), fullInterval*3/5, p.config.MaxEpochWait))
}

// getIncompleteWait returns for how long the incomplete epoch e extends its interval. A long interval has collected enough rows, unless commits are slow.
func (p *preparer) getIncompleteWait(e *epoch) time.Duration {
	if e.isRouted {
		return p.config.MaxEpochWait
	}
	return min(max(max(p.getLatencyShare(), 2*p.config.MaxEpochWait)-p.interval, 0), p.config.MaxEpochWait)
}

// pacer holds the timing of the latest group of frames.
type pacer struct {
	// The next group may start at nextAt, after interval.
	nextAt, interval time.Duration
	wasIdle          bool
	// While an idle lane collects rows, it had collectedCount of them when it chose quietAt. Otherwise that is 0.
	collectedCount int
	quietAt        time.Duration
	// releasedAt is the latest time at which rows of an epoch became ready.
	releasedAt time.Duration
	// commitLatency runs from the start of an epoch to its verdicts, without any wait for locks or dependencies in the lane.
	commitLatency peerhealth.Latency
}

func (p *pacer) recordFrames(now, interval time.Duration) {
	*p = pacer{nextAt: now + interval, interval: interval, releasedAt: p.releasedAt, commitLatency: p.commitLatency}
}

// getSearchTime returns when the ready rows of the incomplete epoch e may commit. Each of its
// replies would otherwise send the leader a frame. Routed epochs are often late, so they share one limit.
func (p *pacer) getSearchTime(e *epoch) time.Duration {
	if e.isRouted {
		return max(e.searchAt, p.releasedAt+p.interval)
	}
	return max(e.searchAt, e.releasedAt+p.interval/2)
}

// getStartTime returns the earliest start of the next epoch, for which rowCount rows wait. extraWait is for an incomplete epoch.
func (p *pacer) getStartTime(now, extraWait time.Duration, isIdle bool, rowCount int) time.Duration {
	hasBecomeIdle := isIdle && !p.wasIdle
	if p.wasIdle = isIdle; !isIdle {
		return p.nextAt + extraWait
	}
	if hasBecomeIdle && rowCount >= minCollectedRows || p.collectedCount > 0 && now >= p.quietAt && rowCount > p.collectedCount {
		p.collectedCount, p.quietAt = rowCount, now+p.interval/quietDivisor
	}
	return min(p.nextAt, p.quietAt)
}
