package api

import (
	"cmp"
	"context"

	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// maxStatusEventBytes bounds the missed events in a status. It travels as base64
// in a trailer, and most gRPC libraries refuse trailers above 8 KiB.
const maxStatusEventBytes = 4 << 10

// eventStoreService implements tagstorev1.EventStoreServer.
type eventStoreService struct {
	tagstorev1.UnimplementedEventStoreServer
	server *Server
}

func (e *eventStoreService) Append(ctx context.Context, message *tagstorev1.AppendRequest) (*tagstorev1.AppendResponse, error) {
	request, err := message.ToDCB()
	if err != nil {
		return nil, tagstorev1.ToGRPCError(err)
	}
	var account *readbudget.Account
	result, err := e.server.appendEvents(ctx, request, func() *readbudget.Account {
		account = e.server.openStreamAccount(ctx)
		return account
	})
	if account != nil {
		defer account.Close()
		truncateMissedEvents(dcb.ConvertError(err).Missed, request.Condition.After)
	}
	return tagstorev1.FromAppendResult(result), tagstorev1.ToGRPCError(err)
}

// truncateMissedEvents shortens page, which follows the position after and may be nil, to maxStatusEventBytes.
func truncateMissedEvents(page *dcb.ReadPage, after uint64) {
	if page == nil {
		return
	}
	size := 0
	for index, event := range tagstorev1.FromSequencedEvents(page.Events) {
		if size += event.SizeVT(); size > maxStatusEventBytes {
			page.Events, page.Position, page.HasMore = page.Events[:index+1], event.Position, true
			paging.CutLastAppend(page, after)
			return
		}
	}
}

func (e *eventStoreService) Read(message *tagstorev1.ReadRequest, stream tagstorev1.EventStore_ReadServer) error {
	ctx := stream.Context()
	return tagstorev1.ToGRPCError(e.server.readEvents(ctx, e.server.openStreamAccount(ctx), message.ToDCB(), newPageSender(stream)))
}

func (e *eventStoreService) ReadPage(message *tagstorev1.ReadPageRequest, stream tagstorev1.EventStore_ReadPageServer) error {
	offerCompression(stream)
	if expected, actual := cursor.RemoveSignature(message.ClusterId), e.server.config.GetClusterID(); expected != "" && expected != actual {
		return tagstorev1.ToGRPCError(dcb.Errorf(dcb.CodeUnavailable, "clusterId is %.40q, but this node belongs to cluster %q", expected, actual))
	}
	ctx := stream.Context()
	request := cmp.Or(message.Read, new(tagstorev1.ReadRequest)).ToDCB()
	return tagstorev1.ToGRPCError(e.server.readFirstPage(ctx, e.server.openStreamAccount(ctx), request, newPageSender(stream)))
}

func newPageSender(stream grpc.ServerStream) func(dcb.ReadPage) error {
	return func(page dcb.ReadPage) error {
		return sendEvents(stream, page.Events, page.HasMore, nil, &tagstorev1.ReadResponse{
			Position: page.Position, Head: page.Head, HasMore: page.HasMore, PartialEventCount: uint32(page.PartialEventCount),
		})
	}
}

func (e *eventStoreService) Head(ctx context.Context, _ *tagstorev1.HeadRequest) (*tagstorev1.HeadResponse, error) {
	result, err := e.server.countEvents(ctx, &dcb.CountRequest{})
	return &tagstorev1.HeadResponse{Position: result.Position}, tagstorev1.ToGRPCError(err)
}

func (e *eventStoreService) Count(ctx context.Context, message *tagstorev1.CountRequest) (*tagstorev1.CountResponse, error) {
	result, err := e.server.countEvents(ctx, message.ToDCB())
	return tagstorev1.FromCountResult(result), tagstorev1.ToGRPCError(err)
}

func (e *eventStoreService) Subscribe(message *tagstorev1.SubscribeRequest, stream tagstorev1.EventStore_SubscribeServer) error {
	ctx, request := stream.Context(), message.ToDCB()
	start, err := e.server.resolveStart(ctx, &request)
	if err != nil {
		return tagstorev1.ToGRPCError(err)
	}
	return tagstorev1.ToGRPCError(e.server.subscribeToEvents(ctx, e.server.openStreamAccount(ctx), request, start, func(update dcb.Update, onDequeued func()) error {
		return sendEvents(stream, update.Events, false, onDequeued, &tagstorev1.SubscribeResponse{Position: update.Position, Cursor: update.Cursor, CaughtUp: update.CaughtUp})
	}))
}

func (e *eventStoreService) Status(ctx context.Context, _ *tagstorev1.StatusRequest) (*tagstorev1.StatusResponse, error) {
	return tagstorev1.FromStatus(e.server.getVisibleStatus(ctx))
}

func (e *eventStoreService) Pipeline(stream tagstorev1.EventStore_PipelineServer) error {
	offerCompression(stream)
	return e.server.servePipeline(stream)
}
