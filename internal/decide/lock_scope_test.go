package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The token may read only the tag "tenant", so it may read the item, and lock only that tag.
func TestScopedDeciderLocksATagInItsScope(t *testing.T) {
	h := newHarness(t)
	h.config.MayLockTag = func(tag string) bool { return tag == "tenant" }
	h.items.cache.pinEntry(newItem("show+tenant")).contendedUntil = Never
	command := h.newSale(unlimited, "show+tenant")
	command.IsOwned = false
	h.Submit(command)
	h.flushAll()
	acquisitions := takeRequests[*Acquisition](h)
	require.Len(t, acquisitions, 1)
	require.Equal(t, "tenant", acquisitions[0].Request.Name.Tag)
}
