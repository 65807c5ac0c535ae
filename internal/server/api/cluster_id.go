package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/cursor"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A restored, recovered or new cluster assigns the positions of its predecessor again, so a
// position alone does not identify an event. Callers therefore send the ID of the
// cluster from which they have their positions. A Server keeps its cluster ID until
// it closes, so one check at the start of a call covers a stream too.

// namesHistoryKey marks the context of a request that names the history of its positions. Its value is the request's cluster ID.
type namesHistoryKey struct{}

func namesHistory(ctx context.Context) bool { return ctx.Value(namesHistoryKey{}) != nil }

// GetNamedClusterID returns the node's cluster ID if the request of ctx names the history of its positions, and otherwise "".
func GetNamedClusterID(ctx context.Context) string {
	named, _ := ctx.Value(namesHistoryKey{}).(string)
	return cursor.RemoveSignature(named)
}

// getReportedClusterID returns the node's cluster ID as the request of ctx has written it. That may
// be with the signature of a cursor, and the clients of the fourth release compare the whole text.
func (s *Server) getReportedClusterID(ctx context.Context) string {
	if named, exists := ctx.Value(namesHistoryKey{}).(string); exists {
		return named
	}
	return s.config.GetClusterID()
}

// checkClusterIDs checks the values of a request's dcb.ClusterIDHeader, and returns the context for namesHistory.
func (s *Server) checkClusterIDs(ctx context.Context, expectedIDs []string) (context.Context, error) {
	for _, expectedID := range expectedIDs {
		if err := dcb.CheckClusterID(cursor.RemoveSignature(expectedID), s.config.GetClusterID()); err != nil {
			return ctx, err
		}
	}
	return markHistory(ctx, cmp.Or(expectedIDs...)), nil
}

// markHistory requires that clusterID is empty or the node's.
func markHistory(ctx context.Context, clusterID string) context.Context {
	if clusterID == "" {
		return ctx
	}
	return context.WithValue(ctx, namesHistoryKey{}, clusterID)
}

// exchangeClusterID is checkClusterIDs for HTTP. It describes the node's history in the response.
func (s *Server) exchangeClusterID(ctx context.Context, writer http.ResponseWriter, request *http.Request) (context.Context, error) {
	marked, err := s.checkClusterIDs(ctx, request.Header.Values(dcb.ClusterIDHeader))
	if clusterID := s.getReportedClusterID(marked); clusterID != "" {
		writer.Header().Set(dcb.ClusterIDHeader, clusterID)
	}
	if shared, isFinal := s.config.GetSharedPosition(); shared != protocol.NoFork {
		name := dcb.SharedPositionHeader
		if !isFinal {
			name = dcb.ProvisionalSharedPositionHeader
		}
		writer.Header().Set(name, strconv.FormatUint(shared, 10))
	}
	if err == nil && request.Header.Get(dcb.CallScopeHeader) != "" {
		writer.Header().Set(dcb.CallScopeHeader, strconv.FormatUint(s.config.IssueCallScope(), 10))
	}
	if request.Header.Get(dcb.BarePositionsHeader) != "" {
		return ctx, err
	}
	return marked, err
}

// getFork reports whether the node knows of an earlier history, and through which position that certainly equals the current one.
func (s *Server) getFork() (sharedPosition uint64, isForked bool) {
	sharedPosition, _ = s.config.GetSharedPosition()
	return sharedPosition, sharedPosition != protocol.NoFork
}

// getFinalSharedPosition returns protocol.NoFork during a restore, whose end only the lanes learn in time.
func (s *Server) getFinalSharedPosition() uint64 {
	if shared, isFinal := s.config.GetSharedPosition(); isFinal {
		return shared
	}
	return protocol.NoFork
}

// admitPositions is admitRequest for a request with positions, whose history the caller may
// have named. The lane repeats the check of barePosition, which is for backend.Call.
func (s *Server) admitPositions(caller *Token, right Right, request interface{ Validate() error }, isHistoryNamed bool) (barePosition uint64, err error) {
	if err := s.admitRequest(caller, right, request); err != nil || isHistoryNamed {
		return 0, err
	}
	barePosition = cursor.GetHighestPosition(request)
	if shared := s.getFinalSharedPosition(); barePosition > shared {
		return 0, cursor.CheckBarePositions(request, shared)
	}
	return barePosition, nil
}

// admitUnaryPositions is admitPositions for the caller of ctx. It returns the context for the calls to a lane.
func (s *Server) admitUnaryPositions(ctx context.Context, right Right, request interface{ Validate() error }) (context.Context, error) {
	barePosition, err := s.admitPositions(getCaller(ctx), right, request, namesHistory(ctx))
	return backend.WithBarePosition(ctx, barePosition), err
}

// updateHistory returns info, or a copy if the node has since learned its cluster ID or another fork.
func (s *Server) updateHistory(ctx context.Context, info *tagstorev1.GatewayInfo) *tagstorev1.GatewayInfo {
	clusterID := info.ClusterId
	if clusterID == "" || namesHistory(ctx) {
		clusterID = s.getReportedClusterID(ctx)
	}
	shared, isForked := s.getFork()
	if clusterID == info.ClusterId && isForked == (info.SharedPosition != nil) && (!isForked || shared == info.GetSharedPosition()) {
		return info
	}
	updated := proto.CloneOf(info)
	if updated.ClusterId, updated.SharedPosition = clusterID, nil; isForked {
		updated.SharedPosition = new(shared)
	}
	return updated
}
