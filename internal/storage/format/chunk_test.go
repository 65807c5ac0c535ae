package format

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawSimilarItems edits a few templates, so that the items have copies with and without moves, and literals of each kind.
func drawSimilarItems(t *rapid.T) (items []Item) {
	text := rapid.OneOf(rapid.SliceOfN(rapid.Byte(), 0, 300), rapid.SliceOfBytesMatching(`[\w\r\n-]{0,12}`), rapid.SliceOfBytesMatching(`[\w-]{9,150}`))
	templates := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) []byte {
		return bytes.Repeat(slices.Concat(rapid.SliceOfN(text, 1, 4).Draw(t, "parts")...), rapid.IntRange(1, 3).Draw(t, "repeats"))
	}), 1, 2*maxBaseCount).Draw(t, "templates")
	for byteCount, count := 0, rapid.IntRange(1, 40).Draw(t, "itemCount"); len(items) < count && byteCount < targetDecodedBytes; byteCount += len(items[len(items)-1].Data) {
		data := slices.Clone(rapid.SampledFrom(templates).Draw(t, "template"))
		for range rapid.IntRange(0, 5).Draw(t, "editCount") {
			start, added := rapid.IntRange(0, len(data)).Draw(t, "start"), text.Draw(t, "added")
			data = slices.Replace(data, start, min(len(data), start+rapid.SampledFrom([]int{0, 1, len(added)}).Draw(t, "removed")), added...)
		}
		items = append(items, Item{data, rapid.Uint16().Draw(t, "index"), rapid.Bool().Draw(t, "endsAppend")})
	}
	return items
}

func TestItemsOfAChunkAreReadInAnyOrder(t *testing.T) {
	var reader ChunkReader
	rapid.Check(t, func(t *rapid.T) {
		items := drawSimilarItems(t)
		require.NoError(t, reader.Open(encodeChunk(items)))
		for _, ordinal := range rapid.SliceOfN(rapid.IntRange(0, len(items)), len(items), -1).Draw(t, "ordinals") {
			_, item, err := reader.ReadItem([]byte("prefix"), uint8(ordinal))
			if ordinal == len(items) {
				require.ErrorIs(t, err, ErrCorrupt)
				continue
			}
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(items[ordinal]), fmt.Sprint(item))
		}
	})
}

func TestMalformedChunkWithAValidChecksumIsDecodedWithinBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chunk := encodeChunk(drawSimilarItems(t))
		for range 50 {
			chunk[rapid.IntRange(ChunkHeaderBytes, len(chunk)-1).Draw(t, "offset")] = rapid.Byte().Draw(t, "value")
			binary.LittleEndian.PutUint32(chunk, crc32.Checksum(chunk[lengthOffset:], castagnoliTable))
			buffer, _, _ := chunk.Decode(nil, nil)
			require.LessOrEqual(t, len(buffer), 2*chunk.GetDecodedBytes()+maxDeltaItemBytes)
		}
	})
}

// newOrders returns events of two types, each with 75 random bytes in about 200.
func newOrders(count int) (items []Item) {
	random := rand.NewChaCha8([32]byte{})
	for index := range count {
		var token [75]byte
		_, _ = random.Read(token[:])
		layout := []string{
			`OrderPlaced customer:%d {"warehouse":"north-east","currency":"EUR","channel":"mobile-app","token":"%s","isGift":false}`,
			`ParcelHandedToCarrier parcel:%d {"signature":"%s","carrier":"overnight express","insured":true,"attempts":[]}`,
		}[random.Uint64()%2]
		items = append(items, Item{Data: fmt.Appendf(nil, layout, 7919*index, base64.RawURLEncoding.EncodeToString(token[:])), EndsAppend: true})
	}
	return items
}

func TestChunkStoresLittleBeyondTheRandomPartOfItsItems(t *testing.T) {
	require.Less(t, len(encodeChunk(newOrders(50))), 50*100)
	var repetitive []Item
	for index := range 10 {
		repetitive = append(repetitive, Item{Data: bytes.Repeat(fmt.Append(nil, index, ","), 50*(1+index*index))})
	}
	require.Less(t, len(encodeChunk(repetitive)), 10*30)
}

func BenchmarkChunk(b *testing.B) {
	items, writer := newOrders(50), ChunkWriter{ShouldCompress: true}
	chunk := encodeChunk(items)
	var buffer []byte
	b.Run("Encode", func(b *testing.B) {
		for b.Loop() {
			for _, item := range items {
				writer.AddItem(item)
			}
			buffer = writer.AppendChunk(buffer[:0])
		}
	})
	b.Run("Decode", func(b *testing.B) {
		for decoded := []Item(nil); b.Loop(); {
			buffer, decoded, _ = chunk.Decode(buffer[:0], decoded[:0])
		}
	})
	b.Run("ReadMiddleItem", func(b *testing.B) {
		for reader := new(ChunkReader); b.Loop(); {
			_ = reader.Open(chunk)
			buffer, _, _ = reader.ReadItem(buffer[:0], uint8(len(items)/2))
		}
	})
}
