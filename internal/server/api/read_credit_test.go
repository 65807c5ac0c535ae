package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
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
