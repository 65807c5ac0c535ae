package decide

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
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
	// home is the session that carries commands and turns, or nil. All
	// processes rank the gateways alike, which also keeps their frames few and large.
	home *session
}

// peer is a member of the group, as reached through one session.
type peer struct {
	session                            *session
	sessionID, processID, dedicatedKey uint64
	// payloads are encoded PeerBatch messages that wait to be sent.
	payloads [][]byte
	hasLeft  bool
}

func (g *group) getSize() int {
	if g.home == nil {
		return 1
	}
	return len(g.home.peers)
}

func (g *group) hasPeers() bool { return g.getSize() > 1 }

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
		}
		if s.silentHeartbeats++; s.silentHeartbeats > limit {
			e.endSession(s)
		}
	}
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
	s.peers, s.owners = make(map[uint64]*peer, len(members)), nil
	for _, member := range members {
		p := departed[member.SessionId]
		if p == nil {
			p = &peer{session: s, sessionID: member.SessionId, processID: member.ProcessId}
		}
		s.peers[p.sessionID], p.dedicatedKey = p, member.DedicatedKey
		delete(departed, p.sessionID)
	}
	e.group.chooseHome()
	for _, p := range departed {
		p.hasLeft = true
	}
	if len(departed) > 0 {
		e.dropAbandonedDecisions(e.decisions)
		e.resendLostCommands()
	}
}

func (g *group) chooseHome() {
	g.home = nil
	for _, s := range g.sessions {
		if len(s.peers) > 0 && (g.home == nil || xxhash.Sum64String(s.address) > xxhash.Sum64String(g.home.address)) {
			g.home = s
		}
	}
}
