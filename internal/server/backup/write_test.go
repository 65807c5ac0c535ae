package backup

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// See journal/bug-restore-with-many-tags-exceeds-memory.md.
func TestBatchHasFewerAppendsIfTheyHaveManyTags(t *testing.T) {
	countFirstBatch := func(tagCount int) int {
		event := &tagstorev1.Event{Type: "Sold"}
		for index := range tagCount {
			event.Tags = append(event.Tags, strconv.Itoa(index))
		}
		queue := make(chan batch, maxBatchAppends)
		require.NoError(t, buildBatches(t.Context(), func(emit func(*storedAppend) error) error {
			for range maxBatchAppends {
				require.NoError(t, emit(&storedAppend{Events: []*tagstorev1.Event{event}}))
			}
			return nil
		}, queue))
		return len((<-queue).appends)
	}
	require.Equal(t, maxBatchAppends, countFirstBatch(3))
	var checkError error
	if appendCount := countFirstBatch(64); appendCount > maxBatchAppends/16 {
		checkError = fmt.Errorf("a batch has %d appends with 64 tags", appendCount)
	}
	knownbug.Expect(t, "a batch has 1024 appends", checkError)
}
