package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// startLargeCluster gives partition 1 to hostCount further nodes, which do not run.
func startLargeCluster(t *testing.T, hostCount int) *testCluster {
	c := startCluster(t, Config{})
	c.changeMap(func(m *protocol.ClusterMap) {
		m.Partitions[1].Replicas = nil
		for index := range hostCount {
			m.Partitions[1].Replicas = append(m.Partitions[1].Replicas, protocol.NodeID(fmt.Sprint("host", index)))
		}
	})
	c.runFor(time.Second)
	clear(c.a.pollCounts)
	return c
}

func TestManyHostsPollFollowersAtBoundedRate(t *testing.T) {
	c := startLargeCluster(t, 1000)
	for end := c.now + 2*time.Second; c.now < end; c.runFor(machine.TickInterval) {
		c.commitAttempt(c.newAttempt(0), c.a, c.b)
	}
	require.Zero(t, c.a.pollCounts["leader"])
	require.InDelta(t, 16, c.a.pollCounts["follower"], 4)
}

func TestWaitingLookupCausesPollBeforeInterval(t *testing.T) {
	c := startLargeCluster(t, 100)
	for range 3 {
		c.runFor(idlePollInterval / 3)
		c.commitAttempt(c.newAttempt(0), c.a, c.b)
		c.a.sendRead(0, c.head)
		c.runFor(2 * machine.TickInterval)
		require.Len(t, machinetest.TakeMessages[*protocol.LookupReply](c.a.env), 1)
	}
}

func TestManyHostsFallBackToLeaderWhenNoFollowerAnswers(t *testing.T) {
	c := startLargeCluster(t, 100)
	c.silentVoter = "follower"
	c.commitAttempt(c.newAttempt(0), c.a, c.b)
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.a, 0))
}
