package decide_test

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// requireAsyncCopy requires that a rule reads from command what it had before overwrite.
func requireAsyncCopy[Command any](t *testing.T, c *client.Client, command Command, readValue func(Command) string, overwrite func()) {
	t.Run(fmt.Sprintf("%T", command), func(t *testing.T) {
		expected, overwritten, results := readValue(command), make(chan struct{}), make(chan string, 1)
		handle := registerRule(t, c, lastEvent, func(command Command, _ dcb.Event) ([]dcb.Event, string) {
			<-overwritten
			return nil, readValue(command)
		})
		handle.DecideAsync(t.Context(), "", command, func(outcome decide.Outcome[string], _ error) { results <- outcome.Result })
		overwrite()
		close(overwritten)
		require.Equal(t, expected, <-results)
	})
}

func requireOptionalCopy[T any](t *testing.T, c *client.Client, value T) {
	type exported struct{ Value *T }
	type unexported struct{ value *T }
	first, second := new(value), new(value)
	requireAsyncCopy(t, c, exported{first}, func(e exported) string { return fmt.Sprint(*e.Value) }, func() { *first = *new(T) })
	requireAsyncCopy(t, c, unexported{second}, func(u unexported) string { return fmt.Sprint(*u.value) }, func() { *second = *new(T) })
}

func TestDecideAsyncCopiesPointerCommandsAndOptionalValues(t *testing.T) {
	type seatNumber int
	type date time.Time
	c := tagstoretest.Start(t).Client
	purchase := &seatPurchase{[]string{"seat:1"}}
	requireAsyncCopy[any](t, c, purchase, func(command any) string { return fmt.Sprint(command) }, func() { purchase.SeatTags[0] = "seat:2" })
	requireOptionalCopy(t, c, seatNumber(1))
	requireOptionalCopy(t, c, dcb.CodeConflict)
	requireOptionalCopy(t, c, time.Second)
	requireOptionalCopy(t, c, time.Unix(1, 0).UTC())
	requireOptionalCopy(t, c, date(time.Unix(1, 0).UTC()))
	requireOptionalCopy(t, c, *big.NewInt(1))
}
