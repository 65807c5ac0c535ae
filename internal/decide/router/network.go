package router

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/contract/pacing"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// openingTicks is the extra time that a session has for its first frame.
	openingTicks = 6
	// maxUnusedTicks is how long a session with a former relay stays open for replies.
	maxUnusedTicks = 20
)

// network has the sessions with the coordinators and the relays, and the links through them.
type network struct {
	*environment
	// sessions has at most one element per gateway.
	sessions      []*session
	lastSessionID SessionID
	// linksByMember has the links of all sessions, oldest first. endedLinks are those that the router has yet to handle.
	linksByMember map[uint64][]*link
	endedLinks    []*link
	hasDirectPath bool
	detector      pacing.FailureDetector
	// coordinators is empty until a node has named them. The standby is second.
	coordinators []*tagstorev1.GatewayAddress
	// isCoordinatorLost is set from the end of a session with the first of them until the next is established.
	isCoordinatorLost bool
	// needsReport is set until the coordinators get the next report.
	needsReport bool
	// idleTicks counts the ticks since the last command.
	idleTicks int
}

func (n *network) findSession(gateway *tagstorev1.GatewayAddress) *session {
	for _, s := range n.sessions {
		if s.gateway.GetId() == gateway.GetId() {
			return s
		}
	}
	return nil
}

func (n *network) findSessionByID(id SessionID) *session {
	if index := slices.IndexFunc(n.sessions, func(s *session) bool { return s.id == id && !s.hasEnded }); index >= 0 {
		return n.sessions[index]
	}
	return nil
}

func (n *network) listGateways() []*tagstorev1.GatewayAddress {
	return slices.Concat(n.coordinators, n.table.GetRelays())
}

func (n *network) isGatewayNeeded(gateway *tagstorev1.GatewayAddress) bool {
	if gateway == nil {
		return n.findCoordinatorSession() == nil
	}
	return tagstorev1.FindGatewayIndex(n.listGateways(), gateway.GetId()) >= 0
}

// openMissingSessions does not replace one that has ended before the next tick.
func (n *network) openMissingSessions() {
	for _, gateway := range append(n.listGateways(), nil) {
		if n.findSession(gateway) == nil && n.isGatewayNeeded(gateway) {
			n.sessions = append(n.sessions, n.openSession(gateway, false))
		}
	}
}

func (n *network) openSession(gateway *tagstorev1.GatewayAddress, usesProxy bool) *session {
	n.lastSessionID++
	n.output.Opened = append(n.output.Opened, Opening{ID: n.lastSessionID, MemberID: n.memberID, Gateway: gateway, UsesProxy: usesProxy})
	return &session{id: n.lastSessionID, gateway: gateway, usesProxy: usesProxy}
}

func (n *network) handleTick() {
	heartbeatLimit, isDormant := n.detector.Tick(), n.isDormant()
	for _, s := range n.sessions {
		limit := heartbeatLimit
		if !s.isEstablished {
			limit += openingTicks
		}
		if s.unusedTicks++; n.isGatewayNeeded(s.gateway) {
			s.unusedTicks = 0
		}
		if !s.isDormant || !n.isIdle() || isDormant {
			s.missedHeartbeats++
		}
		if !s.hasEnded && (s.missedHeartbeats > limit || s.unusedTicks > maxUnusedTicks) {
			if s.isLive() {
				n.detector.RecordDelay(s.missedHeartbeats)
			}
			n.endSession(s)
		}
	}
	// A node may have restarted with another address.
	gateways := n.listGateways()
	for i, s := range n.sessions {
		if index := tagstorev1.FindGatewayIndex(gateways, s.gateway.GetId()); s.hasEnded && index >= 0 {
			// Attempts alternate between the two paths, unless the advertised addresses are known to work.
			n.sessions[i] = n.openSession(gateways[index], !n.hasDirectPath && !s.usesProxy)
		}
	}
	n.sessions = slices.DeleteFunc(n.sessions, func(s *session) bool { return s.hasEnded })
	n.openMissingSessions()
}

func (n *network) endSession(s *session) {
	if n.isDormant() {
		n.endIdleness()
	}
	s.hasEnded = true
	n.output.Closed = append(n.output.Closed, s.id)
	if tagstorev1.FindGatewayIndex(n.coordinators, s.gateway.GetId()) == 0 && !n.isCoordinatorLost {
		n.isCoordinatorLost, n.needsReport = true, true
	}
	n.endLinks(s, func(*link) bool { return true })
}

// endLinks moves the links of s that isEnded accepts to endedLinks.
func (n *network) endLinks(s *session, isEnded func(*link) bool) {
	hasEnded := func(l *link) bool { return l.hasEnded.Load() }
	for _, l := range s.links {
		if isEnded(l) {
			l.hasEnded.Store(true)
			n.endedLinks = append(n.endedLinks, l)
			if n.linksByMember[l.memberID] = slices.DeleteFunc(n.linksByMember[l.memberID], hasEnded); len(n.linksByMember[l.memberID]) == 0 {
				delete(n.linksByMember, l.memberID)
			}
		}
	}
	s.links, s.busyLinks = slices.DeleteFunc(s.links, hasEnded), slices.DeleteFunc(s.busyLinks, hasEnded)
}

// handleFrame takes all of frame that precedes its table and its batches. It ends a query of the coordinators.
func (n *network) handleFrame(s *session, frame *Frame) {
	message := frame.message
	if followed := n.findCoordinatorSession(); len(message.Coordinators) > 0 && (s == followed || s.gateway == nil && followed == nil) {
		n.followCoordinators(message.Coordinators)
	}
	if s.gateway == nil {
		n.endSession(s)
		return
	}
	if s.isEstablished {
		n.detector.RecordDelay(s.missedHeartbeats)
	} else {
		// The member can own items once the coordinator knows of a session with a relay.
		s.remoteID, n.needsReport = message.SessionId, true
	}
	s.isEstablished, s.missedHeartbeats, n.hasDirectPath = true, 0, n.hasDirectPath || !s.usesProxy
	if !message.IsDormant && n.isDormant() {
		n.resumeHeartbeats()
	}
	s.isDormant = message.IsDormant
	s.measureRoundTrip(frame)
	n.isCoordinatorLost = n.isCoordinatorLost && tagstorev1.FindGatewayIndex(n.coordinators, s.gateway.GetId()) != 0
	for _, peer := range message.Joined {
		l := newLink(s, peer)
		s.links, n.linksByMember[l.memberID] = append(s.links, l), append(n.linksByMember[l.memberID], l)
	}
}

func (n *network) getTickInterval() time.Duration {
	if n.isDormant() {
		return pacing.DormantTickCount * pacing.HeartbeatInterval
	}
	return pacing.HeartbeatInterval
}

// sendFrames outputs the frames that are due.
func (n *network) sendFrames() {
	for _, s := range n.sessions {
		if !s.isLive() {
			continue
		}
		if n.now >= s.getFrameTime() {
			s.pacer.RecordFrame(n.now, pacing.GetFrameInterval(n.countSenders(s), s.meanRoundTrip), s.messageCount)
			s.heartbeatAt = n.now + n.getTickInterval()
			s.takeFrames(func() *tagstorev1.MemberFrame {
				frame := &tagstorev1.MemberFrame{SentAt: int64(n.now), Position: n.config.Executor.GetPosition(), IsIdle: n.isIdle()}
				frame.RoundTripMicroseconds = uint32(s.meanRoundTrip.Microseconds())
				n.output.Frames = append(n.output.Frames, OutgoingFrame{s.id, frame})
				return frame
			})
		}
		n.output.FlushAt, n.output.IsPacing = min(n.output.FlushAt, s.getFrameTime()), n.output.IsPacing || s.hasPayloads()
	}
}
