// Package readbudget chooses the size of each page that a node reads, and holds its credit until it is sent.
//
// The size of a page is unknown until it has been read. Reserving a full page
// for each read would allow only a few dozen at once, although most return a
// few events. So on a busy node a read first reserves a small page. If that
// overflows, the read is repeated with a full page if it has credit for one; otherwise the
// small page is the result, and its reader continues as after any page. A small
// page that its first append does not fit is repeated with more of the same pool, so a
// read waits for a full page, which slow clients may hold, only if that pool is used up too.
package readbudget

import (
	"context"
	"sync"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

const (
	// A small page has smallPageBytes, plus lookupBytes for each lookup that shares it.
	smallPageBytes = 8 << 10
	lookupBytes    = 2 << 10
	// A small page without an event grows by pageGrowthFactor, up to maxGrownPageBytes, which fit any event.
	pageGrowthFactor  = 4
	maxGrownPageBytes = 2 << 20
	// UntaggedLookupCount is assumed for a query that reads every partition.
	UntaggedLookupCount = 64
	// FullPageBytes is typical. A full page takes 2 to 5 MiB, one of tiny events up to 10 MiB while it is built, or as much as its only append.
	FullPageBytes = 3 << 20
)

// Budget is the read memory of one node. It is safe for concurrent use.
type Budget struct {
	smallPages, fullPages *credit.Pool
	pageReader            paging.Reader
}

// New returns an unused budget of the pages of plan.
func New(plan *memory.Plan) *Budget {
	return &Budget{
		smallPages: credit.NewFixedPool("reads", plan.SmallPages), fullPages: credit.NewFixedPool("unsent pages", plan.FullPages),
		// Pages that are read ahead must not fill the window while they wait for an earlier page.
		pageReader: paging.Reader{MaxPageCount: max(int(credit.GetMaxWindow(plan.FullPages)/FullPageBytes)-1, 1)},
	}
}

// GetSmallPageBytes returns the size of a small page of query.
func GetSmallPageBytes(query dcb.Query) int {
	lookupCount, isUntagged := len(query.Items), len(query.Items) == 0
	for _, item := range query.Items {
		isUntagged = isUntagged || len(item.Tags) == 0
	}
	if isUntagged {
		lookupCount += UntaggedLookupCount
	}
	return smallPageBytes + lookupBytes*lookupCount
}

// Account holds the pages of one client stream or request. It is safe for concurrent use.
type Account struct {
	*credit.Client
	budget                *Budget
	smallPages, fullPages *credit.Account
	// pages holds the reservation of each unreleased page by its first event.
	pages sync.Map
}

type reservation struct {
	account *credit.Account
	cost    int64
}

// OpenAccount returns an account, which the caller must close.
func (b *Budget) OpenAccount(client *credit.Client) *Account {
	return &Account{Client: client, budget: b, smallPages: b.smallPages.OpenAccount(client), fullPages: b.fullPages.OpenAccount(client)}
}

// Close releases all pages, including those of reads that finish later.
func (a *Account) Close() {
	a.smallPages.Close()
	a.fullPages.Close()
}

// AcquireFullPage waits for the credit of one full page. Close releases it at the latest.
func (a *Account) AcquireFullPage(ctx context.Context) error {
	return a.fullPages.Acquire(ctx, FullPageBytes, 2*credit.StallTimeout)
}

// ExtendFullPage raises the credit of AcquireFullPage to pageBytes, until Close.
func (a *Account) ExtendFullPage(pageBytes int) {
	a.fullPages.ChargeAllocated(int64(max(pageBytes-FullPageBytes, 0)))
}

// DeliverPages passes each page of request to deliver and then releases it.
// source must read through BindLane of this account.
func (a *Account) DeliverPages(request dcb.ReadRequest, source paging.Source, deliver func(dcb.ReadPage) error) error {
	source.ReleasePage = a.ReleasePage
	for page, err := range a.budget.pageReader.IteratePages(request, source) {
		if err == nil {
			err = a.Send(func() error { return deliver(page) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// DeliverPage passes page to deliver and then releases it.
func (a *Account) DeliverPage(page dcb.ReadPage, deliver func(dcb.ReadPage) error) error {
	defer a.ReleasePage(&page)
	return a.Send(func() error { return deliver(page) })
}

// ReleasePage returns the reservation of a page that has been sent. page may be nil.
func (a *Account) ReleasePage(page *dcb.ReadPage) {
	if page == nil || len(page.Events) == 0 {
		return
	}
	if reserved, exists := a.pages.LoadAndDelete(&page.Events[0]); exists {
		reserved.(reservation).releaseCredit()
	}
}

func (r reservation) releaseCredit() { r.account.Release(r.cost) }

// holdPage keeps as much of reserved as events need, until ReleasePage or Close.
func (a *Account) holdPage(events []dcb.SequencedEvent, reserved reservation) {
	size := int64(memory.EstimatePageBytes(events))
	if size > smallPageBytes {
		// The rest covers the frames that the events refer to, and their encoding.
		size = max(size, reserved.cost)
	}
	if size > reserved.cost {
		// A page has a whole append, whatever its size.
		reserved.account.ChargeAllocated(size - reserved.cost)
	} else {
		reserved.account.Release(reserved.cost - size)
	}
	if size > 0 {
		a.pages.Store(&events[0], reservation{reserved.account, size})
	}
}

// BindLane returns lane.SubmitReads with every page charged to the account.
func (a *Account) BindLane(lane backend.Backend) func([]backend.ReadCall) {
	return func(calls []backend.ReadCall) {
		reserved := make([]backend.ReadCall, 0, len(calls))
		for _, call := range calls {
			small := reservation{a.smallPages, int64(GetSmallPageBytes(call.Request.Query))}
			if (a.budget.fullPages.IsMostlyFree() || exceedsSmallPage(call.Request)) && a.fullPages.TryAcquire(FullPageBytes) {
				reserved = append(reserved, a.buildFullRead(call))
			} else if err := a.smallPages.Charge(small.cost); err != nil {
				call.Done(dcb.ReadPage{}, err)
			} else {
				reserved = append(reserved, a.buildSmallRead(lane, call, small))
			}
		}
		lane.SubmitReads(reserved)
	}
}

// exceedsSmallPage reports whether request is a range that selects more events than a small page holds.
func exceedsSmallPage(request *dcb.ReadRequest) bool {
	return len(request.Query.Items) == 0 && request.Limit == 0 && request.Before > request.After &&
		request.Before-request.After > uint64(GetSmallPageBytes(request.Query)/memory.EventBytes)
}

// buildFullRead takes over the credit of a full page.
func (a *Account) buildFullRead(call backend.ReadCall) backend.ReadCall {
	done := call.Done
	call.Done = func(page dcb.ReadPage, err error) {
		a.holdPage(page.Events, reservation{a.fullPages, FullPageBytes})
		done(page, err)
	}
	return call
}

func (a *Account) buildSmallRead(lane backend.Backend, call backend.ReadCall, reserved reservation) backend.ReadCall {
	small := call
	small.MaxResultBytes, small.Done = int(reserved.cost), func(page dcb.ReadPage, err error) {
		hasFullPage := page.HasMore && a.fullPages.TryAcquire(FullPageBytes)
		if !hasFullPage && (!page.HasMore || len(page.Events) > 0) {
			a.holdPage(page.Events, reserved)
			call.Done(page, err)
			return
		}
		reserved.releaseCredit()
		// A lane's callback must not wait, even for that lane's input queue.
		go a.repeatRead(lane, call, hasFullPage, reserved.cost)
	}
	return small
}

func (a *Account) repeatRead(lane backend.Backend, call backend.ReadCall, hasFullPage bool, previousBytes int64) {
	if !hasFullPage && previousBytes < maxGrownPageBytes {
		a.budget.fullPages.AbortStalledClients()
		if grown := (reservation{a.smallPages, min(pageGrowthFactor*previousBytes, maxGrownPageBytes)}); a.smallPages.TryAcquire(grown.cost) {
			lane.SubmitReads([]backend.ReadCall{a.buildSmallRead(lane, call, grown)})
			return
		}
	}
	if !hasFullPage {
		if err := a.AcquireFullPage(context.Background()); err != nil {
			call.Done(dcb.ReadPage{}, err)
			return
		}
	}
	lane.SubmitReads([]backend.ReadCall{a.buildFullRead(call)})
}
