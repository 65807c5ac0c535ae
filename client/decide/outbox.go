package decide

import (
	"sync/atomic"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// From minHandoffCount requests, a second goroutine validates and encodes them, which
	// takes a fifth of the work off a hot tag's serial path. For fewer, waking it costs more.
	minHandoffCount = 96
	// maxOutboxCount lets encoding overlap with the rest of a long pass.
	maxOutboxCount = 256
)

// request is a chain member or a read.
type request interface {
	// sendRequest may use only what never changes after enqueueRequest.
	sendRequest(e *engine, buffer *appendBuffer)
}

// outbox sends the engine's requests to the store, in order.
type outbox struct {
	requests []request
	handoffs chan []request
	// handoffCount counts the unsent handoffs. While it is 0 the engine may send, and use buffer.
	handoffCount atomic.Int32
	buffer       appendBuffer
}

// appendBuffer is reused, because the client encodes a request before it returns.
type appendBuffer struct {
	request   dcb.AppendRequest
	condition dcb.AppendCondition
	link      dcb.ChainLink
}

func (e *engine) enqueueRequest(r request) {
	if e.outbox.requests = append(e.outbox.requests, r); len(e.outbox.requests) == maxOutboxCount {
		e.flushRequests()
	}
}

func (e *engine) flushRequests() {
	switch o := &e.outbox; {
	case len(o.requests) == 0:
	case len(o.requests) < minHandoffCount && o.handoffCount.Load() == 0:
		e.sendRequests(o.requests)
		clear(o.requests)
		o.requests = o.requests[:0]
	default:
		o.handoffCount.Add(1)
		o.handoffs <- o.requests
		o.requests = make([]request, 0, maxOutboxCount)
	}
}

func (e *engine) sendHandoffs() {
	for requests := range e.outbox.handoffs {
		e.sendRequests(requests)
		e.outbox.handoffCount.Add(-1)
	}
}

func (e *engine) sendRequests(requests []request) {
	e.client.Batch(func() {
		for _, r := range requests {
			r.sendRequest(e, &e.outbox.buffer)
		}
	})
}
