package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestFalseHealthReportsAreDetected(t *testing.T) {
	status := dcb.Status{
		Node: "a", Leader: "a", Health: dcb.HealthDegraded, Problems: []dcb.Problem{{Description: "c is down"}},
		Nodes: []dcb.NodeStatus{
			{PeerAddress: "a", Voter: true, State: dcb.NodeReady},
			{PeerAddress: "b", Voter: true, State: dcb.NodeUnknown},
			{PeerAddress: "c", Voter: true, State: dcb.NodeDown},
		},
	}
	require.NoError(t, checkOutageStatus(&status, []string{"c"}))
	require.ErrorContains(t, checkOutageStatus(&status, []string{"a"}), "a is ready")
	require.ErrorContains(t, checkOutageStatus(&status, []string{"b", "c"}), "the cluster is available")
	status.Problems = nil
	require.ErrorContains(t, checkOutageStatus(&status, nil), "there is no problem")
}
