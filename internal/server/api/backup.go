package api

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// maxPendingBatches bounds the submitted batches that one WriteAppends stream
// queues for an answer. At the bound the stream stops receiving.
const maxPendingBatches = 16

const (
	// batchCopyCount counts the copies of an append that is being written: the message, the rows of the lane, their block and its frames.
	batchCopyCount = 4
	// restoredAppendCost covers its request, its row and its state as a chain member. It is measured (journal/bug-import-exceeds-memory.md).
	restoredAppendCost = 4 * callCost
)

type backupService struct {
	tagstorev1.UnimplementedBackupServer
	server *Server
}

// describeBackupService gives ReadAppends the handler of a stream, which is the same on the wire.
// A unary handler ends before its response is written, and so cannot hold credit for it.
func describeBackupService() *grpc.ServiceDesc {
	service, name := tagstorev1.Backup_ServiceDesc, path.Base(tagstorev1.Backup_ReadAppends_FullMethodName)
	service.Methods = slices.DeleteFunc(slices.Clone(service.Methods), func(method grpc.MethodDesc) bool { return method.MethodName == name })
	service.Streams = append(slices.Clip(service.Streams), grpc.StreamDesc{StreamName: name, Handler: func(server any, stream grpc.ServerStream) error {
		var request tagstorev1.ReadAppendsRequest
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		return tagstorev1.ToGRPCError(server.(*backupService).sendPage(stream, &request))
	}})
	return &service
}

func (b *backupService) sendPage(stream grpc.ServerStream, request *tagstorev1.ReadAppendsRequest) error {
	ctx, selected := stream.Context(), backend.RecordRange{After: request.After, Through: request.Through}
	if err := b.server.admitRequest(getCaller(ctx), RightBackup, selected); err != nil {
		return err
	}
	account := b.server.openStreamAccount(ctx)
	defer account.Close()
	encoded, err := account.EncodeRecordPage(ctx, func(reserveMemory func(frameBytes, decodedBytes int) bool) ([]byte, error) {
		page, err := runCall(ctx, b.server.pools.reads, readbudget.FullPageBytes, func(calls []backend.RecordReadCall) {
			calls[0].ReserveMemory = reserveMemory
			b.server.config.Archive.SubmitRecordReads(calls)
		}, selected, dcb.CodeUnavailable)
		if err != nil {
			return nil, err
		}
		return encodeRecordPage(stream, transfer.ConvertPage(page), request.OmitsIntactAppends)
	})
	if err != nil {
		return err
	}
	return sendOnlyResponse(stream, account.Client, encoded)
}

// encodeRecordPage also announces the decoded size of response in the header of stream.
func encodeRecordPage(stream grpc.ServerStream, response *tagstorev1.ReadAppendsResponse, omitsIntactAppends bool) ([]byte, error) {
	if omitsIntactAppends {
		response.Appends = slices.DeleteFunc(response.Appends, func(stored *tagstorev1.StoredAppend) bool { return !stored.HasErasedEvent() })
	}
	decodedBytes := strconv.FormatInt(transfer.EstimateDecodedBytes(response.Appends), 10)
	if err := stream.SetHeader(metadata.Pairs(transfer.DecodedBytesHeader, decodedBytes)); err != nil {
		return nil, err
	}
	return response.MarshalVT()
}

func (b *backupService) GetRestoreState(ctx context.Context, _ *tagstorev1.GetRestoreStateRequest) (*tagstorev1.RestoreState, error) {
	return b.submitRestoreChange(ctx, RightAdmin, nil)
}

func (b *backupService) GetSourceState(ctx context.Context, _ *tagstorev1.GetRestoreStateRequest) (*tagstorev1.RestoreState, error) {
	state, err := b.submitRestoreChange(ctx, RightBackup, nil)
	if state.GetSourceId() != 0 {
		return nil, tagstorev1.ToGRPCError(backend.NewRestoreInProgressError())
	}
	return state, err
}

func (b *backupService) ChangeRestoreState(ctx context.Context, request *tagstorev1.ChangeRestoreStateRequest) (*tagstorev1.RestoreState, error) {
	if request.Histories == nil {
		return nil, tagstorev1.ToGRPCError(dcb.Errorf(dcb.CodeInvalidArgument, "histories is missing; use the tagstore command of the cluster's release"))
	}
	change := &protocol.RestoreChange{ExpectedVersion: request.ExpectedVersion, SourceID: request.SourceId, Histories: new(request.Histories.ToDCB())}
	if err := change.Histories.Validate(); err != nil {
		return nil, tagstorev1.ToGRPCError(err)
	}
	return b.submitRestoreChange(ctx, RightAdmin, change)
}

// validRequest stands for a request that has no invalid values.
type validRequest struct{}

func (validRequest) Validate() error { return nil }

func (b *backupService) submitRestoreChange(ctx context.Context, right Right, change *protocol.RestoreChange) (*tagstorev1.RestoreState, error) {
	if err := b.server.admitRequest(getCaller(ctx), right, validRequest{}); err != nil {
		return nil, tagstorev1.ToGRPCError(err)
	}
	state, err := backend.Await(ctx, b.server.config.Archive.SubmitRestoreChanges, change, dcb.CodeOutcomeUnknown)
	if err != nil {
		return nil, tagstorev1.ToGRPCError(err)
	}
	return &tagstorev1.RestoreState{
		Version: state.Version, SourceId: state.SourceID, ChangePosition: state.Position, Head: state.Head, ClusterId: b.server.config.GetClusterID(),
		Histories: tagstorev1.FromHistories(state.Histories), ClusterVersion: uint32(b.server.config.GetClusterVersion()),
		Standby: describeStandby(state.Standby, right), PredecessorId: state.PredecessorID, SuccessorId: state.SuccessorID, FormerClusterIds: state.FormerClusterIDs,
		PurgeVersion: state.PurgeVersion,
	}, nil
}

// pendingBatch holds its credit until it has finished and been answered.
type pendingBatch struct {
	*transfer.Batch
	account *credit.Account
}

// releaseBatch waits for the lane, which keeps the appends also after their stream has ended.
func (b *backupService) releaseBatch(batch pendingBatch) {
	_, _ = batch.AwaitOutcome(b.server.lifetime) // The stream has reported it, or has ended.
	batch.account.Close()
}

func (b *backupService) WriteAppends(stream tagstorev1.Backup_WriteAppendsServer) error {
	pending := make(chan pendingBatch, maxPendingBatches)
	var receiveError error
	go func() {
		receiveError = b.receiveBatches(stream, pending)
		close(pending)
	}()
	defer func() {
		go func() {
			for batch := range pending {
				b.releaseBatch(batch)
			}
		}()
	}()
	for {
		select {
		case <-b.server.lifetime.Done():
			return tagstorev1.ToGRPCError(dcb.Errorf(dcb.CodeOutcomeUnknown, "this node is shutting down"))
		case batch, isOpen := <-pending:
			if !isOpen {
				return receiveError
			}
			outcome, err := batch.AwaitOutcome(stream.Context())
			response := &tagstorev1.WriteAppendsResponse{AcknowledgedCount: uint32(outcome.AppendCount), DuplicateEventCount: outcome.DuplicateEventCount}
			sendError := stream.Send(response)
			if b.releaseBatch(batch); sendError != nil {
				return sendError
			}
			if err != nil {
				return tagstorev1.ToGRPCError(err)
			}
		}
	}
}

// receiveBatches submits all appends of stream as one chain. The caller must empty pending.
func (b *backupService) receiveBatches(stream tagstorev1.Backup_WriteAppendsServer, pending chan<- pendingBatch) error {
	ctx, chain := stream.Context(), b.server.config.Writer.OpenChain()
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		account, err := b.admitBatch(ctx, message)
		if err != nil {
			return tagstorev1.ToGRPCError(err)
		}
		batch, err := chain.SubmitBatch(ctx, message.Appends, transfer.BatchOptions{RestoreVersion: message.RestoreVersion, PlanPosition: message.PlanPosition})
		if err != nil {
			account.Close()
			return err
		}
		pending <- pendingBatch{batch, account}
	}
}

// admitBatch waits for the credit of message. It leaves the validation of the appends to transfer.ConvertAppends.
func (b *backupService) admitBatch(ctx context.Context, message *tagstorev1.AppendBatch) (*credit.Account, error) {
	if count := len(message.Appends); count == 0 || count > tagstorev1.MaxBatchAppends {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "appends has %d entries; expected 1 to %d", count, tagstorev1.MaxBatchAppends)
	}
	if err := b.server.admitRequest(getCaller(ctx), RightAdmin, validRequest{}); err != nil {
		return nil, err
	}
	account := b.server.pools.transfers.OpenAccount(newClient(ctx, nil))
	if err := account.Acquire(ctx, estimateBatchCost(message), 0); err != nil {
		account.Close()
		return nil, err
	}
	return account, nil
}

func estimateBatchCost(message *tagstorev1.AppendBatch) int64 {
	cost := batchCopyCount * message.SizeVT()
	for _, stored := range message.Appends {
		cost += restoredAppendCost
		for _, event := range stored.Events {
			cost += memory.EstimateDecodedBytes(0, len(event.Tags), len(event.Metadata)) + nameCost*(1+len(event.Tags))
		}
	}
	return int64(cost)
}

func (b *backupService) FindKeys(stream tagstorev1.Backup_FindKeysServer) error {
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		uses, err := b.findKeyUses(stream.Context(), message)
		if err != nil {
			return tagstorev1.ToGRPCError(err)
		}
		if err := stream.Send(&tagstorev1.FindKeysResponse{Uses: uses}); err != nil {
			return err
		}
	}
}

func (b *backupService) findKeyUses(ctx context.Context, message *tagstorev1.AppendBatch) ([]*tagstorev1.KeyUse, error) {
	account, err := b.admitBatch(ctx, message)
	if err != nil {
		return nil, err
	}
	defer account.Close()
	requests, err := transfer.ConvertAppends(message.Appends, message.RestoreVersion)
	if err != nil {
		return nil, err
	}
	count := len(requests)
	calls, uses, errs := make([]backend.KeyUseCall, count), make([]*tagstorev1.KeyUse, count), make(chan error, count)
	for index := range requests {
		calls[index] = backend.KeyUseCall{Request: &requests[index], Done: func(use backend.KeyUse, err error) {
			uses[index] = &tagstorev1.KeyUse{Position: use.Position, HasSameEvents: use.HasSameEvents, CommandHash: use.CommandHash}
			errs <- err
		}}
	}
	b.server.config.Archive.SubmitKeyUses(calls)
	for range count {
		select {
		case err = <-errs:
		case <-b.server.lifetime.Done():
			err = newShutdownError()
		}
		if err != nil {
			return nil, err
		}
	}
	return uses, nil
}
