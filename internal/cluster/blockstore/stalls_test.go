package blockstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestRepliesReportRecentStallsButNoIdleTime(t *testing.T) {
	c := newTestCluster(t, 1)
	c.waitUntilCurrent()
	n := c.nodes[0]
	// runRequests returns the level of the last replies. The read is refused at once, since the node does not host its partition.
	runRequests := func(interval, duration time.Duration) uint8 {
		var homes protocol.PartitionSet
		homes.Add(partitionCount - 1)
		for end := n.env.Time + duration; n.env.Time < end; n.env.Time += interval {
			n.env.Sent = nil
			n.store.Step(protocol.Address{}, &protocol.EventRequest{Homes: homes, Group: &dcb.Group{TagPrefix: "x", MemberCount: 2}})
			n.store.Step(protocol.Address{}, &protocol.EpochRequest{})
			n.store.Flush()
		}
		level := machinetest.TakeMessages[*protocol.EventReply](n.env)[0].Message.StallLevel
		require.Equal(t, level, machinetest.TakeMessages[*protocol.EpochReply](n.env)[0].Message.StallLevel)
		return level
	}
	require.Zero(t, runRequests(machine.TickInterval, time.Second))
	require.Zero(t, n.store.GetIdleDuration())

	for range stallObservationTimeout / machine.TickInterval {
		n.store.Flush()
		n.env.Time += machine.TickInterval
	}
	n.env.Time += time.Minute
	require.Zero(t, runRequests(machine.TickInterval, time.Second), "the machine was idle")

	require.EqualValues(t, 10, runRequests(2*machine.TickInterval, 3*stallWindow))
	require.NotZero(t, runRequests(machine.TickInterval, 2*time.Second))
	require.Zero(t, runRequests(machine.TickInterval, 6*time.Second))
}
