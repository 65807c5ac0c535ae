package dcb

// ClusterIDHeader is the HTTP header, and in lower case the gRPC metadata key, by
// which a request names the only cluster that may execute it. It names the history of a FenceToken, but not that of a position.
const ClusterIDHeader = "Tagstore-Cluster-Id"

// CallScopeHeader, with any value in an HTTP request, asks for a new AppendRequest.CallScope in the same header of the response.
const CallScopeHeader = "Tagstore-Call-Scope"

// FenceTokenHeader, in an HTTP response, has a recent FenceToken for the calls that begin afterwards.
const FenceTokenHeader = "Tagstore-Fence-Token"

// CheckClusterID returns nil if a caller that expects the cluster expectedID may
// use a node of the cluster actualID. An empty expectedID accepts every node. An
// empty actualID, that of a node that has not joined yet, is a transient error.
func CheckClusterID(expectedID, actualID string) error {
	switch {
	case expectedID == "" || expectedID == actualID:
		return nil
	case actualID == "":
		return Errorf(CodeUnavailable, "the node has not reached a leader since its start; expected cluster %.40q", expectedID)
	}
	return Errorf(CodeClusterChanged, "the node belongs to cluster %q; expected cluster %.40q, whose positions may name other events here", actualID, expectedID)
}
