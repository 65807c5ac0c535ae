package backup

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxBatchAppends, maxBatchTags and tagstorev1.MaxBatchBytes bound a batch of several appends.
	maxBatchAppends = 1024
	maxBatchTags    = 4096
	// maxOnlineBatches and maxUnacknowledgedBytes keep one writer at a fraction of a
	// gateway lane's quota. One that has the cluster to itself sends maxExclusiveBatches.
	maxOnlineBatches       = 8
	maxExclusiveBatches    = 24
	maxUnacknowledgedBytes = 8 << 20
	// maxQueuedBatches bounds the batches that are built but not yet sent.
	maxQueuedBatches = 16
)

type batch struct {
	appends   []*storedAppend
	byteCount int
	tagCount  int
}

// hasCapacity reports whether an append of byteCount bytes may join b.
func (b *batch) hasCapacity(byteCount int) bool {
	return len(b.appends) == 0 || len(b.appends) < maxBatchAppends && b.byteCount+byteCount <= tagstorev1.MaxBatchBytes
}

// writeFence has the fields of tagstorev1.AppendBatch that decide whether the store admits it.
type writeFence struct{ restoreVersion, planPosition uint64 }

// batchWriter is the state of a bulk write that survives the failure of a stream.
type batchWriter struct {
	writeFence
	queue <-chan batch
	// unacknowledged is sent first on each new stream.
	unacknowledged []batch
	// window bounds the batches in flight. It is 1 after a failure, and each acknowledged batch adds one. Otherwise slow
	// replicas would time out on every attempt, behind the batches of the earlier ones.
	window     int
	summary    Summary
	onProgress func(doneCount uint64)
}

// writeAppends commits, in order, the appends that produce emits. totalCount is
// their event count. A failure leaves a prefix of them committed.
func (s *Store) writeAppends(ctx context.Context, fence writeFence, totalCount uint64, produce func(emit func(*storedAppend) error) error) (Summary, error) {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan batch, maxQueuedBatches)
	writer := &batchWriter{writeFence: fence, queue: queue, window: maxExclusiveBatches, onProgress: func(doneCount uint64) { s.reportProgress(doneCount, totalCount) }}
	group.Go(func() error { return buildBatches(ctx, produce, queue) })
	group.Go(func() error {
		// No timeout runs during the wait for produce.
		for next := range queue {
			writer.unacknowledged = append(writer.unacknowledged, next)
			if err := s.retryOnGateways(ctx, writer.runStream); err != nil {
				return err
			}
		}
		return nil
	})
	err := group.Wait()
	return writer.summary, err
}

func buildBatches(ctx context.Context, produce func(emit func(*storedAppend) error) error, queue chan<- batch) error {
	defer close(queue)
	var open batch
	err := produce(func(stored *storedAppend) (err error) {
		size, tagCount := stored.SizeVT(), 0
		for _, event := range stored.Events {
			tagCount += len(event.Tags)
		}
		if !open.hasCapacity(size) || len(open.appends) > 0 && open.tagCount+tagCount > maxBatchTags {
			err = transfer.SendValue(ctx, queue, open)
			open = batch{}
		}
		open.appends, open.byteCount, open.tagCount = append(open.appends, stored), open.byteCount+size, open.tagCount+tagCount
		return err
	})
	if err != nil || len(open.appends) == 0 {
		return err
	}
	return transfer.SendValue(ctx, queue, open)
}

func (w *batchWriter) runStream(ctx context.Context, service tagstorev1.BackupClient, markProgress func()) (err error) {
	defer func() {
		if err != nil && dcb.GetCode(tagstorev1.FromGRPCError(err)) != dcb.CodeDependencyFailed {
			w.window = 1
		}
	}()
	stream, err := service.WriteAppends(ctx)
	if err != nil {
		return err
	}
	for sentCount := 0; ; {
		for ; sentCount < w.window && (sentCount < len(w.unacknowledged) || w.dequeueBatch()); sentCount++ {
			// After io.EOF, Recv returns the remaining responses and then the cause.
			err := stream.Send(&tagstorev1.AppendBatch{Appends: w.unacknowledged[sentCount].appends, RestoreVersion: w.restoreVersion, PlanPosition: w.planPosition})
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
		}
		if sentCount == 0 {
			return nil
		}
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if response.AcknowledgedCount > 0 {
			markProgress()
		}
		if w.acknowledgeAppends(response) {
			sentCount, w.window = sentCount-1, min(w.window+1, maxExclusiveBatches)
		}
	}
}

// dequeueBatch moves the next batch to unacknowledged. It returns false at the
// limits and if the queue is empty.
func (w *batchWriter) dequeueBatch() bool {
	byteCount := 0
	for _, sent := range w.unacknowledged {
		byteCount += sent.byteCount
	}
	maxBatchCount := maxExclusiveBatches
	if w.restoreVersion == 0 || w.restoreVersion&protocol.PlanIDBit != 0 {
		maxBatchCount = maxOnlineBatches
	}
	if len(w.unacknowledged) >= maxBatchCount || byteCount >= maxUnacknowledgedBytes || len(w.queue) == 0 {
		return false
	}
	w.unacknowledged = append(w.unacknowledged, <-w.queue)
	return true
}

// acknowledgeAppends reports whether response completes the oldest batch.
func (w *batchWriter) acknowledgeAppends(response *tagstorev1.WriteAppendsResponse) bool {
	oldest := &w.unacknowledged[0]
	w.summary.EventCount += transfer.CountEvents(oldest.appends[:response.AcknowledgedCount]) - response.DuplicateEventCount
	w.summary.SkippedCount += response.DuplicateEventCount
	w.onProgress(w.summary.EventCount + w.summary.SkippedCount)
	if oldest.appends = oldest.appends[response.AcknowledgedCount:]; len(oldest.appends) > 0 {
		return false
	}
	w.unacknowledged = w.unacknowledged[1:]
	return true
}
