package decide

import (
	"net/netip"
	"reflect"
	"testing"
	"time"
	"unique"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestOnlyStatesThatAnAssignmentCopiesAreCached(t *testing.T) {
	for _, state := range []any{0, "", [2]struct{ createdAt time.Time }{}, netip.Addr{}, unique.Make("")} {
		require.False(t, hasReferences(reflect.TypeOf(state)), "%T", state)
	}
	for _, state := range []any{[]int{}, map[int]int{}, new(0), [1]struct{ cause error }{}, func() {}, make(chan int), unique.Make(new(0))} {
		require.True(t, hasReferences(reflect.TypeOf(state)), "%T", state)
	}
}

// passState returns state as another process would get it.
func passState[S any](state S) (any, error) {
	functions := getFunctions(&NewFold(func(state S, _ *dcb.Event) S { return state }).untyped)
	data, err := functions.writeState(state)
	if err != nil {
		return nil, err
	}
	return functions.readState(data)
}

func TestStatePassesBetweenProcessesOnlyUnchanged(t *testing.T) {
	expected := [2]time.Time{time.Unix(1, 2).UTC(), time.Unix(3, 4)}
	actual, err := passState(expected)
	require.NoError(t, err)
	require.True(t, actual == expected, "%v", actual)

	_, err = passState(time.Unix(1, 2).In(time.FixedZone("east", 1)))
	require.Error(t, err)
	_, err = passState(unique.Make("phase"))
	require.Error(t, err)
}
