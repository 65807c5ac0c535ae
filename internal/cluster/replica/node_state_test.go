package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestPeersThatAreDownAreListedIfNoOtherRemains(t *testing.T) {
	r := startCluster(t, Config{}).a.replica
	p := r.partitions[0]
	peers, marked := r.listPeers(p), *r.view.Map
	require.Len(t, peers, 2)
	marked.Nodes, r.view = slices.Clone(marked.Nodes), &protocol.View{Map: &marked}
	marked.FindNode(peers[0]).Down = true
	require.Equal(t, peers[1:], r.listPeers(p))
	marked.FindNode(peers[1]).Down = true
	require.Equal(t, peers, r.listPeers(p))
}
