package readbudget

import (
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/paging"
)

// Account holds the reservations of one client stream or request. It is safe for concurrent use.
type Account struct {
	budget     *Budget
	fullPages  slots
	disconnect func()
	closed     chan struct{}

	// mutex guards the fields below.
	mutex sync.Mutex
	// pages holds the reservation of each unreleased page by its first event. It is nil after Close.
	pages map[*dcb.SequencedEvent]reservation
	// sendTime is the start of the running Send, or zero.
	sendTime time.Time
}

// reservation is either one full page or an amount of Budget.smallBytes.
type reservation struct {
	isFull     bool
	smallBytes int
}

// OpenAccount returns an account, which the caller must close. disconnect makes
// a blocked Send fail. It must not block, and is not called after Close.
func (b *Budget) OpenAccount(disconnect func()) *Account {
	a := &Account{
		budget: b, fullPages: make(slots, maxAccountFullPages), disconnect: disconnect,
		closed: make(chan struct{}), pages: map[*dcb.SequencedEvent]reservation{},
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.accounts[a] = struct{}{}
	return a
}

// Close releases all pages, including those of reads that finish later.
func (a *Account) Close() {
	a.budget.mutex.Lock()
	delete(a.budget.accounts, a)
	a.budget.mutex.Unlock()
	close(a.closed)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, reserved := range a.pages {
		a.releaseReservation(reserved)
	}
	a.pages = nil
}

// Send runs send, which writes to the client, and measures whether it stalls.
// Calls must not overlap.
func (a *Account) Send(send func() error) error {
	a.setSendTime(time.Now())
	defer a.setSendTime(time.Time{})
	return send()
}

func (a *Account) setSendTime(sendTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sendTime = sendTime
}

func (a *Account) disconnectIfStalled() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.pages) > 0 && !a.sendTime.IsZero() && time.Since(a.sendTime) >= stallTimeout {
		a.sendTime = time.Time{}
		a.disconnect()
	}
}

// DeliverPages passes each page of request to deliver and then releases it.
// source must read through BindLane of this account.
func (a *Account) DeliverPages(request dcb.ReadRequest, source paging.Source, deliver func(dcb.ReadPage) error) error {
	source.DiscardPage = a.ReleasePage
	for page, err := range a.budget.pageReader.IteratePages(request, source) {
		if err == nil {
			err = a.DeliverPage(page, deliver)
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
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.releaseReservation(a.pages[&page.Events[0]])
	delete(a.pages, &page.Events[0])
}

// holdPage keeps as much of reserved as events need, until ReleasePage or Close.
func (a *Account) holdPage(events []dcb.SequencedEvent, reserved reservation) {
	if len(events) == 0 {
		a.releaseReservation(reserved)
		return
	}
	if size := paging.EstimateMemory(events); !reserved.isFull || size <= smallPageBytes {
		a.budget.smallBytes.Add(int64(size))
		a.releaseReservation(reserved)
		reserved = reservation{smallBytes: size}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pages == nil {
		a.releaseReservation(reserved)
	} else {
		a.pages[&events[0]] = reserved
	}
}

func (a *Account) releaseReservation(reserved reservation) {
	if reserved.isFull {
		a.budget.fullPages.releaseSlot()
		a.fullPages.releaseSlot()
	} else {
		a.budget.smallBytes.Add(-int64(reserved.smallBytes))
	}
}

// reserveFullPage takes, with acquire, a slot of the account and one of the budget.
func (a *Account) reserveFullPage(acquire func(slots) bool) bool {
	if !acquire(a.fullPages) {
		return false
	}
	if !acquire(a.budget.fullPages) {
		a.fullPages.releaseSlot()
		return false
	}
	return true
}

// waitForFullPage fails after fullPageTimeout or Close.
func (a *Account) waitForFullPage() bool {
	a.budget.disconnectStalledClients()
	// By then, every client that is stalled now has reached stallTimeout.
	defer time.AfterFunc(stallTimeout+stallTimeout/4, a.budget.disconnectStalledClients).Stop()
	timeout := time.After(fullPageTimeout)
	return a.reserveFullPage(func(s slots) bool {
		select {
		case s <- struct{}{}:
			return true
		case <-timeout:
		case <-a.closed:
		}
		return false
	})
}
