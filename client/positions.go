package client

import (
	"context"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/cursor"
	"github.com/wildgate/tagstore/internal/runtime/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The cluster ID that the client sends by itself says nothing about a position that the application
// has kept from an earlier process. So a call is marked unless its positions are known to come from this
// cluster, and the gateway refuses a marked call where a restore or recovery has made them ambiguous.
// The gateway decides, because a restore can finish between two sends of a call.
// For the same reason the client records positions before it knows of any restore.

// getOrigin returns the mark for a call with request.
func (c *Client) getOrigin(ctx context.Context, request any) tagstorev1.PositionOrigin {
	if c.hasBarePositions(ctx, request) {
		return tagstorev1.PositionOrigin_POSITION_ORIGIN_UNKNOWN
	}
	return tagstorev1.PositionOrigin_POSITION_ORIGIN_THIS_CLUSTER
}

// applyHistory ignores info if it is nil or has no fork.
func (c *Client) applyHistory(info *tagstorev1.GatewayInfo) {
	if info != nil && info.SharedPosition != nil {
		c.received.SetSharedPosition(*info.SharedPosition)
	}
}

func (c *Client) hasBarePositions(ctx context.Context, request any) bool {
	// The positions of a decider's limits are the application's.
	if r, isAppend := request.(*dcb.AppendRequest); isAppend && c.config.ClusterID == "" && resend.TrustsPositions(ctx) {
		hasPosition := slices.ContainsFunc(r.Limits, func(limit dcb.Limit) bool { return limit.After > 0 })
		return hasPosition && !c.received.ContainsAll(&dcb.AppendRequest{Limits: r.Limits})
	}
	return !c.trustsPositions(ctx) && !c.received.ContainsAll(request)
}

func (c *Client) trustsPositions(ctx context.Context) bool {
	return c.config.ClusterID != "" || resend.TrustsPositions(ctx)
}

// recordAnswer returns done, preceded by record if the answer's positions must be remembered.
func recordAnswer[Result any](
	ctx context.Context, c *Client, items []dcb.QueryItem, done func(Result, error), record func(*cursor.Received, []dcb.QueryItem, Result, error),
) func(Result, error) {
	if c.trustsPositions(ctx) {
		return done
	}
	// The caller may reuse its request.
	copies := make([]dcb.QueryItem, len(items))
	for i, item := range items {
		copies[i] = dcb.QueryItem{Types: slices.Clone(item.Types), Tags: slices.Clone(item.Tags)}
	}
	return func(result Result, err error) {
		record(c.received, copies, result, err)
		done(result, err)
	}
}

func recordAppend(received *cursor.Received, items []dcb.QueryItem, result dcb.AppendResult, err error) {
	if err == nil {
		received.RecordPositions(items, result.LastPosition)
	} else if missed := dcb.ConvertError(err).Missed; missed != nil {
		received.RecordPage(items, missed)
	}
}

func recordRead(received *cursor.Received, items []dcb.QueryItem, page dcb.ReadPage, _ error) {
	received.RecordPage(items, &page)
}

func recordCount(received *cursor.Received, items []dcb.QueryItem, result dcb.CountResult, _ error) {
	received.RecordPositions(items, result.Position)
}

func (c *Client) recordPage(query dcb.Query, page *dcb.ReadPage) {
	c.received.RecordPage(query.Items, page)
}

func recordGrant(received *cursor.Received, items []dcb.QueryItem, grant dcb.LockGrant, _ error) {
	received.RecordPositions(items, grant.Position)
}
