package decide

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// A contended group that has lost all gateways waits up to maxRegroupDelay for
	// one, and then rejoinDelay for its members. Without the wait, every process
	// would load the hot tags and write to them.
	maxRegroupDelay = 5 * time.Second
	rejoinDelay     = 200 * time.Millisecond
	// maxOpeningHeartbeats is the extra time that a new session has to connect.
	maxOpeningHeartbeats = 20
	// initialPayloadBytes holds a typical batch without growing.
	initialPayloadBytes = 256
)

// group is this process's view of the others that registered the decider.
type group struct {
	processID uint64
	// sessions has one session per gateway, by address, since any gateway may report starved keys.
	sessions map[string]*session
	// home is the session that carries turns and, up to maxRelayBytes, commands, or nil. All
	// processes choose the same gateway, which also keeps their frames few and large.
	home  *session
	relay relay
	// waiters are routed at regroupedAt.
	waiters     []*decision
	regroupedAt time.Time
}

// peer is a member of the group, as reached through one session.
type peer struct {
	session              *session
	sessionID, processID uint64
	claim                *tagstorev1.Claim
	// payloads are encoded PeerBatch messages that wait to be sent.
	payloads [][]byte
	// turnKeys are requested for the peer with the next payload.
	turnKeys []uint64
	hasLeft  bool
}

func (g *group) hasPeers() bool { return g.home != nil && len(g.home.peers) > 1 }

// enqueueBatch appends to the last payload: concatenated encodings form one batch.
func (p *peer) enqueueBatch(batch *tagstorev1.PeerBatch) {
	count := len(p.payloads)
	if count == 0 {
		p.session.busyPeers = append(p.session.busyPeers, p)
	}
	if count == 0 || len(p.payloads[count-1]) >= maxFrameBytes {
		p.payloads = append(p.payloads, make([]byte, 0, initialPayloadBytes))
	}
	payload, size := &p.payloads[len(p.payloads)-1], batch.SizeVT()
	*payload = slices.Grow(*payload, size)[:len(*payload)+size]
	// The encoder fills the end of its buffer.
	if _, err := batch.MarshalToSizedBufferVT(*payload); err != nil {
		panic(err) // A PeerBatch has no field that can fail to encode.
	}
}

// maintainSessions runs once per heartbeat.
func (e *engine) maintainSessions() {
	for _, address := range e.client.Gateways() {
		if e.group.sessions[address] == nil && e.client.ClusterID() != "" {
			e.openSession(address)
		}
	}
	for _, s := range e.group.sessions {
		limit := tagstorev1.MaxSilentHeartbeats
		if len(s.peers) == 0 {
			limit += maxOpeningHeartbeats
		} else {
			s.settlingHeartbeats = max(s.settlingHeartbeats-1, 0)
		}
		if s.silentHeartbeats++; s.silentHeartbeats > limit {
			e.endSession(s)
		}
	}
	e.group.chooseHome()
}

func (e *engine) endSession(s *session) {
	if s.hasEnded {
		return
	}
	s.hasEnded = true
	s.cancel()
	delete(e.group.sessions, s.address)
	e.setMembers(s, nil)
	e.expireTurns()
}

func (e *engine) setMembers(s *session, members []*tagstorev1.GroupMember) {
	departed := s.peers
	s.peers, s.homeCount = make(map[uint64]*peer, len(members)), 0
	for _, member := range members {
		if member.IsHome {
			s.homeCount++
		}
		p := departed[member.SessionId]
		if p == nil {
			p = &peer{session: s, sessionID: member.SessionId, processID: member.ProcessId}
		}
		s.peers[p.sessionID], p.claim = p, member.Claim
		delete(departed, p.sessionID)
	}
	s.ownerTable = newOwnerTable(s.peers)
	s.updateFrameInterval(e.group.processID)
	e.group.chooseHome()
	if g, rejoinedAt := &e.group, e.now.Add(rejoinDelay); g.home != nil && g.regroupedAt.After(rejoinedAt) {
		g.regroupedAt = rejoinedAt
	} else if g.home == nil && len(departed) > 1 && e.now.Before(e.forwarding.contendedUntil) {
		g.regroupedAt = e.now.Add(maxRegroupDelay)
	}
	for _, p := range departed {
		p.hasLeft = true
	}
	if len(departed) > 0 {
		e.dropAbandonedDecisions(e.decisions)
		e.resendLostCommands()
	}
}

// chooseHome follows the majority of the group, and a common ranking in a tie.
// So the group stays where it is when a gateway returns: while it moves, two
// gateways grant the same turns.
func (g *group) chooseHome() {
	previous, best := g.home, g.home
	if best != nil && len(best.peers) == 0 {
		best = nil
	}
	for _, s := range g.sessions {
		if len(s.peers) > 0 && (best == nil || s.hasPriorityOver(best)) {
			best = s
		}
	}
	if g.home = best; best == previous {
		return
	}
	for _, s := range []*session{previous, best} {
		if s != nil {
			s.editRequest().IsHome = new(s == best)
		}
	}
}

func (s *session) hasPriorityOver(other *session) bool {
	if isSettled := s.settlingHeartbeats == 0; isSettled != (other.settlingHeartbeats == 0) {
		return isSettled
	}
	return cmp.Or(cmp.Compare(s.homeCount, other.homeCount), cmp.Compare(xxhash.Sum64String(s.address), xxhash.Sum64String(other.address))) > 0
}

// waitForGroup delays d and reports true while the group has no settled home.
func (e *engine) waitForGroup(d *decision) bool {
	if d.origin != nil || !e.now.Before(e.group.regroupedAt) {
		return false
	}
	e.group.waiters = append(e.group.waiters, d)
	return true
}

func (e *engine) resumeAfterRegrouping() {
	if e.now.Before(e.group.regroupedAt) {
		return
	}
	for _, d := range e.group.waiters {
		e.routeDecision(d)
	}
	e.group.waiters = nil
}
