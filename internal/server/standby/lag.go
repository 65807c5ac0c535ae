package standby

import (
	"slices"
	"time"
)

// maxSampleCount bounds the memory of a standby that is far behind. Later samples replace the last one.
const maxSampleCount = 4096

// headSample states that head is at least the source's head at requestedAt.
type headSample struct {
	head        uint64
	requestedAt time.Time
}

// lagTracker finds the latest time at which the source had no event that the standby lacks now. It needs no clock of the source.
type lagTracker struct {
	ownHead, sourceHead uint64
	// sampledAt is that of the latest sample.
	sampledAt time.Time
	// samples are beyond ownHead.
	samples []headSample
	// currentAt is zero until ownHead has reached a sample. The timestamp of an event of the standby, lastEventAt, serves until then.
	currentAt, lastEventAt time.Time
}

func (t *lagTracker) addSample(sample headSample) {
	t.samples, t.sourceHead = append(t.samples[:min(len(t.samples), maxSampleCount-1)], sample), max(t.sourceHead, sample.head)
	t.sampledAt = sample.requestedAt
	t.recordOwnHead(t.ownHead)
}

func (t *lagTracker) recordOwnHead(head uint64) {
	t.ownHead = max(t.ownHead, head)
	t.samples = slices.DeleteFunc(t.samples, func(sample headSample) bool {
		if sample.head <= t.ownHead && sample.requestedAt.After(t.currentAt) {
			t.currentAt = sample.requestedAt
		}
		return sample.head <= t.ownHead
	})
}

func (t *lagTracker) getLag(now time.Time) (lag time.Duration, isKnown bool) {
	switch {
	case !t.currentAt.IsZero():
		return now.Sub(t.currentAt), true
	case !t.lastEventAt.IsZero() && now.After(t.lastEventAt):
		return now.Sub(t.lastEventAt), true
	}
	return 0, false
}

// rateInterval separates the heads that a rateTracker keeps.
const rateInterval = 750 * time.Millisecond

// rateTracker measures the advance of the standby's head.
type rateTracker struct {
	// latest followed previous by at least rateInterval.
	previous, latest headSample
	head             uint64
}

func (t *rateTracker) recordHead(head uint64, now time.Time) {
	if t.head = head; now.Sub(t.latest.requestedAt) >= 2*rateInterval {
		t.latest.head = head
	}
	if now.Sub(t.latest.requestedAt) >= rateInterval {
		t.previous, t.latest = t.latest, headSample{head, now}
	}
}

// countRecentPositions covers between one and three times rateInterval before the latest head.
func (t *rateTracker) countRecentPositions() uint64 { return t.head - min(t.previous.head, t.head) }
