package api

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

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
	// An event through copiedThrough may have been copied after its erasure, without the tombstone that deletes its other copies.
	// orphans has a tombstone for each such event, until the read finds one.
	copiedThrough, orphans := s.findLatestFork(), map[uint64]dcb.Event{}
	for read := (dcb.ReadRequest{Query: dcb.Query{Items: request.Query.Items, IncludesErasures: copiedThrough > result.Position}, After: result.Position}); ; {
		if s.lifetime.Err() != nil {
			return newShutdownError()
		}
		page, err := runCall(ctx, s.pools.reads, estimateReadCost(&read), lane.SubmitReads, new(read), dcb.CodeUnavailable)
		if err != nil {
			return err
		}
		var tombstones []dcb.Event
		for index := range page.Events {
			event := &page.Events[index]
			switch erasure, isTombstone := event.GetErasure(); {
			case isTombstone && read.Query.IncludesErasures:
				delete(orphans, erasure.Position)
			case !event.Erased:
				tombstones = append(tombstones, dcb.NewTombstone(event))
			default:
				if result.AlreadyErasedCount++; event.Position <= copiedThrough {
					orphans[event.Position] = cloneTombstone(event)
				}
			}
		}
		if !page.HasMore {
			for _, position := range slices.Sorted(maps.Keys(orphans)) {
				tombstones, result.AlreadyErasedCount = append(tombstones, orphans[position]), result.AlreadyErasedCount-1
			}
		}
		if result.EventCount += uint64(len(tombstones)); request.Confirm {
			if err := s.appendTombstones(ctx, lane, tombstones); err != nil {
				return err
			}
		}
		if result.Position = page.Position; !page.HasMore {
			return nil
		}
		read = read.ContinueAfter(&page)
	}
}

// findLatestFork returns a position beyond which this cluster has committed every event itself.
func (s *Server) findLatestFork() (position uint64) {
	histories, _, isFinal := s.config.GetHistories()
	if !isFinal {
		return math.MaxUint64
	}
	for _, history := range histories {
		position = max(position, history.ForkPosition)
	}
	return position
}

// cloneTombstone is dcb.NewTombstone without a reference to the page of event.
func cloneTombstone(event *dcb.SequencedEvent) dcb.Event {
	tombstone := dcb.NewTombstone(event)
	tombstone.Tags = slices.Clone(tombstone.Tags)
	for index, tag := range tombstone.Tags {
		tombstone.Tags[index] = strings.Clone(tag)
	}
	return tombstone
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
