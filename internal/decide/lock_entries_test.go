package decide

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// serveRequests grants, reads and commits until no request is left. position is the head, before and after.
func (h *harness) serveRequests(position uint64) uint64 {
	for len(h.requests) > 0 {
		request := h.requests[0]
		switch h.requests = h.requests[1:]; r := request.(type) {
		case *Acquisition:
			r.Grant = dcb.LockGrant{Position: position, MustYield: true}
		case *Read:
			r.Page = dcb.ReadPage{Head: position, Position: position}
		case *Append:
			position++
			r.Result = dcb.AppendResult{FirstPosition: position, LastPosition: position}
		}
		h.completeRequest(request)
	}
	return position
}

func TestBusyLockForgetsTheItemsThatNoDecisionUses(t *testing.T) {
	const customerCount = 2000
	h, position := newHarness(t), uint64(1)
	for customer := range customerCount {
		command := h.submitSale(customerCount, "show", fmt.Sprint("promo+customer", customer))
		position = h.serveRequests(position)
		require.Equal(t, Committed, command.Answer.Verdict)
	}
	require.Contains(t, h.chains[0].locker.locks, dcb.LockName{Tag: "promo"})
	require.Less(t, h.items.cache.multiTagEntries.count, 100)
}
