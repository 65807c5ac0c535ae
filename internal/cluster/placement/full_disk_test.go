package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// fillFirstDisk returns a fixture whose first node has no space beyond its storedBytes, and whose others have spareBytes.
func fillFirstDisk(t *testing.T, spareBytes int64) (f *fixture, storedBytes int64) {
	f = newFixtureWithData(t, spareBytes)
	f.fullNode = getNodeID(0)
	f.diskBytes[f.fullNode] = f.getStoredBytes(f.fullNode)
	return f, f.diskBytes[f.fullNode]
}

func TestReplicasLeaveADiskThatAppendsHaveFilled(t *testing.T) {
	f, storedBytes := fillFirstDisk(t, sufficientDiskBytes)
	full := f.fullNode
	f.runFor(evacuationDelay - time.Second)
	require.Zero(t, f.countMoves(protocol.MoveStart))
	for deadline := f.env.Time + time.Minute; f.getStoredBytes(full) == storedBytes; f.runFor(HeartbeatInterval) {
		require.Less(t, f.env.Time, deadline, "no replica leaves")
	}

	// The moves end, and leave the node a quarter of its data as free space.
	f.fullNode = ""
	f.runFor(5 * time.Minute)
	require.GreaterOrEqual(t, f.getStoredBytes(full), storedBytes/2)
	require.LessOrEqual(t, f.getStoredBytes(full), storedBytes*headroomDivisor/(headroomDivisor+1))
	changeCount := len(f.changes)
	f.runFor(time.Minute)
	require.Len(t, f.changes, changeCount)

	f.diskBytes[full] += sufficientDiskBytes
	f.runFor(time.Minute)
	require.Equal(t, storedBytes, f.getStoredBytes(full))
}

func TestReplicasStayOnAFullDiskIfNoOtherNodeHasCapacity(t *testing.T) {
	f, _ := fillFirstDisk(t, 12<<20)
	f.runFor(2 * evacuationDelay)
	require.Zero(t, f.countMoves(protocol.MoveStart))
}

func TestReplicasOfAFullDiskKeepTheirSpread(t *testing.T) {
	f := newFixture(t, newTestMap(t, 8, 4, 4, 3))
	// This node is alone in its zone.
	f.fullNode = getNodeID(1)
	f.runFor(2 * evacuationDelay)
	require.Zero(t, f.countMoves(protocol.MoveStart))
}
