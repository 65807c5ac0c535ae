package protocol

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateChainRequests returns members of chains. Many have one field that no ChainRow has, or one that is too long.
func generateChainRequests(random *rand.Rand, requestCount int) []CommitRequest {
	requests := buildPurchases(requestCount)
	for index := range requests {
		r := &requests[index]
		r.Writer.Chain, r.EndsHold, r.Events[0].Quantity = 1+random.Uint64N(2), random.IntN(5) == 0, random.Int64N(1<<random.IntN(30))-50
		r.FenceToken.Position, r.FenceToken.LogIndex, r.Guards[0].MaxCount = 1<<32+random.Uint64N(3)<<20, random.Uint64N(2), random.Uint64N(1<<random.IntN(30))
		r.Partitions = []PartitionID{0, 1, 127, 128, 1000, MaxPartitionCount - 1}[random.IntN(7):]
		for range random.IntN(4) {
			r.DependsOn = append(r.DependsOn, r.Sequence-1-random.Uint64N(1<<random.IntN(10)))
		}
		for random.IntN(2) == 0 {
			r.Guards = append(r.Guards, Guard{Item: Item{Tags: []Fingerprint{{Low: random.Uint64()}}}, Checked: r.Guards[1].Checked})
		}
		fields := []any{
			&r.Sequence, &r.KeyChecked, &r.FenceToken, &r.CallScope, &r.CallID, &r.Writer, &r.Partitions, &r.Events, &r.Follows, &r.Generation, &r.HandoffPosition,
			&r.Guards[0].Checked, &r.Guards[0].Base, &r.Guards[1].IsLimit, &r.Guards[1].Item, &r.IsFence, &r.HasGeneratedKey, &r.WaitCount,
		}
		if fieldIndex := random.IntN(3 * len(fields)); fieldIndex < len(fields) {
			fillRandomly(random, reflect.ValueOf(fields[fieldIndex]).Elem())
		} else if fieldIndex%9 == 0 {
			r.Sequence, r.Follows, r.Writer.Chain, r.DependsOn = r.Sequence-7, (r.Sequence-9)*random.Uint64N(2), random.Uint64N(2), nil
		}
	}
	return requests
}

// decodeWithChainRows is RequestList.Decode with ReadChainRows wherever that applies.
func decodeWithChainRows(reader *RequestReader, list RequestList) (requests []CommitRequest, rowCount int) {
	for reader.Reset(list); ; {
		rows := reader.ReadChainRows(func(*ChainRows, *ChainRow, Fingerprint) {})
		for index := range rows.Rows {
			requests = append(requests, reader.ExpandChainRow(index).cloneRequest())
		}
		if rowCount += len(rows.Rows); len(rows.Rows) == 0 {
			next := reader.ReadRequest()
			if next == nil {
				return requests, rowCount
			}
			requests = append(requests, next.cloneRequest())
		}
	}
}

func TestChainRowsRoundTrip(t *testing.T) {
	random, reader, totalCount := rand.New(rand.NewPCG(1, 2)), new(RequestReader), 0
	for range 100 {
		expected := generateChainRequests(random, 1+random.IntN(600))
		for index := range expected {
			expected[index] = expected[index].cloneRequest()
		}
		actual, rowCount := decodeWithChainRows(reader, EncodeRequests(expected...))
		require.Equal(t, expected, actual)
		totalCount += rowCount
	}
	require.Greater(t, totalCount, 5000)
}

// Both decoders must read a malformed list alike. The bounds of quantities mean nothing in a condition.
func FuzzChainRowsEqualRequests(f *testing.F) {
	list := EncodeRequests(generateChainRequests(rand.New(rand.NewPCG(1, 2)), 20)...)
	for offset := range 1000 {
		damaged := slices.Clone(list.Encoded)
		damaged[offset] ^= 1 << (offset % 8)
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		damaged := RequestList{list.Count, encoded}
		expected := damaged.Decode()
		actual, _ := decodeWithChainRows(new(RequestReader), damaged)
		for _, request := range slices.Concat(expected, actual) {
			for index := range request.Guards {
				if guard := &request.Guards[index]; !guard.IsLimit {
					guard.MinCount, guard.MinQuantity, guard.MaxQuantity = 0, 0, 0
				}
			}
		}
		require.Equal(t, expected, actual)
	})
}
