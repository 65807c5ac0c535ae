package protocol

import (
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
	case value.Type() == reflect.TypeFor[RequestList]():
		value.Set(reflect.ValueOf(EncodeRequests(generateRequests(random)...)))
	case value.Type() == reflect.TypeFor[VerdictList]():
		var refusal Verdict
		fillRandomly(random, reflect.ValueOf(&refusal).Elem())
		refusal.Code |= VerdictRetry
		value.Set(reflect.ValueOf(ListVerdicts(Verdict{Position: number}, refusal)))
	case value.Type() == reflect.TypeFor[CommitList]():
		list := EncodeCommits(Commit{Position: 1})
		fillRandomly(random, reflect.ValueOf(&list.Previous).Elem())
		value.Set(reflect.ValueOf(list))
	case value.CanUint():
		value.SetUint(number)
	case value.CanInt():
		value.SetInt(int64(number))
	case kind == reflect.Bool:
		value.SetBool(number%2 == 0)
	case kind == reflect.String:
		value.SetString(fmt.Sprint(number)[1:])
	case kind == reflect.Interface:
		value.Set(reflect.ValueOf(messageConstructors[1+random.IntN(envelopeKind-1)]()))
		fillRandomly(random, value.Elem().Elem())
	case kind == reflect.Pointer:
		if number != 0 {
			value.Set(reflect.New(value.Type().Elem()))
			fillRandomly(random, value.Elem())
		}
	case kind == reflect.Struct:
		for index := range value.NumField() {
			if value.Type().Field(index).Name != "Via" {
				fillRandomly(random, value.Field(index))
			}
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
		names := make([]Fingerprint, length)
		for index := range names {
			names[index].Low = uint64(index)
		}
		requireRoundTrip(t, &LockBatch{Operations: []LockOperation{{Item: Item{Types: names[:1]}}, {Item: Item{Types: names}}}})
	}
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
		"nested envelope":         AppendMessage(nil, &Envelope{Parts: []Part{{Message: &Envelope{}}}}),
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
	item := Item{Types: []Fingerprint{{1, 2}}, Tags: []Fingerprint{{3, 4}}}
	var decoded Item
	require.NoError(t, Decode(Encode(nil, &item), &decoded))
	_ = append(decoded.Types, Fingerprint{})
	require.Equal(t, item, decoded)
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
	random, version := rand.New(rand.NewPCG(1, 2)), SupportedVersions.Max
	for range 20 {
		var change, decoded MapChange
		fillRandomly(random, reflect.ValueOf(&change).Elem())
		require.NoError(f, decodeAt(EncodeAt(nil, version, &change), version, &decoded))
		require.Equal(f, change, decoded)
		f.Add(EncodeAt(nil, version, &change))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second MapChange
		if decodeAt(data, version, &first) == nil {
			require.NoError(t, decodeAt(EncodeAt(nil, version, &first), version, &second))
			require.Equal(t, first, second)
		}
	})
}
