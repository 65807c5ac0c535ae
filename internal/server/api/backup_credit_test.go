package api

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// stalledArchive passes on, for each batch, the function that finishes it.
type stalledArchive struct {
	backend.Archive
	submitted chan func()
}

func (a stalledArchive) PrepareRestores(_ context.Context, requests []backend.RestoreRequest, sink backend.ResultSink) (func(), error) {
	return func() {
		a.submitted <- func() { sink.AcceptResults(make([]backend.BatchedResult, len(requests))) }
	}, nil
}

// endlessBatchStream always has another batch.
type endlessBatchStream struct {
	tagstorev1.Backup_WriteAppendsServer
	ctx   context.Context
	batch *tagstorev1.AppendBatch
}

func (s endlessBatchStream) Context() context.Context                    { return s.ctx }
func (s endlessBatchStream) Recv() (*tagstorev1.AppendBatch, error)      { return s.batch, s.ctx.Err() }
func (s endlessBatchStream) Send(*tagstorev1.WriteAppendsResponse) error { return s.ctx.Err() }

func TestImportedBatchesHoldCreditUntilTheyHaveFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, batchBytes = 4, dcb.MaxEventDataBytes / 2
		plan, archive := memory.NewPlan(memory.MinBytes, memory.Roles{}), stalledArchive{submitted: make(chan func(), 1024)}
		config := Config{Lanes: []backend.Backend{emptyPageLane{}}, Writer: transfer.NewWriter(t.Context(), archive, plan)}
		service := &backupService{server: &Server{config: config, pools: newPools(plan, 1), lifetime: t.Context()}}
		stored := &tagstorev1.StoredAppend{IdempotencyKey: "key", Events: []*tagstorev1.Event{{Type: "T", Data: make([]byte, batchBytes/64)}}}
		ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callerKey{}, &Token{Rights: RightAdmin}))
		for range streamCount {
			go func() {
				_ = service.WriteAppends(endlessBatchStream{ctx: ctx, batch: &tagstorev1.AppendBatch{Appends: slices.Repeat([]*tagstorev1.StoredAppend{stored}, 64)}})
			}()
		}
		synctest.Wait()
		require.NotEmpty(t, archive.submitted)
		require.LessOrEqual(t, int64(len(archive.submitted)*batchCopyCount*batchBytes), plan.Transfers.MaxBytes)

		cancel()
		synctest.Wait()
		require.False(t, service.server.pools.transfers.IsMostlyFree(), "the lane still has the batches of the ended streams")
		for len(archive.submitted) > 0 {
			(<-archive.submitted)()
		}
		synctest.Wait()
		require.Zero(t, service.server.pools.transfers.OpenAccount(newClient(ctx, nil)).GetConnectionCredit())
	})
}
