package client

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The ID of the cluster that the client has reached says nothing about a position that the
// application passes, which may have been stored by an earlier process. So the client adds
// an ID only where the application has configured one, or the position is this module's own.

// clusterHistory is what a client knows of its cluster's history: the ID and the latest position.
type clusterHistory struct {
	// configuredClusterID is Config.ClusterID.
	configuredClusterID string
	// clusterID is set once, to the cluster that executes all of the client's calls.
	clusterID atomic.Pointer[string]
	// seenPosition is a committed position from a recent result.
	seenPosition atomic.Uint64
	// latestToken is the latest fence token of an error or a heartbeat, or nil.
	latestToken atomic.Pointer[dcb.FenceToken]
}

// ClusterID returns the ID of the cluster, or "" until a node that has joined one
// has answered. From then on no other cluster executes the client's calls. If
// one takes over the endpoints, calls fail with dcb.CodeClusterChanged.
func (h *clusterHistory) ClusterID() string {
	if clusterID := h.clusterID.Load(); clusterID != nil {
		return *clusterID
	}
	return ""
}

func (h *clusterHistory) pinClusterID(clusterID string) {
	if clusterID != "" {
		h.clusterID.CompareAndSwap(nil, &clusterID)
	}
}

// selectHistory returns the cluster ID for positions whose request has the ID named, which may be empty.
func (h *clusterHistory) selectHistory(ctx context.Context, named string) string {
	if named == "" && (h.configuredClusterID != "" || resend.TrustsPositions(ctx)) {
		return h.ClusterID()
	}
	return named
}

// isOwnHistory reports whether positions whose request has the ID named are known to come from the client's cluster.
func (h *clusterHistory) isOwnHistory(ctx context.Context, named string) bool {
	named = h.selectHistory(ctx, named)
	return named != "" && named == h.ClusterID()
}

func (h *clusterHistory) nameAppendHistories(ctx context.Context, message *tagstorev1.AppendRequest) {
	if condition := message.Condition; condition != nil {
		condition.ClusterId = h.selectHistory(ctx, condition.ClusterId)
	}
	// The limits of a decider's append have positions of the application.
	for _, limit := range message.Limits {
		limit.ClusterId = cmp.Or(limit.ClusterId, h.configuredClusterID)
	}
}

func (h *clusterHistory) convertRead(ctx context.Context, request *dcb.ReadRequest) *tagstorev1.ReadRequest {
	message := tagstorev1.FromReadRequest(request)
	message.ClusterId = h.selectHistory(ctx, message.ClusterId)
	return message
}

// markPage names the history of page, which may be nil.
func (h *clusterHistory) markPage(page *dcb.ReadPage) {
	if page != nil {
		page.ClusterID = h.ClusterID()
	}
}

// recordFenceToken requires Client.mutex. message may be nil.
func (h *clusterHistory) recordFenceToken(message *tagstorev1.FenceToken) {
	if token := message.ToDCB(); h.GetFenceToken().Precedes(token) {
		h.latestToken.Store(new(token))
		h.seenPosition.Store(token.Position)
	}
}

// GetFenceToken returns the latest token that the client knows, for a call that begins now. It passes the fences of the client's refused appends.
func (h *clusterHistory) GetFenceToken() dcb.FenceToken {
	token := dcb.NewFenceToken(h.seenPosition.Load())
	if latestToken := h.latestToken.Load(); latestToken != nil {
		return token.Max(*latestToken)
	}
	return token
}
