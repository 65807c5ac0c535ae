package tagstorev1

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestAppendDecoderAgreesWithGeneratedDecoder(t *testing.T) {
	generateEvent := rapid.Custom(func(t *rapid.T) *Event {
		return &Event{
			Type: rapid.String().Draw(t, "type"), Tags: rapid.SliceOf(rapid.String()).Draw(t, "tags"), Erased: rapid.Bool().Draw(t, "erased"),
			Data: rapid.SliceOf(rapid.Byte()).Draw(t, "data"), Quantity: rapid.Ptr(rapid.Int64(), true).Draw(t, "quantity"),
			Metadata: rapid.MapOfN(rapid.String(), rapid.String(), 0, 1).Draw(t, "metadata"),
		}
	})
	generateAppend := rapid.Custom(func(t *rapid.T) *StoredAppend {
		return &StoredAppend{
			IdempotencyKey: rapid.String().Draw(t, "key"), Events: rapid.SliceOf(generateEvent).Draw(t, "events"), Position: rapid.Uint64().Draw(t, "position"),
			Result: rapid.SliceOf(rapid.Byte()).Draw(t, "result"), CommandHash: rapid.Uint64().Draw(t, "hash"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		appends := rapid.SliceOfN(generateAppend, 0, 2*slabLength).Draw(t, "appends")
		for _, message := range []proto.Message{&ReadAppendsResponse{Appends: appends, Covered: 9}, &AppendBatch{Appends: appends, RestoreVersion: 3}} {
			encoded, err := proto.Marshal(message)
			require.NoError(t, err)
			if rapid.Bool().Draw(t, "isDamaged") {
				encoded[rapid.IntRange(0, len(encoded)-1).Draw(t, "offset")] = rapid.Byte().Draw(t, "value")
			}
			expected, actual := message.ProtoReflect().New().Interface(), message.ProtoReflect().New().Interface()
			isValid := expected.(unmarshaler).UnmarshalVT(encoded) == nil
			require.Equal(t, isValid, Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, actual) == nil)
			clear(encoded) // gRPC reuses its buffers.
			require.True(t, !isValid || proto.Equal(expected, actual))
		}
	})
}
