package protocol

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/dcb"
)

var sampleEvent = dcb.Event{Type: "Sold", Tags: []string{"a", "b"}, Data: []byte("data"), Metadata: map[string]string{"x": "y"}, Quantity: new(int64(-2))}

func TestEventsRoundTrip(t *testing.T) {
	eventGenerator := rapid.Custom(func(t *rapid.T) dcb.Event {
		return dcb.Event{
			Type:     rapid.String().Draw(t, "type"),
			Tags:     rapid.SliceOf(rapid.StringN(0, 2, -1)).Draw(t, "tags"),
			Data:     rapid.SliceOfN(rapid.Byte(), 0, 300).Draw(t, "data"),
			Metadata: rapid.MapOf(rapid.String(), rapid.String()).Draw(t, "metadata"),
			Quantity: rapid.Ptr(rapid.Int64(), true).Draw(t, "quantity"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		events := rapid.SliceOfN(eventGenerator, 1, 5).Draw(t, "events")
		fields := fieldReader{data: AppendEvents(nil, events)}
		require.Len(t, events, fields.readLength())
		for _, expected := range events {
			event, err := EncodedEvent(fields.readBytes()).Decode()
			require.NoError(t, err)
			require.Equal(t, normalizeEvent(expected), normalizeEvent(event))
		}
		require.Empty(t, fields.getRest())
	})
}

// normalizeEvent removes the distinctions that carry no meaning.
func normalizeEvent(event dcb.Event) dcb.Event {
	event.Tags = slices.Compact(slices.Sorted(slices.Values(event.Tags)))
	event.Data, event.Quantity = append([]byte{}, event.Data...), new(event.GetQuantity())
	if len(event.Metadata) == 0 {
		event.Metadata = nil
	}
	return event
}

func TestDigestIgnoresTheOrderAndRepetitionOfTags(t *testing.T) {
	computeDigest := func(tags ...string) uint64 {
		return Hasher{}.HashEvents(AppendEvents(nil, []dcb.Event{{Type: "T", Tags: tags}}))
	}
	require.Equal(t, computeDigest("a", "b"), computeDigest("b", "a", "b"))
	require.NotEqual(t, computeDigest("a", "b"), computeDigest("ab"))
}

func TestEveryFlippedBitOfAnEventIsDetected(t *testing.T) {
	encoded := EncodedEvent(appendEvent(nil, &sampleEvent))
	for bit := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := damaged.Decode()
		require.ErrorIs(t, err, ErrCorruptRecord)
		require.ErrorIs(t, damaged.DecodeHeader(&EventHeader{}), ErrCorruptRecord)
	}
}

// FuzzDecodeEvent supplies a valid checksum, so that mutations reach the parser.
func FuzzDecodeEvent(f *testing.F) {
	f.Add(appendEvent(nil, &sampleEvent)[checksumBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		encoded := EncodedEvent(append(binary.LittleEndian.AppendUint32(nil, crc32.Checksum(body, castagnoliTable)), body...))
		event, err := encoded.Decode()
		if err != nil {
			require.ErrorIs(t, err, ErrCorruptRecord)
			return
		}
		var header EventHeader
		require.NoError(t, encoded.DecodeHeader(&header))
		require.Equal(t, EventHeader{Type: event.Type, Tags: event.Tags, Quantity: event.GetQuantity()}, header)
		again, err := EncodedEvent(appendEvent(nil, &event)).Decode()
		require.NoError(t, err)
		require.Equal(t, normalizeEvent(event), normalizeEvent(again))
	})
}
