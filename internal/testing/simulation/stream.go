package simulation

import (
	"slices"
	"time"
)

// stream is a connection between an application and a gateway. Each direction delivers in order.
// A message may arrive long after its sender has closed the stream or has crashed.
type stream struct {
	application      *application
	gateway          *process
	upward, downward direction
	// onGatewayEnd and onApplicationEnd may be called repeatedly, in the respective process.
	onGatewayEnd, onApplicationEnd func()
	isClosed                       bool
}

// direction is paused while it stalls, and has ended after a reset.
type direction struct {
	suspender
	// path includes the direction itself, and ends with the receiver.
	path        []*suspender
	lastArrival time.Duration
}

// openStream connects a to gateway, through proxies.
func (a *application) openStream(gateway *process, proxies ...*suspender) *stream {
	s := &stream{application: a, gateway: gateway, onGatewayEnd: func() {}}
	s.upward.path = slices.Concat([]*suspender{&a.uplink, &s.upward.suspender}, proxies, []*suspender{&gateway.suspender})
	s.downward.path = slices.Concat(proxies, []*suspender{&s.downward.suspender, &a.downlink, &a.suspender})
	a.streams = append(a.streams, s)
	return s
}

func (c *cluster) transmitWork(d *direction, work func()) {
	d.lastArrival = max(d.lastArrival, c.now+c.addJitter(c.settings.networkLatency))
	c.scheduleAction(d.lastArrival-c.now, func() { traversePath(d.path, work) })
}

func traversePath(path []*suspender, work func()) {
	if len(path) == 0 {
		work()
	} else {
		path[0].runUnlessSuspended(func() { traversePath(path[1:], work) })
	}
}

func (s *stream) sendToGateway(work func()) {
	if !s.isClosed {
		s.application.transmitWork(&s.upward, work)
	}
}

// sendToApplication makes work an input of the application, unless that closes the stream first.
func (s *stream) sendToApplication(work func()) {
	if s.gateway.hasEnded {
		return
	}
	s.application.transmitWork(&s.downward, func() {
		if !s.isClosed {
			s.application.runStep(work)
		}
	})
}

// closeStream ends s at the application, and at the gateway after the messages in flight.
func (s *stream) closeStream() {
	s.sendToGateway(s.onGatewayEnd)
	s.isClosed = true
}

// resetStream drops the messages in flight, and tells both ends.
func (s *stream) resetStream() {
	a := s.application
	s.upward.hasEnded, s.downward.hasEnded = true, true
	s.gateway.scheduleWork(a.addJitter(a.settings.networkLatency), s.onGatewayEnd)
	a.scheduleStep(a.addJitter(a.settings.networkLatency), s.onApplicationEnd)
}

// isResponsive reports whether the gateway's heartbeats would reach the application.
func (s *stream) isResponsive() bool {
	return s.gateway.isRunning() && !slices.ContainsFunc(s.downward.path, func(hop *suspender) bool { return !hop.isRunning() })
}
