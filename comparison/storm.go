package main

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/load"
)

// asyncStore sends each read and append of the storm to PostgreSQL as a call of its own.
// Calls beyond slotCount wait in FIFO order.
type asyncStore struct {
	// ctx outlasts the workers. A call that has started is never cancelled,
	// since an aborted transaction would leave a gap in the positions.
	ctx       context.Context
	store     *postgresStore
	slotCount int64
	slots     *semaphore.Weighted
}

func startCall[T any](ctx context.Context, a *asyncStore, done func(T, error), call func() (T, error)) {
	go func() {
		var value T
		err := a.slots.Acquire(ctx, 1)
		if err == nil {
			value, err = call()
			a.slots.Release(1)
		}
		done(value, err)
	}()
}

func (a *asyncStore) Append(ctx context.Context, request dcb.AppendRequest) (dcb.AppendResult, error) {
	return load.AwaitAppend(ctx, a, &request)
}

func (a *asyncStore) AppendAsync(ctx context.Context, request *dcb.AppendRequest, done func(dcb.AppendResult, error)) {
	startCall(ctx, a, done, func() (dcb.AppendResult, error) {
		position, err := a.store.appendEvent(a.ctx, request)
		return dcb.AppendResult{FirstPosition: position, LastPosition: position}, err
	})
}

// ReadPageAsync leaves the page's position 0: without a commit order, only
// each item's own last event is safe as its condition's position.
func (a *asyncStore) ReadPageAsync(ctx context.Context, request *dcb.ReadRequest, done func(dcb.ReadPage, error)) {
	startCall(ctx, a, done, func() (dcb.ReadPage, error) {
		events, err := a.store.readEvents(a.ctx, request)
		return dcb.ReadPage{Events: events}, err
	})
}

// getHead waits for the calls in flight, so every position up to the head is visible.
func (a *asyncStore) getHead(ctx context.Context) (uint64, error) {
	if err := a.slots.Acquire(ctx, a.slotCount); err != nil {
		return 0, err
	}
	defer a.slots.Release(a.slotCount)
	return a.store.getHead(ctx)
}
