package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// peerStore is a blocking client of a peer.
type peerStore interface {
	io.Closer
	appendEvent(ctx context.Context, request *dcb.AppendRequest) (position uint64, err error)
	readEvents(ctx context.Context, request *dcb.ReadRequest) ([]dcb.SequencedEvent, error)
	readRange(ctx context.Context, after, last uint64) ([]dcb.SequencedEvent, error)
	getHead(ctx context.Context) (uint64, error)
}

// peer runs tagstore's workloads and answer checks on another system.
type peer struct {
	prefix string
	// callCount bounds the calls in flight; further ones wait in FIFO order.
	callCount  int
	startStore func(ctx context.Context, s *servers, callCount int) (peerStore, error)
}

// runWorkload starts the peer on an empty directory for one run.
func (p peer) runWorkload(ctx context.Context, parameters workload.Parameters) (result, error) {
	directory, err := os.MkdirTemp("", "tagstore-peer-")
	if err != nil {
		return result{}, err
	}
	s := &servers{prefix: p.prefix, directory: directory}
	defer s.Close()
	store, err := p.startStore(ctx, s, p.callCount)
	if err != nil {
		return result{}, err
	}
	defer store.Close()
	parameters.RunID, parameters.Seed = workload.NewRunID(rand.Uint64()), rand.Uint64()
	plan := workload.NewPlan(parameters)
	adapter := &asyncStore{ctx: ctx, store: store, slotCount: int64(p.callCount), slots: semaphore.NewWeighted(int64(p.callCount))}
	report, err := bench.Benchmark{
		Plan: plan, Generator: bench.NewInProcessGenerator(plan, adapter), Progress: io.Discard,
		Target: bench.Target{GetHead: adapter.getHead, ReadRange: store.readRange},
	}.Run(ctx)
	if err != nil {
		return result{}, err
	}
	if err := report.GetFailure(); err != nil {
		return result{}, errors.Join(err, errors.New(strings.Join(report.Examples, "\n")))
	}
	figures := result{CommitsPerSecond: report.CommitsPerSecond, WithinLatencyLimits: report.WithinLatencyLimits}
	if report.OnSaleFigures != nil {
		figures.HotPurchasesPerSecond = report.HotPurchasesPerSecond
	}
	if report.StormFigures != nil {
		figures.LoneWriterCommitsPerSecond = report.LoneWriterCommitsPerSecond
	}
	return figures, nil
}

// asyncStore adapts a peerStore to load.Store.
type asyncStore struct {
	// ctx outlasts the workers. A call that has started is never cancelled,
	// since an aborted transaction would leave a gap in the positions.
	ctx       context.Context
	store     peerStore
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
