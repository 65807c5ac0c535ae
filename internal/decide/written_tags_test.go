package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestRepeatedlyConflictingDecisionLocksTheTagsOfItsEvents(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	command := h.newSale(unlimited, "show")
	command.Value = sale{[]string{"promo", "show"}, unlimited}
	h.Submit(command)
	h.flushAll()
	var lockedTags []string
	for range maxItemLockConflictCount {
		require.NotContains(t, lockedTags, "promo")
		h.failAppend(takeRequest[*Append](h), dcb.CodeConflict)
		lockedTags = nil
		for _, a := range takeRequests[*Acquisition](h) {
			lockedTags = append(lockedTags, a.Request.Name.Tag)
			require.False(t, a.Request.Name.Tag == "promo" && a.Request.ReturnMissedEvents, "no item needs the events of that tag")
			h.completeRequest(a)
		}
	}
	require.ElementsMatch(t, []string{"promo", "show"}, lockedTags)
	h.commitAppend(takeRequest[*Append](h), 11)
	require.Equal(t, Committed, command.Answer.Verdict)
	require.Empty(t, h.chains[1].locker.locks)
}
