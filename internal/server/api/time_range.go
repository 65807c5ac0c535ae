package api

import (
	"context"
	"net/http"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Positions are dense and timestamps never decrease, so a binary search over single events finds a time without an index.

// findRange uses account for the events that it probes. It returns none of them, so any token that may read may call it.
func (s *Server) findRange(ctx context.Context, account *readbudget.Account, times *dcb.TimeRange) (positions dcb.PositionRange, err error) {
	if err := s.admitRequest(getCaller(ctx), RightRead, times); err != nil {
		return positions, err
	}
	// The probes would add some sixty spans to the caller's trace.
	ctx = withTraceParent(ctx, []string{""})
	head, err := runCall(ctx, s.pools.reads, callCost, s.selectLane(&s.unaryCallCount).SubmitCounts, &dcb.CountRequest{}, dcb.CodeUnavailable)
	if err != nil {
		return positions, err
	}
	readPage := s.newPageReader(ctx, account)
	positions, err = searchRange(times, head.Position, func(position uint64) (time.Time, error) {
		page, err := readPage(&dcb.ReadRequest{After: position - 1, Before: position + 1, Head: head.Position})
		defer account.ReleasePage(&page)
		if err != nil {
			return time.Time{}, err
		}
		if len(page.Events) == 0 {
			return time.Time{}, dcb.Errorf(dcb.CodeUnavailable, "the read of position %d has returned no event", position)
		}
		return page.Events[0].Timestamp, nil
	})
	positions.ClusterID = s.history.getClusterID()
	return positions, err
}

// searchRange ends at head, even without times.Until: a later event might precede a times.Since that is still ahead.
func searchRange(times *dcb.TimeRange, head uint64, getTimestamp func(position uint64) (time.Time, error)) (positions dcb.PositionRange, err error) {
	// findFirst returns the first position in [low, high) whose timestamp is not before bound, or high.
	findFirst := func(bound time.Time, low, high uint64) uint64 {
		for low < high && err == nil {
			middle := low + (high-low)/2
			var timestamp time.Time
			if timestamp, err = getTimestamp(middle); timestamp.Before(bound) {
				low = middle + 1
			} else {
				high = middle
			}
		}
		return low
	}
	if positions.Before = head + 1; !times.Until.IsZero() {
		positions.Before = findFirst(times.Until, 1, positions.Before)
	}
	if !times.Since.IsZero() {
		positions.After = findFirst(times.Since, 1, positions.Before) - 1
	}
	return positions, err
}

// resolveTimes replaces the times of a request that is otherwise admitted with positions.
func (s *Server) resolveTimes(ctx context.Context, account *readbudget.Account, request *dcb.ReadRequest, times dcb.TimeRange) error {
	if times.IsZero() {
		return nil
	}
	positions, err := s.findRange(ctx, account, &times)
	request.RestrictTo(positions)
	return err
}

func (s *Server) handleRange(writer http.ResponseWriter, request *http.Request) error {
	return newJSONHandler(jsonapi.DecodeTimeRange, func(ctx context.Context, times *dcb.TimeRange) (dcb.PositionRange, error) {
		account := s.openResponseAccount(ctx, writer)
		defer account.Close()
		return s.findRange(ctx, account, times)
	})(writer, request)
}

func (e *eventStoreService) FindRange(ctx context.Context, message *tagstorev1.FindRangeRequest) (*tagstorev1.FindRangeResponse, error) {
	times, err := dcb.ParseTimeRange(message.Since, message.Until)
	if err != nil {
		return nil, tagstorev1.ToGRPCError(err)
	}
	account := e.server.openStreamAccount(ctx)
	defer account.Close()
	positions, err := e.server.findRange(ctx, account, &times)
	return &tagstorev1.FindRangeResponse{After: positions.After, Before: positions.Before, ClusterId: positions.ClusterID}, tagstorev1.ToGRPCError(err)
}
