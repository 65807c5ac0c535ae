// Package broker is a gateway's side of the Routing service, as a state machine
// without goroutines, clocks or sockets. For each group it relays batches between
// the members' sessions and, if it is the group's coordinator, maintains the routing table.
//
// Every gateway derives the coordinator and its standby from the cluster map. While the
// maps differ, or members disagree on whom they can reach, both may act and an item may
// have two owners. That costs time only: the store checks every append.
package broker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/pacing"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// maxSessionCount bounds the sessions of one gateway. A refused member runs its own commands.
const maxSessionCount = 8192

// ErrTooManySessions is returned by Open.
var ErrTooManySessions = fmt.Errorf("the gateway has reached its limit of %d routing sessions", maxSessionCount)

var (
	errUnresponsive = errors.New("the member sent no heartbeat")
	errReplaced     = errors.New("the member opened another session")
)

// Broker is the state of one gateway. It is not safe for concurrent use.
type Broker struct {
	id uint64
	// gateways are the candidates for coordinator and relay.
	gateways []*tagstorev1.GatewayAddress
	// groups has the values of groupsByName, in a deterministic order.
	groups        []*group
	groupsByName  map[groupName]*group
	sessionCount  int
	lastSessionID uint64
	// queuedBytes and snapshotBytes are the totals of all sessions and all coordinators.
	queuedBytes, snapshotBytes int
}

type groupName struct{ scope, credentials, decider, version string }

// group is the part of a group that has sessions with this gateway.
type group struct {
	name groupName
	// seed omits the credentials, which must not influence what other tokens can observe.
	seed string
	// sessions is sorted by ID.
	sessions []*Session
	position uint64
	// recipientCount is the number of sessions that got batches in the last tick.
	recipientCount int
	detector       pacing.FailureDetector
	// dormantTicks counts the ticks for which all sessions have been idle.
	dormantTicks int
	// coordinator is set only if this gateway is one of coordinators.
	coordinators []*tagstorev1.GatewayAddress
	coordinator  *coordinator
}

// New returns the broker of the gateway with id.
func New(id uint64) *Broker { return &Broker{id: id, groupsByName: map[groupName]*group{}} }

// SetGateways replaces the live gateways that clients should use. The broker retains the slice.
func (b *Broker) SetGateways(gateways []*tagstorev1.GatewayAddress) {
	b.gateways = gateways
	for _, g := range b.groups {
		b.updateCoordinator(g)
	}
}

// FindGateway returns the gateway with id, or nil.
func (b *Broker) FindGateway(id uint64) *tagstorev1.GatewayAddress {
	if index := tagstorev1.FindGatewayIndex(b.gateways, id); index >= 0 {
		return b.gateways[index]
	}
	return nil
}

// FindCoordinators returns the coordinator of the group of request and its standby, as far as there are gateways.
func (b *Broker) FindCoordinators(request *tagstorev1.SessionRequest) []*tagstorev1.GatewayAddress {
	return b.chooseCoordinators(getSeed(request))
}

func getSeed(request *tagstorev1.SessionRequest) string {
	return request.Scope + "/" + request.Decider + "/" + request.Version + "/"
}

// rankGateway is the weight of rendezvous hashing.
func rankGateway(seed string, gateway *tagstorev1.GatewayAddress) uint64 {
	return xxhash.Sum64String(seed + strconv.FormatUint(gateway.Id, 16))
}

func (b *Broker) chooseCoordinators(seed string) []*tagstorev1.GatewayAddress {
	ranked := slices.SortedFunc(slices.Values(b.gateways), func(first, second *tagstorev1.GatewayAddress) int {
		return cmp.Compare(rankGateway(seed, second), rankGateway(seed, first))
	})
	return ranked[:min(len(ranked), 2)]
}

func (b *Broker) updateCoordinator(g *group) {
	if g.coordinators = b.chooseCoordinators(g.seed); tagstorev1.FindGatewayIndex(g.coordinators, b.id) < 0 {
		g.dropCoordinator()
	}
}

func (g *group) dropCoordinator() {
	if g.coordinator != nil {
		g.coordinator.snapshots.clearAll()
		g.coordinator = nil
	}
}

// ValidateRequest checks the first frame's request, which may be nil.
func ValidateRequest(request *tagstorev1.SessionRequest) error {
	if request.GetDecider() == "" || max(len(request.Decider), len(request.Version), len(request.Scope)) > dcb.MaxNameBytes {
		return fmt.Errorf("request.decider has %d bytes, version %d and scope %d; expected at most %d each, and a decider",
			len(request.GetDecider()), len(request.GetVersion()), len(request.GetScope()), dcb.MaxNameBytes)
	}
	if request.MemberId == 0 {
		return errors.New("request.member_id is 0; expected a random number")
	}
	return nil
}

// Open starts a session for a valid request. The broker calls notify whenever TakeFrame
// has something new for the session. notify must not block or call the broker.
func (b *Broker) Open(request *tagstorev1.SessionRequest, credentials string, notify func()) (*Session, error) {
	if b.sessionCount >= maxSessionCount {
		return nil, ErrTooManySessions
	}
	name := groupName{request.Scope, credentials, request.Decider, request.Version}
	g := b.groupsByName[name]
	if g == nil {
		g = &group{name: name, seed: getSeed(request)}
		b.groupsByName[name], b.groups = g, append(b.groups, g)
		b.updateCoordinator(g)
	}
	b.lastSessionID++
	b.sessionCount++
	s := &Session{id: b.lastSessionID, memberID: request.MemberId, group: g, notify: notify}
	peers := slices.Clone(g.sessions)
	g.sessions = append(g.sessions, s)
	first := s.editFrame()
	first.SessionId, first.Coordinators = s.id, g.coordinators
	for _, peer := range peers {
		if peer.memberID == s.memberID {
			b.Close(peer, errReplaced)
		} else {
			s.announcePeer(peer)
			peer.announcePeer(s)
		}
	}
	return s, nil
}

// Close ends s with reason, which is not nil, unless it has ended.
func (b *Broker) Close(s *Session, reason error) {
	if s.err != nil {
		return
	}
	b.sessionCount--
	b.queuedBytes -= s.queuedBytes
	s.err, s.frame, s.batches = reason, nil, nil
	s.notify()
	g := s.group
	g.sessions = slices.DeleteFunc(g.sessions, func(other *Session) bool { return other == s })
	for _, peer := range g.sessions {
		frame := peer.editFrame()
		frame.LeftSessionIds = append(frame.LeftSessionIds, s.id)
	}
	if len(g.sessions) == 0 {
		g.dropCoordinator()
		delete(b.groupsByName, g.name)
		b.groups = slices.DeleteFunc(b.groups, func(other *group) bool { return other == g })
	} else if g.coordinator != nil {
		g.coordinator.removeSession(s)
	}
}

// Receive handles a frame of s after its first, and retains it. An invalid frame ends s.
func (b *Broker) Receive(s *Session, frame *tagstorev1.MemberFrame, now time.Duration) {
	if s.err != nil {
		return
	}
	g := s.group
	g.detector.RecordDelay(s.missedHeartbeats)
	s.missedHeartbeats = 0
	s.recordArrival(frame.SentAt, int64(now))
	g.position, s.isIdle = max(g.position, frame.Position), frame.IsIdle
	s.roundTrip = time.Duration(frame.RoundTripMicroseconds) * time.Microsecond
	for _, batch := range frame.Batches {
		b.relayBatch(s, batch)
	}
	if frame.Report == nil || s.err != nil {
		return
	}
	if err := validateReport(frame.Report); err != nil {
		b.Close(s, err)
		return
	}
	if s.reportedTable = cmp.Or(frame.Report.Table, s.reportedTable); tagstorev1.FindGatewayIndex(g.coordinators, b.id) < 0 {
		return
	}
	frame.Report.Table, s.reportedTable = s.reportedTable, nil
	if g.coordinator == nil {
		g.coordinator = newCoordinator(b, g.seed)
	}
	g.coordinator.handleReport(s, frame.Report)
}

// Tick must be called every pacing.HeartbeatInterval.
func (b *Broker) Tick() {
	for _, g := range slices.Clone(b.groups) {
		if g.dormantTicks++; slices.ContainsFunc(g.sessions, func(s *Session) bool { return !s.isIdle }) {
			g.dormantTicks = 0
		} else if g.dormantTicks%pacing.DormantTickCount != 1 {
			continue
		}
		g.recipientCount = 0
		limit := g.detector.Tick()
		for _, s := range slices.Clone(g.sessions) {
			if s.isRecipient {
				g.recipientCount++
				s.isRecipient = false
			}
			s.editFrame().Coordinators = g.coordinators
			if s.missedHeartbeats++; s.missedHeartbeats > limit {
				g.detector.RecordDelay(s.missedHeartbeats)
				b.Close(s, errUnresponsive)
			}
		}
		if g.coordinator != nil {
			g.coordinator.handleTick()
		}
	}
}
