package tagstorev1

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestBulkDecoderAgreesWithGeneratedDecoder(t *testing.T) {
	generateEvent := rapid.Custom(func(t *rapid.T) *SequencedEvent {
		return &SequencedEvent{Position: rapid.Uint64().Draw(t, "position"), Event: &Event{
			Type: rapid.String().Draw(t, "type"), Tags: rapid.SliceOf(rapid.String()).Draw(t, "tags"),
			Data: rapid.SliceOf(rapid.Byte()).Draw(t, "data"), Quantity: rapid.Ptr(rapid.Int64(), true).Draw(t, "quantity"),
			Metadata: rapid.MapOfN(rapid.String(), rapid.String(), 0, 1).Draw(t, "metadata"),
		}}
	})
	var responses ResponseBuffer
	rapid.Check(t, func(t *rapid.T) {
		events := append(rapid.SliceOf(generateEvent).Draw(t, "events"), &SequencedEvent{Event: &Event{Data: make([]byte, minBulkBytes)}})
		page := &ReadResponse{Events: events, Head: 9}
		results := []*PipelineResult{{Id: 1, Read: page}, {}, {Read: page}, {Id: 2, Append: &AppendResponse{LastPosition: 3}}}
		results = rapid.Permutation(results).Draw(t, "results")
		for _, message := range []proto.Message{page, &SubscribeResponse{Events: events, CaughtUp: true}, &PipelineResponse{Results: results}} {
			encoded, err := proto.Marshal(message)
			require.NoError(t, err)
			if rapid.Bool().Draw(t, "isDamaged") {
				encoded[rapid.IntRange(0, 100).Draw(t, "offset")] = rapid.Byte().Draw(t, "value")
			}
			expected, actual := message.ProtoReflect().New().Interface(), message.ProtoReflect().New().Interface()
			isValid := expected.(unmarshaler).UnmarshalVT(encoded) == nil
			destination := actual.(unmarshaler)
			if _, isPipeline := message.(*PipelineResponse); isPipeline {
				actual, destination = &responses.Response, &responses
			}
			require.Equal(t, isValid, decodeMessage(encoded, destination) == nil)
			require.True(t, !isValid || proto.Equal(expected, actual))
		}
	})
}

func TestResponseBufferAcceptsResultsAfterOtherFields(t *testing.T) {
	gateway, err := proto.Marshal(&PipelineResponse{Gateway: &GatewayInfo{}})
	require.NoError(t, err)
	encoded, err := proto.MarshalOptions{}.MarshalAppend(gateway, &PipelineResponse{Results: []*PipelineResult{{Id: 1}}})
	require.NoError(t, err)
	var buffer ResponseBuffer
	for range 2 {
		require.NoError(t, buffer.UnmarshalVT(encoded))
		require.Len(t, buffer.Response.Results, 1)
	}
}
