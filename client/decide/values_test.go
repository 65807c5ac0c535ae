package decide_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func registerSeller[Command, Result any](t *testing.T, c *client.Client, copiesPointers bool, result Result) (*decide.Handle[Command, Result], error) {
	handle, err := decide.Register(c, decide.Decider[Command, Result]{
		Name: "seller", CopiesPointers: copiesPointers,
		Query:  func(Command) []decide.Item { return []decide.Item{postedBalance.Select("item")} },
		Decide: func(Command, []decide.State) ([]dcb.Event, Result, error) { return newEvents("", nil), result, nil },
	}, decide.Options{})
	if err == nil {
		t.Cleanup(handle.Close)
	}
	return handle, err
}

func requireValueError(t *testing.T, err error, upgradeStep string) {
	t.Helper()
	require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err), err)
	require.ErrorContains(t, err, upgradeStep)
}

func requireRefusedType[T any](t *testing.T, c *client.Client, copiesPointers bool, upgradeStep string) {
	t.Helper()
	_, err := registerSeller[T](t, c, copiesPointers, 0)
	requireValueError(t, err, upgradeStep)
	_, err = registerSeller[int](t, c, copiesPointers, *new(T))
	requireValueError(t, err, upgradeStep)
}

func TestRegisterRefusesTypesThatAreNoValues(t *testing.T) {
	c := tagstoretest.Start(t).Client
	requireRefusedType[*sale](t, c, false, "CopiesPointers")
	requireRefusedType[map[string][]struct{ discount *int }](t, c, false, "CopiesPointers")
	requireRefusedType[struct{ GetSeat func() int }](t, c, true, "by an ID")
	requireRefusedType[[1]chan int](t, c, true, "by an ID")
	requireRefusedType[*struct{ _ sync.Mutex }](t, c, true, "by an ID")
}

func TestInterfaceWithoutAValueFailsItsCommand(t *testing.T) {
	c, cycle := tagstoretest.Start(t).Client, map[string]any{}
	cycle["self"] = cycle
	for upgradeStep, value := range map[string]any{"CopiesPointers": &sale{}, "by an ID": make(chan int), "cycle": cycle} {
		commands, err := registerSeller[any](t, c, upgradeStep != "CopiesPointers", 0)
		require.NoError(t, err)
		_, err = commands.DecideWithKey(t.Context(), "key", value)
		requireValueError(t, err, upgradeStep)
		results, err := registerSeller[int](t, c, upgradeStep != "CopiesPointers", value)
		require.NoError(t, err)
		_, err = results.Decide(t.Context(), 0)
		requireValueError(t, err, upgradeStep)
	}
	head, err := c.Head(t.Context())
	require.NoError(t, err)
	require.Zero(t, head)
}

func TestCommandsAndResultsWithPointersAreForwarded(t *testing.T) {
	store := tagstoretest.Start(t)
	var handles []*decide.Handle[*sale, *string]
	for range 2 {
		handles = append(handles, registerCounter(t, store.Connect(t), func(s *sale, count int) *string { return new(fmt.Sprint(s.Quantity, count)) }))
	}
	for index := 0; handles[0].Stages().Transit.Count+handles[1].Stages().Transit.Count < 3; index++ {
		outcome, err := handles[index%2].Decide(t.Context(), &sale{Quantity: int64(-index)})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(-index, index), *outcome.Result)
		require.Zero(t, handles[index%2].Stats().UnencodedCommandCount+handles[index%2].Stats().UnencodedResultCount)
	}
}
