package driver

import (
	"context"
	"sync"
	"time"

	"github.com/wildgate/tagstore/internal/contract/pacing"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/runtime/cputime"
)

// lingerTimeout bounds how long Close waits for the gateways to take the last replies.
const lingerTimeout = 200 * time.Millisecond

// group has the streams of the router, which connect this process to the others of the decider. The router's loop owns it.
type group struct {
	driver       *Driver
	streams      map[router.SessionID]*stream
	ticker       *time.Ticker
	tickInterval time.Duration
	stalls       *stallMeter
	// isPacing is that of the last output.
	isPacing bool
	// lifetime ends with close, and with it the ticker and all streams. running counts the streams.
	lifetime context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

func newGroup(d *Driver) *group {
	g := &group{driver: d, streams: map[router.SessionID]*stream{}, ticker: time.NewTicker(pacing.HeartbeatInterval), stalls: newStallMeter(cputime.GetMachineTimes)}
	g.lifetime, g.cancel = context.WithCancel(context.Background())
	return g
}

func (g *group) runTicks() {
	defer g.ticker.Stop()
	for {
		select {
		case <-g.lifetime.Done():
			return
		case <-g.ticker.C:
			address := g.driver.client.CurrentGateway()
			g.driver.routing.runStep(func() {
				g.driver.machine.Router.SetAppendAddress(address)
				g.driver.machine.Router.Tick()
			})
		}
	}
}

func (g *group) applyOutput(output *router.Output) {
	for _, opening := range output.Opened {
		g.streams[opening.ID] = g.openStream(opening)
	}
	for _, outgoing := range output.Frames {
		g.streams[outgoing.ID].enqueueFrame(outgoing.Frame)
	}
	for _, id := range output.Closed {
		g.streams[id].cancel()
		delete(g.streams, id)
	}
	if output.NeedsProbe {
		go g.probeStore()
	}
	if interval := g.driver.machine.Router.GetTickInterval(); interval != g.tickInterval {
		g.tickInterval = interval
		g.ticker.Reset(interval)
		g.stalls.setEnabled(g.driver.config.TrustsPeers && interval == pacing.HeartbeatInterval)
	}
	g.isPacing = output.IsPacing
}

func (g *group) probeStore() {
	_, err := g.driver.client.Head(g.lifetime)
	g.driver.post(func() { g.driver.machine.Router.CompleteProbe(err) })
}

// close ends the streams after their queued frames.
func (g *group) close() {
	for _, s := range g.streams {
		close(s.frames)
	}
	timer := time.AfterFunc(lingerTimeout, g.cancel)
	g.running.Wait()
	timer.Stop()
	g.cancel()
}
