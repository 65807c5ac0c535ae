package api

import (
	"context"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	"github.com/wildgate/tagstore/internal/server/subscription"
)

// resolveStart admits request and returns where it starts.
func (s *Server) resolveStart(ctx context.Context, request *dcb.SubscribeRequest) (*cursor.Resumption, error) {
	if err := s.admitRequest(getCaller(ctx), RightRead, request); err != nil {
		return nil, err
	}
	if request.Cursor == "" {
		return s.resolvePosition(request.After, request.Group)
	}
	if position, isBare := cursor.ParsePosition(request.Cursor); isBare {
		return s.resolvePosition(position, request.Group)
	}
	parsed, err := cursor.Parse(request.Cursor)
	if err != nil {
		return nil, err
	}
	if s.history.getClusterID() != "" && slices.ContainsFunc(parsed.Bounds, func(bound cursor.Bound) bool { return bound.ClusterID == "" }) {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "the cursor %.60q has an empty cluster ID", request.Cursor)
	}
	if _, err := s.history.checkBounds(parsed.Bounds); err != nil {
		return nil, err
	}
	return cursor.Resume(parsed.Marks, request.Group)
}

// resolvePosition refuses a bare position that may come from another group or history.
func (s *Server) resolvePosition(position uint64, group *dcb.Group) (*cursor.Resumption, error) {
	if position > 0 && group.GetMemberCount() > 1 {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "after is the bare position %d, which does not tell for which group it is valid; pass the member's cursor, "+
			"or %[1]d@CLUSTER_ID if all of this member's events through it were handled", position)
	}
	if _, err := s.history.checkBounds([]cursor.Bound{{Field: "after", Position: position}}); err != nil {
		return nil, err
	}
	start, err := cursor.Resume([]cursor.Mark{{Position: position}}, group)
	if err == nil {
		start.IsBare = true
	}
	return start, err
}

// subscribeToEvents serves a request that resolveStart has accepted.
func (s *Server) subscribeToEvents(
	ctx context.Context, account *readbudget.Account, request dcb.SubscribeRequest, start *cursor.Resumption, send deliverFunc,
) error {
	defer account.Close()
	indexCredit := s.pools.streams.OpenAccount(newClient(ctx, nil))
	defer indexCredit.Close()
	// The margin is for the token's writers. The index of the largest query exceeds the capacity of a small node, which then admits only one.
	if err := indexCredit.ChargeWithMargin(int64(subscription.EstimateIndexBytes(&request))); err != nil {
		return err
	}
	s.metrics.subscriptions.Inc()
	defer s.metrics.subscriptions.Dec()
	socket := getSocket(ctx)
	if limited := getConnection(ctx); limited != nil {
		socket = limited.Conn
	}
	deliver, stopTracking := s.subscriberLags.trackDeliveries(GetCallerName(ctx), socket, send)
	defer stopTracking()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	unchanged := dcb.Update{Position: start.Start, Cursor: start.FormatGivenCursor(s.config.GetClusterID())}
	if request.After, request.Cursor = start.Start, ""; start.IsBare {
		ctx = backend.WithBarePosition(ctx, start.Start)
	}
	err := s.checkChangedQuery(ctx, account, start.ApplyQuery(request.Query), func() error { return deliver(unchanged) })
	if err == nil {
		needsOrigin := request.FromNow
		err = s.hub.Subscribe(ctx, account, request, func(update dcb.Update) error {
			if needsOrigin {
				start.Origin, needsOrigin = update.Position, false
			}
			return deliver(start.CompleteUpdate(update, s.config.GetClusterID()))
		})
	}
	if s.lifetime.Err() != nil {
		return newShutdownError()
	}
	return err
}
