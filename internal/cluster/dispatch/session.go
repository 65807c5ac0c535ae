package dispatch

import (
	"context"
	"errors"
	"time"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxQueuedBytes bounds the envelopes that wait for one session. Exceeding
	// it ends the session, which tells the senders to resend elsewhere.
	maxQueuedBytes = 16 << 20
	// envelopeOverheadBytes is charged per envelope, so that empty ones count.
	envelopeOverheadBytes = 64
	minFrameInterval      = time.Millisecond
)

var (
	errSilent    = errors.New("the client sent no heartbeat")
	errQueueFull = errors.New("the client does not read its forwarded commands")
)

// session is one Join stream.
type session struct {
	id        uint64
	processID uint64
	group     groupName
	end       context.CancelCauseFunc
	// wake holds a token when response is not nil.
	wake chan struct{}

	// Guarded by Dispatcher.mutex.
	response         *tagstorev1.JoinResponse
	queuedBytes      int
	claim            *tagstorev1.Claim
	isHome           bool
	frameInterval    time.Duration
	totals           *groupTotals
	silentHeartbeats int
	// turnKeys has the turns that the session holds or waits for.
	turnKeys map[uint64]struct{}
}

// groupTotals is shared by the sessions of a group: the maximum and the sum of what they have sent.
type groupTotals struct{ position, decisionCount uint64 }

func newSession(id, processID uint64, group groupName, end context.CancelCauseFunc) *session {
	return &session{
		id: id, processID: processID, group: group, end: end, frameInterval: minFrameInterval,
		wake: make(chan struct{}, 1), totals: new(groupTotals), turnKeys: map[uint64]struct{}{},
	}
}

// editResponse returns the next message of the session and schedules it.
func (s *session) editResponse() *tagstorev1.JoinResponse {
	if s.response == nil {
		s.response = &tagstorev1.JoinResponse{}
		s.wake <- struct{}{}
	}
	return s.response
}

func (s *session) enqueueEnvelope(envelope *tagstorev1.Envelope) {
	if s.queuedBytes += len(envelope.Payload) + envelopeOverheadBytes; s.queuedBytes > maxQueuedBytes {
		s.end(errQueueFull)
		return
	}
	response := s.editResponse()
	response.Envelopes = append(response.Envelopes, envelope)
}

func (d *Dispatcher) sendResponses(s *session, stream tagstorev1.Dispatch_JoinServer) error {
	for {
		select {
		case <-stream.Context().Done():
			return stream.Context().Err()
		case <-s.wake:
		}
		d.mutex.Lock()
		response, interval := s.response, s.frameInterval
		response.Position, response.DecisionCount = s.totals.position, s.totals.decisionCount
		s.response, s.queuedBytes = nil, 0
		d.mutex.Unlock()
		if err := stream.Send(response); err != nil {
			return err
		}
		time.Sleep(interval)
	}
}

func (d *Dispatcher) receiveRequests(s *session, stream tagstorev1.Dispatch_JoinServer, request *tagstorev1.JoinRequest) (err error) {
	for err == nil {
		d.applyRequest(s, request)
		request, err = stream.Recv()
	}
	return err
}

func (d *Dispatcher) applyRequest(s *session, request *tagstorev1.JoinRequest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sessions[s.id] == nil {
		return
	}
	s.silentHeartbeats, s.totals.position = 0, max(s.totals.position, request.Position)
	s.totals.decisionCount += request.DecisionCount
	d.updateMember(s, request)
	for _, envelope := range request.Envelopes {
		d.relayEnvelope(s, envelope)
	}
	for _, key := range request.ReleasedKeys {
		d.turns.releaseTurn(key, s)
	}
	for _, key := range request.AcquiredKeys {
		d.turns.acquireTurn(key, s)
	}
	for _, key := range request.DemandedKeys {
		d.demanded.addKey(key)
	}
	for _, requested := range request.Reservations {
		d.reservations.addReservation(requested, time.Now())
	}
}

func (d *Dispatcher) relayEnvelope(sender *session, envelope *tagstorev1.Envelope) {
	recipient := d.sessions[envelope.SessionId]
	if recipient == nil || recipient.group != sender.group {
		return
	}
	for _, key := range envelope.TurnKeys {
		d.turns.acquireTurn(key, recipient)
	}
	envelope.SessionId, envelope.TurnKeys = sender.id, nil
	recipient.enqueueEnvelope(envelope)
}

func (d *Dispatcher) updateMember(s *session, request *tagstorev1.JoinRequest) {
	if interval := time.Duration(request.FrameIntervalMicroseconds) * time.Microsecond; interval > 0 {
		s.frameInterval = min(max(interval, minFrameInterval), tagstorev1.SessionHeartbeatInterval)
	}
	if claim := request.Claim; claim != nil {
		// The copy drops unknown fields, which could make every member list large.
		s.claim = &tagstorev1.Claim{OwnerCount: claim.OwnerCount, ShedFraction: claim.ShedFraction, KeptKey: claim.KeptKey}
	}
	if request.IsHome != nil {
		s.isHome = *request.IsHome
	}
	if request.Claim != nil || request.IsHome != nil {
		d.setMembers(s.group, d.groups[s.group])
	}
}
