package decide

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// See journal/bug-decide-unselected-lock-starves.md.
func TestRepeatedlyConflictingDecisionLocksTheTagsOfItsEvents(t *testing.T) {
	const conflictCount = 24
	h := newHarness(t)
	h.loadShow()
	command := h.newSale(unlimited, "show")
	command.Value = sale{[]string{"promo", "show"}, unlimited}
	h.Submit(command)
	h.flushAll()
	var lockedTags []string
	for range conflictCount {
		h.failAppend(takeRequest[*Append](h), dcb.CodeConflict)
		lockedTags = nil
		for _, a := range takeRequests[*Acquisition](h) {
			lockedTags = append(lockedTags, a.Request.Name.Tag)
			require.False(t, a.Request.Name.Tag == "promo" && a.Request.ReturnMissedEvents, "no item needs the events of that tag")
			h.completeRequest(a)
		}
	}
	require.Contains(t, lockedTags, "show")
	h.commitAppend(takeRequest[*Append](h), 11)
	require.Equal(t, Committed, command.Answer.Verdict)
	require.Empty(t, h.chains[1].locker.locks)
	var checkError error
	if !slices.Contains(lockedTags, "promo") {
		checkError = errors.New("the unselected tag is not locked, so the append can wait and conflict again")
	}
	knownbug.Expect(t, "the unselected tag is not locked", checkError)
}
