// Package readbudget chooses the size of each page that a node reads, and holds its credit until it is sent.
//
// The size of a page is unknown until it has been read. Reserving a full page
// for each read would allow only a few dozen at once, although most return a
// few events. So on a busy node a read first reserves a small page. If that
// overflows, the read is repeated with a full page if it has credit for one; otherwise the
// small page is the result, and its reader continues as after any page. A small
// page that its first append does not fit is repeated with more of the same pool, so a
// read waits for a full page, which slow clients may hold, only if that pool is used up too.
//
// Either reservation is only a start. The lane extends it before it keeps a reply or decodes an event. If that is refused,
// the read releases all that it has, waits for the amount that it has found to need, and is repeated.
//
// # Order of acquisition
//
//  1. The admission of a call: credit of the API's pool of reads, or a read slot of the subscription hub.
//  2. A page, or the reservation of an update.
//  3. The lane, and then the client. Neither waits for 1 or 2, and a stalled client is aborted.
//
// A caller waits only for something later than all that it holds. A sequential read releases its page before it requests the next.
// A read with ranges holds pages throughout, so a range waits for neither 1 nor 2. It fails with paging.ErrNoReadAhead,
// which must not be retried. Only a backup takes its page before its admission, and it is refused if that takes over 200 ms.
package readbudget

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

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
	// typeBytes covers the fingerprints of a type in the lane and in its requests.
	typeBytes = 48
	// maxEncodedBytes bounds what is encoded of one page at a time.
	maxEncodedBytes = 12 << 20
	// A small page without an event grows by pageGrowthFactor, up to maxGrownPageBytes, which fit any event.
	pageGrowthFactor  = 4
	maxGrownPageBytes = 2 << 20
	// waitTimeout outlasts the stalled clients that hold the pages.
	waitTimeout = 2 * credit.StallTimeout
	// UntaggedLookupCount is assumed for a query that reads every partition.
	UntaggedLookupCount = 64
	// FullPageBytes is typical. A page takes up to 10 MiB with tiny events, and about 100 MiB with the most metadata in one append.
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
	typeCount, lookupCount, isUntagged := 0, len(query.Items), len(query.Items) == 0
	for _, item := range query.Items {
		isUntagged, typeCount = isUntagged || len(item.Tags) == 0, typeCount+max(len(item.Types)-1, 0)
	}
	if isUntagged {
		lookupCount += UntaggedLookupCount
	}
	return smallPageBytes + lookupBytes*lookupCount + typeBytes*typeCount
}

// Account holds the pages of one client stream or request. It is safe for concurrent use.
type Account struct {
	*credit.Client
	budget                *Budget
	smallPages, fullPages *credit.Account
	// pages holds the reservation of each unreleased page by its first event.
	pages sync.Map
	// aheadRequests has the running reads that must not wait.
	aheadRequests sync.Map
	hasNoTimeout  atomic.Bool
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

// DisableTimeout makes reads wait for memory until their contexts end.
func (a *Account) DisableTimeout() { a.hasNoTimeout.Store(true) }

// IsReadAhead reports whether request is a running range of DeliverPages, which must not wait for admission or memory.
func (a *Account) IsReadAhead(request *dcb.ReadRequest) bool {
	_, isAhead := a.aheadRequests.Load(request)
	return isAhead
}

// EncodeRecordPage returns the encoding of a page of whole appends, whose credit the account holds until Close.
// encodePage must pass reserveMemory to its backend.Call. It is repeated after backend.ErrNoMemory.
func (a *Account) EncodeRecordPage(ctx context.Context, encodePage func(reserveMemory func(frameBytes, decodedBytes int) bool) ([]byte, error)) ([]byte, error) {
	for cost := int64(FullPageBytes); ; {
		if err := a.fullPages.Acquire(ctx, cost, waitTimeout); err != nil {
			return nil, err
		}
		reserved := &Reservation{pool: a.fullPages, cost: cost, usesWindow: true}
		encoded, err := encodePage(reserved.reservePage)
		if err == nil {
			reserved.fitEncoding(max(int64(len(encoded)), FullPageBytes))
			return encoded, nil
		}
		if reserved.Release(); !errors.Is(err, backend.ErrNoMemory) {
			return nil, err
		}
		cost = max(cost, reserved.getRequestedBytes())
	}
}

// DeliverPages passes each page of request to deliver and then releases it.
// source must read through BindLane of this account.
func (a *Account) DeliverPages(request dcb.ReadRequest, source paging.Source, deliver func(dcb.ReadPage) error) error {
	readRange := source.ReadRange
	if readRange == nil {
		readRange = source.ReadPage
	}
	source.ReleasePage, source.ReadRange = a.ReleasePage, func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		a.aheadRequests.Store(request, nil)
		defer a.aheadRequests.Delete(request)
		return readRange(request)
	}
	for page, err := range a.budget.pageReader.IteratePages(request, source) {
		if err == nil {
			// Otherwise no read of many pages would complete under overload.
			a.DisableTimeout()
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
		reserved.(*Reservation).Release()
	}
}

// BindLane returns lane.SubmitReads with every page charged to the account.
func (a *Account) BindLane(lane backend.Backend) func([]backend.ReadCall) {
	return func(calls []backend.ReadCall) {
		reserved := make([]backend.ReadCall, 0, len(calls))
		for _, call := range calls {
			smallBytes := int64(GetSmallPageBytes(call.Request.Query))
			fullBytes := max(FullPageBytes, smallBytes)
			if (a.budget.fullPages.IsMostlyFree() || exceedsSmallPage(call.Request)) && a.fullPages.TryAcquire(fullBytes) {
				reserved = append(reserved, a.buildRead(lane, call, a.fullPages, fullBytes))
			} else if err := a.smallPages.Charge(smallBytes); err == nil {
				reserved = append(reserved, a.buildRead(lane, call, a.smallPages, smallBytes))
			} else if a.hasNoTimeout.Load() || smallBytes > maxGrownPageBytes {
				go a.awaitFullRead(lane, call, fullBytes)
			} else {
				call.Done(dcb.ReadPage{}, err)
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

// buildRead takes over the credit of cost in pool. A page of smallPages has at most that size.
func (a *Account) buildRead(lane backend.Backend, call backend.ReadCall, pool *credit.Account, cost int64) backend.ReadCall {
	isSmall, reserved, read := pool == a.smallPages, &Reservation{pool: pool, cost: cost, usesWindow: pool == a.fullPages}, call
	if read.ReserveMemory = reserved.reservePage; isSmall {
		read.MaxResultBytes = int(cost)
	}
	read.Done = func(page dcb.ReadPage, err error) {
		neededBytes, lacksMemory := reserved.getRequestedBytes(), errors.Is(err, backend.ErrNoMemory)
		fullBytes := max(FullPageBytes, cost, neededBytes)
		hasFullPage := isSmall && page.HasMore && a.fullPages.TryAcquire(fullBytes)
		if !hasFullPage && !lacksMemory && (!isSmall || !page.HasMore || len(page.Events) > 0) {
			a.holdPage(page.Events, reserved)
			call.Done(page, err)
			return
		}
		reserved.Release()
		// A lane's callback must not wait, even for that lane's input queue.
		go func() {
			switch {
			case hasFullPage:
				lane.SubmitReads([]backend.ReadCall{a.buildRead(lane, call, a.fullPages, fullBytes)})
			case lacksMemory || max(cost, neededBytes) >= maxGrownPageBytes || !a.tryLargerRead(lane, call, min(pageGrowthFactor*cost, maxGrownPageBytes)):
				a.awaitFullRead(lane, call, fullBytes)
			}
		}()
	}
	return read
}

// holdPage keeps as much of reserved as events need, until ReleasePage or Close.
func (a *Account) holdPage(events []dcb.SequencedEvent, reserved *Reservation) {
	if len(events) == 0 {
		reserved.Release()
		return
	}
	reserved.fitPage(events)
	a.pages.Store(&events[0], reserved)
}

func (a *Account) tryLargerRead(lane backend.Backend, call backend.ReadCall, cost int64) bool {
	a.budget.fullPages.AbortStalledClients()
	hasCredit := a.smallPages.TryAcquire(cost)
	if hasCredit {
		lane.SubmitReads([]backend.ReadCall{a.buildRead(lane, call, a.smallPages, cost)})
	}
	return hasCredit
}

func (a *Account) awaitFullRead(lane backend.Backend, call backend.ReadCall, cost int64) {
	timeout := waitTimeout
	if a.hasNoTimeout.Load() {
		timeout = 0
	}
	var err error
	if !a.IsReadAhead(call.Request) {
		err = a.fullPages.Acquire(cmp.Or(call.Context, context.Background()), cost, timeout)
	} else if !a.fullPages.TryAcquire(cost) {
		err = paging.ErrNoReadAhead
	}
	if err != nil {
		call.Done(dcb.ReadPage{}, err)
		return
	}
	lane.SubmitReads([]backend.ReadCall{a.buildRead(lane, call, a.fullPages, cost)})
}

// TryReserve returns the credit for cost bytes that no read has charged, or nil if it would have to wait.
func (a *Account) TryReserve(cost int64) *Reservation {
	pool := a.smallPages
	if cost > maxGrownPageBytes || !pool.TryAcquire(cost) {
		if pool = a.fullPages; !pool.TryAcquire(cost) {
			return nil
		}
	}
	return &Reservation{pool: pool, cost: cost}
}

// AwaitReservation is TryReserve, and waits until ctx ends or for timeout. The caller must hold no page.
func (a *Account) AwaitReservation(ctx context.Context, cost int64, timeout time.Duration) *Reservation {
	a.budget.smallPages.AbortStalledClients()
	if a.fullPages.Acquire(ctx, cost, timeout) != nil {
		return nil
	}
	return &Reservation{pool: a.fullPages, cost: cost}
}
