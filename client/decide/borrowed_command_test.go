package decide

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestAnsweredCommandIsNeitherReadNorRetained(t *testing.T) {
	fold := NewFold(func(bool, *dcb.Event) bool { return true })
	decider := Decider[*[]string, bool]{
		Name:   "rule",
		Query:  func(tags *[]string) []Item { return []Item{fold.Select(*tags...)} },
		Decide: func(*[]string, []State) ([]dcb.Event, bool, error) { return nil, false, nil },
	}
	handle, err := Register(tagstoretest.Start(t).Client, decider, Options{})
	require.NoError(t, err)
	tags, callErrors := []string{"seat:1"}, make(chan error, 1)
	c := &call[*[]string, bool]{Context: t.Context(), value: &tags, done: func(_ Outcome[bool], err error) { callErrors <- err }}
	handle.startCall(c, "")
	require.NoError(t, <-callErrors)
	handle.Close()

	tags[0] = "seat:2"
	require.Equal(t, []string{"seat:1"}, c.command.Items[0].Tags)
	run := core.Run{Command: c.command.Value}
	handle.rules.Decide(&run)
	require.True(t, run.IsSkipped)
	_, err = handle.rules.encodeCommand(c.command.Value)
	require.ErrorIs(t, err, errCommandReleased)
}

func TestOnlyCommandsWithSharedMemoryAreBorrowed(t *testing.T) {
	type copied struct {
		Time     time.Time
		Children map[string][]copied
	}
	require.False(t, mayShareMemory(reflect.TypeFor[copied](), map[reflect.Type]bool{}))
	for _, command := range []any{&copied{}, []any{}, map[*int]bool{}, [1]struct{ getSeat func() int }{}} {
		require.True(t, mayShareMemory(reflect.TypeOf(command), map[reflect.Type]bool{}), "%T", command)
	}
}
