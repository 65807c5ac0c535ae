package decide_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/tagstoretest"
)

// See journal/bug-decide-async-pointer-identity.md.
func TestDecideAsyncKeepsTheAddressOfAnOptionalNumber(t *testing.T) {
	type command struct{ Discount *int }
	staffDiscount := new(20)
	handle := registerRule(t, tagstoretest.Start(t).Client, lastEvent, func(c command, _ dcb.Event) ([]dcb.Event, bool) { return nil, c.Discount == staffDiscount })
	outcome, err := handle.Decide(t.Context(), command{staffDiscount})
	require.NoError(t, err)
	require.True(t, outcome.Result)

	checkErrors := make(chan error, 1)
	handle.DecideAsync(t.Context(), "", command{staffDiscount}, func(outcome decide.Outcome[bool], err error) {
		if err == nil && !outcome.Result {
			err = errors.New("the rule saw another address")
		}
		checkErrors <- err
	})
	knownbug.Expect(t, "the rule saw another address", <-checkErrors)
}
