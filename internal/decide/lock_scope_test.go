package decide

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// The token may read only the tag "tenant", so it may read the item, and lock only that tag.
func TestKnownBugScopedDeciderLocksATagInItsScope(t *testing.T) {
	h := newHarness(t)
	h.items.cache.pinEntry(newItem("show+tenant")).contendedUntil = Never
	checkError, denialCount := errors.New("only locks outside the scope were requested"), 0
	for range 3 {
		command := h.newSale(unlimited, "show+tenant")
		command.IsOwned = false
		h.Submit(command)
		h.flushAll()
		for _, acquisition := range takeRequests[*Acquisition](h) {
			if acquisition.Request.Name.Tag == "tenant" {
				checkError = nil
			} else {
				acquisition.Err = &dcb.Error{Code: dcb.CodePermissionDenied}
				denialCount++
			}
			h.completeRequest(acquisition)
		}
	}
	require.True(t, checkError == nil || denialCount > 0, "no lock was requested")
	knownbug.Expect(t, "only locks outside the scope", checkError)
}
