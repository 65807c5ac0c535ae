package router

import (
	"slices"
	"time"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// openingTicks is the extra time that a session has for its first frame.
	openingTicks = 6
	// maxUnusedTicks is how long a session with a former relay stays open for replies.
	maxUnusedTicks = 20
	// arrivalMargin is how long before the end of the relay's epoch a frame should arrive there. It
	// covers the timer's resolution and the network's jitter: a frame that is late waits a whole epoch.
	arrivalMargin = 1500 * time.Microsecond
	// clockOffsetDrift is added to session.clockOffset per tick, so that it follows a longer delay.
	clockOffsetDrift = 100 * time.Microsecond
)

// session is a stream to one gateway.
type session struct {
	id SessionID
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

	// roundTrip is 0 until it is measured.
	roundTrip time.Duration
	// A frame that is sent now arrives when the gateway's clock shows now+clockOffset, at the earliest.
	clockOffset time.Duration
	// pacer has the earliest time of the next frame, and heartbeatAt is the latest. messageCount counts its messages.
	pacer        tagstorev1.FramePacer
	heartbeatAt  time.Duration
	messageCount int
}

func (s *session) isLive() bool      { return s != nil && s.isEstablished && !s.hasEnded }
func (s *session) hasPayloads() bool { return len(s.busyLinks) > 0 }

func (r *Router) findSession(gateway *tagstorev1.GatewayAddress) *session {
	for _, s := range r.sessions {
		if s.gateway.GetId() == gateway.GetId() {
			return s
		}
	}
	return nil
}

// findCoordinatorSession returns the live session with the coordinator that this member follows, or nil.
func (r *Router) findCoordinatorSession() *session {
	for _, gateway := range r.coordinators {
		if s := r.findSession(gateway); s.isLive() {
			return s
		} else if !r.isCoordinatorLost {
			break
		}
	}
	return nil
}

// getCoordinatorIndex returns 0 for the coordinator's session, 1 for the standby's, and otherwise -1.
func (r *Router) getCoordinatorIndex(s *session) int {
	return indexOfGateway(r.coordinators, s.gateway)
}

func indexOfGateway(gateways []*tagstorev1.GatewayAddress, gateway *tagstorev1.GatewayAddress) int {
	return slices.IndexFunc(gateways, func(other *tagstorev1.GatewayAddress) bool { return other.Id == gateway.GetId() })
}

func (r *Router) listGateways() []*tagstorev1.GatewayAddress {
	return slices.Concat(r.coordinators, r.table.GetRelays())
}

func (r *Router) findSessionByID(id SessionID) *session {
	if index := slices.IndexFunc(r.sessions, func(s *session) bool { return s.id == id && !s.hasEnded }); index >= 0 {
		return r.sessions[index]
	}
	return nil
}

func (r *Router) isGatewayNeeded(gateway *tagstorev1.GatewayAddress) bool {
	if gateway == nil {
		return r.findCoordinatorSession() == nil
	}
	return indexOfGateway(r.listGateways(), gateway) >= 0
}

// maintainSessions opens the missing sessions. One that has ended is not replaced before the next tick.
func (r *Router) maintainSessions() {
	for _, gateway := range append(r.listGateways(), nil) {
		if r.findSession(gateway) == nil && r.isGatewayNeeded(gateway) {
			r.sessions = append(r.sessions, r.openSession(gateway, false))
		}
	}
}

func (r *Router) openSession(gateway *tagstorev1.GatewayAddress, usesProxy bool) *session {
	r.lastSessionID++
	r.output.Opened = append(r.output.Opened, Opening{ID: r.lastSessionID, MemberID: r.memberID, Gateway: gateway, UsesProxy: usesProxy})
	return &session{id: r.lastSessionID, gateway: gateway, usesProxy: usesProxy}
}

func (r *Router) expireSessions() {
	heartbeatLimit, isDormant := r.detector.Tick(), r.isDormant()
	for _, s := range r.sessions {
		limit := heartbeatLimit
		if !s.isEstablished {
			limit += openingTicks
		}
		s.clockOffset += clockOffsetDrift
		if s.unusedTicks++; r.isGatewayNeeded(s.gateway) {
			s.unusedTicks = 0
		}
		if !s.isDormant || !r.isIdle() || isDormant {
			s.missedHeartbeats++
		}
		if s.missedHeartbeats > limit || s.unusedTicks > maxUnusedTicks {
			if s.isLive() {
				r.detector.RecordDelay(s.missedHeartbeats)
			}
			r.EndSession(s.id)
		}
	}
	// A node may have restarted with another address.
	gateways := r.listGateways()
	for i, s := range r.sessions {
		if index := indexOfGateway(gateways, s.gateway); s.hasEnded && index >= 0 {
			// Attempts alternate between the two paths, unless the advertised addresses are known to work.
			r.sessions[i] = r.openSession(gateways[index], !r.hasDirectPath && !s.usesProxy)
		}
	}
	r.sessions = slices.DeleteFunc(r.sessions, func(s *session) bool { return s.hasEnded })
}

// EndSession reports that the stream of a session has ended.
func (r *Router) EndSession(id SessionID) {
	s := r.findSessionByID(id)
	if s == nil {
		return
	}
	if r.isDormant() {
		r.endIdleness()
	}
	s.hasEnded, s.busyLinks = true, nil
	r.output.Closed = append(r.output.Closed, id)
	if r.getCoordinatorIndex(s) == 0 && !r.isCoordinatorLost {
		r.isCoordinatorLost = true
		r.requestReport()
	}
	r.endLinks(s, func(*link) bool { return true })
}

// Receive handles a frame of a session. It ignores sessions that have ended.
func (r *Router) Receive(id SessionID, frame *Frame) {
	s := r.findSessionByID(id)
	if s == nil {
		return
	}
	message := frame.message
	if followed := r.findCoordinatorSession(); len(message.Coordinators) > 0 && (s == followed || s.gateway == nil && followed == nil) {
		r.followCoordinators(message.Coordinators)
	}
	if s.gateway == nil {
		r.EndSession(id)
		return
	}
	if s.isEstablished {
		r.detector.RecordDelay(s.missedHeartbeats)
	} else {
		// The member can own items once the coordinator knows of a session with a relay.
		r.requestReport()
	}
	s.isEstablished, s.missedHeartbeats, r.hasDirectPath = true, 0, r.hasDirectPath || !s.usesProxy
	if !message.IsDormant && r.isDormant() {
		r.resumeHeartbeats()
	}
	s.isDormant = message.IsDormant
	s.measureDelays(frame)
	r.isCoordinatorLost = r.isCoordinatorLost && r.getCoordinatorIndex(s) != 0
	isFromCoordinator := r.acceptsTables(s)
	r.config.Executor.ObservePosition(message.Position)
	for _, peer := range message.Joined {
		s.links = append(s.links, &link{session: s, peerSessionID: peer.SessionId, memberID: peer.MemberId})
	}
	if isFromCoordinator && message.MemberCount > 0 {
		r.config.Executor.SetPeerCount(int(message.MemberCount) - 1)
	}
	if isFromCoordinator && message.Table != nil {
		s.table = message.Table
		r.applyTable(message)
	} else if len(message.Joined) > 0 {
		r.updateOwnerLinks(nil, false)
	}
	for i := range frame.batches {
		r.handleBatch(s, &frame.batches[i])
	}
	if left := message.LeftSessionIds; len(left) > 0 {
		r.endLinks(s, func(l *link) bool { return slices.Contains(left, l.peerSessionID) })
	}
}

// acceptsTables trusts the standby before the coordinator's session has timed
// out here, since the standby acts as soon as that has happened to most members.
func (r *Router) acceptsTables(s *session) bool {
	index := r.getCoordinatorIndex(s)
	if index <= 0 {
		return index == 0
	}
	first := r.findSession(r.coordinators[0])
	return r.isCoordinatorLost || first != nil && first.missedHeartbeats > 1
}

func (r *Router) followCoordinators(gateways []*tagstorev1.GatewayAddress) {
	previous := r.coordinators
	r.coordinators = gateways
	if slices.EqualFunc(previous, gateways, func(a, b *tagstorev1.GatewayAddress) bool { return a.Id == b.Id }) {
		return
	}
	r.isCoordinatorLost = r.isCoordinatorLost && previous[0].Id == gateways[0].Id
	for _, s := range r.sessions {
		s.table = nil
	}
	r.endIdleness()
	r.maintainSessions()
	r.requestReport()
}

// measureDelays uses the four timestamps of a frame and the frame that it echoes, as NTP does.
func (s *session) measureDelays(frame *Frame) {
	echo := frame.message.Echo
	if echo == nil {
		return
	}
	if offset := time.Duration(echo.ReceivedAt - echo.SentAt); s.roundTrip == 0 || offset < s.clockOffset {
		s.clockOffset = offset
	}
	s.roundTrip = max(frame.ReceivedAt-time.Duration(echo.SentAt+frame.message.SentAt-echo.ReceivedAt), 1)
}

// flushSession sends the frames that are due. A busy member sends just before the relay does,
// so that a batch pauses here and hardly at all there.
func (r *Router) flushSession(s *session, now time.Duration) {
	if !s.isLive() || s.gateway == nil {
		return
	}
	if now >= s.pacer.GetNextFrameTime() && (s.hasPayloads() || s.report != nil || now >= s.heartbeatAt) {
		frame := r.addFrame(s, now)
		frame.Report, s.report, s.heartbeatAt = s.report, nil, now+r.GetTickInterval()
		size := 0
		for _, l := range s.busyLinks {
			trials := r.comparer.encodeTrials(&l.trials)
			for _, payload := range l.takePayloads() {
				payload = append(payload, trials...)
				if size >= tagstorev1.RoutingFrameBytes {
					frame, size = r.addFrame(s, now), 0
				}
				frame.Batches, size = append(frame.Batches, &tagstorev1.RelayedBatch{SessionId: l.peerSessionID, Payload: payload}), size+len(payload)
			}
		}
		s.busyLinks = s.busyLinks[:0]
		offset := s.clockOffset + arrivalMargin
		// The drift of the offset must not start the next epoch just after this frame.
		s.pacer.RecordFrame(now, tagstorev1.GetNextEpoch(now+offset+arrivalMargin/2)-offset, s.messageCount)
		s.messageCount = 0
	}
	flushAt := s.pacer.GetNextFrameTime()
	if !s.hasPayloads() && s.report == nil {
		flushAt = max(flushAt, s.heartbeatAt)
	}
	r.output.FlushAt = min(r.output.FlushAt, flushAt)
}

func (r *Router) addFrame(s *session, now time.Duration) *tagstorev1.MemberFrame {
	frame := &tagstorev1.MemberFrame{SentAt: int64(now), Position: r.config.Executor.GetPosition(), IsIdle: r.isIdle()}
	r.output.Frames = append(r.output.Frames, OutgoingFrame{s.id, frame})
	return frame
}
