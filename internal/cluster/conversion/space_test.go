package conversion

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// boundedFS reports the free space of a disk of capacityBytes that has the files of node.
type boundedFS struct {
	vfs.FS
	node          *testNode
	capacityBytes uint64
}

func (b boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: b.capacityBytes - min(b.capacityBytes, b.node.measureUsedBytes())}, nil
}

func (n *testNode) measureUsedBytes() uint64 { return uint64(n.disk.MeasureBytes("/replica")) }

// newNodeWithManyTags returns a node whose index is larger than its log. The capacity of its disk is the least that the conversion
// accepts, so spareBytes, which do not grow with the data, hide no excess.
func newNodeWithManyTags(t *testing.T, replicas ...protocol.NodeID) (_ *testNode, capacityBytes uint64) {
	const appendCount, tagsPerEvent = 400, 40
	n := newTestNode(t, replicas...)
	n.head = 2 * appendCount
	log, applied := n.openOldLog(), appliedRange{partition: 1, positionRange: positionRange{0, n.head}}
	for number := range uint64(appendCount) {
		a := newOldAppend(1 + number)
		a.Attempt.Sequence = 1 + number
		for eventIndex := range a.events {
			a.events[eventIndex].Tags = nil
			for tagIndex := range tagsPerEvent {
				a.events[eventIndex].Tags = append(a.events[eventIndex].Tags, findName(fmt.Sprint(number, ":", eventIndex, ":", tagIndex), hasher.HashTag, 1))
			}
		}
		applied.records = append(applied.records, log.appendRecord(a, a.encodeSplitRecord()))
	}
	log.appendBatch(applied, appliedRange{partition: 0, positionRange: applied.positionRange},
		appliedRange{partition: 2, positionRange: applied.positionRange}, appliedRange{partition: 3, positionRange: applied.positionRange})
	capacityBytes = n.measureUsedBytes() + n.findRequiredSpace() - spareBytes + minFreeBytes
	n.wrapFS = func(mount vfs.FS) vfs.FS { return boundedFS{mount, n, capacityBytes} }
	return n, capacityBytes
}

// checkMargin runs the store, and returns an error if it has used any of the minFreeBytes that the estimate leaves free.
func (n *testNode) checkMargin(capacityBytes uint64) error {
	n.runRounds(300)
	if usedBytes := n.measureUsedBytes(); usedBytes+minFreeBytes > capacityBytes {
		return fmt.Errorf("the files exceed the estimate: %d bytes are used, expected at most %d; the old files remain: %t",
			usedBytes, capacityBytes-minFreeBytes, n.hasPath("/replica/"+damagedName))
	}
	return nil
}

// fillDiskAt makes the store see a full disk once the files exceed the estimate, as it would with segments of the usual size.
func (n *testNode) fillDiskAt(capacityBytes uint64) {
	n.wrapFS = func(mount vfs.FS) vfs.FS {
		return boundedFS{mount, n, capacityBytes - minFreeBytes + 2*testSegmentBytes}
	}
	require.NoError(n.t, n.startStore(0))
}

func TestLaggingNodeLeavesTheSpaceOfItsIndexToItsMissingData(t *testing.T) {
	n, capacityBytes := newNodeWithManyTags(t, "a", "b", "c")
	n.head++
	n.feed[1] = []protocol.Commit{{Attempt: protocol.AttemptID{Lease: 1 << 20, Sequence: 1}, Position: n.head}}
	require.NoError(t, n.startStore(0))
	require.LessOrEqual(t, n.measureUsedBytes()+minFreeBytes, capacityBytes, "the new log alone exceeds the estimate")
	n.fillDiskAt(capacityBytes)
	require.NoError(t, n.checkMargin(capacityBytes))
	require.True(t, n.store.hasFilledDisk)
	require.False(t, n.store.GetHealth().DiskFull)
	require.True(t, n.hasPath("/replica/"+damagedName))
}

func TestDamagedSingleNodeKeepsOnlyItsDamagedSegmentOnAFullDisk(t *testing.T) {
	n, capacityBytes := newNodeWithManyTags(t, "a")
	n.damagePayload("payload 2")
	damagedPath := strings.Replace(n.listPaths(oldPath + "/log")[0], oldPath, "/replica/"+damagedName, 1)
	require.NoError(t, n.startStore(0))
	require.Greater(t, len(n.listPaths(path.Dir(damagedPath))), 1)
	n.fillDiskAt(capacityBytes)
	require.NoError(t, n.checkMargin(capacityBytes))
	require.False(t, n.store.GetHealth().DiskFull)
	require.Equal(t, []string{damagedPath}, n.listPaths(path.Dir(damagedPath)))
}

// The first start cannot know of the damage, and only these files have the remains of the records.
func TestKnownBugDamagedSegmentsOfASingleNodeExceedTheSpaceThatItHasNamed(t *testing.T) {
	n, capacityBytes := newNodeWithManyTags(t, "a")
	for _, name := range n.listPaths(oldPath + "/log") {
		n.changeFile(name, func(content []byte) []byte { return bytes.Replace(content, []byte("payload"), []byte("Payload"), 1) })
	}
	require.NoError(t, n.startStore(0))
	n.fillDiskAt(capacityBytes)
	knownbug.Expect(t, "the old files remain: true", n.checkMargin(capacityBytes))
}

// The index of an event of a few bytes is larger than its record.
func TestNamedSpaceCoversAnIndexThatExceedsTheOldFiles(t *testing.T) {
	n := newFixtureNode(t, "a")
	require.NoError(t, n.mountDisk().RemoveAll(oldPath+"/log"))
	postingCount, err := sumFiles(n.mountDisk(), oldPath, func(path string, _ uint64) uint64 { return countPostings(n.mountDisk(), path) })
	require.NoError(t, err)
	oldBytes := uint64(n.disk.MeasureBytes(oldPath))
	indexBytes := postingCount*indexBytesPerPosting + oldBytes*indexNamePercent/100
	require.Greater(t, indexBytes, oldBytes)
	require.InEpsilon(t, postingCount*format.FingerprintBytes+indexBytes-oldBytes, n.findRequiredSpace()-spareBytes, 0.01)
}

// The first start may be killed between raising the format version and using its part of spareBytes.
func TestLaterStartNamesTheSpaceThatTheFirstWouldHaveUsed(t *testing.T) {
	n := newFixtureNode(t, "a")
	fs := &limitedFS{n.mountDisk(), slices.Repeat([]uint64{1 << 20}, 2)}
	require.Equal(t, CheckSpace(fs, "/replica", true), CheckSpace(fs, "/replica", false))
}

func TestIntactNodeStaysWithinTheSpaceThatItHasNamed(t *testing.T) {
	n, capacityBytes := newNodeWithManyTags(t, "a")
	require.NoError(t, n.startStore(0))
	require.NoError(t, n.checkMargin(capacityBytes))
	require.True(t, n.store.GetHealth().Ready)
}
