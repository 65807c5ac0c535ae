package backup

import (
	"context"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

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

// laggingBackupService commits appends at once, and indexes them only when a read needs them.
type laggingBackupService struct {
	tagstorev1.UnimplementedBackupServer
	mutex                             sync.Mutex
	head, indexedPosition, maxBacklog uint64
	readCount                         int
}

func (s *laggingBackupService) WriteAppends(stream tagstorev1.Backup_WriteAppendsServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.head += uint64(len(message.Appends))
		s.maxBacklog = max(s.maxBacklog, s.head-s.indexedPosition)
		s.mutex.Unlock()
		if err := stream.Send(&tagstorev1.WriteAppendsResponse{AcknowledgedCount: uint32(len(message.Appends))}); err != nil {
			return err
		}
	}
}

func (s *laggingBackupService) GetRestoreState(context.Context, *tagstorev1.GetRestoreStateRequest) (*tagstorev1.RestoreState, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &tagstorev1.RestoreState{Head: s.head}, nil
}

func (s *laggingBackupService) ReadAppends(_ context.Context, request *tagstorev1.ReadAppendsRequest) (*tagstorev1.ReadAppendsResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.indexedPosition, s.readCount = request.Through, s.readCount+1
	return &tagstorev1.ReadAppendsResponse{Covered: request.Through}, nil
}

func TestWriteBoundsTheBacklogOfTheIndexes(t *testing.T) {
	const tagCount, appendCount = 24, 30_000
	service := &laggingBackupService{}
	summary, err := startStoreWithService(t, service).writeAppends(t.Context(), 0, appendCount, produceTaggedAppends(appendCount, tagCount))
	require.NoError(t, err)
	require.EqualValues(t, appendCount, summary.EventCount)
	service.mutex.Lock()
	defer service.mutex.Unlock()
	require.EqualValues(t, appendCount, service.head)
	require.LessOrEqual(t, service.maxBacklog*tagCount, uint64(maxUnindexedTags+maxBatchTags))
	require.LessOrEqual(t, service.readCount, appendCount*tagCount/maxUnindexedTags)
}
