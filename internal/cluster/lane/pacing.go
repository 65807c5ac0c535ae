package lane

import "time"

// This file decides when the next epoch starts. A frame costs far more than a row in it, so work is batched once, here.
// An epoch starts with one frame to each storage node that the waiting work needs. The next one starts
//
//   - when this one is complete, but not before Config.FrameInterval has passed for each of its frames, nor before getBusyInterval;
//   - at the latest Config.MaxEpochWait after that, so a partition without a quorum delays no others;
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
}

func (p *pacer) recordFrames(now, interval time.Duration) {
	*p = pacer{nextAt: now + interval, interval: interval, releasedAt: p.releasedAt}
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
