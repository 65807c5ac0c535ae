package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench"
	"github.com/wildgate/tagstore/internal/testing/bench/load"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// peerStore is a blocking client of a peer.
type peerStore interface {
	io.Closer
	appendBatch(ctx context.Context, batch []pendingAppend) error
	readRange(ctx context.Context, after, last uint64) ([]dcb.SequencedEvent, error)
	getHead(ctx context.Context) (uint64, error)
}

// startFunction starts a peer's servers, and connects to them.
type startFunction func(ctx context.Context, s *servers, laneCount int) (peerStore, error)

// peerDriver is the workers' interface to a peerStore.
type peerDriver interface {
	load.Store
	getHead(ctx context.Context) (uint64, error)
}

// peer runs tagstore's workloads and answer checks on another system.
type peer struct {
	prefix string
	// laneCount batches, of at most maxBatchSize appends, are in flight.
	laneCount, maxBatchSize int
	startStore              startFunction
}

// runWorkload starts the peer on an empty directory for one run.
func (p peer) runWorkload(ctx context.Context, parameters workload.Parameters) (result, error) {
	directory, err := os.MkdirTemp("", "tagstore-peer-")
	if err != nil {
		return result{}, err
	}
	s := &servers{prefix: p.prefix, directory: directory}
	defer s.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	store, err := p.startStore(ctx, s, p.laneCount)
	if err != nil {
		return result{}, err
	}
	defer store.Close()
	parameters.RunID, parameters.Seed = workload.NewRunID(rand.Uint64()), rand.Uint64()
	parameters.Buyers = parameters.GetDefaultBuyers()
	plan := workload.NewPlan(parameters)
	adapter := p.newDriver(ctx, store, plan.Workload)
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
	for _, failure := range report.Clients.Errors {
		fmt.Fprintf(os.Stderr, "  %d calls failed like: %s\n", failure.Count, failure.Example)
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

// newDriver returns the workers' interface to store, until ctx ends.
func (p peer) newDriver(ctx context.Context, store peerStore, name workload.Name) peerDriver {
	if name == workload.Storm {
		return &asyncStore{ctx: ctx, store: store.(*postgresStore), slotCount: int64(p.laneCount), slots: semaphore.NewWeighted(int64(p.laneCount))}
	}
	return startBatcher(ctx, store, p.laneCount, p.maxBatchSize)
}

// newUniqueEvent rebuilds an event of the unique workload from what a peer stores of it.
func newUniqueEvent(position uint64, tag string, data []byte) dcb.SequencedEvent {
	return dcb.SequencedEvent{Event: dcb.Event{Type: workload.EventType, Tags: []string{tag}, Data: data}, Position: position}
}
