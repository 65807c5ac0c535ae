package recordlog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestOneDamagedByteLosesAtMostOneFrame(t *testing.T) {
	codec := frameCodec{entries: entryCodec{salt: 5}, base: 16 * blockBytes}
	rapid.Check(t, func(t *rapid.T) {
		var expected, file, write []byte
		offsets := []uint32{0}
		for _, pattern := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 40), 1, 6).Draw(t, "patterns") {
			data := padBuffer(bytes.Repeat(pattern, 300), 0)
			write, offsets = codec.encodeWrite(write, data, offsets, false)
			expected, file = append(expected, data...), append(file, write...)
		}
		if rapid.Bool().Draw(t, "hasFooter") {
			file = append(file, codec.encodeFooter(write, offsets)...)
			require.Equal(t, offsets, codec.readFooter(bytes.NewReader(file), int64(len(file))))
		}
		damagedOffset := int(rapid.SampledFrom(offsets).Draw(t, "frameOffset")) + rapid.IntRange(0, 30).Draw(t, "distance")
		file[min(damagedOffset, len(file)-1)] ^= rapid.ByteMin(1).Draw(t, "mask")

		found, _, err := codec.readOffsets(bytes.NewReader(file), int64(len(file)))
		require.NoError(t, err)
		content := compressedContent{stored: bytes.NewReader(file), offsets: newBlockOffsets(found), frames: &codec}
		lostCount, actual := 0, make([]byte, blockBytes)
		for offset := 0; offset < len(expected); offset += blockBytes {
			if readFull(&content, actual, int64(offset)) != nil || !bytes.HasPrefix(expected[offset:], actual) {
				lostCount++
			}
		}
		require.LessOrEqual(t, lostCount, 1)
	})
}
