package decide

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// newLockWaiter returns an isolated executor with one sale that waits for the lock of "show". The customer "first" has an event at position 10.
func newLockWaiter(t *testing.T) *harness {
	h := newHarness(t)
	h.config.StateCodec = nil
	h.submitSale(unlimited, "show", "waiter+show")
	h.answerRead(10, newEvent(10, "first", "show"))
	h.failAppend(takeRequest[*Append](h), dcb.CodeConflict)
	return h
}

// grantAfterEvents grants the lock of "show" at position 100.
func (h *harness) grantAfterEvents(events ...dcb.SequencedEvent) {
	h.grantLock(dcb.LockGrant{ChangedAt: 100, Position: 100, Missed: &dcb.ReadPage{Events: events, Position: 100}, MustYield: true})
}

// getNarrowCount returns the state of the second item after m.
func getNarrowCount(m *Append) any { return m.effects[1].next.state }

func TestNarrowItemsNeedNoReadWhileTheRouteIsLocked(t *testing.T) {
	h := newLockWaiter(t)
	h.submitSale(unlimited, "show", "first+show")
	h.answerRead(10, newEvent(10, "first", "show"))
	h.submitSale(unlimited, "show", "second+show")
	h.grantAfterEvents(newEvent(11, "first", "show"), newEvent(12, "second", "second", "show"), newEvent(13, "first", "show"))
	require.Empty(t, takeRequests[*Read](h))
	members := takeRequests[*Append](h)
	require.Len(t, members, 3)
	require.Equal(t, []any{4, 2}, []any{getNarrowCount(members[1]), getNarrowCount(members[2])})
	require.Equal(t, []uint64{100, 100}, getCondition(members[1]).ItemAfter)
}

func TestNarrowItemIsReadIfItsWatchHasDroppedEvents(t *testing.T) {
	h := newLockWaiter(t)
	h.submitSale(unlimited, "show", "second+show")
	var events []dcb.SequencedEvent
	for index := range uint64(maxWatchedEventCount + 1) {
		events = append(events, newEvent(11+index, "second", "show"))
	}
	h.grantAfterEvents(events...)
	takeRequest[*Append](h)
	h.answerRead(100, events...)
	require.Equal(t, len(events)+1, getNarrowCount(takeRequest[*Append](h)))
}

func TestWatchHasOwnCommitsUnlessTheirRepliesAreReordered(t *testing.T) {
	for _, isReordered := range []bool{false, true} {
		h := newLockWaiter(t)
		// This sale writes the narrow item, and does not select it.
		writer := h.newSale(unlimited, "show", "second+show")
		writer.Items = writer.Items[:1]
		h.Submit(writer)
		h.submitSale(unlimited, "show")
		h.grantAfterEvents()
		members := takeRequests[*Append](h)
		h.submitSale(unlimited, "show", "second+show")
		h.answerRead(100)
		indexes := []int{0, 1, 2}
		if isReordered {
			slices.Reverse(indexes)
		}
		for _, index := range indexes {
			h.commitAppend(members[index], 101+uint64(index))
		}
		if h.grantLock(dcb.LockGrant{ChangedAt: 103, Position: 103}); isReordered {
			h.answerRead(103, newEvent(102, "second", "show"))
		}
		require.Equal(t, 2, getNarrowCount(takeRequest[*Append](h)))
	}
}

// The narrow item precedes the route, so loading it applies the route's grant.
func TestNarrowItemBeforeItsRouteIsReadAfterANote(t *testing.T) {
	h := newHarness(t)
	command := h.newSale(unlimited, "first+show", "show")
	command.RouteIndex = 1
	h.Submit(command)
	h.flushAll()
	h.answerRead(10, newEvent(10, "first", "show"))
	h.answerRead(10, newEvent(10, "first", "show"))
	conflicting := takeRequest[*Append](h)
	conflicting.Err = &dcb.Error{Code: dcb.CodeConflict, ItemIndex: len(getCondition(conflicting).ItemAfter) - 1}
	h.completeRequest(conflicting)
	h.grantLock(dcb.LockGrant{ChangedAt: 100, Position: 100, Note: dcb.LockNote{Data: h.encodeCount("show", 2), Position: 100}})
	require.Empty(t, takeRequests[*Append](h))
	h.answerRead(100, newEvent(100, "first", "show"))
	require.Equal(t, 3, takeRequest[*Append](h).effects[0].next.state)
}
