package driver

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/wildgate/tagstore/internal/contract/pacing"
	"github.com/wildgate/tagstore/internal/decide/router"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// maxQueuedFrames is about 5 s of a busy stream. A gateway that takes none for so long is lost.
const maxQueuedFrames = 2048

var errNoCluster = errors.New("the client has not reached a node of a cluster yet")

var decodedFrames = sync.Pool{New: func() any { return new(router.Frame) }}

// stream carries one session of the router.
type stream struct {
	cancel context.CancelFunc
	frames chan *tagstorev1.MemberFrame
}

func (s *stream) enqueueFrame(frame *tagstorev1.MemberFrame) {
	select {
	case s.frames <- frame:
	default:
		s.cancel()
	}
}

func (g *group) openStream(opening router.Opening) *stream {
	ctx, cancel := context.WithCancel(g.lifetime)
	s := &stream{cancel: cancel, frames: make(chan *tagstorev1.MemberFrame, maxQueuedFrames)}
	g.running.Go(func() {
		// The cause does not matter: the router opens another session.
		_ = g.receiveFrames(ctx, opening, s.frames)
		g.driver.post(func() { g.driver.machine.Router.EndSession(opening.ID) })
	})
	return s
}

func (g *group) dialGateway(ctx context.Context, opening router.Opening) (tagstorev1.Routing_AttachClient, error) {
	c, config := g.driver.client, &g.driver.config
	address := opening.Gateway.GetAddress()
	if opening.Gateway == nil || opening.UsesProxy || !c.MayDial(address) {
		address = cmp.Or(c.CurrentGateway(), c.Gateways()[0])
	}
	if c.ClusterID() == "" {
		return nil, errNoCluster
	}
	connection, err := c.Connection(address)
	if err != nil {
		return nil, err
	}
	attached, err := tagstorev1.NewRoutingClient(connection).Attach(ctx)
	if err != nil {
		return nil, err
	}
	scope := c.ClusterID() + "/" + strconv.FormatUint(config.CodeHash, 16)
	if !config.TrustsPeers {
		scope += "/isolated"
	}
	return attached, attached.Send(&tagstorev1.MemberFrame{Request: &tagstorev1.SessionRequest{
		Scope: scope, Decider: config.Name, Version: config.Version,
		MemberId: opening.MemberID, GatewayId: opening.Gateway.GetId(),
	}})
}

// receiveFrames never waits for the router, whose backlog would count as a slow network. The windows of the senders bound that backlog.
func (g *group) receiveFrames(ctx context.Context, opening router.Opening, outgoing <-chan *tagstorev1.MemberFrame) error {
	attached, err := g.dialGateway(ctx, opening)
	if err != nil {
		return err
	}
	go g.sendFrames(attached, outgoing)
	for {
		var message mem.Buffer
		if err := attached.RecvMsg(&message); err != nil {
			return err
		}
		frame := decodedFrames.Get().(*router.Frame)
		err := frame.Decode(g.driver.config.Decoder, message.ReadOnlyData(), g.driver.GetTime())
		if message.Free(); err != nil {
			return err
		}
		g.driver.routing.runOrPost(receivedFrame{opening.ID, frame})
	}
}

// receivedFrame is an input of the router's loop.
type receivedFrame struct {
	sessionID router.SessionID
	*router.Frame
}

// applyFrame leaves the replies to the session's next frame among laterInputs. Each check of replies costs
// a remote worker a round trip, which may exceed the interval of frames. So a backlog makes each reply cheaper.
func (f receivedFrame) applyFrame(r *router.Router, laterInputs []any) {
	for _, input := range laterInputs {
		if next, isFrame := input.(receivedFrame); isFrame && next.sessionID == f.sessionID {
			f.MoveReplies(next.Frame)
			break
		}
	}
	r.Receive(f.sessionID, f.Frame)
	decodedFrames.Put(f.Frame)
}

// sendFrames leaves a failure to be reported by the stream's Recv. It adds heartbeats while the loop
// is late: a process that is merely busy must keep its items, since moving them makes every process busier.
func (g *group) sendFrames(attached tagstorev1.Routing_AttachClient, frames <-chan *tagstorev1.MemberFrame) {
	const maxInterval = pacing.HeartbeatInterval * 5 / 4
	heartbeat := time.NewTimer(maxInterval)
	defer heartbeat.Stop()
	for isOpen := true; isOpen; {
		var frame *tagstorev1.MemberFrame
		select {
		case <-attached.Context().Done():
			return
		case frame, isOpen = <-frames:
		case <-heartbeat.C:
			if !g.driver.routing.isBlocked() && !g.driver.execution.loop.isBlocked() {
				frame = &tagstorev1.MemberFrame{}
			}
		}
		if heartbeat.Stop(); !frame.GetIsIdle() {
			heartbeat.Reset(maxInterval)
		}
		if frame != nil {
			// The loop's own time would add its backlog to the round trip.
			frame.SentAt = int64(g.driver.GetTime())
			if g.driver.isClientClosed.Load() || attached.Send(frame) != nil {
				return
			}
			router.ReleaseFrame(frame)
		}
	}
	_ = attached.CloseSend() // It always returns nil.
}
