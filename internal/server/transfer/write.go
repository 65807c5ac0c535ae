package transfer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

const (
	// probeIntervalTags is the distance between two reads that wait for the indexes.
	probeIntervalTags = memory.MinUnindexedTagCount / 4
	probeRetryDelay   = 100 * time.Millisecond
)

// Writer commits the bulk writes of one node, no faster than the replicas index them. It is safe for concurrent use.
type Writer struct {
	// lifetime ends the reads that wait for the indexes.
	lifetime context.Context
	archive  backend.Archive
	// A commit is acknowledged before it is indexed, and until then each of its tags may keep a queue entry in a replica's memory.
	unindexedTags *semaphore.Weighted

	mutex sync.Mutex
	// unprobedTagCount is the part of unindexedTags that has committed, and for which no read waits yet.
	unprobedTagCount int64
}

// NewWriter returns a writer that stops its background reads when lifetime ends.
func NewWriter(lifetime context.Context, archive backend.Archive, plan *memory.Plan) *Writer {
	return &Writer{lifetime: lifetime, archive: archive, unindexedTags: semaphore.NewWeighted(plan.UnindexedTagCount)}
}

// Chain is a sequence of batches. No append of it commits before all earlier ones have.
type Chain struct {
	writer        *Writer
	id, nextIndex uint64
	// latest is nil before the first batch.
	latest *Batch
}

// OpenChain returns an empty chain, for use by one goroutine.
func (w *Writer) OpenChain() *Chain { return &Chain{writer: w, id: rand.Uint64() | 1, nextIndex: 1} }

// ConvertAppends returns the valid requests that commit appends in the restore with restoreVersion.
func ConvertAppends(appends []*storedAppend, restoreVersion uint64) ([]backend.RestoreRequest, error) {
	requests := make([]backend.RestoreRequest, len(appends))
	for index, stored := range appends {
		requests[index] = backend.RestoreRequest{Append: stored.ToDCB(), Position: stored.Position, Timestamp: stored.TimestampUnixMicros, RestoreVersion: restoreVersion}
		if err := requests[index].Validate(); err != nil {
			return nil, err
		}
	}
	return requests, nil
}

// Batch is a part of a chain. It implements backend.ResultSink.
type Batch struct {
	writer   *Writer
	appends  []*storedAppend
	tagCount int64
	// submitted is closed once the lane has the batch and all earlier ones. finished is closed once the results are final.
	submitted, finished chan struct{}

	// Only the lane's goroutine uses the remaining fields between the two.
	pendingCount int
	// isDuplicate is parallel to appends.
	isDuplicate []bool
	// committedCount appends precede the first that has failed, with err.
	committedCount int
	err            error
	// lastPosition is the highest that has committed.
	lastPosition uint64
}

// BatchOptions has fields of backend.RestoreRequest. AwaitsHead applies to the first append.
type BatchOptions struct {
	RestoreVersion, PlanPosition uint64
	AwaitsHead                   bool
}

// SubmitBatch takes at least one append. It waits while the indexes are too far behind. Batches are
// validated and encoded in parallel, so the caller must bound those that are unfinished.
func (c *Chain) SubmitBatch(ctx context.Context, appends []*storedAppend, options BatchOptions) (*Batch, error) {
	count := len(appends)
	batch := &Batch{
		writer: c.writer, appends: appends, tagCount: min(countTags(appends), memory.MinUnindexedTagCount-probeIntervalTags),
		submitted: make(chan struct{}), finished: make(chan struct{}), pendingCount: count, isDuplicate: make([]bool, count), committedCount: count,
	}
	if err := c.writer.unindexedTags.Acquire(ctx, batch.tagCount); err != nil {
		return nil, context.Cause(ctx)
	}
	previous, first := c.latest, dcb.ChainLink{ID: c.id, Index: c.nextIndex}
	// A lane forgets an idle chain, so a dependency that is already met is omitted.
	if previous != nil && !previous.hasSucceeded() {
		first.DependsOn = []uint64{first.Index - 1}
	}
	c.latest, c.nextIndex = batch, c.nextIndex+uint64(count)
	go func() {
		submit := batch.prepareAppends(ctx, first, options)
		if previous != nil {
			<-previous.submitted
		}
		submit()
		close(batch.submitted)
	}()
	return batch, nil
}

func countTags(appends []*storedAppend) (tagCount int64) {
	for _, stored := range appends {
		for _, event := range stored.Events {
			tagCount += int64(len(event.Tags))
		}
	}
	return tagCount
}

// prepareAppends returns the function that starts b, or that fails it.
func (b *Batch) prepareAppends(ctx context.Context, first dcb.ChainLink, options BatchOptions) (submit func()) {
	requests, err := ConvertAppends(b.appends, options.RestoreVersion)
	if err == nil {
		requests[0].AwaitsHead = options.AwaitsHead
		indexes := make([]uint64, len(requests))
		for index, link := 0, first; index < len(requests); index++ {
			requests[index].Link, requests[index].PlanPosition, indexes[index] = link, options.PlanPosition, link.Index
			link.Index, link.DependsOn = link.Index+1, indexes[index:index+1]
		}
		submit, err = b.writer.archive.PrepareRestores(ctx, requests, b)
	}
	if err != nil {
		b.committedCount, b.err = 0, err
		return b.finishBatch
	}
	return submit
}

// AcceptResults implements backend.ResultSink.
func (b *Batch) AcceptResults(results []backend.BatchedResult) {
	for resultIndex := range results {
		result := &results[resultIndex]
		index, failure := int(result.Label.ID), result.Err
		if stored := b.appends[index]; failure == nil && stored.Position != 0 && result.Result.FirstPosition != stored.Position {
			failure = dcb.Errorf(dcb.CodeIdempotencyKeyReused, "idempotency key %q is at position %d; expected position %d", stored.IdempotencyKey, result.Result.FirstPosition, stored.Position)
		}
		if failure != nil && index < b.committedCount {
			b.committedCount, b.err = index, failure
		}
		b.isDuplicate[index], b.lastPosition = result.Result.Duplicate, max(b.lastPosition, result.Result.LastPosition)
	}
	if b.pendingCount -= len(results); b.pendingCount == 0 {
		b.finishBatch()
	}
}

func (b *Batch) finishBatch() {
	b.writer.releaseTags(b.tagCount, b.lastPosition)
	close(b.finished)
}

// releaseTags returns tagCount once a finished batch is indexed. position is its last one, or 0 if it has committed nothing. It does not block.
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

// probeIndexes reads at position. To answer any read, a replica of each partition must have indexed all commits.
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
	select {
	case <-b.finished:
		return b.err == nil && !slices.Contains(b.isDuplicate, true)
	default:
		return false
	}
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
	for index, stored := range b.appends[:b.committedCount] {
		if b.isDuplicate[index] {
			outcome.DuplicateEventCount += uint64(len(stored.Events))
		}
	}
	outcome.AppendCount = b.committedCount
	return outcome, b.err
}
