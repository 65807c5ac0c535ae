package decide

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// getLockedTag returns the tag that a decider with mayLockTag locks for a contended item with the tags "show" and "tenant".
func getLockedTag(t *testing.T, mayLockTag func(string) bool) string {
	h := newHarness(t)
	h.config.MayLockTag = mayLockTag
	h.items.cache.pinEntry(newItem("show+tenant")).contendedUntil = Never
	command := h.newSale(unlimited, "show+tenant")
	command.IsOwned = false
	h.Submit(command)
	h.flushAll()
	return takeRequest[*Acquisition](h).Request.Name.Tag
}

func isTenantTag(tag string) bool { return tag == "tenant" }

// The token may read only the tag "tenant", so it may read the item, and lock only that tag.
func TestScopedDeciderLocksATagInItsScope(t *testing.T) {
	require.Equal(t, "tenant", getLockedTag(t, isTenantTag))
}

// See journal/bug-mixed-scopes-lock-different-tags.md.
func TestKnownBugDecidersWithDifferentScopesLockDifferentTags(t *testing.T) {
	var checkError error
	if scopedTag, unscopedTag := getLockedTag(t, isTenantTag), getLockedTag(t, nil); scopedTag != unscopedTag {
		checkError = fmt.Errorf("the deciders share no lock: the scoped one locks %q, and the unscoped one %q", scopedTag, unscopedTag)
	}
	knownbug.Expect(t, "the deciders share no lock", checkError)
}
