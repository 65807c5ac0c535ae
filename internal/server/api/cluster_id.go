package api

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A restored, recovered or new cluster assigns the positions of its predecessor again, so each
// position of a request has the ID of its history beside it. dcb.ClusterIDHeader only selects the
// cluster, since client libraries send it by themselves. It does name the history of a fence token,
// which no application stores. A Server keeps its cluster ID until it closes, so one check at the
// start of a call covers a stream too.

// historyGuard admits the positions and cluster IDs of requests.
type historyGuard struct {
	config *Config
	// clusterID is nil until the node has joined a cluster.
	clusterID atomic.Pointer[string]
}

type namedClusterKey struct{}

// checkClusterIDs checks the values of a request's dcb.ClusterIDHeader, and records them for getNamedCluster.
func (g *historyGuard) checkClusterIDs(ctx context.Context, expectedIDs []string) (context.Context, error) {
	for _, expectedID := range expectedIDs {
		expectedID = cursor.RemoveSignature(expectedID)
		if err := dcb.CheckClusterID(expectedID, g.getClusterID()); err != nil {
			return ctx, err
		}
		if expectedID != "" {
			ctx = context.WithValue(ctx, namedClusterKey{}, expectedID)
		}
	}
	return ctx, nil
}

// getNamedCluster returns the ID of this cluster if the request of ctx has named it, and otherwise "".
func getNamedCluster(ctx context.Context) string {
	clusterID, _ := ctx.Value(namedClusterKey{}).(string)
	return clusterID
}

// CheckFenceToken refuses a token in the request of ctx that may come from another history.
func (s *Server) CheckFenceToken(ctx context.Context, token dcb.FenceToken) error {
	bound := cursor.NewFenceTokenBound(token, getNamedCluster(ctx))
	barePosition, err := s.history.checkBounds([]cursor.Bound{bound})
	if _, _, isFinal := s.config.GetHistories(); barePosition > 0 && !isFinal {
		return backend.NewRestoreInProgressError()
	}
	return err
}

// getClusterID caches Config.GetClusterID, which every conditional append needs.
func (g *historyGuard) getClusterID() string {
	if cached := g.clusterID.Load(); cached != nil {
		return *cached
	}
	clusterID := g.config.GetClusterID()
	if clusterID != "" {
		g.clusterID.Store(new(clusterID))
	}
	return clusterID
}

// exchangeClusterID is checkClusterIDs for HTTP. It names the node's cluster in the response, with a fence token of it.
func (g *historyGuard) exchangeClusterID(ctx context.Context, writer http.ResponseWriter, request *http.Request) (context.Context, error) {
	ctx, err := g.checkClusterIDs(ctx, request.Header.Values(dcb.ClusterIDHeader))
	if clusterID := g.getClusterID(); clusterID != "" {
		writer.Header().Set(dcb.ClusterIDHeader, clusterID)
		if token := g.config.GetFenceToken(); err == nil && !token.IsZero() {
			writer.Header().Set(dcb.FenceTokenHeader, token.String())
		}
	}
	if err == nil && request.Header.Get(dcb.CallScopeHeader) != "" {
		writer.Header().Set(dcb.CallScopeHeader, strconv.FormatUint(g.config.IssueCallScope(), 10))
	}
	return ctx, err
}

// checkBounds refuses a position that may name other events in this cluster. A position of an earlier history stays
// valid once it is, because the cluster only appends. A restore may still make barePosition ambiguous, so it is for backend.Call.
func (g *historyGuard) checkBounds(bounds []cursor.Bound) (barePosition uint64, err error) {
	for _, bound := range bounds {
		if bound.IsValidEverywhere() || bound.ClusterID != "" && bound.ClusterID == g.getClusterID() {
			continue
		}
		if bound.ClusterID == "" {
			barePosition = max(barePosition, bound.Position)
		}
		if histories, firmPosition, isFinal := g.config.GetHistories(); isFinal {
			if refusal := bound.Check(histories); refusal != nil {
				return 0, refusal
			}
			if bound.ClusterID != "" && bound.Position > firmPosition {
				return 0, dcb.Errorf(dcb.CodeUnavailable, "%s is position %d of cluster %q, but this standby has reached only position %d", bound.Field, bound.Position, bound.ClusterID, firmPosition)
			}
		} else if bound.ClusterID != "" {
			return 0, dcb.Errorf(dcb.CodeUnavailable, "the node cannot check a position of cluster %.40q before it has joined a cluster and any restore has ended", bound.ClusterID)
		}
	}
	return barePosition, nil
}

// admitPositions is admitRequest for a request with positions. It returns the result of checkBounds.
// tokenClusterID is the history of the request's fence token, or "".
func (s *Server) admitPositions(caller *Token, tokenClusterID string, right Right, request interface{ Validate() error }) (barePosition uint64, err error) {
	if err := s.admitRequest(caller, right, request); err != nil {
		return 0, err
	}
	return s.history.checkPositions(tokenClusterID, request)
}

func (g *historyGuard) checkPositions(tokenClusterID string, request interface{ Validate() error }) (barePosition uint64, err error) {
	var buffer [5]cursor.Bound
	bounds := cursor.AppendBounds(buffer[:0], request)
	if appended, isAppend := request.(*dcb.AppendRequest); isAppend {
		bounds = append(bounds, cursor.NewFenceTokenBound(appended.FenceToken, tokenClusterID))
	}
	return g.checkBounds(bounds)
}

// admitUnaryPositions is admitPositions for the caller of ctx. It returns the context for the calls to a lane.
func (s *Server) admitUnaryPositions(ctx context.Context, right Right, request interface{ Validate() error }) (context.Context, error) {
	barePosition, err := s.admitPositions(getCaller(ctx), getNamedCluster(ctx), right, request)
	return backend.WithBarePosition(ctx, barePosition), err
}

// addClusterID returns info, or a copy if the node has since learned its cluster ID.
func (g *historyGuard) addClusterID(info *tagstorev1.GatewayInfo) *tagstorev1.GatewayInfo {
	if info.ClusterId != "" || g.getClusterID() == "" {
		return info
	}
	updated := proto.CloneOf(info)
	updated.ClusterId = g.getClusterID()
	return updated
}
