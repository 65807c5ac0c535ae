package format

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type testEvent struct {
	eventType Fingerprint
	quantity  int64
	tags      []Fingerprint
	payload   []byte
}

type testRow struct {
	RowHeader
	header []byte
	events []testEvent
}

var testPartitions = []uint64{0b101}

func buildBlock(builder *Builder, rows []testRow) Block {
	builder.Reset(7, testPartitions)
	for _, row := range rows {
		builder.AddRow(row.RowHeader, row.header)
		for _, event := range row.events {
			builder.AddEvent(event.eventType, event.quantity, event.tags, event.payload)
		}
	}
	return builder.Finish()
}

func requireRoundTrip(t require.TestingT, block Block, rows []testRow) {
	var columns Columns
	require.NoError(t, block.Decode(&columns))
	require.Equal(t, testPartitions, columns.Partitions)
	require.Len(t, columns.Rows, len(rows))
	chunks, isHomeChunk := make([][]Item, len(columns.Chunks)), map[int]bool{}
	for index, extent := range columns.Chunks {
		var err error
		_, chunks[index], err = block.GetChunk(extent).Decode(nil, nil)
		require.NoError(t, err)
	}
	for index, expected := range rows {
		row := &columns.Rows[index]
		requireItem := func(location ItemLocation, item Item) {
			if require.Equal(t, len(item.Data) == 0, location == 0); location == 0 {
				return
			}
			require.Equal(t, item, chunks[location.GetChunkIndex()][location.GetOrdinal()])
			isHome := row.EventCount > 0 && (row.Home == 0 || row.Home == 2)
			previous, found := isHomeChunk[location.GetChunkIndex()]
			require.False(t, found && previous != isHome, "a chunk mixes home rows and others")
			isHomeChunk[location.GetChunkIndex()] = isHome
		}
		require.Equal(t, expected.RowHeader, row.RowHeader)
		requireItem(row.Header, Item{Data: expected.header})
		for number, event := range columns.GetEvents(row) {
			source := expected.events[number]
			require.Equal(t, source.eventType, columns.Types[event.TypeIndex])
			require.Equal(t, source.quantity, event.Quantity)
			require.True(t, slices.Equal(source.tags, columns.GetTags(&event)))
			requireItem(event.Payload, Item{source.payload, uint16(number), number == row.EventCount-1})
		}
	}
}

func drawRows(t *rapid.T) (rows []testRow) {
	fingerprints := rapid.Custom(func(t *rapid.T) Fingerprint {
		return Fingerprint{rapid.Uint64().Draw(t, "high"), rapid.Uint64Range(0, 2).Draw(t, "low")}
	})
	payloads := rapid.Custom(func(t *rapid.T) []byte {
		return bytes.Repeat(rapid.SliceOfN(rapid.Byte(), 0, 20).Draw(t, "bytes"), rapid.IntRange(1, 300).Draw(t, "repeats"))
	})
	var sequence uint64
	for range rapid.IntRange(1, 20).Draw(t, "rowCount") {
		sequence += rapid.Uint64Range(1, 1<<40).Draw(t, "gap")
		row := testRow{RowHeader: RowHeader{Sequence: sequence, EventCount: rapid.IntRange(0, 3).Draw(t, "eventCount")}, header: payloads.Draw(t, "header")}
		if row.HasKey = rapid.Bool().Draw(t, "hasKey"); row.HasKey {
			row.Key, row.Digest = fingerprints.Draw(t, "key"), rapid.Uint64().Draw(t, "digest")
		}
		for range row.EventCount {
			row.Home = rapid.Uint16().Draw(t, "home")
			row.events = append(row.events, testEvent{
				fingerprints.Draw(t, "type"), rapid.Int64().Draw(t, "quantity"), rapid.SliceOfN(fingerprints, 0, 4).Draw(t, "tags"), payloads.Draw(t, "payload"),
			})
		}
		rows = append(rows, row)
	}
	return rows
}

func TestBlocksOfOneBuilderRoundTrip(t *testing.T) {
	var builder Builder
	rapid.Check(t, func(t *rapid.T) {
		rows := drawRows(t)
		requireRoundTrip(t, buildBlock(&builder, rows), rows)
	})
}

func TestLargestAppendsRoundTrip(t *testing.T) {
	rows := []testRow{
		{RowHeader{Sequence: 1, EventCount: 4096}, nil, slices.Repeat([]testEvent{{quantity: math.MinInt64, payload: []byte{1}}}, 4096)},
		{RowHeader{Sequence: 2, EventCount: 1}, nil, []testEvent{{tags: make([]Fingerprint, 64), payload: make([]byte, 1<<20)}}},
	}
	requireRoundTrip(t, buildBlock(new(Builder), rows), rows)
}

func buildSmallBlock() Block {
	event := testEvent{quantity: 2, tags: []Fingerprint{{1, 2}}, payload: bytes.Repeat([]byte("ticket"), 20)}
	return buildBlock(new(Builder), []testRow{{RowHeader{Sequence: 3, HasKey: true, EventCount: 1}, []byte("key"), []testEvent{event}}})
}

func decodeWholeBlock(block Block) error {
	var columns Columns
	err := block.Decode(&columns)
	for index := 0; err == nil && index < len(columns.Chunks); index++ {
		_, _, err = block.GetChunk(columns.Chunks[index]).Decode(nil, nil)
	}
	return err
}

func TestEveryFlippedBitAndTruncationIsDetected(t *testing.T) {
	block := buildSmallBlock()
	require.NoError(t, decodeWholeBlock(block))
	for bit := range 8 * len(block) {
		damaged := slices.Clone(block)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.Error(t, decodeWholeBlock(damaged), "bit %d", bit)
		require.Error(t, decodeWholeBlock(block[:bit/8]), "length %d", bit/8)
	}
}

// FuzzColumns repairs the checksum, so that it reaches the checks of the structure.
func FuzzColumns(f *testing.F) {
	block := buildSmallBlock()
	chunksStart := BlockHeaderBytes + binary.LittleEndian.Uint32(block[1:])
	f.Add([]byte(block[BlockHeaderBytes:chunksStart]))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		header := binary.LittleEndian.AppendUint32([]byte{BlockVersion}, uint32(len(encoded)))
		mutated := slices.Concat[Block](binary.LittleEndian.AppendUint32(header, crc32.Checksum(encoded, castagnoliTable)), encoded, block[chunksStart:])
		var columns Columns
		if mutated.Decode(&columns) != nil {
			return
		}
		for _, row := range columns.Rows {
			for _, event := range columns.GetEvents(&row) {
				require.Less(t, int(event.TypeIndex), len(columns.Types))
				require.LessOrEqual(t, int(event.TagEnd), len(columns.Tags))
				require.Less(t, event.Payload.GetChunkIndex(), len(columns.Chunks))
			}
		}
		for _, extent := range columns.Chunks {
			require.LessOrEqual(t, int(extent.Offset+extent.Length), len(mutated))
		}
	})
}
