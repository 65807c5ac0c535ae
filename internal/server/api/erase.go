package api

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An erasure reads the matching events, and appends a tombstone for each. The commit of a
// tombstone is what erases its event, so a repeated call continues where a failed one has stopped.

const (
	// maxTombstoneCount and maxTombstoneBytes end an append, which every storage node logs.
	maxTombstoneCount = 1024
	maxTombstoneBytes = 1 << 20
	// maxErasePassCount ends an erasure whose matching events keep arriving.
	maxErasePassCount = 8
)

func (s *Server) eraseEvents(ctx context.Context, request *dcb.EraseRequest) (result dcb.EraseResult, err error) {
	if err := s.admitRequest(getCaller(ctx), RightAdmin, request); err != nil {
		return result, err
	}
	if request.Confirm {
		defer func() { s.LogAdminAction(ctx, "erase", request.Query.Items, err) }()
	}
	// Each further pass covers the events that have committed during the previous one.
	for range maxErasePassCount {
		earlierCount := result.EventCount
		if err := s.runErasePass(ctx, request, &result); err != nil {
			return dcb.EraseResult{}, err
		}
		if !request.Confirm || result.EventCount == earlierCount {
			break
		}
	}
	// Without a tombstone, nothing else would remove the refused or repeated appends that match the query.
	if request.Confirm && result.EventCount == 0 {
		if _, err := backend.Await(ctx, s.config.Archive.SubmitPurges, struct{}{}, dcb.CodeUnavailable); err != nil {
			return dcb.EraseResult{}, err
		}
	}
	return result, nil
}

// runErasePass advances result to a fresh head.
func (s *Server) runErasePass(ctx context.Context, request *dcb.EraseRequest, result *dcb.EraseResult) error {
	lane := s.selectLane(&s.unaryCallCount)
	for read := (dcb.ReadRequest{Query: dcb.Query{Items: request.Query.Items}, After: result.Position}); ; {
		if s.lifetime.Err() != nil {
			return newShutdownError()
		}
		page, err := runCall(ctx, s.pools.reads, estimateReadCost(&read), lane.SubmitReads, new(read), dcb.CodeUnavailable)
		if err != nil {
			return err
		}
		var tombstones []dcb.Event
		for index := range page.Events {
			if event := &page.Events[index]; event.Erased {
				result.AlreadyErasedCount++
			} else if result.EventCount++; request.Confirm {
				tombstones = append(tombstones, dcb.NewTombstone(event))
			}
		}
		if err := s.appendTombstones(ctx, lane, tombstones); err != nil {
			return err
		}
		if result.Position = page.Position; !page.HasMore {
			return nil
		}
		read = read.ContinueAfter(&page)
	}
}

func (s *Server) appendTombstones(ctx context.Context, lane backend.Backend, tombstones []dcb.Event) error {
	for len(tombstones) > 0 {
		count := 0
		for byteCount := 0; count < min(len(tombstones), maxTombstoneCount) && byteCount < maxTombstoneBytes; count++ {
			byteCount += tombstones[count].GetSize()
		}
		request := &dcb.AppendRequest{Events: tombstones[:count]}
		cost := estimateAppendCost(request)
		if _, err := runCall(ctx, s.pools.selectAppendPool(cost), cost, lane.SubmitAppends, request, dcb.CodeOutcomeUnknown); err != nil {
			return err
		}
		tombstones = tombstones[count:]
	}
	return nil
}

func (e *eventStoreService) Erase(ctx context.Context, message *tagstorev1.EraseRequest) (*tagstorev1.EraseResponse, error) {
	result, err := e.server.eraseEvents(ctx, message.ToDCB())
	return tagstorev1.FromEraseResult(result), tagstorev1.ToGRPCError(err)
}
