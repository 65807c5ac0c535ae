package transfer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

const (
	// maxUnindexedTags bounds the tags that are submitted and not known to be indexed. A commit is acknowledged
	// before it is indexed, and until then each of its tags may keep a queue entry in a replica's memory.
	maxUnindexedTags = 128 << 10
	// probeIntervalTags is the distance between two reads that wait for the indexes.
	probeIntervalTags = maxUnindexedTags / 4
	probeRetryDelay   = 100 * time.Millisecond
)

// Writer commits the bulk writes of one node, no faster than the replicas index them. It is safe for concurrent use.
type Writer struct {
	// lifetime ends the reads that wait for the indexes.
	lifetime      context.Context
	archive       backend.Archive
	unindexedTags *semaphore.Weighted

	mutex sync.Mutex
	// unprobedTagCount is the part of unindexedTags that has committed, and for which no read waits yet.
	unprobedTagCount int64
}

// NewWriter returns a writer that stops its background reads when lifetime ends.
func NewWriter(lifetime context.Context, archive backend.Archive) *Writer {
	return &Writer{lifetime: lifetime, archive: archive, unindexedTags: semaphore.NewWeighted(maxUnindexedTags)}
}

// Chain is a sequence of batches. No append of it commits before all earlier ones have.
type Chain struct {
	writer *Writer
	// link is that of the next append.
	link   dcb.ChainLink
	latest *Batch
}

// OpenChain returns an empty chain, for use by one goroutine.
func (w *Writer) OpenChain() *Chain {
	return &Chain{writer: w, link: dcb.ChainLink{ID: rand.Uint64() | 1, Index: 1}}
}

// ConvertAppends returns the requests that commit appends in the restore with restoreVersion. It does not validate them.
func ConvertAppends(appends []*storedAppend, restoreVersion uint64) []backend.RestoreRequest {
	requests := make([]backend.RestoreRequest, len(appends))
	for index, stored := range appends {
		requests[index] = backend.RestoreRequest{Append: stored.ToDCB(), Position: stored.Position, Timestamp: stored.TimestampUnixMicros, RestoreVersion: restoreVersion}
	}
	return requests
}

// Batch is a submitted part of a chain.
type Batch struct {
	requests     []backend.RestoreRequest
	results      []dcb.AppendResult
	errs         []error
	pendingCount atomic.Int64
	finished     chan struct{}
}

// SubmitBatch takes at least one valid request. It waits while the indexes are too far behind.
func (c *Chain) SubmitBatch(ctx context.Context, requests []backend.RestoreRequest) (*Batch, error) {
	tagCount := min(countTags(requests), maxUnindexedTags-probeIntervalTags)
	if err := c.writer.unindexedTags.Acquire(ctx, tagCount); err != nil {
		return nil, context.Cause(ctx)
	}
	if c.latest != nil && c.latest.hasSucceeded() {
		c.link.DependsOn = nil // A lane forgets an idle chain.
	}
	count := len(requests)
	batch := &Batch{requests: requests, results: make([]dcb.AppendResult, count), errs: make([]error, count), finished: make(chan struct{})}
	batch.pendingCount.Store(int64(count))
	calls := make([]backend.RestoreCall, count)
	for index := range requests {
		requests[index].Link = c.link
		c.link.Index, c.link.DependsOn = c.link.Index+1, []uint64{c.link.Index}
		calls[index] = backend.RestoreCall{Request: &requests[index], Done: func(result dcb.AppendResult, err error) {
			if batch.results[index], batch.errs[index] = result, err; batch.pendingCount.Add(-1) == 0 {
				close(batch.finished)
				c.writer.releaseTags(tagCount, batch.results[0].FirstPosition)
			}
		}}
	}
	c.latest = batch
	c.writer.archive.SubmitRestores(calls)
	return batch, nil
}

func countTags(requests []backend.RestoreRequest) (tagCount int64) {
	for index := range requests {
		for _, event := range requests[index].Append.Events {
			tagCount += int64(len(event.Tags))
		}
	}
	return tagCount
}

// releaseTags returns tagCount once a finished batch is indexed. position is its first one, or 0 if it has committed nothing. It does not block.
func (w *Writer) releaseTags(tagCount int64, position uint64) {
	if position == 0 {
		w.unindexedTags.Release(tagCount)
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unprobedTagCount += tagCount; w.unprobedTagCount >= probeIntervalTags {
		go w.probeIndexes(w.unprobedTagCount, position)
		w.unprobedTagCount = 0
	}
}

// probeIndexes reads the append at position. To answer any read, a replica of each partition must have indexed all commits.
func (w *Writer) probeIndexes(tagCount int64, position uint64) {
	defer w.unindexedTags.Release(tagCount)
	for w.lifetime.Err() == nil {
		_, err := backend.Await(w.lifetime, w.archive.SubmitRecordReads, backend.RecordRange{After: position - 1, Through: position}, dcb.CodeUnavailable)
		if !dcb.GetCode(err).IsTransient() {
			return
		}
		time.Sleep(probeRetryDelay)
	}
}

func (b *Batch) hasSucceeded() bool {
	return b.pendingCount.Load() == 0 && !slices.ContainsFunc(b.errs, func(err error) bool { return err != nil }) &&
		!slices.ContainsFunc(b.results, func(result dcb.AppendResult) bool { return result.Duplicate })
}

// Outcome describes the committed prefix of a batch.
type Outcome struct {
	AppendCount int
	// DuplicateEventCount counts its events that the store already held.
	DuplicateEventCount uint64
}

// AwaitOutcome also returns the error of the first append that has failed.
func (b *Batch) AwaitOutcome(ctx context.Context) (outcome Outcome, err error) {
	select {
	case <-b.finished:
	case <-ctx.Done():
		return outcome, dcb.Errorf(dcb.CodeOutcomeUnknown, "%v", context.Cause(ctx))
	}
	for index, result := range b.results {
		request := &b.requests[index]
		switch {
		case b.errs[index] != nil:
			return outcome, b.errs[index]
		case request.Position != 0 && result.FirstPosition != request.Position:
			return outcome, dcb.Errorf(dcb.CodeIdempotencyKeyReused, "idempotency key %q is at position %d; expected position %d",
				request.Append.IdempotencyKey, result.FirstPosition, request.Position)
		case result.Duplicate:
			outcome.DuplicateEventCount += uint64(len(request.Append.Events))
		}
		outcome.AppendCount++
	}
	return outcome, nil
}
