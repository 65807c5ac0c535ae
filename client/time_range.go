package client

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// FindRange returns the bounds of the events that have committed in times, for a count, a subscription or single pages.
func (c *Client) FindRange(ctx context.Context, times dcb.TimeRange) (positions dcb.PositionRange, err error) {
	if err := times.Validate(); err != nil {
		return positions, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.RetryTimeout)
	defer cancel()
	request := &tagstorev1.FindRangeRequest{Since: formatTimeBound(times.Since), Until: formatTimeBound(times.Until)}
	err = c.retryOnGateway(ctx, func(ctx context.Context, gateway *session) error {
		response, err := gateway.newStoreClient().FindRange(ctx, request)
		positions = dcb.PositionRange{After: response.GetAfter(), Before: response.GetBefore(), ClusterID: response.GetClusterId()}
		return err
	})
	return positions, err
}

func formatTimeBound(bound time.Time) string {
	// RFC 3339 has only the years 0 to 9999. These two instants lie outside them in UTC, and so beyond every timestamp.
	const earliestBound, latestBound = "0000-01-01T00:00:00+01:00", "9999-12-31T23:59:59-01:00"
	switch year := bound.UTC().Year(); {
	case bound.IsZero():
		return ""
	case year < 0:
		return earliestBound
	case year > 9999:
		return latestBound
	}
	return bound.UTC().Format(time.RFC3339Nano)
}

// resolveTimes replaces request.Times with positions of the client's cluster.
func (c *Client) resolveTimes(ctx context.Context, request *dcb.ReadRequest) error {
	if request.Times.IsZero() {
		return nil
	}
	times := request.Times
	request.Times = dcb.TimeRange{}
	// The caller's positions may be of another history, so the gateway checks them before they are mixed with these.
	if request.After != 0 || request.Before != 0 || request.Head != 0 || len(request.ItemAfter) > 0 {
		first := *request
		first.Limit = 1
		if _, err := awaitCall(ctx, c, &first, c.startRead); err != nil {
			return err
		}
	}
	positions, err := c.FindRange(ctx, times)
	request.RestrictTo(positions)
	request.ClusterID = positions.ClusterID
	return err
}
