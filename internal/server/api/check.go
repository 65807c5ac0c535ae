package api

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A check takes a log entry, so it holds the credit of an append.

// getCheckRight returns what request requires: it returns stored data, and with a key it stops appends.
func getCheckRight(request *dcb.CheckRequest) Right {
	return getKeyLookupRight(&dcb.KeyRequest{Fence: request.IdempotencyKey != ""})
}

func estimateCheckCost(request *dcb.CheckRequest) int {
	cost := estimateAppendCost(request.ToAppend())
	if request.IdempotencyKey != "" {
		cost += receiptCost
	}
	return cost
}

func (s *Server) runCheck(ctx context.Context, request *dcb.CheckRequest) (result dcb.CheckResult, err error) {
	defer s.metrics.checks.observeSince(ctx, time.Now(), &err)
	if ctx, err = s.admitUnaryPositions(ctx, getCheckRight(request), request); err != nil {
		return result, err
	}
	lane, cost := s.restrictLane(ctx, s.selectAppendLane(1)), estimateCheckCost(request)
	defer s.unaryAppendsInFlight.Add(-1)
	return runCall(ctx, s.pools.selectAppendPool(cost), cost, lane.SubmitChecks, request, dcb.CodeUnavailable)
}

func (s *Server) runCheckAsJSON(ctx context.Context, request *dcb.CheckRequest) (jsonapi.CheckResult, error) {
	result, err := s.runCheck(ctx, request)
	return jsonapi.FromCheckResult(result), err
}

func (e *eventStoreService) Check(ctx context.Context, message *tagstorev1.CheckRequest) (*tagstorev1.CheckResponse, error) {
	request, err := message.ToDCB()
	if err != nil {
		return nil, tagstorev1.ToGRPCError(err)
	}
	result, err := e.server.runCheck(ctx, request)
	return tagstorev1.FromCheckResult(result), tagstorev1.ToGRPCError(err)
}

func (c *pipelineCall) finishCheck(result dcb.CheckResult, err error) {
	if err == nil {
		c.result.Check = tagstorev1.FromCheckResult(result)
	}
	c.enqueueResult(err)
}
