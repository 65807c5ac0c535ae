// Package dispatch serves the Routing service of client/decide. It drives a broker.Broker with
// gRPC streams and a clock, and proxies the streams that are meant for another gateway.
package dispatch

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/internal/cluster/dispatch/broker"
	"github.com/wildgate/tagstore/internal/contract/pacing"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Config configures a Service.
type Config struct {
	// GatewayID identifies this node among the gateways. It is not 0.
	GatewayID uint64
	// GetGateways returns the live gateways that clients should use. It is never called
	// concurrently. Its result must not be modified, and should be the same slice while nothing changes.
	GetGateways func() []*tagstorev1.GatewayAddress
	// PeerTLS, if not nil, is used to dial those gateways.
	PeerTLS *tls.Config
}

// Service implements the Routing service by driving a broker.Broker. It is safe for concurrent use.
type Service struct {
	tagstorev1.UnimplementedRoutingServer

	config   Config
	origin   time.Time
	lifetime context.Context
	cancel   context.CancelFunc
	limits   sessionLimits

	// mutex guards the fields below and the broker's sessions.
	mutex    sync.Mutex
	broker   *broker.Broker
	gateways []*tagstorev1.GatewayAddress
	// streamCount counts the streams that use the broker. Without any, it needs no ticks.
	streamCount int
}

// New returns a running Service. The caller must Close it.
func New(config Config) *Service {
	s := &Service{config: config, origin: time.Now(), broker: broker.New(config.GatewayID)}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	go s.runTicks()
	return s
}

// Register adds the Routing service to a gRPC server.
func (s *Service) Register(registrar grpc.ServiceRegistrar) {
	tagstorev1.RegisterRoutingServer(registrar, s)
}

// Close ends all streams, which a graceful stop of the server would wait for.
func (s *Service) Close() { s.cancel() }

func (s *Service) runTicks() {
	ticker := time.NewTicker(pacing.HeartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.lifetime.Done():
			return
		case <-ticker.C:
			s.mutex.Lock()
			if s.streamCount > 0 {
				s.refreshGateways()
				s.broker.Tick()
			}
			s.mutex.Unlock()
		}
	}
}

func (s *Service) refreshGateways() {
	if gateways := s.config.GetGateways(); len(gateways) != len(s.gateways) || len(gateways) > 0 && &gateways[0] != &s.gateways[0] {
		s.gateways = gateways
		s.broker.SetGateways(gateways)
	}
}

// Attach serves one stream.
func (s *Service) Attach(stream tagstorev1.Routing_AttachServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	request := first.Request
	if err := broker.ValidateRequest(request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	release, err := s.limits.admitSession(getCredentials(stream), request)
	if err != nil {
		return err
	}
	defer release()
	s.mutex.Lock()
	s.refreshGateways()
	coordinators, target := s.broker.FindCoordinators(request), s.broker.FindGateway(request.GatewayId)
	s.mutex.Unlock()

	// Both directions can block on a paused client. Returning cancels the stream, which ends them.
	ctx, end := context.WithCancelCause(s.lifetime)
	defer end(nil)
	switch {
	case request.GatewayId == 0:
		return stream.Send(&tagstorev1.GatewayFrame{Coordinators: coordinators})
	case request.GatewayId == s.config.GatewayID:
		err = s.serveSession(ctx, end, stream, request)
	case target == nil || request.IsProxied:
		err = errors.New("request.gateway_id names no gateway that this node can reach")
	default:
		err = s.proxyStream(ctx, end, stream, request, target.Address)
	}
	if errors.Is(err, broker.ErrTooManySessions) {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	return status.Errorf(codes.Unavailable, "the session ended: %v", err)
}

func getCredentials(stream grpc.ServerStream) string {
	return strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), ",")
}

func (s *Service) serveSession(ctx context.Context, end context.CancelCauseFunc, stream tagstorev1.Routing_AttachServer, request *tagstorev1.SessionRequest) error {
	wakeup := make(chan struct{}, 1)
	var session *broker.Session
	// The sender may be blocked, so the end of the session must not depend on it.
	notify := func() {
		if session != nil && session.Err() != nil {
			end(session.Err())
		}
		select {
		case wakeup <- struct{}{}:
		default:
		}
	}
	s.mutex.Lock()
	session, err := s.broker.Open(request, getCredentials(stream), notify)
	if err == nil {
		s.streamCount++
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	go func() { end(s.receiveFrames(session, stream)) }()
	go func() { end(s.sendFrames(ctx, session, stream, wakeup)) }()
	<-ctx.Done()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streamCount--
	s.broker.Close(session, context.Cause(ctx))
	return context.Cause(ctx)
}

func (s *Service) receiveFrames(session *broker.Session, stream tagstorev1.Routing_AttachServer) error {
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.broker.Receive(session, frame, time.Since(s.origin))
		s.mutex.Unlock()
	}
}

func (s *Service) sendFrames(ctx context.Context, session *broker.Session, stream tagstorev1.Routing_AttachServer, wakeup <-chan struct{}) error {
	for {
		s.mutex.Lock()
		frame, delay := s.broker.TakeFrame(session, time.Since(s.origin))
		s.mutex.Unlock()
		switch {
		case frame != nil:
			if err := stream.Send(frame); err != nil {
				return err
			}
		case delay > 0:
			time.Sleep(delay)
		default:
			select {
			case <-wakeup:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}
