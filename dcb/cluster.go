package dcb

// ClusterIDHeader is the HTTP header, and in lower case the gRPC metadata key, by
// which a request names the cluster from which its positions come.
const ClusterIDHeader = "Tagstore-Cluster-Id"

// A client library that sends ClusterIDHeader by itself uses these HTTP headers.
const (
	// CallScopeHeader, with any value in a request, asks for a new AppendRequest.CallScope in the same header of the response.
	CallScopeHeader = "Tagstore-Call-Scope"
	// BarePositionsHeader states that the positions of a request may come from another cluster than it names.
	BarePositionsHeader = "Tagstore-Bare-Positions"
	// SharedPositionHeader, in a response, is the position beyond which a restore or recovery has assigned positions again.
	SharedPositionHeader = "Tagstore-Shared-Position"
	// ProvisionalSharedPositionHeader replaces it during a restore, which may end with a higher position.
	ProvisionalSharedPositionHeader = "Tagstore-Provisional-Shared-Position"
)

// CheckClusterID returns nil if a caller that expects the cluster expectedID may
// use a node of the cluster actualID. An empty expectedID accepts every node. An
// empty actualID, that of a node that has not joined yet, is a transient error.
func CheckClusterID(expectedID, actualID string) error {
	switch {
	case expectedID == "" || expectedID == actualID:
		return nil
	case actualID == "":
		return Errorf(CodeUnavailable, "the node has not joined a cluster yet; expected cluster %.40q", expectedID)
	}
	return Errorf(CodeClusterChanged, "the node belongs to cluster %q; expected cluster %.40q, whose positions may name other events here", actualID, expectedID)
}
