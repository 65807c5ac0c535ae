package protocol

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateRequests(random *rand.Rand) (requests []CommitRequest) {
	fillRandomly(random, reflect.ValueOf(&requests).Elem())
	return requests
}

// One writer and one reader serve all lists, so a field that either fails to overwrite shows.
func TestRequestsRoundTrip(t *testing.T) {
	var writer RequestWriter
	var reader RequestReader
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		requests := append(generateRequests(random), generateRequests(random)...)
		requests = append(requests, requests...)
		for index := range requests {
			writer.AddRequest(&requests[index])
		}
		reader.Reset(writer.TakeList())
		for _, expected := range requests {
			keys, _ := reader.PeekNames(0, 1+random.IntN(3))
			require.Equal(t, expected.Key, keys[0].GetKey())
			require.Equal(t, expected, reader.ReadRequest().cloneRequest())
		}
		require.Nil(t, reader.ReadRequest())
	}
}

func TestRequestsThatShareShapesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var shapes, requests []CommitRequest
	for len(shapes) < 2*shapeSlotCount {
		shapes = append(shapes, generateRequests(random)...)
	}
	for range 3000 {
		request := shapes[random.IntN(1+random.IntN(len(shapes)))].cloneRequest()
		if len(requests) > 0 && random.IntN(2) == 0 {
			request = requests[len(requests)-1].cloneRequest()
			request.Sequence, request.Follows, request.DependsOn, request.WaitCount, request.Generation, request.HandoffPosition = request.Sequence+1, 0, nil, 0, 0, 0
		}
		for index := range request.Guards {
			guard := &request.Guards[index]
			fields := []any{&guard.Base, &guard.Checked, &guard.MaxCount, &guard.MinCount, &guard.MinQuantity, &guard.MaxQuantity}
			fillRandomly(random, reflect.ValueOf(fields[random.IntN(len(fields))]).Elem())
		}
		requests = append(requests, request)
	}
	require.Equal(t, requests, EncodeRequests(requests...).Decode())
}

// A reader that skips some requests of a run must decode the others, and all that follow, unchanged.
func TestRunsRoundTrip(t *testing.T) {
	random, requests, reader := rand.New(rand.NewPCG(1, 2)), buildPurchases(5000), new(RequestReader)
	for index := range requests {
		r := &requests[index]
		r.Writer.Token, r.Events[0].Quantity, r.Sequence = random.Uint64N(3), random.Int64N(100)-50, r.Sequence+random.Uint64N(100)
		r.Partitions = []PartitionID{0, 1, 127, 128, 1000, MaxPartitionCount - 1}[random.IntN(6):]
		fields := []any{
			&r.Sequence, &r.KeyChecked, &r.FenceToken, &r.FenceToken.LogIndex, &r.CallScope, &r.CallID, &r.Writer.Token, &r.Events[0].Quantity, &r.Partitions,
			&r.Guards[0].Checked, &r.Guards[1].MaxCount, &r.Guards[1].MinQuantity, &r.IsProvisional, &r.DependsOn, &r.WaitCount,
		}
		fillRandomly(random, reflect.ValueOf(fields[random.IntN(len(fields))]).Elem())
	}
	reader.Reset(EncodeRequests(requests...))
	var skippedCount int
	for len(requests) > 0 {
		if run := reader.PeekRun(); run != nil && random.IntN(2) == 0 {
			count := 1 + random.IntN(len(run.Summaries))
			for index, skipped := range requests[:count] {
				position, hasToken := run.GetTokenPosition(&run.Summaries[index])
				require.True(t, hasToken != skipped.FenceToken.IsZero() && (!hasToken || position == skipped.FenceToken.Position) && !run.MaxToken.Precedes(skipped.FenceToken))
				require.True(t, run.MinSequence <= skipped.Sequence && run.MinChecked <= skipped.Guards[0].Checked && skipped.Guards[0].Checked <= run.MaxChecked)
			}
			reader.SkipRequests(count)
			requests, skippedCount = requests[count:], skippedCount+count
			continue
		}
		require.Equal(t, requests[0], reader.ReadRequest().cloneRequest())
		requests = requests[1:]
	}
	require.Nil(t, reader.ReadRequest())
	require.Greater(t, skippedCount, 1000)
}

func TestPeekedTagsCoverTheColumn(t *testing.T) {
	requests, reader := buildPurchases(100), new(RequestReader)
	var expected, peeked []Fingerprint
	reader.Reset(EncodeRequests(requests...))
	for index := range requests {
		if index%32 == 0 {
			_, tags := reader.PeekNames(0, 32)
			for _, tag := range tags {
				peeked = append(peeked, tag.Decode())
			}
		}
		expected = append(expected, reader.ReadRequest().Events[0].Tags...)
		require.Equal(t, expected, peeked[:len(expected)])
	}
}

func TestGuardsThatRepeatEarlierListsRoundTrip(t *testing.T) {
	names := make([]Fingerprint, maxSearchedTags+1)
	for index := range names {
		names[index].Low = uint64(index)
	}
	lists := [][]Fingerprint{nil, names[:1], names[1:3], names[2:], names[1:], names[maxSearchedTags:], {names[1], names[0]}, {names[len(names)-1], names[0]}}
	var requests []CommitRequest
	for _, previous := range lists {
		for _, list := range lists {
			for _, item := range []Item{{Types: previous}, {Types: list, Tags: list}} {
				requests = append(requests, CommitRequest{Events: []EventSummary{{Tags: names}}, Guards: []Guard{{Item: item}}})
			}
		}
	}
	require.Equal(t, requests, EncodeRequests(requests...).Decode())
}

func FuzzDecodeRequests(f *testing.F) {
	list := EncodeRequests(buildPurchases(3)...)
	for length := range list.Encoded {
		require.Less(f, len(RequestList{list.Count, list.Encoded[:length]}.Decode()), 3)
	}
	f.Add(list.Encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if requests := (RequestList{list.Count, data}).Decode(); len(requests) > 0 {
			reencoded := EncodeRequests(requests...)
			require.Equal(t, reencoded, EncodeRequests(reencoded.Decode()...))
		}
	})
}

func readAllRequests(reader *RequestReader, list RequestList) (requestCount int) {
	reader.Reset(list)
	for reader.ReadRequest() != nil {
		requestCount++
	}
	return requestCount
}

// A change needs a new ClusterVersion. The sequencer's log uses the same integer and slice encodings.
func TestEncodingIsStable(t *testing.T) {
	tag := Fingerprint{High: 1, Low: 2}
	batch := &CommitBatch{Lease: 3, Number: 4, Watermark: 5, Requests: EncodeRequests(CommitRequest{
		Sequence: 6, KeyChecked: 7, Guards: []Guard{{Item: Item{Tags: []Fingerprint{tag, tag}}, Checked: 6, MaxCount: 9}},
	})}
	row := "c401" + "00" + "0000" + "01" + "0000" + "020000" + "0a0e" + "00" + "300c12"
	expected := "05" + "0604000a0000" + "013e" + "11" + row + hex.EncodeToString(make([]byte, identityBytes)) + "01000000000000000200000000000000" + "00"
	require.Equal(t, expected, hex.EncodeToString(AppendMessage(nil, batch)))
}

// buildPurchases returns requests that share only their types, the worst case for size.
func buildPurchases(requestCount int) (requests []CommitRequest) {
	hasher := Hasher{PartitionCount: 64}
	random := rand.New(rand.NewPCG(1, 2))
	types := []Fingerprint{hasher.HashType("Sold"), hasher.HashType("Refunded")}
	for index := range requestCount {
		show, customer := hasher.HashTag(fmt.Sprint("show:", index)), hasher.HashTag(fmt.Sprint("customer:", index))
		requests = append(requests, CommitRequest{
			Sequence: 1<<30 + uint64(index), Partitions: []PartitionID{3, 30, 60},
			Key: hasher.HashKey(fmt.Sprint(index)), Digest: random.Uint64(), KeyChecked: 1<<32 + random.Uint64N(5000),
			Events: []EventSummary{{Type: types[0], Tags: []Fingerprint{customer, show}, Quantity: 2}},
			Guards: []Guard{
				{Item: Item{Types: types, Tags: []Fingerprint{show}}, Checked: 1<<32 + random.Uint64N(5000), MaxCount: 5},
				{Item: Item{Types: types, Tags: []Fingerprint{customer, show}}, Checked: 1<<32 + random.Uint64N(5000)},
			},
		})
	}
	return requests
}

func TestPurchaseRequestIsCompact(t *testing.T) {
	const requestCount = 128
	list, reader := EncodeRequests(buildPurchases(requestCount)...), new(RequestReader)
	require.Less(t, len(list.Encoded), 96*requestCount)
	require.Zero(t, testing.AllocsPerRun(10, func() { readAllRequests(reader, list) }))
}

func BenchmarkCommitBatch(b *testing.B) {
	const requestCount = 128
	requests := buildPurchases(requestCount)
	list, writer, reader := EncodeRequests(requests...), new(RequestWriter), new(RequestReader)
	measure := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				operation()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*requestCount), "ns/request")
			b.ReportMetric(float64(len(list.Encoded))/requestCount, "bytes/request")
		})
	}
	measure("encode", func() {
		for index := range requests {
			writer.AddRequest(&requests[index])
		}
		list = writer.TakeList()
	})
	measure("decode", func() { readAllRequests(reader, list) })
}
