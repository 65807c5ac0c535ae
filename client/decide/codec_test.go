package decide

import (
	"io"
	"math/big"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

type treeNode struct {
	Children []treeNode
	labels   map[string][2]int8
}

type richCommand struct {
	Text           string
	isSet          bool
	Ratio          float32
	Count          int64
	Data, Empty    []byte
	ID             [4]byte
	At, Zoned, UTC time.Time
	Tree           treeNode
	Amount         big.Int
	Pointer        *treeNode
	Address        netip.Addr
	Marks          map[uint16]struct{}
	Missing        any
}

func newRichCommand() richCommand {
	now := time.Now()
	return richCommand{
		"\xff", true, 0.1, -7, []byte{1}, []byte{}, [4]byte{1, 2, 3, 4}, now, now.In(time.FixedZone("", -3600)), now.UTC(),
		treeNode{Children: []treeNode{{}, {labels: map[string][2]int8{"a": {-1, 1}}}}},
		*big.NewInt(-1 << 60), nil, netip.MustParseAddr("127.0.0.1"), map[uint16]struct{}{3: {}}, nil,
	}
}

func requireRoundTrip[T any](t *testing.T, value T) {
	t.Helper()
	codec := newBinaryCodec[T]()
	data, err := codec.Encode(value)
	require.NoError(t, err)
	decoded, err := codec.Decode(data)
	require.NoError(t, err)
	require.Equal(t, value, decoded)
}

func TestBinaryCodecReproducesOrdinaryValues(t *testing.T) {
	requireRoundTrip(t, newRichCommand())
	requireRoundTrip(t, richCommand{})
	requireRoundTrip(t, map[string]any{"a": 1.5, "b": []any{1, nil, "c"}})
	requireRoundTrip(t, complex(1, -2))
}

func TestBinaryCodecRefusesWhatItWouldChange(t *testing.T) {
	cycle := treeNode{Children: make([]treeNode, 1)}
	cycle.Children[0] = cycle
	for name, command := range map[string]richCommand{
		"cycle": {Tree: cycle}, "error": {Missing: io.EOF}, "dynamic type": {Missing: time.March},
		"pointer": {Pointer: &treeNode{}}, "location": {At: time.Now().In(time.FixedZone("X", 60))},
	} {
		_, err := newBinaryCodec[richCommand]().Encode(command)
		require.Error(t, err, name)
	}
}

func TestDecodedTimesAreTheSameMapKeys(t *testing.T) {
	now, codec := time.Now(), newBinaryCodec[time.Time]()
	for _, instant := range []time.Time{{}, now, now.Round(0), now.UTC(), now.In(time.FixedZone("", 7200))} {
		data, err := codec.Encode(instant)
		require.NoError(t, err)
		decoded, err := codec.Decode(data)
		require.NoError(t, err)
		require.True(t, map[time.Time]bool{instant: true}[decoded], "%v", instant)
	}
}

func TestCloneEqualsItsOriginalAndSharesOnlyConstants(t *testing.T) {
	original := newRichCommand()
	original.At, original.Pointer = original.At.In(time.FixedZone("X", 60)), &treeNode{}
	original.Missing = []any{io.EOF, time.March, original.Tree, make([]byte, 2*maxCommandBytes), []int{1}}
	clone, err := compileTypedCoder[richCommand](true).cloneValue(original)
	require.NoError(t, err)
	require.Equal(t, original, clone)
	require.Same(t, original.At.Location(), clone.At.Location())
	require.Same(t, io.EOF, clone.Missing.([]any)[0])
	require.NotSame(t, original.Pointer, clone.Pointer)
	require.NotSame(t, &original.Tree.Children[0], &clone.Missing.([]any)[2].(treeNode).Children[0])
}

func TestBinaryCodecRejectsTruncatedData(t *testing.T) {
	codec := newBinaryCodec[richCommand]()
	data, err := codec.Encode(newRichCommand())
	require.NoError(t, err)
	for length := range data {
		_, err := codec.Decode(data[:length])
		require.Error(t, err, "length %d", length)
	}
}

func requireResultRefused[T any](t *testing.T, value T) {
	t.Helper()
	_, err := newResultCodec[T]().Encode(value)
	require.Error(t, err)
}

func TestResultCodecRefusesLossyValues(t *testing.T) {
	requireResultRefused(t, struct{ Exported, unexported int }{unexported: 1})
	requireResultRefused(t, struct{ Text string }{"\xff"})
	requireResultRefused(t, struct {
		Hidden int `json:"-"`
	}{1})
	require.True(t, isPlainJSON(reflect.TypeFor[struct {
		Seats []string `json:"seats"`
		At    time.Time
	}](), 0))
}

func countEvents(count int, _ *dcb.Event) int { return count + 1 }

func TestOnlyFoldsWithoutCapturedVariablesArePortable(t *testing.T) {
	require.True(t, NewFold(countEvents).untyped.IsPortable)
	require.True(t, NewFold(func(count int, _ *dcb.Event) int { return count + 2 }).untyped.IsPortable)
	for weight := range 2 {
		require.False(t, NewFold(func(count int, _ *dcb.Event) int { return count + weight }).untyped.IsPortable)
	}
}

func TestOnlyPlainValuesAreInterned(t *testing.T) {
	require.True(t, hasExactEquality(reflect.TypeFor[struct {
		counts [2]int
		name   string
	}]()))
	for _, value := range []any{0.0, []int{}, new(int), struct{ field any }{}} {
		require.False(t, hasExactEquality(reflect.TypeOf(value)), "%T", value)
	}
}

func newBinaryCodec[T any]() Codec[T] { return adaptCoder(compileTypedCoder[T](false)) }

func adaptCoder[T any](coder typedCoder[T]) Codec[T] {
	return Codec[T]{func(value T) ([]byte, error) { return coder.encodeCopy(new(valueWriter), value) }, coder.decodeCopy}
}
