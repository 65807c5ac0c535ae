package main

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"sync"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/load"
)

// maxQueuedAppends is shared equally among the lanes. It holds over a second of the fastest run.
const maxQueuedAppends = 1 << 21

// pendingAppend is one append of a batch. It has one event, and either limits
// or the condition that its only tag is new. The peer sets position or refusal.
type pendingAppend struct {
	*dcb.AppendRequest
	position uint64
	refusal  error

	ctx  context.Context
	done func(dcb.AppendResult, error)
}

// batcher gives a peer the transparent batching that tagstore's client has. Each
// lane has one batch in flight, and fills the next meanwhile. Appends with the same
// first tag share a lane, so that batches seldom wait for each other's locks.
type batcher struct {
	store peerStore
	seed  maphash.Seed
	lanes []chan pendingAppend
	// sending is read-locked while a batch is in flight.
	sending sync.RWMutex
}

// startBatcher runs until ctx ends, which must outlast the workers: a batch is never
// cancelled, since an aborted transaction would leave a gap in the positions.
func startBatcher(ctx context.Context, store peerStore, laneCount, maxBatchSize int) *batcher {
	b := &batcher{store: store, seed: maphash.MakeSeed()}
	for range laneCount {
		lane := make(chan pendingAppend, maxQueuedAppends/laneCount)
		b.lanes = append(b.lanes, lane)
		go b.runLane(ctx, lane, maxBatchSize)
	}
	return b
}

func (b *batcher) Append(ctx context.Context, request dcb.AppendRequest) (dcb.AppendResult, error) {
	return load.AwaitAppend(ctx, b, &request)
}

func (b *batcher) AppendAsync(ctx context.Context, request *dcb.AppendRequest, done func(dcb.AppendResult, error)) {
	select {
	case b.lanes[maphash.String(b.seed, request.Events[0].Tags[0])%uint64(len(b.lanes))] <- pendingAppend{AppendRequest: request, ctx: ctx, done: done}:
	default:
		go done(dcb.AppendResult{}, dcb.Errorf(dcb.CodeOverloaded, "the lane's queue is full"))
	}
}

func (b *batcher) ReadPageAsync(_ context.Context, _ *dcb.ReadRequest, done func(dcb.ReadPage, error)) {
	go done(dcb.ReadPage{}, errors.ErrUnsupported)
}

func (b *batcher) runLane(ctx context.Context, lane chan pendingAppend, maxBatchSize int) {
	var batch []pendingAppend
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-lane:
			batch = append(batch[:0], first)
		}
		for len(batch) < maxBatchSize && len(lane) > 0 {
			batch = append(batch, <-lane)
		}
		err := b.sendBatch(ctx, batch)
		for _, a := range batch {
			a.done(dcb.AppendResult{FirstPosition: a.position, LastPosition: a.position}, cmp.Or(err, a.refusal))
		}
	}
}

// sendBatch sends nothing that waited beyond the end of the run.
func (b *batcher) sendBatch(ctx context.Context, batch []pendingAppend) error {
	b.sending.RLock()
	defer b.sending.RUnlock()
	for _, a := range batch {
		if err := a.ctx.Err(); err != nil {
			return err
		}
	}
	return b.store.appendBatch(ctx, batch)
}

// getHead waits for the batches in flight, so every position up to the head is visible.
func (b *batcher) getHead(ctx context.Context) (uint64, error) {
	b.sending.Lock()
	defer b.sending.Unlock()
	return b.store.getHead(ctx)
}
