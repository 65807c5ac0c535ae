package readbudget

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/paging"
)

// BindLane returns lane.SubmitReads with every page charged to the account.
func (a *Account) BindLane(lane backend.Backend) func([]backend.ReadCall) {
	return chargedLane{a, lane}.submitReads
}

type chargedLane struct {
	account *Account
	lane    backend.Backend
}

func (c chargedLane) submitReads(calls []backend.ReadCall) {
	budget := c.account.budget
	reserved := make([]backend.ReadCall, 0, len(calls))
	for _, call := range calls {
		switch {
		case budget.smallBytes.Load() >= budget.maxSmallBytes:
			budget.disconnectStalledClients()
			call.Done(dcb.ReadPage{}, newOverloadedError())
		case (c.canSpeculate() || exceedsSmallPage(call.Request)) && c.account.reserveFullPage(slots.tryAcquire):
			reserved = append(reserved, c.buildFullRead(call))
		default:
			reserved = append(reserved, c.reserveSmallRead(call))
		}
	}
	c.lane.SubmitReads(reserved)
}

// canSpeculate leaves some full pages to reads that are known to need one.
func (c chargedLane) canSpeculate() bool {
	return len(c.account.budget.fullPages) < maxSpeculativePages && len(c.account.fullPages) < paging.MaxDepth
}

// exceedsSmallPage reports whether request is a range that selects more events than a small page holds.
func exceedsSmallPage(request *dcb.ReadRequest) bool {
	return len(request.Query.Items) == 0 && request.Limit == 0 && request.Before > request.After &&
		request.Before-request.After > uint64(GetSmallPageBytes(request.Query)/paging.EventOverheadBytes)
}

// buildFullRead takes over a reserved full page.
func (c chargedLane) buildFullRead(call backend.ReadCall) backend.ReadCall {
	return backend.ReadCall{Request: call.Request, Done: func(page dcb.ReadPage, err error) {
		c.account.holdPage(page.Events, reservation{isFull: true})
		call.Done(page, err)
	}}
}

func (c chargedLane) reserveSmallRead(call backend.ReadCall) backend.ReadCall {
	reserved := reservation{smallBytes: GetSmallPageBytes(call.Request.Query)}
	c.account.budget.smallBytes.Add(int64(reserved.smallBytes))
	return backend.ReadCall{Request: call.Request, MaxResultBytes: reserved.smallBytes, Done: func(page dcb.ReadPage, err error) {
		hasFullPage := page.HasMore && c.account.reserveFullPage(slots.tryAcquire)
		if hasFullPage || (page.HasMore && len(page.Events) == 0) {
			c.account.releaseReservation(reserved)
			// A lane's callback must not wait, even for that lane's input queue.
			go c.repeatRead(call, hasFullPage)
			return
		}
		c.account.holdPage(page.Events, reserved)
		call.Done(page, err)
	}}
}

func (c chargedLane) repeatRead(call backend.ReadCall, hasFullPage bool) {
	if hasFullPage || c.account.waitForFullPage() {
		c.lane.SubmitReads([]backend.ReadCall{c.buildFullRead(call)})
	} else {
		call.Done(dcb.ReadPage{}, newOverloadedError())
	}
}
