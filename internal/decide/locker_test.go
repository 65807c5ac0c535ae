package decide

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// takeLockRequests compares the requested tags, of which those that continue a set end with "+".
func (h *harness) takeLockRequests(expected ...string) []*Acquisition {
	h.t.Helper()
	var actual []string
	taken := takeRequests[*Acquisition](h)
	for _, a := range taken {
		actual = append(actual, a.Request.Name.Tag+map[bool]string{true: "+"}[a.Request.ContinuesSet])
	}
	require.Equal(h.t, expected, actual)
	return taken
}

func (h *harness) grantContended(acquisitions ...*Acquisition) {
	for _, a := range acquisitions {
		a.Grant.MustYield = true
		h.completeRequest(a)
	}
}

func TestUncontendedLocksAreRequestedTogether(t *testing.T) {
	h := newHarness(t)
	items := []string{"route"}
	for i := range 100 {
		items = append(items, fmt.Sprintf("%02d", i))
	}
	h.submitSale(unlimited, items...)
	h.takeLockRequests(items[1:]...)
}

func TestDecisionsWithSeveralContendedLocksShareOneSet(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show", "a", "b")
	singles := h.takeLockRequests("a", "b")
	h.grantContended(singles[0])
	require.Equal(t, "a", takeRequest[*Release](h).Request.Name.Tag, "outside a set, a waiting decision keeps no contended lock")
	h.grantContended(singles[1])
	takeRequest[*Release](h)

	set := h.takeLockRequests("a+", "b")
	h.grantContended(set[0])
	h.submitSale(unlimited, "show", "b", "a")
	h.submitSale(unlimited, "show", "a", "b", "c")
	h.submitSale(unlimited, "show", "a", "b", "d")
	require.Empty(t, h.requests, "a set keeps its locks, and only one is in flight")

	h.grantContended(set[1])
	require.Len(t, takeRequests[*Append](h), 2, "the decisions that the set covers")
	require.Len(t, takeRequests[*Release](h), 2)
	require.EqualValues(t, 2, h.GetSetWaitCount())
	h.takeLockRequests("a+", "b+", "c+", "d")
}

func TestKeptLockIsReleasedWhileItsDecisionWaitsForAnother(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.items.cache.findEntry(newItem("show")).contendedUntil = contentionDuration
	h.submitSale(unlimited, "show", "promo")
	requested := h.takeLockRequests("promo", "show")
	h.grantContended(requested[1])
	require.Equal(t, "show", takeRequest[*Release](h).Request.Name.Tag)
	h.completeRequest(requested[0])
	h.grantContended(h.takeLockRequests("show")...)
	takeRequest[*Append](h)
}

func TestConflictOnOneItemMakesAChainWithoutPeersLockTheOthers(t *testing.T) {
	h := newHarness(t)
	h.SetPeerCount(0)
	h.loadShow()
	for _, card := range []string{"a", "b"} {
		h.submitSale(unlimited, "show", card)
		h.answerRead(10)
	}
	members := takeRequests[*Append](h)
	require.Empty(t, h.requests)
	h.failAppend(members[0], dcb.CodeConflict)
	takeRequests[*Acquisition](h)
	h.failAppend(members[1], dcb.CodeDependencyFailed)
	h.takeLockRequests("b")
}

func TestRareReaderOfABlindlyWrittenItemReadsFirstAndLocksOnce(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	h.failAppend(takeRequest[*Append](h), dcb.CodeConflict)
	h.grantLock(dcb.LockGrant{ChangedAt: 11, Position: 11, MustYield: true})
	h.answerRead(11, newEvent(11, "show"))
	h.commitAppend(takeRequest[*Append](h), 12)
	takeRequest[*Release](h)

	payment := h.newSale(unlimited, "account")
	payment.Value = sale{tags: []string{"account", "show"}, capacity: unlimited}
	h.Submit(payment)
	h.flushAll()
	h.answerRead(12)
	h.commitAppend(takeRequest[*Append](h), 13)

	h.submitSale(unlimited, "show")
	h.takeLockRequests()
	h.answerRead(13, newEvent(13, "account", "show"))
	require.Equal(t, h.GetChainIDs()[1], h.takeLockRequests("show")[0].Request.ChainID)
}

func TestConflictOnARouteMakesTransfersLockTheirRoutes(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "a", "b")
	h.takeLockRequests("b")
	h.submitSale(unlimited, "show")
	h.failAppend(takeRequest[*Append](h), dcb.CodeConflict)
	h.submitSale(unlimited, "c", "d")
	h.submitSale(unlimited, "e")
	h.takeLockRequests("show", "c", "d")
}

func TestBusyLockLeavesTheSetsOnceNobodyWaitsForIt(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show", "busy", "promo")
	h.grantContended(h.takeLockRequests("busy", "promo")...)
	set := h.takeLockRequests("busy+", "promo")
	h.submitSale(unlimited, "show", "other", "busy")
	h.grantContended(h.takeLockRequests("other")...)
	h.completeRequest(set[0])
	h.grantContended(set[1])
	h.takeLockRequests("other")
}

func TestBacklogQueuesAgainBeforeItsLockIsRevoked(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	for range defaultMaxRunCount + 1 {
		h.submitSale(unlimited, "show", "promo")
	}
	a := takeRequest[*Acquisition](h)
	a.Grant.MustYield = true
	h.Complete(a)
	h.Flush(h.time).Batch.Evaluate(h)
	h.time += maxServiceDuration + 1
	h.flushAll()
	require.Len(t, takeRequests[*Append](h), defaultMaxRunCount)
	takeRequest[*Release](h)
	h.takeLockRequests("promo")
}

func TestLongChainDoesNotRunADecisionWhoseLockFailed(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	for range minLongChainLength {
		h.submitSale(unlimited, "show")
	}
	takeRequests[*Append](h)
	h.submitSale(unlimited, "show", "promo")
	a := takeRequest[*Acquisition](h)
	require.True(t, a.Request.AwaitsVerdict)
	a.Err = &dcb.Error{Code: dcb.CodeUnavailable}
	h.completeRequest(a)
	h.time += minRetryDelay
	h.flushAll()
	require.Empty(t, takeRequests[*Append](h))
	h.takeLockRequests("promo")
}
