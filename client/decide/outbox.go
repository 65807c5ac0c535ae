package decide

import "github.com/wildgate/tagstore/dcb"

// maxOutboxCount lets encoding overlap with the rest of a long pass.
const maxOutboxCount = 256

// request is a chain member or a read. A second goroutine validates and encodes
// them, in order, which takes a fifth of the work off a hot tag's serial path.
type request interface {
	// sendRequest may use only what never changes after enqueueRequest.
	sendRequest(e *engine, buffer *appendBuffer)
}

// appendBuffer is reused, because the client encodes a request before it returns.
type appendBuffer struct {
	request   dcb.AppendRequest
	condition dcb.AppendCondition
	link      dcb.ChainLink
}

func (e *engine) enqueueRequest(r request) {
	if e.outbox = append(e.outbox, r); len(e.outbox) == maxOutboxCount {
		e.flushRequests()
	}
}

func (e *engine) flushRequests() {
	if len(e.outbox) > 0 {
		e.requests <- e.outbox
		e.outbox = make([]request, 0, len(e.outbox))
	}
}

func (e *engine) sendRequests() {
	var buffer appendBuffer
	for requests := range e.requests {
		e.client.Batch(func() {
			for _, r := range requests {
				r.sendRequest(e, &buffer)
			}
		})
	}
}
