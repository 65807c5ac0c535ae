package backup

import (
	"context"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func produceTaggedAppends(appendCount, tagCount int) func(emit func(*storedAppend) error) error {
	event := &tagstorev1.Event{Type: "Sold"}
	for index := range tagCount {
		event.Tags = append(event.Tags, strconv.Itoa(index))
	}
	return func(emit func(*storedAppend) error) (err error) {
		for index := 0; index < appendCount && err == nil; index++ {
			err = emit(&storedAppend{Events: []*tagstorev1.Event{event}})
		}
		return err
	}
}

func TestBatchHasFewerAppendsIfTheyHaveManyTags(t *testing.T) {
	countFirstBatch := func(tagCount int) int {
		queue := make(chan batch, maxBatchAppends)
		require.NoError(t, buildBatches(t.Context(), produceTaggedAppends(maxBatchAppends, tagCount), queue))
		return len((<-queue).appends)
	}
	require.Equal(t, maxBatchAppends, countFirstBatch(3))
	require.LessOrEqual(t, countFirstBatch(64), maxBatchAppends/16)
}

// slowService times out if it has more than one batch before its first acknowledgment.
type slowService struct {
	tagstorev1.BackupClient
	grpc.ClientStream
	pendingCount, maxPendingCount int
	hasAcknowledged               bool
}

func (s *slowService) WriteAppends(context.Context, ...grpc.CallOption) (tagstorev1.Backup_WriteAppendsClient, error) {
	s.pendingCount, s.maxPendingCount = 0, 0
	return s, nil
}

func (s *slowService) Send(*tagstorev1.AppendBatch) error {
	s.pendingCount++
	s.maxPendingCount = max(s.maxPendingCount, s.pendingCount)
	return nil
}

func (s *slowService) Recv() (*tagstorev1.WriteAppendsResponse, error) {
	if s.pendingCount > 1 && !s.hasAcknowledged {
		return nil, status.Error(codes.Unavailable, "timeout")
	}
	s.pendingCount, s.hasAcknowledged = s.pendingCount-1, true
	return &tagstorev1.WriteAppendsResponse{AcknowledgedCount: 1}, nil
}

func TestWriteRestartsWithOneBatchAfterATimeout(t *testing.T) {
	const batchCount = 100
	queue, service := make(chan batch, batchCount), &slowService{}
	for range batchCount {
		queue <- batch{appends: []*storedAppend{{Events: []*tagstorev1.Event{{Type: "Sold"}}}}}
	}
	writer := &batchWriter{writeFence: writeFence{restoreVersion: 1}, queue: queue, window: maxExclusiveBatches, onProgress: func(uint64) {}}
	require.Error(t, writer.runStream(t.Context(), service, func() {}))
	require.NoError(t, writer.runStream(t.Context(), service, func() {}))
	require.EqualValues(t, batchCount, writer.summary.EventCount)
	require.Equal(t, maxExclusiveBatches, service.maxPendingCount)
}
