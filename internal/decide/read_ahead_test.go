package decide

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// The history is dense, then sparse, then dense again, so ranges both grow and overflow. One of them fails.
func TestLongHistoryIsReadInConcurrentRanges(t *testing.T) {
	const head, pageEventCount = 9000, 20
	var log []dcb.SequencedEvent
	for position := uint64(1); position <= head; position++ {
		if position/3000 != 1 || position%100 == 0 {
			log = append(log, newEvent(position, "show"))
		}
	}
	h := newHarness(t)
	command := h.submitSale(unlimited, "show")
	roundCount := 0
	for reads := takeRequests[*Read](h); len(reads) > 0; reads = takeRequests[*Read](h) {
		for _, read := range slices.Backward(reads) {
			request := &read.Request
			read.Page = dcb.ReadPage{Head: head, Position: min(head, request.Before-1)}
			for _, event := range log {
				if event.Position > cmp.Or(append(request.ItemAfter, request.After)...) && event.Position <= read.Page.Position {
					if read.Page.Events = append(read.Page.Events, event); len(read.Page.Events) == pageEventCount {
						read.Page.Position, read.Page.HasMore = event.Position, true
					}
				}
			}
			if roundCount == 10 && read == reads[0] {
				read.Err = &dcb.Error{Code: dcb.CodeUnavailable}
			}
			h.completeRequest(read)
		}
		roundCount++
	}
	h.commitAppend(takeRequest[*Append](h), head+1)
	require.Equal(t, len(log), command.Answer.Result)
	require.Less(t, roundCount, len(log)/pageEventCount/4)
}
