package driver

import (
	"errors"
	"slices"
	"sync/atomic"

	"go.opentelemetry.io/otel/trace"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	core "github.com/wildgate/tagstore/internal/decide"
)

const (
	// From minHandoffSize requests, a second goroutine validates and encodes them, which
	// takes a fifth of the work off a hot tag's serial path. For fewer, waking it costs more.
	minHandoffSize  = 96
	maxHandoffCount = 64
)

// sender passes the executor's requests to the client, in order.
type sender struct {
	driver   *Driver
	handoffs chan []core.Request
	// handoffCount counts the unsent handoffs. While it is 0 the loop may send, and use buffer.
	handoffCount atomic.Int32
	buffer       core.AppendBuffer
}

// start returns a function that sends the remaining requests and ends the second goroutine.
func (s *sender) start() (stop func()) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for requests := range s.handoffs {
			s.submitRequests(requests)
			s.handoffCount.Add(-1)
		}
	}()
	return func() {
		close(s.handoffs)
		<-stopped
	}
}

func (s *sender) sendRequests(requests []core.Request) {
	switch {
	case len(requests) == 0:
	case len(requests) < minHandoffSize && s.handoffCount.Load() == 0:
		s.submitRequests(requests)
	default:
		s.handoffCount.Add(1)
		s.handoffs <- slices.Clone(requests)
	}
}

func (s *sender) submitRequests(requests []core.Request) {
	s.driver.client.Batch(func() {
		for _, request := range requests {
			s.submitRequest(request)
		}
	})
}

func (s *sender) submitRequest(request core.Request) {
	d := s.driver
	switch r := request.(type) {
	case *core.Append:
		ctx := d.lifetime
		if r.Span != nil {
			ctx = trace.ContextWithSpan(ctx, r.Span.(trace.Span))
		}
		d.client.AppendAsync(ctx, r.BuildRequest(&s.buffer), func(result dcb.AppendResult, err error) {
			r.Result, r.Err = result, err
			d.postReply(r, err)
		})
	case *core.Read:
		done := func(page dcb.ReadPage, err error) {
			r.Page, r.Err = page, err
			d.postReply(r, err)
		}
		if r.IsBulk {
			go func() { done(d.client.ReadPageAtAnyGateway(d.lifetime, r.Request)) }()
		} else {
			d.client.ReadPageAsync(d.lifetime, &r.Request, done)
		}
	case *core.Lookup:
		d.client.LookupKeyAsync(d.lifetime, &r.Request, func(status dcb.KeyStatus, err error) {
			r.Status, r.Err = status, err
			d.postReply(r, err)
		})
	case *core.Acquisition:
		requestedAt := d.GetTime()
		d.client.AcquireLockAsync(d.lifetime, &r.Request, func(grant dcb.LockGrant, err error) {
			d.monitor.recordLockWait(d.GetTime() - requestedAt)
			r.Grant, r.Err = grant, err
			d.postReply(r, err)
		})
	case *core.Release:
		d.client.ReleaseLock(&r.Request)
	}
}

func (d *Driver) postReply(request core.Request, err error) {
	if err != nil && errors.Is(err, resend.ErrClientClosed) {
		// No retry can succeed.
		d.isClientClosed.Store(true)
		d.execution.loop.addInputs(true, func() { d.machine.Executor.Close(err) })
	}
	d.execution.loop.addInputs(true, request)
}
