package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

var applicationFaults = map[string]func(a *application){
	"crash": func(a *application) {
		a.endApplication(a.drawOneIn(2))
		a.scheduleFaultEnd(a.startAnyApplication)
	},
	"rolling deploy": func(a *application) {
		a.closeApplication()
		a.startAnyApplication()
	},
	// The driver then gives the error of any failed call to the executor, while the router continues.
	"closed client": func(a *application) {
		a.runStep(func() { a.executor.Close(fmt.Errorf("%w (the client is closed)", errUnsent)) })
		a.closeApplication()
		a.startAnyApplication()
	},
	"pause": func(a *application) { a.scheduleFaultEnd(a.pauseProcess()) },
	"cut": func(a *application) {
		for _, link := range drawElement(a.random, []*suspender{&a.uplink}, []*suspender{&a.downlink}, []*suspender{&a.uplink, &a.downlink}) {
			a.scheduleFaultEnd(link.pauseProcess())
		}
	},
	"moved stream": func(a *application) { a.runStep(a.replaceSession) },
	"lost stream":  requireStream((*stream).resetStream),
	"stalled stream": requireStream(func(s *stream) {
		a := s.application
		a.scheduleFaultEnd(drawElement(a.random, &s.upward, &s.downward).pauseProcess())
	}),
	// The requests in flight reach the gateway after the application has given up on them.
	"abandoned stream": requireStream(func(s *stream) {
		a := s.application
		a.scheduleFaultEnd(s.upward.pauseProcess())
		a.scheduleStep(a.addJitter(2*a.getAppendLatency()), s.onApplicationEnd)
	}),
}

// requireStream prefers the stream of the appends.
func requireStream(inject func(*stream)) func(*application) {
	return func(a *application) {
		if a.client.current != nil && a.drawOneIn(2) {
			inject(a.client.current.stream)
		} else if len(a.streams) > 0 {
			inject(drawElement(a.random, a.streams...))
		}
	}
}

// injectApplicationFaults injects a random subset of applicationFaults until end, each during a burst.
func (c *cluster) injectApplicationFaults(end time.Duration) {
	enabled := slices.Sorted(maps.Keys(applicationFaults))
	c.random.Shuffle(len(enabled), func(i, j int) { enabled[i], enabled[j] = enabled[j], enabled[i] })
	enabled = enabled[:drawElement(c.random, 1, 3, len(enabled))]
	for at := c.now + c.addJitter(c.applications.faultInterval); at < end; at += c.addJitter(c.applications.faultInterval) {
		c.scheduleAction(at-c.now, func() {
			open := slices.DeleteFunc(slices.Clone(c.applications.running), func(a *application) bool { return a.machine.IsDraining() })
			if len(open) == 0 {
				return
			}
			c.submitApplicationBurst()
			kind, target := drawElement(c.random, enabled...), drawElement(c.random, open...)
			c.scheduleAction(min(c.addJitter(c.getAppendLatency()), end-c.now-1), func() {
				if c.writeTrace("fault: %s, target %s", kind, target.name); !target.hasEnded {
					applicationFaults[kind](target)
				}
			})
		})
	}
}
