// Package dispatch is the gateway's side of client/decide: it tracks which
// processes run a decider, relays commands between them, and grants turns and reservations.
// Its state is advisory and in memory; losing it costs clients a resend.
package dispatch

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// maxSessionCount bounds the sessions of one gateway. A refused client decides locally.
const maxSessionCount = 8192

// Dispatcher implements the Dispatch service. It is safe for concurrent use.
type Dispatcher struct {
	tagstorev1.UnimplementedDispatchServer

	lifetime context.Context
	cancel   context.CancelFunc
	// starved and demanded collect keys for the next heartbeat to all sessions.
	starved, demanded keySample
	reservations      reservationTable

	// mutex guards the fields below and the mutable fields of every session.
	mutex         sync.Mutex
	lastSessionID uint64
	sessions      map[uint64]*session
	groups        map[groupName][]*session
	turns         turnTable
}

type groupName struct{ scope, credentials, decider, version string }

// New returns a running Dispatcher. The caller must Close it.
func New() *Dispatcher {
	d := newDispatcher()
	d.lifetime, d.cancel = context.WithCancel(context.Background())
	go d.runHeartbeats()
	return d
}

func newDispatcher() *Dispatcher {
	return &Dispatcher{
		sessions: map[uint64]*session{}, groups: map[groupName][]*session{}, turns: newTurnTable(),
		reservations: reservationTable{byKey: map[uint64]reservation{}},
	}
}

// Register adds the Dispatch service to a gRPC server.
func (d *Dispatcher) Register(registrar grpc.ServiceRegistrar) {
	tagstorev1.RegisterDispatchServer(registrar, d)
}

// Close ends all sessions, which a graceful stop of the server would wait for.
func (d *Dispatcher) Close() { d.cancel() }

// ReportConflict records that an append outside any chain had a conflict on
// query, so that owners of its tags leave a gap in their chains. It never blocks.
func (d *Dispatcher) ReportConflict(query dcb.Query) {
	for _, item := range query.Items {
		d.starved.addKey(tagstorev1.HashTags(item.Tags))
	}
}

// Join serves one session.
func (d *Dispatcher) Join(stream tagstorev1.Dispatch_JoinServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(d.lifetime)
	defer end(nil)
	s, err := d.addSession(stream.Context(), first, end)
	if err != nil {
		return err
	}
	defer d.removeSession(s)
	// Both directions can block on a paused client. Returning cancels the stream, which ends them.
	go func() { end(d.receiveRequests(s, stream, first)) }()
	go func() { end(d.sendResponses(s, stream)) }()
	<-ctx.Done()
	return status.Errorf(codes.Unavailable, "session ended: %v", context.Cause(ctx))
}

func (d *Dispatcher) addSession(ctx context.Context, first *tagstorev1.JoinRequest, end context.CancelCauseFunc) (*session, error) {
	if first.Decider == "" || max(len(first.Decider), len(first.Version)) > dcb.MaxNameBytes {
		return nil, status.Errorf(codes.InvalidArgument, "decider has %d bytes and version has %d; expected 1 to %d and 0 to %[3]d",
			len(first.Decider), len(first.Version), dcb.MaxNameBytes)
	}
	group := groupName{scope: first.Scope, decider: first.Decider, version: first.Version}
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) > 0 {
		group.credentials = values[0]
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.sessions) >= maxSessionCount {
		return nil, status.Errorf(codes.ResourceExhausted, "the gateway has reached its limit of %d sessions", maxSessionCount)
	}
	d.lastSessionID++
	s := newSession(d.lastSessionID, first.ProcessId, group, end)
	d.sessions[s.id] = s
	if members := d.groups[group]; len(members) > 0 {
		s.totals = members[0].totals
	}
	d.setMembers(group, append(d.groups[group], s))
	return s, nil
}

func (d *Dispatcher) removeSession(s *session) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.sessions, s.id)
	for key := range s.turnKeys {
		d.turns.releaseTurn(key, s)
	}
	d.setMembers(s.group, removeFromList(d.groups[s.group], s))
}

func removeFromList(sessions []*session, s *session) []*session {
	return slices.DeleteFunc(sessions, func(other *session) bool { return other == s })
}

// setMembers stores a group and announces it to its members.
func (d *Dispatcher) setMembers(group groupName, sessions []*session) {
	if len(sessions) == 0 {
		delete(d.groups, group)
		return
	}
	d.groups[group] = sessions
	members := make([]*tagstorev1.GroupMember, len(sessions))
	for i, s := range sessions {
		members[i] = &tagstorev1.GroupMember{SessionId: s.id, ProcessId: s.processID, Claim: s.claim, IsHome: s.isHome}
		s.editResponse().Members = members
	}
}

func (d *Dispatcher) runHeartbeats() {
	ticker := time.NewTicker(tagstorev1.SessionHeartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-d.lifetime.Done():
			return
		case <-ticker.C:
			d.sendHeartbeats()
		}
	}
}

func (d *Dispatcher) sendHeartbeats() {
	starved, demanded := d.starved.drainKeys(), d.demanded.drainKeys()
	d.reservations.expireReservations(time.Now())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.turns.expireHolders()
	for _, s := range d.sessions {
		response := s.editResponse()
		response.StarvedKeys, response.DemandedKeys = starved, demanded
		if s.silentHeartbeats++; s.silentHeartbeats > tagstorev1.MaxSilentHeartbeats {
			s.end(errSilent)
		}
	}
}
