package conversion

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

func TestRunsReconstructTheEntriesOfEachRecord(t *testing.T) {
	n := newFixtureNode(t, "a")
	j := &job{node: "a", clusterMap: n.newClusterMap(), storageDirectory: storageDirectory{blockstore.Config{FS: n.mountDisk(), Directory: "/replica"}, clusterID}}
	for j.importer == nil {
		require.NoError(t, j.runStep())
	}
	defer func() { require.NoError(t, j.closeFiles()) }()
	batches, err := j.lister.listBatches()
	require.NoError(t, err)
	results, err := readRecords(j.lister.log.NewSnapshot(), hasher, batches[0].locations)
	require.NoError(t, err)
	reconstructedCount := 0
	for index, expected := range results {
		position := batches[0].locations[index].position
		indexed, err := j.lister.readIndexedRange(positionRange{position - 1, position})
		require.NoError(t, err)
		found := j.lister.reconstructRecord(indexed, position)
		if found == nil || expected.events == nil {
			continue
		}
		reconstructedCount++
		require.Equal(t, []any{expected.key, expected.digest, expected.home, len(expected.events)}, []any{found.key, found.digest, found.home, len(found.events)})
		for number, next := range found.events {
			require.Equal(t, []any{expected.events[number].eventType, expected.events[number].quantity}, []any{next.eventType, next.quantity})
			require.ElementsMatch(t, expected.events[number].tags, next.tags)
		}
	}
	require.Greater(t, reconstructedCount, 250)
	require.Less(t, reconstructedCount, 300, "the last records are in no run")
}

// damageIndexedRecords damages records of the fixture that its runs list.
func (n *testNode) damageIndexedRecords() {
	n.changeFile(n.listPaths(oldPath + "/log")[0], func(content []byte) []byte {
		clear(content[len(content)/4:][:40<<10])
		return content
	})
}

func TestErasureIsPendingWhileDamagedOldFilesRemain(t *testing.T) {
	n := newFixtureNode(t, "a")
	n.damageIndexedRecords()
	countPendingErasures := func(purgeVersion uint64) int {
		require.NoError(t, n.startStore(0))
		clusterMap := n.newClusterMap()
		clusterMap.Version, clusterMap.PurgeVersion = 1, purgeVersion
		n.store.Step(n.env.Address(), &protocol.View{Map: clusterMap, Leader: "voter"})
		n.runRounds(2000)
		require.Zero(t, n.store.Store.Status().PendingErasureCount)
		return n.store.Status().PendingErasureCount
	}
	require.Zero(t, countPendingErasures(0))
	require.Equal(t, 1, countPendingErasures(1))
	require.NoError(t, n.mountDisk().RemoveAll("/replica/converted-damaged"))
	require.Zero(t, countPendingErasures(1))
}

func TestFullDiskStopsNoNodeWhoseDamagedOldFilesWereMovedAway(t *testing.T) {
	n := newFixtureNode(t, "a")
	n.damageIndexedRecords()
	require.NoError(t, n.startStore(0))
	n.runRounds(20)
	require.True(t, n.hasPath("/replica/converted-damaged"))
	require.NoError(t, n.mountDisk().RemoveAll("/replica/converted-damaged"))
	require.NoError(t, n.store.directory.removeIntactFiles())
}

func TestDamagedRecordsOfASingleNodeStopNoLookup(t *testing.T) {
	rows, request := convertFixture(t), protocol.EpochRequest{}
	for _, row := range rows {
		request.Keys = append(request.Keys, row.Key)
		for _, tag := range row.events[0].Tags {
			request.Names, request.Totals = append(request.Names, format.Fingerprint(hasher.HashTag(tag))), append(request.Totals, protocol.TotalLookup{TagCount: 1})
		}
	}
	lookUp := func(n *testNode) *protocol.EpochReply {
		require.NoError(t, n.startStore(0))
		n.runRounds(20)
		n.env.Sent = nil
		n.store.Step(protocol.Address{Node: "b"}, new(request))
		n.runRounds(3)
		replies := machinetest.TakeMessages[*protocol.EpochReply](n.env)
		return replies[len(replies)-1].Message
	}
	expected, n := lookUp(newFixtureNode(t, "a")), newFixtureNode(t, "a")
	require.Len(t, expected.UsedKeys, len(rows))
	n.damageIndexedRecords()
	for _, lostName := range []string{"checkpoint", "index", "unused"} {
		reply := lookUp(n)
		require.Equal(t, []any{expected.UsedKeys, expected.Totals}, []any{reply.UsedKeys, reply.Totals})
		require.False(t, n.store.GetHealth().Ready)
		require.NoError(t, n.mountDisk().RemoveAll("/replica/"+blockstore.GetDirectoryName(clusterID)+"/"+lostName))
	}
	refusedCount := 0
	for _, row := range rows {
		byTag := &protocol.EventRequest{After: row.Position - 1, Through: row.Position, Tags: []format.Fingerprint{format.Fingerprint(hasher.HashTag(row.events[0].Tags[0]))}}
		var areRefused []bool
		for _, read := range []*protocol.EventRequest{byTag, {After: byTag.After, Through: byTag.Through, Homes: allPartitions}, {Key: &row.Key}} {
			reply := requestReply[*protocol.EventReply](n, read)
			areRefused = append(areRefused, reply.Status == protocol.LookupUnavailable)
			require.True(t, reply.Status == protocol.LookupUnavailable || len(reply.Events) == 1)
		}
		require.Len(t, slices.Compact(areRefused), 1, "position %d", row.Position)
		if areRefused[0] {
			refusedCount++
		}
	}
	require.Positive(t, refusedCount)
	require.Less(t, refusedCount, 20)
}
