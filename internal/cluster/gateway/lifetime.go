package gateway

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// lifetime tells whether anybody still waits for an operation. The zero value never ends.
type lifetime struct {
	ctx context.Context
	// deadline is 0 if there is none. Until the operation is opened, it is relative.
	deadline time.Duration
}

func (o *operation) openOperation(g *Gateway) {
	g.operationCount++
	if o.startedAt = g.now; o.lifetime.deadline != 0 {
		o.lifetime.deadline += g.now
	}
}

func (o *operation) closeOperation(g *Gateway) {
	g.operationCount--
	o.finished = true
}

// stopIfEnded fails the unfinished c if nobody waits for it, and reports whether it did.
func (g *Gateway) stopIfEnded(c coordinator) bool {
	l := &c.getOperation().lifetime
	hasEnded := l.deadline != 0 && g.now >= l.deadline || l.ctx != nil && l.ctx.Err() != nil
	if hasEnded {
		g.env.Probe("gateway.call_ended")
		c.failOperation(g, backend.ErrCallEnded)
	}
	return hasEnded
}
