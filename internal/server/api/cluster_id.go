package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/cursor"
)

// A restored, recovered or new cluster assigns the positions of its predecessor again, so a
// position alone does not identify an event. Callers therefore send the ID of the
// cluster from which they have their positions. A Server keeps its cluster ID until
// it closes, so one check at the start of a call covers a stream too.

// namesHistoryKey marks the context of a request that names the history of its positions.
type namesHistoryKey struct{}

func namesHistory(ctx context.Context) bool { return ctx.Value(namesHistoryKey{}) != nil }

// checkClusterIDs checks the values of a request's dcb.ClusterIDHeader, and returns the context for namesHistory.
func (s *Server) checkClusterIDs(ctx context.Context, expectedIDs []string) (context.Context, error) {
	for _, expectedID := range expectedIDs {
		if err := dcb.CheckClusterID(expectedID, s.config.GetClusterID()); err != nil {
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
	return context.WithValue(ctx, namesHistoryKey{}, true)
}

// exchangeClusterID is checkClusterIDs for HTTP. It describes the node's history in the response.
func (s *Server) exchangeClusterID(ctx context.Context, writer http.ResponseWriter, request *http.Request) (context.Context, error) {
	if clusterID := s.config.GetClusterID(); clusterID != "" {
		writer.Header().Set(dcb.ClusterIDHeader, clusterID)
	}
	if shared, isForked := s.getFork(); isForked {
		writer.Header().Set(dcb.SharedPositionHeader, strconv.FormatUint(shared, 10))
	}
	marked, err := s.checkClusterIDs(ctx, request.Header.Values(dcb.ClusterIDHeader))
	if request.Header.Get(dcb.BarePositionsHeader) != "" {
		return ctx, err
	}
	return marked, err
}

// getFork reports whether the node knows of an earlier history, and through which position that equals the current one.
func (s *Server) getFork() (sharedPosition uint64, isForked bool) {
	sharedPosition, err := s.config.GetSharedPosition()
	return sharedPosition, err == nil && sharedPosition != math.MaxUint64
}

// admitPositions is admitRequest for a request with positions, whose history the caller may have named.
func (s *Server) admitPositions(caller *Token, right Right, request interface{ Validate() error }, isHistoryNamed bool) error {
	if err := s.admitRequest(caller, right, request); err != nil || isHistoryNamed {
		return err
	}
	// Until the node knows its history, shared is 0.
	shared, err := s.config.GetSharedPosition()
	if shared == math.MaxUint64 {
		return nil
	}
	if refusal := cursor.CheckBarePositions(request, shared); refusal != nil {
		return cmp.Or(err, refusal)
	}
	return nil
}
