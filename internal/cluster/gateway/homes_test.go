package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestHomeAvoidsAllPartitionsOfLoadedNodes(t *testing.T) {
	const nodeCount, partitionCount = 4, 8
	var balancer homeBalancer
	nodes, replicas := [nodeCount]peer{}, make([][]*peer, partitionCount)
	for partition := range replicas {
		replicas[partition] = []*peer{&nodes[partition%nodeCount]}
	}
	cluster := &topology{replicas: replicas}
	// measureShare returns the share of the homes on node 0, if all but one in coldDivisor appends have a tag on partition 0.
	measureShare := func(coldDivisor int) (share float64) {
		random := rand.New(rand.NewPCG(1, 2))
		for index := range 8 * homeRoundLength {
			partitions := []protocol.PartitionID{0, protocol.PartitionID(random.IntN(partitionCount))}
			if index%coldDivisor == 0 {
				partitions[0] = protocol.PartitionID(random.IntN(partitionCount))
			}
			home := balancer.chooseHome(partitions, partitionCount)
			if balancer.recordHome(home, cluster); index >= 7*homeRoundLength && home%nodeCount == 0 {
				share += 1.0 / homeRoundLength
			}
		}
		return share
	}
	require.InDelta(t, 5.0/8/nodeCount, measureShare(2), 0.02, "only appends with both tags on node 0")
	require.InDelta(t, 1.0/nodeCount, measureShare(1), 0.02, "after the tag has cooled")
	nodes[0].down = true
	require.InDelta(t, 1.0/nodeCount/nodeCount, measureShare(1), 0.02, "a replica is down")
	nodes[0].down = false
	nodes[0].RecordLatency(time.Second)
	require.InDelta(t, 1.0/nodeCount/nodeCount, measureShare(1), 0.02, "the replicas are slow")
}
