package broker

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/contract/pacing"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// A session ends if its queue exceeds maxSessionQueueBytes, or one frame while all
	// queues together exceed maxQueueBytes. That makes the senders resend elsewhere.
	maxSessionQueueBytes = 64 << 20
	maxQueueBytes        = 256 << 20
	// batchOverheadBytes is charged per batch, so that empty ones count.
	batchOverheadBytes = 64
)

var errQueueFull = errors.New("the member does not read its batches")

// Session is one stream of a member.
type Session struct {
	id, memberID uint64
	group        *group
	notify       func()
	// err is set once the session has ended.
	err error
	// frame is the next frame without batches. It is nil if there is nothing to send.
	frame            *tagstorev1.GatewayFrame
	batches          []*tagstorev1.RelayedBatch
	queuedBytes      int
	pacer            pacing.FramePacer
	echo             *tagstorev1.FrameEcho
	roundTrip        time.Duration
	missedHeartbeats int
	isIdle           bool
	// isRecipient is set by a batch, until the next tick.
	isRecipient bool
	// reportedTable awaits a coordinator. A member sends its table once, and a restarted gateway has no cluster map yet.
	reportedTable *tagstorev1.RoutingTable
}

// Err returns the reason why s has ended, or nil.
func (s *Session) Err() error { return s.err }

// editFrame returns the next frame, and schedules it.
func (s *Session) editFrame() *tagstorev1.GatewayFrame {
	if s.frame == nil {
		s.frame = &tagstorev1.GatewayFrame{}
		s.notify()
	}
	return s.frame
}

// recordArrival replaces the echo. A gateway that is paused answers nothing, and afterwards echoes only the latest
// frame, so round trips miss its pauses. The mean delay weights each frame with the time since the previous one was sent.
func (s *Session) recordArrival(sentAt, receivedAt int64) {
	const period = float64(pacing.HeartbeatInterval)
	echo := &tagstorev1.FrameEcho{SentAt: sentAt, ReceivedAt: receivedAt}
	if previous := s.echo; previous != nil {
		gap := sentAt - previous.SentAt
		delayIncrease := receivedAt - previous.ReceivedAt - gap
		weight := min(max(float64(gap)/period, 0), 1)
		echo.MeanDelayOffsetNanoseconds = int64(float64(previous.MeanDelayOffsetNanoseconds-delayIncrease) * (1 - weight))
	}
	s.echo = echo
}

func (s *Session) announcePeer(peer *Session) {
	frame := s.editFrame()
	frame.Joined = append(frame.Joined, &tagstorev1.PeerSession{SessionId: peer.id, MemberId: peer.memberID})
}

func (b *Broker) relayBatch(sender *Session, batch *tagstorev1.RelayedBatch) {
	sessions := sender.group.sessions
	index, exists := slices.BinarySearchFunc(sessions, batch.SessionId, func(s *Session, id uint64) int { return cmp.Compare(s.id, id) })
	if !exists {
		return
	}
	recipient, size := sessions[index], len(batch.Payload)+batchOverheadBytes
	recipient.queuedBytes += size
	b.queuedBytes += size
	if recipient.queuedBytes > maxSessionQueueBytes || b.queuedBytes > maxQueueBytes && recipient.queuedBytes > tagstorev1.RoutingFrameBytes {
		b.Close(recipient, errQueueFull)
		return
	}
	recipient.isRecipient = true
	recipient.editFrame()
	recipient.batches = append(recipient.batches, &tagstorev1.RelayedBatch{SessionId: sender.id, Payload: batch.Payload})
}

// TakeFrame returns the frame to send on s. If there is none, the host calls it
// again after delay or, if that is 0, after the next notification.
func (b *Broker) TakeFrame(s *Session, now time.Duration) (frame *tagstorev1.GatewayFrame, delay time.Duration) {
	if s.frame == nil {
		return nil, 0
	}
	if frameAt := s.pacer.GetNextFrameTime(); now < frameAt {
		return nil, frameAt - now
	}
	count, size := 0, 0
	for ; count < len(s.batches) && size < tagstorev1.RoutingFrameBytes; count++ {
		size += len(s.batches[count].Payload) + batchOverheadBytes
	}
	s.queuedBytes -= size
	b.queuedBytes -= size
	frame = s.frame
	frame.IsDormant = s.group.dormantTicks > 0
	frame.SentAt, frame.Echo, frame.Position, frame.Batches = int64(now), s.echo, s.group.position, s.batches[:count:count]
	if count < len(s.batches) {
		// A departure must follow the last batch of that session.
		s.frame, s.batches, frame.LeftSessionIds = &tagstorev1.GatewayFrame{LeftSessionIds: frame.LeftSessionIds}, s.batches[count:], nil
	} else {
		s.frame, s.batches = nil, nil
		s.pacer.RecordFrame(now, pacing.GetFrameInterval(cmp.Or(s.group.recipientCount, len(s.group.sessions)), s.roundTrip), count)
	}
	return frame, 0
}
