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
	Children []*treeNode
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
	Tree           *treeNode
	Amount         *big.Int
	Address        netip.Addr
	Marks          map[uint16]struct{}
	Missing        any
}

func newRichCommand() richCommand {
	now := time.Now().Round(0)
	return richCommand{
		"\xff", true, 0.1, -7, []byte{1}, []byte{}, [4]byte{1, 2, 3, 4}, now, now.In(time.FixedZone("X", -3600)), now.UTC(),
		&treeNode{Children: []*treeNode{nil, {labels: map[string][2]int8{"a": {-1, 1}}}}},
		big.NewInt(-1 << 60), netip.MustParseAddr("127.0.0.1"), map[uint16]struct{}{3: {}}, nil,
	}
}

func requireRoundTrip[T any](t *testing.T, value T, expectedFormat byte) {
	t.Helper()
	codec := newBinaryCodec[T]()
	data, err := codec.Encode(value)
	require.NoError(t, err)
	require.Equal(t, expectedFormat, data[0])
	decoded, err := codec.Decode(data)
	require.NoError(t, err)
	require.Equal(t, value, decoded)
}

func TestBinaryCodecReproducesOrdinaryValues(t *testing.T) {
	requireRoundTrip(t, newRichCommand(), formatBinary)
	requireRoundTrip(t, richCommand{}, formatBinary)
	requireRoundTrip(t, map[string]any{"a": 1.5}, formatJSON)
}

func TestBinaryCodecRefusesWhatItWouldChange(t *testing.T) {
	cycle := &treeNode{}
	cycle.Children = []*treeNode{cycle, cycle}
	for name, command := range map[string]richCommand{"cycle": {Tree: cycle}, "error": {Missing: io.EOF}, "dynamic type": {Missing: int8(1)}} {
		_, err := newBinaryCodec[richCommand]().Encode(command)
		require.Error(t, err, name)
	}
	type handle struct{ node *treeNode }
	_, err := newBinaryCodec[handle]().Encode(handle{&treeNode{}})
	require.ErrorContains(t, err, "*decide.treeNode")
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
