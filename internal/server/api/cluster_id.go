package api

import (
	"net/http"

	"github.com/wildgate/tagstore/dcb"
)

// A restored, recovered or new cluster assigns the positions of its predecessor again, so a
// position alone does not identify an event. Callers therefore send the ID of the
// cluster from which they have their positions. A Server keeps its cluster ID until
// it closes, so one check at the start of a call covers a stream too.

// checkClusterIDs checks the values of a request's dcb.ClusterIDHeader.
func (s *Server) checkClusterIDs(expectedIDs []string) error {
	for _, expectedID := range expectedIDs {
		if err := dcb.CheckClusterID(expectedID, s.config.GetClusterID()); err != nil {
			return err
		}
	}
	return nil
}

// exchangeClusterID checks the cluster ID of request, and reports the node's in the response.
func (s *Server) exchangeClusterID(writer http.ResponseWriter, request *http.Request) error {
	if clusterID := s.config.GetClusterID(); clusterID != "" {
		writer.Header().Set(dcb.ClusterIDHeader, clusterID)
	}
	return s.checkClusterIDs(request.Header.Values(dcb.ClusterIDHeader))
}
