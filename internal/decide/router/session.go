package router

import (
	"time"

	"github.com/wildgate/tagstore/internal/contract/pacing"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// session is a stream to one gateway.
type session struct {
	id SessionID
	// remoteID is the gateway's ID of the session.
	remoteID uint64
	// gateway is nil for a query of the coordinators.
	gateway   *tagstorev1.GatewayAddress
	usesProxy bool
	// isEstablished is set by the first frame. A session that hasEnded stays listed until the next tick.
	isEstablished, hasEnded bool
	// isDormant is that of the last frame.
	isDormant bool
	// table is the last one that was sent or received. report waits for the next frame.
	table                         *tagstorev1.RoutingTable
	report                        *tagstorev1.MemberReport
	missedHeartbeats, unusedTicks int

	// links is sorted by the peers' session IDs. busyLinks are those with payloads.
	links, busyLinks []*link

	// roundTrip is 0 until it is measured. expectedRoundTrip is that of a frame that is sent at a random time.
	roundTrip, meanRoundTrip, expectedRoundTrip time.Duration
	// pacer has the earliest time of the next frame, and heartbeatAt is the latest. messageCount counts its messages.
	pacer        pacing.FramePacer
	heartbeatAt  time.Duration
	messageCount int
}

func (s *session) isLive() bool      { return s != nil && s.isEstablished && !s.hasEnded }
func (s *session) hasPayloads() bool { return len(s.busyLinks) > 0 }

// measureRoundTrip uses the four timestamps of a frame and the frame that it echoes, as NTP does.
func (s *session) measureRoundTrip(frame *Frame) {
	if echo := frame.message.Echo; echo != nil {
		s.roundTrip = max(frame.ReceivedAt-time.Duration(echo.SentAt+frame.message.SentAt-echo.ReceivedAt), 1)
		s.expectedRoundTrip = s.roundTrip + time.Duration(echo.MeanDelayOffsetNanoseconds)
		s.meanRoundTrip += (min(s.roundTrip, 4*pacing.MaxFrameInterval) - s.meanRoundTrip) / 16
	}
}

func (s *session) getFrameTime() time.Duration {
	if s.hasPayloads() || s.report != nil {
		return s.pacer.GetNextFrameTime()
	}
	return max(s.pacer.GetNextFrameTime(), s.heartbeatAt)
}

// takeFrames moves the report and the payloads into frames of addFrame.
func (s *session) takeFrames(addFrame func() *tagstorev1.MemberFrame) {
	frame, size := addFrame(), 0
	frame.Report, s.report = s.report, nil
	frame.Batches = make([]*tagstorev1.RelayedBatch, 0, len(s.busyLinks))
	for _, l := range s.busyLinks {
		for _, batch := range l.payloads {
			if size >= tagstorev1.RoutingFrameBytes {
				frame, size = addFrame(), 0
			}
			frame.Batches, size = append(frame.Batches, batch), size+len(batch.Payload)
		}
		clear(l.payloads)
		l.payloads = l.payloads[:0]
	}
	s.busyLinks, s.messageCount = s.busyLinks[:0], 0
}
