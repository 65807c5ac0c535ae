package cursor

import (
	"math"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// Bound is the highest of some positions that come from one history.
type Bound struct {
	// Field names the positions in an error.
	Field    string
	Position uint64
	// ClusterID is empty for a bare position.
	ClusterID string
}

// AppendBounds appends the bounds of request, which points to a request of package dcb.
func AppendBounds(bounds []Bound, request any) []Bound {
	switch r := request.(type) {
	case *dcb.AppendRequest:
		for index := range r.Limits {
			bounds = append(bounds, Bound{"the after of a limit", r.Limits[index].After, r.Limits[index].ClusterID})
		}
		if c := r.Condition; c != nil {
			bounds = append(bounds, Bound{"the after of the condition", findHighest(c.ItemAfter, c.After), c.ClusterID})
		}
	case *dcb.CheckRequest:
		bounds = AppendBounds(bounds, &dcb.AppendRequest{Condition: r.Condition, Limits: r.Limits})
	case *dcb.ReadRequest:
		bounds = append(bounds, Bound{"a bound of the read", findHighest(r.ItemAfter, max(r.After, r.Head, max(r.Before, 1)-1)), r.ClusterID})
	case *dcb.CountRequest:
		bounds = append(bounds, Bound{"a bound of the count", max(r.After, max(r.Before, 1)-1), r.ClusterID})
	case *dcb.LockRequest:
		bounds = append(bounds, Bound{"after", r.After, r.ClusterID})
	}
	return bounds
}

const (
	fenceTokenField = "the fence token"
	// logIndexPosition stands for a log index of the sequencer, which no other history shares.
	logIndexPosition = math.MaxUint64
)

// NewFenceTokenBound returns the bound of a token that comes from the cluster clusterID, which may be empty.
func NewFenceTokenBound(token dcb.FenceToken, clusterID string) Bound {
	if token.LogIndex > 1 {
		return Bound{fenceTokenField, logIndexPosition, clusterID}
	}
	return Bound{fenceTokenField, token.Position, clusterID}
}

func findHighest(positions []uint64, highest uint64) uint64 {
	if len(positions) > 0 {
		return max(highest, slices.Max(positions))
	}
	return highest
}

// IsValidEverywhere reports whether b is the bare position 0, which every history has.
func (b Bound) IsValidEverywhere() bool { return b.ClusterID == "" && b.Position == 0 }

// Check returns nil if b names the same events in a cluster with the given earlier histories. b.ClusterID must not be that cluster's own.
func (b Bound) Check(histories dcb.Histories) *dcb.Error {
	if b.ClusterID == "" {
		if b.Position == 0 || len(histories) == 0 || b.Position != logIndexPosition && histories.AcceptsBarePositions() {
			return nil
		}
		if b.Field == fenceTokenField || b.Position == logIndexPosition {
			return dcb.Errorf(dcb.CodeInvalidArgument, "fenceToken is ambiguous, because this cluster was restored or recovered; "+
				"send the ID of the token's cluster in the header %s, or upgrade the client library", dcb.ClusterIDHeader)
		}
		return dcb.Errorf(dcb.CodeInvalidArgument, "%s is the bare position %d, which is ambiguous, because this cluster was restored or recovered; "+
			"send the cluster ID that came with the position in the field clusterId beside it (Go: ClusterID; subscriptions and --after: %[2]d@CLUSTER_ID). "+
			"The header %s is not sufficient, and a client library without that field must be upgraded", b.Field, b.Position, dcb.ClusterIDHeader)
	}
	switch history, exists := histories.Find(b.ClusterID); {
	case !exists:
		return dcb.Errorf(dcb.CodeClusterChanged, "%s is position %d of cluster %.40q, which is not among the histories of this cluster", b.Field, b.Position, b.ClusterID)
	case b.Position > history.ForkPosition:
		return dcb.Errorf(dcb.CodeClusterChanged, "%s is position %d of cluster %q, but this cluster has that history's events only through position %d",
			b.Field, b.Position, b.ClusterID, history.ForkPosition)
	}
	return nil
}
