package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// avoidDuration is how long a peer that lost to a hedge, is catching up, or is silent
	// and gets no requests, is not preferred.
	avoidDuration = 250 * time.Millisecond
	// latencySmoothing is the inverse weight of a sample in peerHealth.latency.
	latencySmoothing = 4
)

// peerHealth is all that a lane knows about the responsiveness of one node.
// Prepares go to every replica, so they test a silent one without delaying any lookup.
type peerHealth struct {
	// down is copied from the current map.
	down bool
	// isAwaited is set from the first request after a reply, at awaitedSince, until the next reply.
	isAwaited                 bool
	awaitedSince, requestedAt time.Duration
	avoidUntil                time.Duration
	// discardsUntil is set while the node answers PrepareNotReady.
	discardsUntil time.Duration
	// answeredID is the latest prepare batch that the node stored, at answeredAt.
	answeredID uint64
	answeredAt time.Duration
	// latency is the smoothed time from a request to its answer, which includes the node's queues.
	latency time.Duration
}

func (h *peerHealth) recordRequest(now time.Duration) {
	if !h.isAwaited {
		h.isAwaited, h.awaitedSince = true, now
	}
	h.requestedAt = now
}

// recordReply returns the duration of the silence that it ends.
func (h *peerHealth) recordReply(now time.Duration) (silence time.Duration) {
	if h.isAwaited {
		h.isAwaited, silence = false, now-h.awaitedSince
	}
	return silence
}

func (h *peerHealth) recordLatency(sample time.Duration) {
	h.latency += (sample - h.latency) / latencySmoothing
}

// avoidIfLagging keeps lookups from a node that is current in no partition. It
// would refuse them, but late, because catching up takes all its time.
func (h *peerHealth) avoidIfLagging(reply *protocol.PrepareReply, now time.Duration) {
	if h.discardsUntil = 0; reply.Status == protocol.PrepareNotReady {
		h.discardsUntil = now + avoidDuration
	}
	if reply.Status == protocol.PrepareNotReady || reply.Status == protocol.PrepareStored && len(reply.Ready) == 0 {
		h.avoidUntil = now + avoidDuration
	}
}

func (h *peerHealth) isSilent(now, timeout time.Duration) bool {
	return h.isAwaited && now-h.awaitedSince >= timeout && now-h.requestedAt < avoidDuration
}

// isPreferred reports whether the node may get work that another could do.
func (h *peerHealth) isPreferred(now, silenceTimeout time.Duration) bool {
	return !h.down && now >= h.avoidUntil && !h.isSilent(now, silenceTimeout)
}
