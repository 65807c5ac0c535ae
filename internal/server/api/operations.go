package api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

// This file holds the operations that gRPC and HTTP share.

const (
	// maxMissedEvents bounds the events that a conflict error carries.
	maxMissedEvents = 1024
	// Unary appends use a further lane only beyond unaryAppendsPerLane in flight,
	// since those of one lane share their prepare and commit batches.
	unaryAppendsPerLane = 512
)

// admitRequest is prepareRequest, and logs a denial.
func (s *Server) admitRequest(caller *Token, right Right, request interface{ Validate() error }) error {
	err := s.prepareRequest(caller, right, request)
	if err != nil {
		s.audit.logDenial(caller, err)
	}
	return err
}

// prepareRequest returns the reason, if any, why request may not reach a lane. It moves request into the caller's namespace.
func (s *Server) prepareRequest(caller *Token, right Right, request interface{ Validate() error }) error {
	if err := caller.requireRight(right); err != nil {
		return err
	}
	if err := request.Validate(); err != nil {
		return err
	}
	if caller.Scope != nil {
		if err := caller.applyScope(request); err != nil {
			return err
		}
		if err := caller.validateStoredAppend(request); err != nil {
			return err
		}
	}
	if len(s.config.Lanes) == 0 {
		return dcb.Errorf(dcb.CodeUnavailable, "this node does not have the gateway role")
	}
	if s.lifetime.Err() != nil {
		return newShutdownError()
	}
	if caller.digest != 0 && s.config.AdmitTokenBinding != nil {
		return s.config.AdmitTokenBinding(protocol.TokenBinding{Digest: caller.digest, Namespace: caller.GetNamespace()})
	}
	return nil
}

func newShutdownError() error { return dcb.Errorf(dcb.CodeUnavailable, "this node is shutting down") }

// selectLane assigns lanes round-robin by counter. It returns nil on a node
// without lanes, where no request is admitted.
func (s *Server) selectLane(counter *atomic.Uint64) backend.Backend {
	if len(s.config.Lanes) == 0 {
		return nil
	}
	return s.config.Lanes[counter.Add(1)%uint64(len(s.config.Lanes))]
}

// selectAppendLane adds callCount to unaryAppendsInFlight, which the caller must undo. Without lanes it returns nil.
func (s *Server) selectAppendLane(callCount int64) backend.Backend {
	inFlightCount := s.unaryAppendsInFlight.Add(callCount)
	if len(s.config.Lanes) == 0 {
		return nil
	}
	return s.config.Lanes[inFlightCount/unaryAppendsPerLane%int64(len(s.config.Lanes))]
}

// getMissedRead returns the read of the missed events if err is a conflict, and the caller asked for them and may read.
func getMissedRead(caller *Token, request *dcb.AppendRequest, err error) *dcb.ReadRequest {
	condition := request.Condition
	if condition == nil || dcb.GetCode(err) != dcb.CodeConflict || !request.ReturnMissedEvents || caller.requireRight(RightRead) != nil {
		return nil
	}
	return &dcb.ReadRequest{Query: condition.FailIfEventsMatch, After: condition.After, ItemAfter: condition.ItemAfter, Limit: maxMissedEvents}
}

// attachMissedEvents returns a copy of conflict with the page of read, unless that failed.
func attachMissedEvents(conflict error, read *dcb.ReadRequest, page dcb.ReadPage, readError error) error {
	if readError != nil {
		return conflict
	}
	extended := *dcb.ConvertError(conflict)
	if page.PartialEventCount > 0 {
		paging.CutLastAppend(&page, read.After)
	}
	page.HasMore, page.PartialEventCount = page.Position < page.Head, 0 // Also when maxMissedEvents cut the page.
	extended.Missed = &page
	return &extended
}

// appendEvents calls openPageAccount if it reads missed events. The caller closes that account once it no longer holds them.
func (s *Server) appendEvents(ctx context.Context, request *dcb.AppendRequest, openPageAccount func() *readbudget.Account) (result dcb.AppendResult, err error) {
	defer s.metrics.appends.observeSince(ctx, time.Now(), &err)
	caller := getCaller(ctx)
	if ctx, err = s.admitUnaryPositions(ctx, RightAppend, request); err != nil {
		return result, err
	}
	if request.Condition != nil && request.Condition.Chain != nil {
		return result, dcb.Errorf(dcb.CodeInvalidArgument, "condition.chain is valid only on the Pipeline stream")
	}
	lane := s.restrictLane(ctx, s.selectAppendLane(1))
	defer s.unaryAppendsInFlight.Add(-1)
	cost := estimateAppendCost(request)
	result, err = runCall(ctx, s.pools.selectAppendPool(cost), cost, lane.SubmitAppends, request, dcb.CodeOutcomeUnknown)
	if missed := getMissedRead(caller, request, err); missed != nil {
		page, readError := runCall(ctx, s.pools.reads, estimateReadCost(missed), openPageAccount().BindLane(lane), missed, dcb.CodeUnavailable)
		err = attachMissedEvents(err, missed, page, readError)
	}
	return result, err
}

// readEvents closes account when it returns, as subscribeToEvents does.
func (s *Server) readEvents(ctx context.Context, account *readbudget.Account, request *dcb.ReadRequest, deliver func(dcb.ReadPage) error) (err error) {
	defer account.Close()
	defer s.metrics.reads.observeSince(ctx, time.Now(), &err)
	times := request.Times
	request.Times = dcb.TimeRange{}
	if ctx, err = s.admitUnaryPositions(ctx, RightRead, request); err != nil {
		return err
	}
	if err := s.resolveTimes(ctx, account, request, times); err != nil {
		return err
	}
	return account.DeliverPages(*request, paging.Source{ReadPage: s.newPageReader(ctx, account)}, deliver)
}

// readFirstPage is readEvents for one page.
func (s *Server) readFirstPage(ctx context.Context, account *readbudget.Account, request *dcb.ReadRequest, deliver func(dcb.ReadPage) error) (err error) {
	defer account.Close()
	defer s.metrics.reads.observeSince(ctx, time.Now(), &err)
	if ctx, err = s.admitUnaryPositions(ctx, RightRead, request); err != nil {
		return err
	}
	page, err := s.newPageReader(ctx, account)(request)
	if err != nil {
		return err
	}
	return account.DeliverPage(page, deliver)
}

// newPageReader refuses a read for lack of credit only until it has a page. Otherwise no read of many pages would complete under overload.
func (s *Server) newPageReader(ctx context.Context, account *readbudget.Account) paging.ReadPageFunc {
	var hasPage atomic.Bool
	return func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		timeout, submit := creditTimeout, account.BindLane(s.selectLane(&s.unaryCallCount))
		isAhead := account.IsReadAhead(request)
		if isAhead {
			// The holders of all credit may wait for the pages of this read. A negative timeout has already expired.
			timeout = -1
		} else if hasPage.Load() {
			timeout = 0
		}
		page, err := runCallWithCreditTimeout(ctx, s.pools.reads, estimateReadCost(request), timeout, submit, request, dcb.CodeUnavailable)
		if err == nil {
			hasPage.Store(true)
		} else if isAhead && dcb.GetCode(err) == dcb.CodeOverloaded {
			err = paging.ErrNoReadAhead
		}
		return page, err
	}
}

func (s *Server) countEvents(ctx context.Context, request *dcb.CountRequest) (result dcb.CountResult, err error) {
	defer s.metrics.counts.observeSince(ctx, time.Now(), &err)
	if ctx, err = s.admitUnaryPositions(ctx, RightRead, request); err != nil {
		return result, err
	}
	return runCall(ctx, s.pools.reads, callCost+estimateItemsCost(request.Items), s.selectLane(&s.unaryCallCount).SubmitCounts, request, dcb.CodeUnavailable)
}
