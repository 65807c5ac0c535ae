package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/fieldcheck"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The decoder may leave a call to the generated one, but must not drop a field of one that it accepts.
func TestSmallAppendDecoderKeepsEveryField(t *testing.T) {
	acceptedCount := 0
	prepare := func(request *dcb.AppendRequest) { request.Events[0].Erased = false }
	fieldcheck.ListIgnoredFields(prepare, func(request dcb.AppendRequest) any {
		encoded, err := (&tagstorev1.PipelineCall{Id: 1, Append: tagstorev1.FromAppendRequest(&request)}).MarshalVT()
		require.NoError(t, err)
		if compareDecoders(t, encoded) {
			acceptedCount++
		}
		return nil
	})
	require.Positive(t, acceptedCount)
}
