package conversion

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
	"github.com/wildgate/tagstore/internal/testing/race"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// convertFixture returns the rows of an undisturbed conversion. TestStoredFormatsRemainReadable of package node checks their content.
func convertFixture(t *testing.T) []storedRow {
	n := newFixtureNode(t, "a")
	require.NoError(t, n.startStore(0))
	rows := n.readRows(allPartitions, 0, fixtureHead)
	require.Len(t, rows, 300)
	return rows
}

// requireWholeConversion also requires that no power loss brings an old file back.
func (n *testNode) requireWholeConversion(expected []storedRow) {
	require.NoError(n.t, n.startStore(0))
	require.False(n.t, n.disk.HasDurableFile(func(name string, _ []byte) bool { return strings.HasPrefix(name, "3ed2000040000000") }), "the old segment remains")
	require.False(n.t, slices.ContainsFunc(n.listPaths("/replica"), func(name string) bool { return strings.HasPrefix(name, "/replica/c") }))
	require.True(n.t, slices.EqualFunc(expected, n.readRows(allPartitions, 0, n.head), func(a, b storedRow) bool {
		return a.Commit == b.Commit && a.RowHeader == b.RowHeader && a.header == b.header && len(a.events) == len(b.events)
	}))
}

func TestConversionSurvivesACrashOrPowerLossBeforeEachChange(t *testing.T) {
	if race.IsEnabled {
		t.Skip("no two goroutines of a conversion with one core overlap, and the detector makes this take minutes")
	}
	const shardCount = 4
	for shard := range shardCount {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			crashBeforeChanges(t, 1+shard, shardCount)
		})
	}
}

func crashBeforeChanges(t *testing.T, first, step int) {
	expected, original := convertFixture(t), newFixtureNode(t, "a")
	for crashAt := first; ; crashAt += step {
		crashed := *original
		if crashed.disk = original.disk.Clone(); crashed.startStore(crashAt) == nil {
			require.Greater(t, crashAt, 50)
			break
		}
		// A power loss keeps a random part of the unsynced changes. One that follows a restart may still undo those of the crash.
		for _, faults := range []string{"", "loss", "restart and loss"} {
			n := crashed
			if n.disk = crashed.disk.Clone(); faults == "restart and loss" {
				_ = n.startStore(1 + crashAt%7) // It may end before that change.
			}
			if faults != "" {
				n.disk.LosePower()
			}
			n.requireWholeConversion(expected)
		}
	}
}

// limitedFS reports each of freeBytes once, and then no free space.
type limitedFS struct {
	vfs.FS
	freeBytes []uint64
}

func (l *limitedFS) GetDiskUsage(string) (usage vfs.DiskUsage, _ error) {
	if len(l.freeBytes) > 0 {
		usage.AvailBytes, l.freeBytes = l.freeBytes[0], l.freeBytes[1:]
	}
	return usage, nil
}

func TestConversionWithoutSpaceChangesNothing(t *testing.T) {
	expected, n := convertFixture(t), newFixtureNode(t, "a")
	logBytes := uint64(n.disk.MeasureBytes(oldPath + "/log"))
	for message, freeBytes := range map[string][]uint64{
		// That covers the log, but not the fingerprints.
		"needs 194 MiB of free space, but 65 MiB are free": {minFreeBytes + logBytes*logGrowthPercent/100 + 1000},
		"the estimate has proved too low":                  {1 << 30, 1 << 30},
	} {
		n.wrapFS = func(mount vfs.FS) vfs.FS { return &limitedFS{mount, freeBytes} }
		require.ErrorContains(t, n.startStore(0), message)
		require.Equal(t, []string{oldPath}, n.listPaths("/replica"))
	}

	n.wrapFS, n.disk.Space = nil, disk.SpaceOverQuota
	require.ErrorIs(t, n.startStore(0), syscall.EDQUOT)
	n.disk.Space = disk.SpaceSufficient
	n.requireWholeConversion(expected)
}

// findRequiredSpace returns the least free space that CheckSpace accepts.
func (n *testNode) findRequiredSpace() uint64 {
	return uint64(sort.Search(1<<30, func(freeBytes int) bool {
		return CheckSpace(&limitedFS{n.mountDisk(), []uint64{uint64(freeBytes)}}, "/replica", true) == nil
	}))
}

// The node has changed its format version by then, so no earlier release opens the directory.
func TestConversionSucceedsAfterTheStartHasUsedAPartOfTheNamedSpace(t *testing.T) {
	expected, n := convertFixture(t), newFixtureNode(t, "a")
	requiredBytes := n.findRequiredSpace()
	require.EqualValues(t, 193, requiredBytes>>20)
	n.wrapFS = func(mount vfs.FS) vfs.FS {
		return &limitedFS{mount, slices.Repeat([]uint64{requiredBytes - segmentBytes}, 1000)}
	}
	n.requireWholeConversion(expected)
}

// removalObservingFS calls observe before the removal of the old files that a conversion has kept.
type removalObservingFS struct {
	vfs.FS
	observe func()
}

func (f removalObservingFS) RemoveAll(path string) error {
	if path == "/replica/"+damagedName {
		f.observe()
	}
	return f.FS.RemoveAll(path)
}

func TestLaggingNodeBuildsItsIndexInTheSpaceOfItsOldFiles(t *testing.T) {
	n := newFixtureNode(t, "a", "b", "c")
	n.head++
	n.feed[0] = []protocol.Commit{{Attempt: protocol.AttemptID{Lease: 1 << 20, Sequence: 1}, Position: n.head}}
	require.NoError(t, n.startStore(0))
	var hasIndexAtRemoval bool
	n.wrapFS = func(mount vfs.FS) vfs.FS {
		return removalObservingFS{&limitedFS{FS: mount}, func() { hasIndexAtRemoval = n.store.Store.GetHealth().Ready }}
	}
	require.NoError(t, n.startStore(0))
	n.runRounds(50)
	require.True(t, n.hasPath("/replica/"+damagedName))

	// Without that commit, the node catches up by itself.
	n.feed[0] = nil
	require.NoError(t, n.startStore(0))
	n.runRounds(50)
	require.False(t, n.hasPath("/replica/"+damagedName))
	require.False(t, hasIndexAtRemoval)
	require.True(t, n.store.GetHealth().Ready)
}

func TestFailedReadsAreNotTakenForDamage(t *testing.T) {
	expected, original, failureCount := convertFixture(t), newFixtureNode(t, "a", "b", "c"), 0
	for range 30 {
		n := *original
		n.disk = original.disk.Clone()
		n.disk.TransientError, n.disk.TransientErrorPercent = syscall.EMFILE, 1
		if err := n.startStore(0); err != nil {
			require.ErrorIs(t, err, syscall.EMFILE)
			failureCount++
		}
		n.disk.TransientError = 0
		n.requireWholeConversion(expected)
	}
	require.NotZero(t, failureCount)
}

func TestLogReplacesLostDerivedFiles(t *testing.T) {
	expected := convertFixture(t)
	flipBit := func(content []byte) []byte {
		content[len(content)-8] ^= 1
		return content
	}
	for name, damage := range map[string]func(n *testNode){
		"damaged checkpoint": func(n *testNode) { n.changeFile(oldPath+"/checkpoint", flipBit) },
		"damaged run":        func(n *testNode) { n.changeFile(n.listPaths(oldPath + "/partition-0001")[2], flipBit) },
		"missing run": func(n *testNode) {
			require.NoError(t, n.mountDisk().Remove(n.listPaths(oldPath + "/partition-0001")[0]))
		},
		"missing index": func(n *testNode) { require.NoError(t, n.mountDisk().RemoveAll(oldPath+"/partition-0002")) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newFixtureNode(t, "a")
			damage(n)
			n.requireWholeConversion(expected)
		})
	}
}

func TestOldDirectoryBesideANewOneIsNeverRemoved(t *testing.T) {
	n := newFixtureNode(t, "a")
	require.NoError(t, n.startStore(0))
	n.writeFile(oldPath+"/checkpoint", nil)
	require.ErrorContains(t, n.startStore(0), "move away the one that you do not need")
	require.True(t, n.hasPath(oldPath+"/checkpoint"))
}

func TestStatusShowsTheProgress(t *testing.T) {
	n := newFixtureNode(t, "a")
	var descriptions []string
	n.wrapFS = func(mount vfs.FS) vfs.FS {
		return observedFS{mount, func() {
			if n.store.hasOldFiles {
				health := n.store.GetHealth()
				require.False(t, health.Ready)
				descriptions = append(descriptions, fmt.Sprint(health.Problems))
			}
		}}
	}
	require.NoError(t, n.startStore(0))
	require.Contains(t, descriptions[0], "0% done")
	require.Contains(t, strings.Join(descriptions, ""), "100% done, at position 600 of 600")
}

// observedFS calls observe before each rename.
type observedFS struct {
	vfs.FS
	observe func()
}

func (o observedFS) Rename(from, to string) error {
	o.observe()
	return o.FS.Rename(from, to)
}

// writeSplitAppends writes four appends. Partition 0 has applied the key entries of three, partition 1 the split records of two, and the others
// have stopped inside the first. Only the feed has the further commits. It returns the log and its appends.
func writeSplitAppends(n *testNode) (log oldLog, appends []oldAppend) {
	n.head, log = 8, n.openOldLog()
	keys, tags := appliedRange{partition: 0, positionRange: positionRange{0, 6}}, appliedRange{partition: 1, positionRange: positionRange{0, 4}}
	for number := range uint64(4) {
		a := newOldAppend(1 + number)
		appends, n.feed[0], n.feed[1] = append(appends, a), append(n.feed[0], a.Commit), append(n.feed[1], a.Commit)
		keys.records, tags.records = append(keys.records, log.appendRecord(a, a.encodeKeyEntry())), append(tags.records, log.appendRecord(a, a.encodeSplitRecord()))
	}
	keys.records, tags.records = keys.records[:3], tags.records[:2]
	log.appendBatch(keys, tags, appliedRange{partition: 2, positionRange: positionRange{0, 1}}, appliedRange{partition: 3, positionRange: positionRange{0, 1}})
	return log, appends
}

func TestSplitRecordsOfLaggingPartitionsAndPreparedOnesAreKept(t *testing.T) {
	n := newTestNode(t, "a", "b", "c")
	log, appends := writeSplitAppends(n)
	uncommitted := newOldAppend(5)
	log.appendRecord(uncommitted, uncommitted.encodeSplitRecord())
	require.NoError(t, n.startStore(0))
	require.False(t, n.hasPath("/replica/"+damagedName))
	var expected []storedRow
	for _, a := range appends {
		expected = append(expected, a.getRow(true, true))
	}
	require.Equal(t, expected, n.readRows(allPartitions, 0, n.head))
	require.True(t, n.store.GetHealth().Ready)
	require.Len(t, requestReply[*protocol.EventReply](n, &protocol.EventRequest{Through: n.head, Homes: allPartitions}).Events, 8)
}

func TestPreparedKeyEntryDoesNotStandInForItsSplitRecord(t *testing.T) {
	n := newTestNode(t, "a", "b", "c")
	log, _ := writeSplitAppends(n)
	last := newOldAppend(5)
	log.appendRecord(last, last.encodeKeyEntry())
	n.head, n.feed[0], n.feed[1] = 10, append(n.feed[0], last.Commit), append(n.feed[1], last.Commit)
	require.NoError(t, n.startStore(0))
	require.Equal(t, []storedRow{last.getRow(true, false)}, n.readRows(protocol.PartitionSet{0b01}, 8, 10))
	n.requireRefusal(8, 10)
}

func TestCopyThatEndedInsideARecordIsNoGap(t *testing.T) {
	n := newTestNode(t, "a")
	n.head = 4
	log, first, second := n.openOldLog(), newOldAppend(1), newOldAppend(2)
	log.appendBatch(appliedRange{1, positionRange{0, 1}, []location{log.appendRecord(first, first.encodeSplitRecord())}})
	log.appendBatch(appliedRange{1, positionRange{2, 4}, []location{log.appendRecord(second, second.encodeSplitRecord())}})
	require.NoError(t, n.startStore(0))
	require.Equal(t, []storedRow{first.getRow(false, true), second.getRow(false, true)}, n.readRows(protocol.PartitionSet{0b10}, 0, 4))
}

func (n *testNode) damagePayload(payload string) {
	n.changeFile(n.listPaths(oldPath + "/log")[0], func(content []byte) []byte {
		content[bytes.Index(content, []byte(payload))] ^= 1
		return content
	})
}

func TestDamagedRecordWithoutAnotherReplicaLeavesTheOthersReadable(t *testing.T) {
	n := newTestNode(t, "a")
	_, appends := writeSplitAppends(n)
	n.damagePayload("payload 2")
	tags := []format.Fingerprint{format.Fingerprint(hasher.HashTag(appends[0].events[0].Tags[0]))}
	for range 2 {
		require.NoError(t, n.startStore(0))
		require.Equal(t, []storedRow{appends[0].getRow(true, true)}, n.readRows(protocol.PartitionSet{0b11}, 0, 2))
		require.Equal(t, []storedRow{appends[2].getRow(true, true)}, n.readRows(protocol.PartitionSet{0b11}, 4, 6))
		n.requireRefusal(2, 4)
		n.runRounds(200)
		require.Len(t, requestReply[*protocol.EventReply](n, &protocol.EventRequest{Tags: tags, After: 4, Through: 6}).Events, 2)
		require.Equal(t, protocol.LookupUnavailable, requestReply[*protocol.EventReply](n, &protocol.EventRequest{Tags: tags, After: 3, Through: 6}).Status)
		require.False(t, n.store.GetHealth().Ready)
		require.True(t, n.hasPath("/replica/converted-damaged/log"))
	}
}

func TestDamagedRecordIsNeverServedAsAbsent(t *testing.T) {
	n := newTestNode(t, "a", "b", "c")
	_, appends := writeSplitAppends(n)
	n.damagePayload("payload 1")
	for _, hasCheckpoint := range []bool{true, false} {
		require.NoError(t, n.startStore(0))
		if hasCheckpoint {
			require.Equal(t, []storedRow{appends[1].getRow(true, true)}, n.readRows(protocol.PartitionSet{0b11}, 2, 4))
		}
		n.requireRefusal(0, 2)
		require.False(t, n.store.GetHealth().Ready)
		require.Contains(t, fmt.Sprint(n.store.GetHealth().Problems), "/replica/converted-damaged")
		require.True(t, n.hasPath("/replica/converted-damaged/log"))
		require.NoError(t, n.mountDisk().RemoveAll("/replica/blocks-c796af15ea8988e0-v1/checkpoint"))
	}
}

func TestUnlistedRangeIsNeverServedAsEmpty(t *testing.T) {
	for _, replicas := range [][]protocol.NodeID{{"a"}, {"a", "b", "c"}} {
		n := newTestNode(t, replicas...)
		n.head = 4
		log, second := n.openOldLog(), newOldAppend(2)
		log.appendBatch(appliedRange{1, positionRange{2, 4}, []location{log.appendRecord(second, second.encodeSplitRecord())}}, appliedRange{partition: 2, positionRange: positionRange{0, 4}})
		if len(replicas) == 1 {
			require.ErrorContains(t, n.startStore(0), "records of partition 1 that follow position 0")
			continue
		}
		require.NoError(t, n.startStore(0))
		require.Equal(t, []storedRow{second.getRow(false, true)}, n.readRows(protocol.PartitionSet{0b10}, 2, 4))
		n.requireRefusal(0, 4)
		require.False(t, n.store.GetHealth().Ready)
		n.wrapFS = func(mount vfs.FS) vfs.FS { return &limitedFS{FS: mount} }
		require.NoError(t, n.startStore(0))
		n.runRounds(50)
		require.True(t, n.hasPath("/replica/"+damagedName), "a full disk is no reason to remove them")
	}
}

// An earlier start has skipped all entries, and has moved the checkpoint beyond them.
func TestEntriesThatAnEarlierStartSkippedAreRecoveredFromTheLog(t *testing.T) {
	for _, trimmedCount := range []int{0, 2} {
		n := newTestNode(t, "a")
		log, appends := writeSplitAppends(n)
		n.trimmed, n.feed[0], n.feed[1] = uint64(2*trimmedCount), n.feed[0][trimmedCount:], n.feed[1][trimmedCount:]
		require.NoError(t, recordlog.WriteCheckpoint(n.mountDisk(), oldPath+"/checkpoint", protocol.Encode(nil, &checkpoint{replayFrom: log.GetEnd(), logEnd: log.GetEnd()})))
		require.NoError(t, n.startStore(0))
		var expected []storedRow
		for _, a := range appends {
			expected = append(expected, a.getRow(true, true))
		}
		require.Equal(t, expected, n.readRows(allPartitions, 0, n.head))
	}
}

func TestOnlyReplicaThatLacksTrimmedCommitsKeepsItsFiles(t *testing.T) {
	n := newTestNode(t, "a")
	writeSplitAppends(n)
	n.trimmed, n.feed = n.head, [4][]protocol.Commit{}
	require.ErrorContains(t, n.startStore(0), "records of partition 0 that follow position 6")
	require.True(t, n.hasPath(oldPath))
}

func TestOldFilesStayWhileACommitOfTheFeedIsNotConverted(t *testing.T) {
	last := newOldAppend(5)
	for name, writeLast := range map[string]func(log oldLog){
		"missing record": func(oldLog) {},
		"damaged record": func(log oldLog) {
			log.appendRecord(last, last.encodeSplitRecord())
			log.damagePayload("payload 5")
		},
		"key entry only": func(log oldLog) { log.appendRecord(last, last.encodeKeyEntry()) },
		"trimmed commit": func(log oldLog) { log.trimmed, log.feed = log.head, [4][]protocol.Commit{} },
	} {
		for _, replicas := range [][]protocol.NodeID{{"a"}, {"a", "b", "c"}} {
			t.Run(fmt.Sprint(name, replicas), func(t *testing.T) {
				n := newTestNode(t, replicas...)
				log, _ := writeSplitAppends(n)
				n.head, n.feed[0], n.feed[1] = 10, append(n.feed[0], last.Commit), append(n.feed[1], last.Commit)
				if writeLast(log); len(replicas) == 1 {
					require.ErrorContains(t, n.startStore(0), "No other node has that data")
					require.Equal(t, []string{oldPath}, n.listPaths("/replica"))
					return
				}
				require.NoError(t, n.startStore(0))
				n.runRounds(50)
				require.True(t, n.hasPath("/replica/"+damagedName))
			})
		}
	}
}

func TestMemoryBoundsTheRecordsOfAStep(t *testing.T) {
	const appendCount, eventBytes = 6, maxBatchBytes / 2
	for _, isApplied := range []bool{true, false} {
		n := newTestNode(t, "a")
		log, applied := n.openOldLog(), appliedRange{partition: 1, positionRange: positionRange{0, 2 * appendCount}}
		for number := range uint64(appendCount) {
			a := newOldAppend(1 + number)
			a.events[0].Data, a.events[1].Data = make([]byte, eventBytes), make([]byte, eventBytes)
			applied.records = append(applied.records, log.appendRecord(a, a.encodeSplitRecord()))
		}
		if isApplied {
			log.appendBatch(applied)
		}
		j := &job{node: "a", clusterMap: n.newClusterMap(), storageDirectory: storageDirectory{
			blockstore.Config{FS: n.mountDisk(), Directory: "/replica", MemoryBytes: 2 * stepMemoryFactor * maxBatchBytes}, clusterID,
		}}
		for j.importer == nil {
			require.NoError(t, j.runStep())
		}
		if j.CoreCount = maxBatchesPerStep; isApplied {
			batches, err := j.lister.listBatches()
			require.NoError(t, err)
			require.Len(t, batches, 2)
		} else {
			require.Len(t, j.lister.takeUnapplied(), 2)
		}
		require.NoError(t, j.closeFiles())
	}
}

// Data formats 1 and 2 stored only the ranges.
func TestEntryWithoutAPointHasReachedItsAppliedPosition(t *testing.T) {
	written := appliedBatch{ranges: []appliedRange{{positionRange: positionRange{0, 7}}, {partition: 1, positionRange: positionRange{0, 5}}}}
	encoded := protocol.Encode(nil, (*rangeList)(&written.ranges))
	batch := decodeBatch(recordlog.Entry{Kind: kindApplied, Payload: encoded})
	require.Equal(t, protocol.HistoryPoint{Position: 7, Timestamp: math.MaxInt64}, batch.history.reached)
}

type rangeList []appliedRange

func (l *rangeList) Code(c *protocol.Codec) { protocol.CodeSlice(c, l, (*appliedRange).Code) }

func TestSegmentThatWasAlreadyMissingIsDamage(t *testing.T) {
	n := newFixtureNode(t, "a", "b", "c")
	require.NoError(t, n.mountDisk().Remove(n.listPaths(oldPath + "/log")[0]))
	require.NoError(t, n.startStore(0))
	n.requireRefusal(0, fixtureHead)
	require.False(t, n.store.GetHealth().Ready)
	require.True(t, n.hasPath("/replica/converted-damaged"))
}
