package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestWriteWaitsForOtherLanesOnlyIfManyAreActive(t *testing.T) {
	c := startCluster(t, Config{CoreCount: 2})
	c.commitRecords(1, c.a, c.b, c.c)
	countAcknowledgments := func(prepareCount int) int {
		for range prepareCount {
			c.a.sendPrepare(c.newAttempt(0))
		}
		c.a.replica.Flush()
		c.a.env.CompleteTasks()
		return len(machinetest.TakeMessages[*protocol.PrepareReply](c.a.env))
	}
	for range 3 {
		require.Equal(t, 1, countAcknowledgments(1), "a lone lane never waits")
	}

	c.a.replica.writes.group.laneCount = 3 * groupLaneDivisor
	require.Zero(t, countAcknowledgments(2))
	require.Equal(t, 3, countAcknowledgments(1), "the group is complete")

	require.Zero(t, countAcknowledgments(1))
	require.Equal(t, c.a.env.Time+groupProcessorTime/2, c.a.env.FlushAt)
	c.a.env.Time = c.a.env.FlushAt
	require.Equal(t, 1, countAcknowledgments(0), "the group is due")

	c.a.env.Time += groupProcessorTime / 2
	require.Equal(t, 1, countAcknowledgments(1), "the node was idle")
}
