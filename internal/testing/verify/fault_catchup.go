package verify

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

const (
	// catchUpRoundTrip is that of a copy between busy machines.
	catchUpRoundTrip = 40 * time.Millisecond
	// minCatchUpOutage exceeds the time for which the sequencer keeps commits for a replica.
	minCatchUpOutage = 3 * time.Second
	// A node has caught up once it applies the head within maxCatchUpLag.
	maxCatchUpLag = 500 * time.Millisecond

	// The bulk load is 100 appends a second of 64 KiB each, which nearly all partitions store.
	bulkWorkerCount    = 40
	bulkAppendInterval = 400 * time.Millisecond
	bulkEventCount     = 16
	bulkEventBytes     = 4 << 10
	bulkTagsPerEvent   = 12
)

// killNodeUnderLoad requires node to return to the head while a bulk load continues over slow links.
func (i *injector) killNodeUnderLoad(ctx context.Context, node int, duration time.Duration) error {
	i.cluster.SetRoundTrip(catchUpRoundTrip)
	defer i.cluster.SetRoundTrip(0)
	defer i.load.startBulkAppends(ctx)()
	if err := i.killNode(ctx, node, max(duration, minCatchUpOutage)); err != nil {
		return err
	}
	return waitUntil(ctx, i.config.RecoveryTimeout, fmt.Sprintf("node %d catches up under load", node), func(ctx context.Context) error {
		head := i.load.head.Load()
		sleepFor(ctx, maxCatchUpLag)
		if applied := uint64(i.scrapeMetrics(ctx, node)[appliedPositionMetric]); applied < head {
			return fmt.Errorf("it has applied position %d; expected at least %d", applied, head)
		}
		if i.load.head.Load() == head {
			return errors.New("no append commits")
		}
		return nil
	})
}

// startBulkAppends records its calls like any others. stop waits for their answers.
func (l *load) startBulkAppends(ctx context.Context) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for index := range bulkWorkerCount {
		generator := l.newExtraGenerator()
		store := l.applications[index%len(l.applications)].client
		workers.Go(func() {
			for sleepFor(running, bulkAppendInterval*time.Duration(index)/bulkWorkerCount); running.Err() == nil; {
				next := time.Now().Add(bulkAppendInterval)
				callContext, cancelCall := context.WithTimeout(ctx, shortTimeout)
				l.sendAppends(callContext, store, buildBulkAppend(generator))
				cancelCall()
				sleepFor(running, time.Until(next))
			}
		})
	}
	return func() {
		cancel()
		workers.Wait()
	}
}

func buildBulkAppend(generator *workload.Generator) *dcb.AppendRequest {
	request := &dcb.AppendRequest{IdempotencyKey: generator.GenerateKey()}
	for range bulkEventCount {
		event := dcb.Event{Type: "Bulk", Data: append([]byte(generator.GenerateKey()), make([]byte, bulkEventBytes)...)}
		for range bulkTagsPerEvent {
			event.Tags = append(event.Tags, "bulk:"+generator.GenerateKey())
		}
		request.Events = append(request.Events, event)
	}
	return request
}
