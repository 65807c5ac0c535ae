package client

import (
	"cmp"
	"context"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The ID of the cluster that the client has reached says nothing about a position that the
// application passes, which may have been stored by an earlier process. So the client adds
// an ID only where the application has configured one, or the position is this module's own.

// selectHistory returns the cluster ID for positions whose request has the ID named, which may be empty.
func (c *Client) selectHistory(ctx context.Context, named string) string {
	if named == "" && (c.config.ClusterID != "" || resend.TrustsPositions(ctx)) {
		return c.ClusterID()
	}
	return named
}

// isOwnHistory reports whether positions whose request has the ID named are known to come from the client's cluster.
func (c *Client) isOwnHistory(ctx context.Context, named string) bool {
	named = c.selectHistory(ctx, named)
	return named != "" && named == c.ClusterID()
}

func (c *Client) nameAppendHistories(ctx context.Context, message *tagstorev1.AppendRequest) {
	if condition := message.Condition; condition != nil {
		condition.ClusterId = c.selectHistory(ctx, condition.ClusterId)
	}
	// The limits of a decider's append have positions of the application.
	for _, limit := range message.Limits {
		limit.ClusterId = cmp.Or(limit.ClusterId, c.config.ClusterID)
	}
}

func (c *Client) convertRead(ctx context.Context, request *dcb.ReadRequest) *tagstorev1.ReadRequest {
	message := tagstorev1.FromReadRequest(request)
	message.ClusterId = c.selectHistory(ctx, message.ClusterId)
	return message
}

// markPage names the history of page, which may be nil.
func (c *Client) markPage(page *dcb.ReadPage) {
	if page != nil {
		page.ClusterID = c.ClusterID()
	}
}
