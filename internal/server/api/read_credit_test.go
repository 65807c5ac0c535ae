package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

type emptyPageLane struct{ backend.Backend }

func (emptyPageLane) SubmitReads(calls []backend.ReadCall) {
	for _, call := range calls {
		call.Done(dcb.ReadPage{}, nil)
	}
}

func TestOverloadRefusesOnlyTheFirstPageOfARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBytes = 512 << 20
		s := &Server{config: Config{Lanes: []backend.Backend{emptyPageLane{}}}, pools: newPools(memory.NewPlan(memoryBytes, memory.Roles{}), 1)}
		account := readbudget.New(memory.NewPlan(memoryBytes, memory.Roles{})).OpenAccount(newClient(t.Context(), nil))
		defer account.Close()
		readPage := s.newPageReader(t.Context(), account)
		_, err := readPage(new(dcb.ReadRequest))
		require.NoError(t, err)

		others := s.pools.reads.OpenAccount(newClient(t.Context(), nil))
		others.ChargeAllocated(memoryBytes)
		time.AfterFunc(10*creditTimeout, others.Close)
		_, err = s.newPageReader(t.Context(), account)(new(dcb.ReadRequest))
		require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(err))
		_, err = readPage(new(dcb.ReadRequest))
		require.NoError(t, err)
	})
}

// densePageLane has an event at each position, and returns up to 100.
type densePageLane struct{ backend.Backend }

func (densePageLane) SubmitReads(calls []backend.ReadCall) {
	for _, call := range calls {
		request := call.Request
		last := min(request.Head, request.Before-1)
		page := dcb.ReadPage{Head: request.Head, Position: min(request.After+100, last), HasMore: request.After+100 < last}
		for position := request.After + 1; position <= page.Position; position++ {
			page.Events = append(page.Events, dcb.SequencedEvent{Position: position})
		}
		call.Done(page, nil)
	}
}

func TestReadHoldsNoPageWhileItWaitsForCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBytes, head = 256 << 20, 1000
		plan := memory.NewPlan(memoryBytes, memory.Roles{})
		s := &Server{config: Config{Lanes: []backend.Backend{densePageLane{}}}, pools: newPools(plan, 1)}
		budget := readbudget.New(plan)
		account, others := budget.OpenAccount(newClient(t.Context(), nil)), s.pools.reads.OpenAccount(newClient(t.Context(), nil))
		defer account.Close()
		defer others.Close()
		var eventCount int
		finished := make(chan error, 1)
		go func() {
			source := paging.Source{ReadPage: s.newPageReader(t.Context(), account)}
			finished <- account.DeliverPages(dcb.ReadRequest{Head: head}, source, func(page dcb.ReadPage) error {
				if eventCount == 100 {
					// Other reads take all credit while this one delivers its first range.
					others.ChargeAllocated(memoryBytes)
				}
				eventCount += len(page.Events)
				return nil
			})
		}()
		synctest.Wait()
		require.Empty(t, finished)
		for _, share := range []*memory.Share{plan.SmallPages, plan.FullPages} {
			// The limit of a user that holds nothing is the minimum of the share, less what is used.
			require.Equal(t, share.MinBytes, share.GetLimit(0), "the waiting read holds a page")
		}
		others.Close()
		require.NoError(t, <-finished)
		require.Equal(t, head, eventCount)
	})
}
