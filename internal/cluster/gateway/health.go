package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	// A peer that loses to a hedge is avoided for minAvoidDuration, and for up to maxAvoidDuration if that recurs.
	minAvoidDuration = 50 * time.Millisecond
	maxAvoidDuration = 800 * time.Millisecond
	// avoidDuration is how long a peer that is busy, is catching up, or is silent and gets no requests, is not preferred.
	avoidDuration = 250 * time.Millisecond
)

// peerHealth is all that a lane knows about the responsiveness of one node.
// Prepares go to every replica, so they test a silent one without delaying any lookup.
type peerHealth struct {
	peerhealth.Health
	// down is copied from the current map.
	down        bool
	requestedAt time.Duration
	// hasAnswered is set by each message of the node's replica, and cleared by ProbeStorage.
	hasAnswered bool
	// discardsUntil is set while the node answers PrepareNotReady.
	discardsUntil time.Duration
	// answeredID is the latest prepare batch that the node stored, at answeredAt.
	answeredID uint64
	answeredAt time.Duration
}

func (h *peerHealth) recordRequest(now time.Duration) {
	h.RecordRequest(now)
	h.requestedAt = now
}

// avoidIfLagging keeps lookups from a node that is current in no partition. It
// would refuse them, but late, because catching up takes all its time.
func (h *peerHealth) avoidIfLagging(reply *protocol.PrepareReply, now time.Duration) {
	if h.discardsUntil = 0; reply.Status == protocol.PrepareNotReady {
		h.discardsUntil = now + avoidDuration
	}
	if reply.Status == protocol.PrepareNotReady || reply.Status == protocol.PrepareStored && len(reply.Ready) == 0 {
		h.RecordFailure(now, avoidDuration, avoidDuration)
	}
}

// isPreferred reports whether the node may get work that another could do.
func (h *peerHealth) isPreferred(now, silenceTimeout time.Duration) bool {
	return !h.down && !h.IsAvoided(now) && (h.GetSilence(now) < silenceTimeout || now-h.requestedAt >= avoidDuration)
}
