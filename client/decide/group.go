package decide

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// lingerTimeout bounds how long Close waits for the gateways to take the last replies.
const lingerTimeout = 200 * time.Millisecond

// group drives the router, which connects this process to the others of the decider. The loop owns it.
type group struct {
	driver  *driver
	router  *router.Router
	decoder router.Decoder
	streams map[router.SessionID]*stream
	// lifetime ends with close, and with it the ticker and all streams. running counts the streams.
	lifetime context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

func newGroup(d *driver) *group {
	g := &group{driver: d, streams: map[router.SessionID]*stream{}}
	g.lifetime, g.cancel = context.WithCancel(context.Background())
	g.router = router.New(router.Config{
		Executor: d.executor, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		OwnerCount: cmp.Or(d.options.OwnerCount, router.DefaultOwnerCount), DisableForwarding: d.options.DisableForwarding,
		EncodeCommand: d.rules.commandCodec.Encode, EncodeResult: d.rules.resultCodec.Encode,
	})
	g.decoder = router.Decoder{DecodeResult: d.rules.resultCodec.Decode, DecodeCommand: func(data []byte) (value any, items []core.Item, err error) {
		if value, err = d.rules.commandCodec.Decode(data); err == nil {
			items, err = d.rules.query(value)
		}
		return value, items, err
	}}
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
