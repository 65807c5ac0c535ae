package api

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// getKeyLookupRight returns what request requires: it returns stored data, and a fence stops appends.
func getKeyLookupRight(request *dcb.KeyRequest) Right {
	if request.Fence {
		return RightRead | RightAppend
	}
	return RightRead
}

func (s *Server) lookupKey(ctx context.Context, request *dcb.KeyRequest) (status dcb.KeyStatus, err error) {
	defer s.metrics.keyLookups.observeSince(ctx, time.Now(), &err)
	if err := s.admitRequest(getCaller(ctx), getKeyLookupRight(request), request); err != nil {
		return status, err
	}
	return runCall(ctx, s.pools.reads, receiptCost, s.restrictLane(ctx, s.selectLane(&s.unaryCallCount)).SubmitKeyLookups, request, dcb.CodeUnavailable)
}

func (s *Server) lookupKeyAsJSON(ctx context.Context, request *dcb.KeyRequest) (jsonapi.KeyStatus, error) {
	status, err := s.lookupKey(ctx, request)
	return jsonapi.FromKeyStatus(status), err
}

func (e *eventStoreService) LookupKey(ctx context.Context, message *tagstorev1.LookupKeyRequest) (*tagstorev1.LookupKeyResponse, error) {
	status, err := e.server.lookupKey(ctx, message.ToDCB())
	return tagstorev1.FromKeyStatus(status), tagstorev1.ToGRPCError(err)
}

func (c *pipelineCall) finishKeyLookup(status dcb.KeyStatus, err error) {
	if err == nil {
		c.result.LookupKey = tagstorev1.FromKeyStatus(status)
	}
	c.enqueueResult(err)
}
