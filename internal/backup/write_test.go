package backup

import (
	"strconv"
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
