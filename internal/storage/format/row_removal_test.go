package format

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRemovalOfRowsKeepsAllOthersAtTheirAddresses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := drawRows(t)
		block := buildBlock(new(Builder), rows)
		for range 2 {
			var before, after Columns
			require.NoError(t, block.Decode(&before))
			fates := rapid.SliceOfN(rapid.SampledFrom([]RowFate{RowKept, RowUnstored, RowRemoved}), len(rows), len(rows)).Draw(t, "fates")
			edited, err := block.RemoveRows(&before, testPartitions, fates)
			if errors.Is(err, ErrChunkGrows) {
				continue
			}
			require.NoError(t, err)
			for index, row := range rows {
				if fates[index] != RowKept {
					isRemoved := row.IsRemoved || fates[index] == RowRemoved && (row.HasKey || row.EventCount > 0)
					rows[index] = testRow{RowHeader: RowHeader{Sequence: row.Sequence, IsRemoved: isRemoved}}
					if isRemoved {
						rows[index].RemovedEventCount = max(row.RemovedEventCount, uint16(row.EventCount))
					}
				}
			}
			require.Len(t, edited, len(block))
			requireRoundTrip(t, edited, rows)
			require.NoError(t, edited.Decode(&after))
			for index, extent := range after.Chunks {
				require.Equal(t, before.Chunks[index].Offset, extent.Offset)
			}
			block = edited
		}
	})
}

func TestRemovedRowLeavesNeitherItsPayloadNorItsNames(t *testing.T) {
	secret := testEvent{tags: []Fingerprint{{0x7365637265747365, 0}}, payload: []byte("secret payload")}
	block := buildBlock(new(Builder), []testRow{
		{RowHeader{Sequence: 1, EventCount: 1, HasKey: true, Key: secret.tags[0]}, []byte("secret key"), []testEvent{secret}},
		{RowHeader{Sequence: 2, EventCount: 1}, nil, []testEvent{{payload: []byte("kept")}}},
	})
	var columns Columns
	require.NoError(t, block.Decode(&columns))
	edited, err := block.RemoveRows(&columns, []uint64{1}, []RowFate{RowRemoved, RowKept})
	require.NoError(t, err)
	for _, removed := range [][]byte{[]byte("secret"), AppendFingerprints(nil, secret.tags...)} {
		require.True(t, bytes.Contains(block, removed))
		require.False(t, bytes.Contains(edited, removed))
	}
	require.NoError(t, edited.Decode(&columns))
	require.Equal(t, []uint64{1}, columns.Partitions)
}
