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
	// samples are beyond ownHead.
	samples []headSample
	// currentAt is zero until ownHead has reached a sample. The timestamp of an event of the standby, lastEventAt, serves until then.
	currentAt, lastEventAt time.Time
}

func (t *lagTracker) addSample(sample headSample) {
	t.samples, t.sourceHead = append(t.samples[:min(len(t.samples), maxSampleCount-1)], sample), max(t.sourceHead, sample.head)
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
