package driver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/internal/decide/router"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// lingerTimeout bounds how long Close waits for the gateways to take the last replies.
const lingerTimeout = 200 * time.Millisecond

// group drives the router, which connects this process to the others of the decider. The loop owns it.
type group struct {
	driver  *Driver
	router  *router.Router
	streams map[router.SessionID]*stream
	// frameAt is the time of the router's next frame.
	frameAt time.Duration
	// flushedAt is the time of the last flush. The streams read it.
	flushedAt atomic.Int64
	// lifetime ends with close, and with it the ticker and all streams. running counts the streams.
	lifetime context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

func newGroup(d *Driver) *group {
	g := &group{driver: d, streams: map[router.SessionID]*stream{}}
	g.lifetime, g.cancel = context.WithCancel(context.Background())
	config := d.config.Router
	config.Executor, config.Random = d.executor, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	config.OwnerCount = cmp.Or(config.OwnerCount, router.DefaultOwnerCount)
	g.router = router.New(config)
	go g.postTicks()
	return g
}

func (g *group) postTicks() {
	ticker := time.NewTicker(tagstorev1.RoutingHeartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-g.lifetime.Done():
			return
		case <-ticker.C:
			address := g.driver.client.CurrentGateway()
			g.driver.post(func() {
				g.router.SetAppendAddress(address)
				g.router.Tick()
			})
		}
	}
}

// flush does the work of one Flush of the router, and returns the time of the next.
func (g *group) flush(now time.Duration) time.Duration {
	g.flushedAt.Store(int64(now))
	output := g.router.Flush(now)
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
	for _, command := range output.Answered {
		g.driver.deliverAnswer(command)
	}
	g.frameAt = output.FlushAt
	return output.FlushAt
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
