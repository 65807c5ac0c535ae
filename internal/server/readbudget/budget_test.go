package readbudget

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

const (
	fullPageBytes = 2 << 20
	maxPoolBytes  = paging.MaxPagesAhead * FullPageBytes
	maxFullPages  = maxPoolBytes / FullPageBytes
)

func newBudget(settingBytes int64) *Budget { return New(memory.NewPlan(settingBytes, memory.Roles{})) }

func newClient(abort func()) *credit.Client {
	return &credit.Client{Connection: new(int), Abort: abort}
}

var tagRead = &dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"a"}}}}}

// endlessLane fills every page with events that have data. Without data it never answers.
type endlessLane struct {
	backend.Backend
	data []byte
}

func (l endlessLane) SubmitReads(calls []backend.ReadCall) {
	for _, call := range calls {
		if l.data != nil {
			count := cmp.Or(call.MaxResultBytes, fullPageBytes) / len(l.data)
			call.Done(dcb.ReadPage{Events: slices.Repeat([]dcb.SequencedEvent{{Event: dcb.Event{Data: l.data}}}, count), HasMore: true}, nil)
		}
	}
}

// results counts finished reads.
type results struct {
	mutex                                 sync.Mutex
	pageCount, pageBytes, overloadedCount int
}

// submitReads starts count reads whose pages are never released.
func (r *results) submitReads(account *Account, lane endlessLane, count int) {
	account.BindLane(lane)(slices.Repeat([]backend.ReadCall{{Request: tagRead, Done: func(page dcb.ReadPage, err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.pageCount += min(1, len(page.Events))
		r.pageBytes += memory.EstimatePageBytes(page.Events)
		if dcb.GetCode(err) == dcb.CodeOverloaded {
			r.overloadedCount++
		}
	}}}, count))
	synctest.Wait()
}

// openStalledAccount returns an account whose client accepts nothing until it is disconnected.
func openStalledAccount(t *testing.T, budget *Budget) *Account {
	ctx, disconnect := context.WithCancel(t.Context())
	account := budget.OpenAccount(newClient(disconnect))
	go func() {
		defer account.Close()
		_ = account.Send(func() error { <-ctx.Done(); return nil })
	}()
	return account
}

func TestUnsentPagesAreBoundedAndReleasedByClose(t *testing.T) {
	for _, dataBytes := range []int{1 << 10, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			budget, finished := newBudget(2<<30), new(results)
			var accounts []*Account
			for range 20 {
				accounts = append(accounts, budget.OpenAccount(newClient(nil)))
				finished.submitReads(accounts[len(accounts)-1], endlessLane{data: make([]byte, dataBytes)}, 1000)
			}
			require.GreaterOrEqual(t, finished.pageCount, maxFullPages)
			require.Less(t, finished.pageBytes, 300<<20)
			for _, account := range accounts {
				account.Close()
			}
			synctest.Wait()
			time.Sleep(time.Second)
			account := budget.OpenAccount(newClient(nil))
			require.EqualValues(t, maxPoolBytes*2/3, account.smallPages.GetAllowance())
			require.EqualValues(t, maxPoolBytes, account.fullPages.GetAllowance())
		})
	}
}

func TestThousandsOfSmallReadsStayInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account, finished := newBudget(2<<30).OpenAccount(newClient(nil)), new(results)
		finished.submitReads(account, endlessLane{}, 12_500)
		require.Zero(t, finished.overloadedCount)
		finished.submitReads(account, endlessLane{}, 1000)
		require.NotZero(t, finished.overloadedCount)
	})
}

func TestStalledClientsAreDisconnectedOnlyIfTheyBlockARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalledCount = 2 * maxFullPages
		budget, smallEvents := newBudget(2<<30), endlessLane{data: make([]byte, 1<<10)}
		var stalled []*Account
		for range stalledCount {
			stalled = append(stalled, openStalledAccount(t, budget))
			new(results).submitReads(stalled[len(stalled)-1], smallEvents, 1)
		}
		account, finished := budget.OpenAccount(newClient(nil)), new(results)
		finished.submitReads(account, smallEvents, 1)
		require.Equal(t, 1, finished.pageCount)
		time.Sleep(time.Hour)
		var holders []*Account
		for _, candidate := range stalled {
			require.False(t, candidate.IsAborted())
			if candidate.fullPages.GetConnectionCredit() > 0 {
				holders = append(holders, candidate)
			}
		}
		require.NotEmpty(t, holders)

		finished.submitReads(account, endlessLane{data: make([]byte, 1<<20)}, 1)
		require.Equal(t, 2, finished.pageCount)
		for _, holder := range holders {
			require.True(t, holder.IsAborted())
		}
	})
}

func TestLongRangeStartsWithAFullPageOnABusyNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newBudget(2 << 30)
		for range maxFullPages {
			new(results).submitReads(budget.OpenAccount(newClient(nil)), endlessLane{}, 1)
		}
		account := budget.OpenAccount(newClient(nil))
		account.BindLane(endlessLane{})([]backend.ReadCall{
			{Request: &dcb.ReadRequest{After: 5000, Before: 5010}},
			{Request: &dcb.ReadRequest{After: 5000, Before: 9000}},
		})
		require.EqualValues(t, FullPageBytes, account.fullPages.GetConnectionCredit())
	})
}

func TestLargeEventDoesNotWaitForPagesOfSlowClients(t *testing.T) {
	for _, dataBytes := range []int{16 << 10, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			budget, lane := newBudget(512<<20), endlessLane{data: make([]byte, 1<<10)}
			for range 30 {
				new(results).submitReads(budget.OpenAccount(newClient(nil)), lane, 1)
			}
			account, finished := budget.OpenAccount(newClient(nil)), new(results)
			defer time.Sleep(time.Minute) // A waiting read ends.
			finished.submitReads(account, endlessLane{data: make([]byte, dataBytes)}, 1)
			require.Equal(t, 1, finished.pageCount)
		})
	}
}

func TestReadAheadOfTinyEventsFitsTheMemory(t *testing.T) {
	const builtPageBytes = 10 << 20
	require.Equal(t, paging.MaxPagesAhead-1, newBudget(2<<30).pageReader.MaxPageCount)
	for _, memoryBytes := range []int64{256 << 20, 512 << 20} {
		require.Less(t, int64(1+newBudget(memoryBytes).pageReader.MaxPageCount)*builtPageBytes, memoryBytes/6)
	}
}
