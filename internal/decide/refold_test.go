package decide

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

var errInvalidEvent = errors.New("the event has type Invalid")

// failingFoldRules fail on each event of type Invalid.
type failingFoldRules struct{ *harness }

func (r failingFoldRules) ApplyEvent(fold *Fold, state any, event FoldEvent) (any, error) {
	if event.Type == "Invalid" {
		return NoState, errInvalidEvent
	}
	return r.harness.ApplyEvent(fold, state, event)
}

func TestRefoldErrorReachesCommandsThatWaitForALock(t *testing.T) {
	const eventCount = maxFoldEventCount + 1
	fold := &Fold{Initial: 0, IsMutable: func(state any) bool { return state != 0 }}
	for name, hasMore := range map[string]bool{"last page": false, "earlier page": true} {
		t.Run(name, func(t *testing.T) {
			h, item := newHarness(t), NewItem(fold, []string{"show"})
			h.rules = failingFoldRules{h}
			// The entry is contended, and has lost its copies.
			cached := h.items.cache.pinEntry(item)
			cached.replaceVersion(version{NoState, eventCount, h.takeStamp()}, eventCount)
			cached.loadedAt, cached.contendedUntil = h.takeStamp(), Never
			for range 3 {
				command := h.newSale(unlimited, "show")
				command.Items[0], command.IsOwned = item, false
				h.Submit(command)
			}
			h.flushAll()
			page := newShowPage(eventCount)
			page.Events[eventCount-1].Type, page.HasMore = "Invalid", hasMore
			refoldCount := 0
			for range 20 {
				for _, acquisition := range takeRequests[*Acquisition](h) {
					h.completeRequest(acquisition)
				}
				for _, read := range takeRequests[*Read](h) {
					if read.Page = (dcb.ReadPage{Position: eventCount, Head: eventCount}); read.Request.ItemAfter[0] == 0 {
						read.Page = page
						refoldCount++
					}
					h.completeRequest(read)
				}
			}
			require.Equal(t, 1, refoldCount)
			require.Len(t, h.answered, 3)
			for _, command := range h.answered {
				require.ErrorIs(t, command.Answer.Err, errInvalidEvent)
			}
		})
	}
}

// boundedFoldRules fail if the state exceeds 100.
type boundedFoldRules struct{ *harness }

func (r boundedFoldRules) ApplyEvent(fold *Fold, state any, event FoldEvent) (any, error) {
	if state.(int) > 100 {
		return NoState, errInvalidEvent
	}
	return r.harness.ApplyEvent(fold, state, event)
}

func TestRefoldThatFailsOnACheckpointStartsAgain(t *testing.T) {
	h, item := newHarness(t), NewItem(&Fold{Initial: 0, IsMutable: func(any) bool { return false }}, []string{"show"})
	h.rules = boundedFoldRules{h}
	// The state after the first event has data that is now erased, and the state after the second one is lost.
	cached := h.items.cache.pinEntry(item)
	cached.replaceVersion(version{101, 1, h.takeStamp()}, 1)
	cached.replaceVersion(version{NoState, 2, h.takeStamp()}, 2)
	cached.loadedAt = h.takeStamp()
	command := h.newSale(unlimited, "show")
	command.Items[0] = item
	h.Submit(command)
	h.flushAll()
	h.answerRead(2, newEvent(2, "show"))
	require.Empty(t, h.answered)
	h.answerRead(2, newEvent(1, "show"), newEvent(2, "show"))
	takeRequest[*Append](h)
}
