package blockstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// startClusterAfterMoves returns the index of a node that has copied its partitions one at a time. All payloads are events.
func startClusterAfterMoves(t *testing.T) (c *testCluster, index int) {
	c = newTestCluster(t, 1)
	c.editAppend = func(drawn *modelAppend) {
		for index := range drawn.events {
			event := dcb.Event{Type: "T", Tags: []string{string(rune('a' + c.random.IntN(26)))}, Data: fmt.Append(nil, c.random.Uint64())}
			drawn.events[index].payload = protocol.AppendEvents(nil, []dcb.Event{event})[2:]
		}
	}
	c.addNode("e")
	c.runLoad(300, func() {})
	for partition := range 3 {
		c.movePartition(partition, "a", "e")
	}
	c.runUntil("an epoch has not committed", func() bool { return len(c.epochs) == 0 })
	c.requireReplicasAnswer()
	return c, c.findNodeIndex("e")
}

// openRangeReader returns a reader of the whole log of n.
func openRangeReader(n *testNode) (*rangeReader, []section) {
	return &rangeReader{log: n.store.log.NewSnapshot()}, n.store.directory.listSections(hostedPartitions, 0, maxPosition)
}

func TestReadOfCopiedPartitionsKeepsBlocksBetweenTheirRuns(t *testing.T) {
	c, index := startClusterAfterMoves(t)
	for _, isBackward := range []bool{false, true} {
		reader, sections := openRangeReader(c.nodes[index])
		runCount, loadCounts := 0, map[logExtent]int{}
		reader.directoryState, reader.through, reader.isBackward = sections[len(sections)-1].directoryState, c.head, isBackward
		require.NoError(t, reader.visitRuns(func(block *loadedBlock, _ int64, rows []committedRow) bool {
			if runCount++; block.visitedRowCount == len(rows) {
				loadCounts[block.extent]++
			}
			require.LessOrEqual(t, loadCounts[block.extent], 2, "one more load follows a last row that has committed early")
			return true
		}))
		require.Greater(t, runCount, len(loadCounts)+100, "the blocks have too few runs for this test")

		reply, err := reader.readHomeEvents(&protocol.EventRequest{Through: c.head, Homes: reader.open.partitions, IsBackward: isBackward}, entryindex.TypeSet{}, 0)
		require.NoError(t, err)
		require.Equal(t, protocol.LookupComplete, reply.Status)
		isSent := map[string]bool{}
		for _, chunk := range reply.Chunks {
			isSent[string(chunk)] = true
		}
		require.Len(t, reply.Chunks, len(isSent))
	}
}

func TestMembersOfAGroupGetTheirEventsOfAnyRange(t *testing.T) {
	c, index := startClusterAfterMoves(t)
	c.expectOnlyAnswers()
	for range 300 {
		first, second, memberCount := c.drawPosition(), c.drawPosition(), 1+c.random.Uint32N(4)
		request := protocol.EventRequest{
			After: min(first, second), Through: max(first, second), IsBackward: c.random.IntN(2) == 0, MaxEvents: c.random.Uint32N(30),
			Homes: protocol.PartitionSet{1 + c.random.Uint64N(hostedPartitions[0])}, Group: &dcb.Group{TagPrefix: "x", MemberCount: memberCount, MemberIndex: c.random.Uint32N(memberCount)},
		}
		_, request.Types = c.drawItem()
		c.startRead(index-c.random.IntN(2), request)
		c.runUntil("a read has no answer", func() bool { return len(c.expectations) == 0 })
	}
	c.runFor(2 * slotCacheTimeout)
	require.Nil(t, c.nodes[index].store.reads.slotCache)
}

func TestOnlyTheFirstMemberOfAGroupLoadsBlocks(t *testing.T) {
	c, index := startClusterAfterMoves(t)
	cache := &slotCache{maxBytes: 1 << 30}
	for member := range uint32(3) {
		reader, sections := openRangeReader(c.nodes[index])
		request := protocol.EventRequest{Through: c.head, Homes: hostedPartitions, Group: &dcb.Group{TagPrefix: "x", MemberCount: 3, MemberIndex: member}}
		expected, actual := c.listExpectedEvents(request), []readEvent(nil)
		for request.After < request.Through {
			reader.matches = reader.matches[:0]
			reply, err := reader.readMemberEvents(cache, sections, &request)
			require.NoError(t, err)
			actual, request.After = append(actual, c.decodeEvents(reply)...), reply.Covered
		}
		require.Equal(t, expected, actual)
		require.Equal(t, member == 0, reader.block != nil)
	}
}

// See journal/group-reads.md.
func TestMembersOfAGroupShareARangeBeyondTheCache(t *testing.T) {
	c, index := startClusterAfterMoves(t)
	cache := &slotCache{maxBytes: 1 << 30}
	readRange := func(member uint32) {
		reader, sections := openRangeReader(c.nodes[index])
		request := protocol.EventRequest{Through: c.head, Homes: hostedPartitions, Group: &dcb.Group{TagPrefix: "x", MemberCount: 2, MemberIndex: member}}
		_, err := reader.readMemberEvents(cache, sections, &request)
		require.NoError(t, err)
	}
	readRange(0)
	cache = &slotCache{maxBytes: cache.byteCount * 2 / 3}
	readRange(0)
	firstRuns := slices.AppendSeq(slices.Collect(maps.Values(cache.current)), maps.Values(cache.previous))
	readRange(1)
	var checkError error
	if !slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Values(cache.current)), maps.Values(cache.previous)), func(cached *slottedRun) bool { return slices.Contains(firstRuns, cached) }) {
		checkError = errors.New("the second member has replaced every cached run")
	}
	knownbug.Expect(t, "replaced every cached run", checkError)
}

func TestCopyBuildsSmallBlocksOfSparseRows(t *testing.T) {
	const rowCount = 4 * minMergedRows
	for gap, expectedCount := range map[uint64]int{1: 1, maxMergedPositions: rowCount / minMergedRows} {
		var builder format.Builder
		var commits []protocol.Commit
		builder.Reset(1, protocol.PartitionSet{0b11})
		for sequence := uint64(1); sequence <= rowCount; sequence++ {
			builder.AddRow(format.RowHeader{Sequence: sequence, HasKey: true}, nil)
			commits = append(commits, protocol.Commit{Attempt: protocol.AttemptID{Lease: 1, Sequence: sequence}, Position: sequence * gap})
		}
		filter := partitionFilter{protocol.Hasher{PartitionCount: 2}, protocol.PartitionSet{0b01}}
		merged, err := filter.mergeReplies([]*protocol.SpanReply{{Covered: rowCount * gap, Commits: protocol.EncodeCommits(commits...), Blocks: []format.Block{builder.Finish()}}})
		require.NoError(t, err)
		require.Len(t, merged.Blocks, expectedCount)
	}
}

func TestReadOfAMemberEndsAfterABoundedNumberOfRuns(t *testing.T) {
	c, index := startClusterAfterMoves(t)
	for range 2 * maxVisitedRuns {
		c.startEpoch()
		c.runUntil("the epoch does not end", func() bool { return len(c.epochs) == 0 })
	}
	c.runFor(time.Second)
	request := protocol.EventRequest{Through: c.head, Homes: hostedPartitions, Group: &dcb.Group{TagPrefix: "x", MemberCount: 1}}
	expected, requestCount := c.listExpectedEvents(request), 0
	for actual := expected[:0:0]; ; requestCount++ {
		reader, sections := openRangeReader(c.nodes[index])
		cache := &slotCache{maxBytes: 1 << 30}
		reply, err := reader.readMemberEvents(cache, sections, &request)
		require.NoError(t, err)
		require.LessOrEqual(t, len(cache.current), len(sections)*maxVisitedRuns)
		if actual, request.After = append(actual, c.decodeEvents(reply)...), reply.Covered; reply.Status == protocol.LookupComplete {
			require.Equal(t, expected, actual)
			break
		}
	}
	require.Positive(t, requestCount)
}
