package placement

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// See journal/bug-leader-change-restarts-dead-timeout.md.
func TestDrainOfTwoLostReplicasDoesNotAwaitTheDeadTimeout(t *testing.T) {
	f := newFixture(t, newTestMap(t, 1, 6, 6, 1))
	f.controller = NewController(f.env, ControllerConfig{}, f.clusterMap)
	hasLostReplica := func() bool {
		return slices.ContainsFunc(f.clusterMap.Partitions[0].Replicas, func(id protocol.NodeID) bool { return f.stopped[id] })
	}
	f.stopped[getNodeID(0)], f.stopped[getNodeID(1)] = true, true
	// The first drain moves the only running replica.
	for _, index := range []int{2, 0, 1} {
		f.controller.Step(protocol.Address{}, &protocol.Drain{Node: getNodeID(index)})
		f.runFor(DefaultDeadTimeout / 6)
	}
	var checkError error
	if hasLostReplica() {
		checkError = errors.New("a drained node is still a replica")
	}
	knownbug.Expect(t, "still a replica", checkError)
	f.runFor(DefaultDeadTimeout)
	require.False(t, hasLostReplica())
}
