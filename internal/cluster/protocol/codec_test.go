package protocol

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillRandomly sets every field under value, so that a round trip detects a
// field that a Code method omits. Small values recur, as do fingerprints.
func fillRandomly(random *rand.Rand, value reflect.Value) {
	number := []uint64{0, 1, fingerprintSlotCount + 1, math.MaxInt64, 1 << 63, math.MaxUint64, random.Uint64()}[random.IntN(7)]
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[PartitionID]():
		value.SetUint(number % MaxPartitionCount)
	case value.CanUint():
		value.SetUint(number)
	case value.CanInt():
		value.SetInt(int64(number))
	case kind == reflect.Bool:
		value.SetBool(number%2 == 0)
	case kind == reflect.String:
		value.SetString(fmt.Sprint(number)[1:])
	case kind == reflect.Interface:
		value.Set(reflect.ValueOf(messageConstructors[1+random.IntN(maxRelayedKind)]()))
		fillRandomly(random, value.Elem().Elem())
	case kind == reflect.Pointer:
		if number != 0 {
			value.Set(reflect.New(value.Type().Elem()))
			fillRandomly(random, value.Elem())
		}
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillRandomly(random, value.Field(index))
		}
	default:
		if length := random.IntN(4); kind == reflect.Slice && length > 0 {
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		for index := range value.Len() {
			fillRandomly(random, value.Index(index))
		}
	}
}

// generateMessages returns countPerKind random messages of every registered kind.
func generateMessages(countPerKind int) (messages []Message) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, constructor := range messageConstructors {
		for count := 0; constructor != nil && count < countPerKind; count++ {
			message := constructor()
			fillRandomly(random, reflect.ValueOf(message).Elem())
			if request, ok := message.(*Bootstrap); !ok || request.Map != nil {
				messages = append(messages, message)
			}
		}
	}
	return messages
}

func requireRoundTrip(t *testing.T, message Message) {
	t.Helper()
	decoded, err := DecodeMessage(AppendMessage(nil, message))
	require.NoError(t, err)
	require.Equal(t, message, decoded)
}

func TestEveryMessageRoundTrips(t *testing.T) {
	for _, message := range generateMessages(200) {
		requireRoundTrip(t, message)
	}
}

func TestSlicesBeyondTheAllocationBoundsRoundTrip(t *testing.T) {
	for _, length := range []int{maxSlabElements, maxSlabElements + 1, 3*maxPreallocatedElements + 1} {
		sequences := make([]uint64, length)
		for index := range sequences {
			sequences[index] = uint64(index)
		}
		requireRoundTrip(t, &CommitBatch{Requests: []CommitRequest{{DependsOn: sequences[:1]}, {DependsOn: sequences}}})
	}
}

func TestItemsThatRepeatEarlierListsRoundTrip(t *testing.T) {
	names := make([]Fingerprint, maxRangeLength+2)
	for index := range names {
		names[index].Low = uint64(index)
	}
	lists := [][]Fingerprint{nil, names[:1], names[1:3], names[2:], names[1:], {names[1], names[0]}, {names[len(names)-1], names[0]}}
	request := CommitRequest{Events: []EventSummary{{Tags: names}}}
	for _, previous := range lists {
		for _, list := range lists {
			request.Guards = append(request.Guards, Guard{Item: Item{Types: previous}}, Guard{Item: Item{Types: list, Tags: list}})
		}
	}
	requireRoundTrip(t, &CommitBatch{Requests: []CommitRequest{request}})
	require.ErrorIs(t, Decode([]byte{1, 0, 0, 0}, new(Item)), ErrMalformedEncoding, "range of an empty list")
}

func TestTruncatedAndPaddedMessagesAreRejected(t *testing.T) {
	for _, message := range generateMessages(5) {
		data := AppendMessage(nil, message)
		for length := range data {
			_, err := DecodeMessage(data[:length])
			require.ErrorIs(t, err, ErrMalformedEncoding, "%T cut to %d bytes", message, length)
		}
		_, err := DecodeMessage(append(data, 0))
		require.ErrorIs(t, err, ErrMalformedEncoding)
	}
}

func TestInvalidValuesAreRejected(t *testing.T) {
	for name, data := range map[string][]byte{
		"unknown kind":            {255},
		"nested relay message":    AppendMessage(nil, &RelayRequests{Messages: []RelayedMessage{{Message: &RelayRequests{}}}}),
		"Bootstrap without a map": AppendMessage(nil, &Bootstrap{}),
		"partition out of range":  AppendMessage(nil, &ProgressReport{Partitions: []PartitionProgress{{Partition: MaxPartitionCount}}}),
	} {
		_, err := DecodeMessage(data)
		require.ErrorIs(t, err, ErrMalformedEncoding, name)
	}
	require.ErrorIs(t, Decode([]byte{0, 0x80, 0x02}, new(Address)), ErrMalformedEncoding, "actor 256")
}

// A message is encoded once per destination, concurrently. The race detector
// fails this test if a Code method writes while encoding.
func TestConcurrentEncodingsAreIdentical(t *testing.T) {
	for _, message := range generateMessages(20) {
		var encodings [2][]byte
		var group sync.WaitGroup
		for index := range encodings {
			group.Go(func() { encodings[index] = AppendMessage(nil, message) })
		}
		group.Wait()
		require.Equal(t, encodings[0], encodings[1])
	}
}

func TestAppendingToADecodedSliceLeavesItsSlabIntact(t *testing.T) {
	batch := buildPurchaseBatch(4)
	var decoded CommitBatch
	require.NoError(t, Decode(Encode(nil, batch), &decoded))
	_ = append(decoded.Requests[0].Partitions, 999)
	require.Equal(t, batch, &decoded)
}

// A change needs a new WireVersion. The sequencer's log uses the same integer and slice encodings.
func TestEncodingIsStable(t *testing.T) {
	tag := Fingerprint{High: 1, Low: 2}
	batch := &CommitBatch{Lease: 3, Number: 4, Watermark: 5, Requests: []CommitRequest{{
		Sequence: 6, KeyChecked: 7, Guards: []Guard{{Item: Item{Tags: []Fingerprint{tag, tag}}, Checked: 6, MaxCount: 9}},
	}}}
	expected := "05" + "0604000a00" + "01" + "0200" + hex.EncodeToString(make([]byte, 24)) + "0e000000" +
		"01" + "0000" + "0002" + "ff01000000000000000200000000000000" + "02" + "010409" + "00"
	require.Equal(t, expected, hex.EncodeToString(AppendMessage(nil, batch)))
}

// buildPurchaseBatch returns requests that share only their types, the worst case for size.
func buildPurchaseBatch(requestCount int) *CommitBatch {
	hasher := Hasher{PartitionCount: 64}
	random := rand.New(rand.NewPCG(1, 2))
	types := []Fingerprint{hasher.HashType("Sold"), hasher.HashType("Refunded")}
	batch := &CommitBatch{Lease: 1000, Number: 1 << 20, Watermark: 1 << 30}
	for index := range requestCount {
		show, customer := hasher.HashTag(fmt.Sprint("show:", index)), hasher.HashTag(fmt.Sprint("customer:", index))
		batch.Requests = append(batch.Requests, CommitRequest{
			Sequence: batch.Watermark + uint64(index), Partitions: []PartitionID{3, 30, 60},
			Key: hasher.HashKey(fmt.Sprint(index)), Digest: random.Uint64(), KeyChecked: 1<<32 + random.Uint64N(5000),
			Events: []EventSummary{{Type: types[0], Tags: []Fingerprint{customer, show}, Quantity: 2}},
			Guards: []Guard{
				{Item: Item{Types: types, Tags: []Fingerprint{show}}, Checked: 1<<32 + random.Uint64N(5000), MaxCount: 5},
				{Item: Item{Types: types, Tags: []Fingerprint{customer, show}}, Checked: 1<<32 + random.Uint64N(5000)},
			},
		})
	}
	return batch
}

func TestPurchaseRequestIsCompact(t *testing.T) {
	const requestCount = 128
	data := AppendMessage(nil, buildPurchaseBatch(requestCount))
	require.Less(t, len(data), 100*requestCount)
	// Each request has eight slices, which must not be allocated one by one.
	require.Less(t, testing.AllocsPerRun(10, func() { _, _ = DecodeMessage(data) }), float64(requestCount/4))
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range generateMessages(3) {
		f.Add(AppendMessage(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		original := slices.Clone(data)
		if message, err := DecodeMessage(data); err == nil {
			requireRoundTrip(t, message)
		}
		require.Equal(t, original, data)
	})
}

func FuzzDecodeMapChange(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		var change, decoded MapChange
		fillRandomly(random, reflect.ValueOf(&change).Elem())
		require.NoError(f, Decode(Encode(nil, &change), &decoded))
		require.Equal(f, change, decoded)
		f.Add(Encode(nil, &change))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second MapChange
		if Decode(data, &first) == nil {
			require.NoError(t, Decode(Encode(nil, &first), &second))
			require.Equal(t, first, second)
		}
	})
}

func BenchmarkCommitBatch(b *testing.B) {
	const requestCount = 128
	batch := buildPurchaseBatch(requestCount)
	data := AppendMessage(nil, batch)
	measure := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				operation()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*requestCount), "ns/request")
			b.ReportMetric(float64(len(data))/requestCount, "bytes/request")
		})
	}
	measure("encode", func() { data = AppendMessage(data[:0], batch) })
	measure("decode", func() { _, _ = DecodeMessage(data) })
}
