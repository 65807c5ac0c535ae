package decide

import (
	"context"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxFrameBytes is the payload size from which the rest waits for the next frame.
	maxFrameBytes = 1 << 20
	// maxResponseBytes exceeds what a gateway queues for one session.
	maxResponseBytes = 32 << 20
	// maxQueuedFrames bounds each direction of a session.
	maxQueuedFrames = 64
)

// session is a Dispatch stream to one gateway.
type session struct {
	address string
	cancel  context.CancelFunc
	frames  chan *tagstorev1.JoinRequest

	// request is the next frame, without the envelopes of busyPeers.
	request   *tagstorev1.JoinRequest
	busyPeers []*peer
	// peers is the group by session ID, this process included. It is empty until the gateway answers.
	peers map[uint64]*peer
	ownerTable
	// decisionCount is the group's total in the last response.
	decisionCount    uint64
	frameInterval    time.Duration
	silentHeartbeats int
	// homeCount is the number of members whose home this gateway is.
	homeCount int
	// settlingHeartbeats counts down while a gateway that has returned may still list dead sessions.
	settlingHeartbeats int
	hasEnded           bool
}

func (s *session) editRequest() *tagstorev1.JoinRequest {
	if s.request == nil {
		s.request = &tagstorev1.JoinRequest{}
	}
	return s.request
}

func (e *engine) openSession(address string) {
	ctx, cancel := context.WithCancel(e.lifetime)
	s := &session{address: address, cancel: cancel, frames: make(chan *tagstorev1.JoinRequest, maxQueuedFrames)}
	s.frames <- &tagstorev1.JoinRequest{
		Scope:   e.client.ClusterID() + "/" + strconv.FormatUint(e.rules.codeHash, 16),
		Decider: e.rules.name, Version: e.rules.version, ProcessId: e.group.processID, Claim: e.buildClaim(),
	}
	e.group.sessions[address] = s
	if e.group.home != nil {
		s.settlingHeartbeats = 2 * tagstorev1.MaxSilentHeartbeats
	}
	go func() {
		// The cause does not matter: decisions run without the session, and the next heartbeat reopens it.
		_ = e.runStream(ctx, s)
		e.postFunc(func() { e.endSession(s) })
	}()
}

func (e *engine) runStream(ctx context.Context, s *session) error {
	connection, err := e.client.Connection(s.address)
	if err != nil {
		return err
	}
	stream, err := tagstorev1.NewDispatchClient(connection).Join(ctx, grpc.MaxCallRecvMsgSize(maxResponseBytes))
	if err != nil {
		return err
	}
	go e.sendFrames(stream, s.frames)
	unhandled := make(chan struct{}, maxQueuedFrames)
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		deliveries, err := e.decodeEnvelopes(response.Envelopes)
		if err != nil {
			return err
		}
		select {
		case unhandled <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		handle := stepFunc(func() {
			<-unhandled
			e.handleResponse(s, response, deliveries)
		})
		e.postStep(handle, len(deliveries)+len(response.GrantedKeys) > 0)
	}
}

// sendFrames leaves a failure to be reported by the stream's Recv. It sends the
// heartbeats itself: an engine that is merely busy must not lose its tags, since
// moving them makes every process busier.
func (e *engine) sendFrames(stream tagstorev1.Dispatch_JoinClient, frames <-chan *tagstorev1.JoinRequest) {
	heartbeats := time.NewTicker(tagstorev1.SessionHeartbeatInterval)
	defer heartbeats.Stop()
	var reportedCount uint64
	for err := stream.Send(<-frames); err == nil; {
		select {
		case <-stream.Context().Done():
			return
		case frame := <-frames:
			err = stream.Send(frame)
		case <-heartbeats.C:
			if count := e.progressCount.Load(); count != reportedCount {
				reportedCount, err = count, stream.Send(&tagstorev1.JoinRequest{})
			}
		}
	}
}

// flushSessions sends what the pass produced. What a full queue cannot take waits for a later pass.
func (e *engine) flushSessions() {
	for _, s := range e.group.sessions {
		for (s.request != nil || len(s.busyPeers) > 0) && len(s.frames) < maxQueuedFrames {
			s.editRequest().Position = e.seenPosition
			if s == e.group.home {
				s.request.DecisionCount, e.balancer.unreportedCount = e.balancer.unreportedCount, 0
			}
			s.frames <- s.takeFrame()
		}
	}
}

func (s *session) takeFrame() *tagstorev1.JoinRequest {
	frame := s.editRequest()
	s.request = nil
	for size := 0; size < maxFrameBytes && len(s.busyPeers) > 0; {
		p := s.busyPeers[0]
		payload := p.payloads[0]
		p.payloads = slices.Delete(p.payloads, 0, 1)
		frame.Envelopes = append(frame.Envelopes, &tagstorev1.Envelope{SessionId: p.sessionID, Payload: payload, TurnKeys: p.turnKeys})
		p.turnKeys = nil
		size += len(payload)
		if len(p.payloads) == 0 {
			s.busyPeers = s.busyPeers[1:]
		}
	}
	return frame
}

func (e *engine) handleResponse(s *session, response *tagstorev1.JoinResponse, deliveries []delivery) {
	if s.hasEnded {
		return
	}
	s.silentHeartbeats, e.seenPosition = 0, max(e.seenPosition, response.Position)
	if len(s.peers) > 0 {
		e.balancer.groupCount += response.DecisionCount - s.decisionCount
	}
	s.decisionCount = response.DecisionCount
	if len(response.Members) > 0 {
		e.setMembers(s, response.Members)
	}
	for _, key := range response.DemandedKeys {
		e.turns.demandedUntil[key] = e.now.Add(demandDuration)
	}
	for _, key := range response.StarvedKeys {
		e.requestGap(key)
	}
	e.openGrants(s, response.GrantedKeys)
	e.handleDeliveries(s, deliveries)
	e.closeGrants()
}
