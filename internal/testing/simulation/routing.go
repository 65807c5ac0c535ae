package simulation

import (
	"io"
	"strconv"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/dispatch/broker"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/contract/pacing"
	"github.com/wildgate/tagstore/internal/decide/router"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// routingService drives the broker of a gateway, as dispatch.Service does.
type routingService struct {
	*process
	broker *broker.Broker
	// knownView is the view whose gateways the broker has.
	knownView *protocol.View
}

// routingStream carries one session of a router.
type routingStream struct {
	*stream
	id router.SessionID
	// session is nil until the gateway has opened it.
	session         *broker.Session
	isSendScheduled bool
}

func (p *process) getRoutingService() *routingService {
	if p.routing == nil {
		p.routing = &routingService{process: p, broker: broker.New(protocol.GetGatewayID(p.node.info.ID))}
		p.routing.runTicks()
	}
	return p.routing
}

func (r *routingService) getTime() time.Duration { return r.cluster.now + r.clockOffset }

func (r *routingService) runTicks() {
	if r.view != r.knownView {
		var gateways []*tagstorev1.GatewayAddress
		for _, id := range placement.ChoosePreferredGateways(r.view.Map, r.view.Leader) {
			gateways = append(gateways, &tagstorev1.GatewayAddress{Id: protocol.GetGatewayID(id), Address: string(id)})
		}
		r.knownView = r.view
		r.broker.SetGateways(gateways)
	}
	if r.broker.Tick(); !r.cluster.applications.areClosed {
		r.scheduleWork(pacing.HeartbeatInterval, r.runTicks)
	}
}

// openRoutingStream returns nil if the connection is refused.
func (a *application) openRoutingStream(opening router.Opening) *routingStream {
	var entry, target *process
	if current := a.client.current; current != nil {
		entry, target = current.gateway, current.gateway
	}
	var proxies []*suspender
	if opening.Gateway != nil {
		target = a.findNode(protocol.NodeID(opening.Gateway.Address)).process
		if opening.UsesProxy && entry != nil {
			proxies = append(proxies, &entry.suspender)
		} else if opening.UsesProxy || a.applications.usesLoadBalancer {
			return nil
		}
	}
	if target == nil {
		return nil
	}
	s := &routingStream{stream: a.openStream(target, proxies...), id: opening.ID}
	s.onApplicationEnd = func() { a.router.EndSession(s.id) }
	s.onGatewayEnd = func() {
		if s.session != nil {
			target.routing.broker.Close(s.session, io.EOF)
		}
	}
	request := &tagstorev1.SessionRequest{Decider: a.decider.name, Version: a.decider.version, MemberId: opening.MemberID}
	s.sendToGateway(func() {
		service := target.getRoutingService()
		if opening.Gateway == nil {
			s.sendGatewayFrame(&tagstorev1.GatewayFrame{Coordinators: service.broker.FindCoordinators(request)})
			return
		}
		var err error
		if s.session, err = service.broker.Open(request, strconv.FormatUint(a.client.caller.ID, 10), func() { s.scheduleSend(0) }); err != nil {
			a.reportViolation("open a routing session: %w", err)
		}
	})
	return s
}

func (s *routingStream) scheduleSend(delay time.Duration) {
	if s.isSendScheduled {
		return
	}
	s.isSendScheduled = true
	s.gateway.scheduleWork(delay, func() {
		s.isSendScheduled = false
		for service := s.gateway.routing; s.session.Err() == nil; {
			frame, delay := service.broker.TakeFrame(s.session, service.getTime())
			if frame == nil {
				if delay > 0 {
					s.scheduleSend(delay)
				}
				return
			}
			s.sendGatewayFrame(frame)
		}
		s.sendToApplication(s.onApplicationEnd)
	})
}

func (s *routingStream) sendGatewayFrame(message *tagstorev1.GatewayFrame) {
	a, message := s.application, copyFrame(s.application.cluster, message)
	s.sendToApplication(func() {
		if table := message.Table; table != nil {
			a.writeTrace("%s gets table %d with owners %x from %s", a.name, table.Version, table.Owners, s.gateway.node.info.ID)
		}
		if frame, err := a.decoder.DecodeFrame(message, a.getTime()); err != nil {
			a.reportViolation("%s sent an invalid routing frame: %w", s.gateway.node.info.ID, err)
		} else {
			a.router.Receive(s.id, frame)
		}
	})
}

func (s *routingStream) sendMemberFrame(frame *tagstorev1.MemberFrame) {
	frame = copyFrame(s.application.cluster, frame)
	s.sendToGateway(func() { s.gateway.routing.broker.Receive(s.session, frame, s.gateway.routing.getTime()) })
}

// copyFrame passes frame through its encoding, so that the two ends share no memory.
func copyFrame[Frame any, Pointer interface {
	*Frame
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}](c *cluster, frame Pointer) Pointer {
	copied := Pointer(new(Frame))
	encoded, err := frame.MarshalVT()
	if err == nil {
		err = copied.UnmarshalVT(encoded)
	}
	if err != nil {
		c.reportViolation("encode and decode a routing frame: %w", err)
	}
	return copied
}
