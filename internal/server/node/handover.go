package node

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/eventloop"
)

const (
	// handoverTimeout is about the duration of the election that a handover saves.
	handoverTimeout      = 500 * time.Millisecond
	handoverPollInterval = 10 * time.Millisecond
)

// handOverLeadership returns once another node leads, or after handoverTimeout.
// Until then this node keeps redirecting requests to its successor.
func (n *Node) handOverLeadership() {
	if n.sequencer.loop == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	if hasStarted, err := eventloop.Call(ctx, n.sequencer.loop, n.sequencer.machine.StartHandover); err != nil || !hasStarted {
		return
	}
	for ; ctx.Err() == nil; time.Sleep(handoverPollInterval) {
		if view := n.view.Load(); view != nil && view.Leader != "" && view.Leader != n.info.ID {
			return
		}
	}
}
