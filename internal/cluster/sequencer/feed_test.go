package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func buildFeedRequest(after uint64) *protocol.FeedRequest {
	return &protocol.FeedRequest{After: after, Partitions: protocol.PartitionSet{0b11}, IncludeFences: true}
}

func TestFeedPollWaitsForCommitOrTimeout(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease := c.grantLease()
	leader, followers := c.waitForLeader()
	startTime := c.now
	idle := callNode[*protocol.FeedFrame](c, followers[0], buildFeedRequest(0))
	require.GreaterOrEqual(t, c.now-startTime, feedPollTimeout)
	require.Equal(t, leader.id, idle.Leader)
	require.Equal(t, []protocol.LeaseFence{{Lease: lease}}, idle.Fences.Leases)

	leader.Step(clientAddress, buildBatch(lease, 1, 0))
	startTime = c.now
	frame := callNode[*protocol.FeedFrame](c, followers[0], buildFeedRequest(0))
	require.Less(t, c.now-startTime, feedPollTimeout)
	require.Len(t, frame.Partitions, 1)
	require.Equal(t, protocol.AttemptID{Lease: lease, Sequence: 1}, frame.Partitions[0].Commits.Decode()[0].Attempt)
}

func TestFrameCarriesFencesOnlyAtHead(t *testing.T) {
	c := startCluster(t, 3, Config{MaxFrameCommits: 2})
	c.commitEvents(3)
	for _, expected := range []struct {
		after, to uint64
		hasFences bool
	}{{0, 2, false}, {2, 3, true}, {7, 7, false}} {
		frame := callLeader[*protocol.FeedFrame](c, buildFeedRequest(expected.after))
		require.Equal(t, expected.to, frame.To)
		require.Equal(t, expected.hasFences, frame.Fences != nil)
	}
}

func TestFeedIsTrimmedAtMajorityAndNamesTheGap(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(5)
	leader, _ := c.waitForLeader()
	for index, durable := range []uint64{5, 3} {
		progress := protocol.NodeProgress{Node: c.nodes[index].id, Report: protocol.ProgressReport{Partitions: []protocol.PartitionProgress{{Durable: durable}}}}
		leader.Step(protocol.Address{Node: progress.Node}, &protocol.Heartbeat{Progress: []protocol.NodeProgress{progress}})
	}
	c.runFor(300 * time.Millisecond)
	require.Equal(t, 5, leader.Status().FeedCommitCount, "the third replica has trimDelay to poll")
	c.runFor(2 * trimDelay)
	for _, node := range c.nodes {
		feed := callNode[*protocol.FeedFrame](c, node, buildFeedRequest(0)).Partitions[0]
		require.EqualValues(t, 3, feed.Trimmed)
		require.Len(t, feed.Commits.Decode(), 2)
	}
}

func TestPartitionFeedMatchesSliceModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var feed partitionFeed
		var model []protocol.Commit
		var head, trimmed uint64
		// Each commit's Sequence holds its event count.
		getEnd := func(commit protocol.Commit) uint64 { return commit.Position + commit.Attempt.Sequence - 1 }
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				eventCount := rapid.Uint64Range(1, 2).Draw(t, "eventCount")
				lease, timestamp := protocol.LeaseID(rapid.Uint64().Draw(t, "lease")), rapid.Int64().Draw(t, "timestamp")
				for range rapid.IntRange(1, 2*feedChunkBytes).Draw(t, "count") {
					model = append(model, protocol.Commit{Attempt: protocol.AttemptID{Lease: lease, Sequence: eventCount}, Position: head + 2, Timestamp: timestamp})
					feed.appendCommit(&protocol.ListedCommit{Commit: model[len(model)-1], ExtraEventCount: eventCount - 1})
					head += 1 + eventCount
				}
			},
			"trim": func(t *rapid.T) {
				position := rapid.Uint64Range(0, head).Draw(t, "position")
				feed.trimThrough(position)
				for ; len(model) > 0 && getEnd(model[0]) <= position; model = model[1:] {
					trimmed = getEnd(model[0])
				}
			},
			"restore": func(t *rapid.T) {
				encoded := protocol.Encode(nil, &feed)
				feed = partitionFeed{}
				require.NoError(t, protocol.Decode(encoded, &feed))
			},
			"": func(t *rapid.T) {
				after := rapid.Uint64Range(0, head).Draw(t, "after")
				through := rapid.Uint64Range(after, head).Draw(t, "through")
				expected := slices.DeleteFunc(slices.Clone(model), func(commit protocol.Commit) bool { return getEnd(commit) <= after || getEnd(commit) > through })
				listed := feed.listCommits(after, through)
				require.True(t, slices.Equal(expected, listed.Decode()))
				require.Equal(t, trimmed, feed.trimmed)
			},
		})
	})
}

func TestBacklogDoesNotChangeTheFeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		actual, expected, head := newCommitFeed(3), newCommitFeed(3), uint64(0)
		t.Repeat(map[string]func(*rapid.T){
			"apply": func(t *rapid.T) {
				batch, partitions := appliedBatch{lease: 1, after: head}, []protocol.PartitionID{0, 1, 2}[rapid.IntRange(0, 2).Draw(t, "firstPartition"):]
				batch.commits = batch.commits.appendCommit(&protocol.CommitRequest{Partitions: partitions[:1], Events: make([]protocol.EventSummary, 2)}, 0)
				batch.commits = batch.commits.appendRun(1, slices.Repeat([]protocol.PackedCommit{{byte(partitions[len(partitions)/2])}}, rapid.IntRange(0, 3).Draw(t, "runLength")))
				actual.addBatch(&batch)
				expected.addBatch(&batch)
				expected.indexAll()
				head = batch.through
			},
			"trim": func(t *rapid.T) {
				var trims []protocol.PartitionProgress
				for partition := range protocol.PartitionID(3) {
					position := head - rapid.Uint64Range(0, head).Draw(t, "distance")
					expected.partitions[partition].trimThrough(position)
					if actual.canTrimThrough(partition, position) {
						trims = append(trims, protocol.PartitionProgress{Partition: partition, Durable: position})
					}
				}
				actual.applyTrims(trims, head)
			},
			"index": func(t *rapid.T) { actual.indexBacklog(0, rapid.Uint64Range(0, 5).Draw(t, "maxPositionCount")) },
			"": func(t *rapid.T) {
				require.Equal(t, protocol.Encode(nil, &expected), protocol.Encode(nil, new(actual.cloneFeed())))
			},
		})
	})
}

func TestVoterWithoutPollsIndexesOnlyOldCommits(t *testing.T) {
	c := startCluster(t, 1, Config{})
	feed := &c.nodes[0].state.feed
	c.commitEvents(2)
	reportAllDurable(c.nodes[0].Sequencer)
	c.runFor(2 * maintenanceInterval)
	require.Zero(t, feed.countCommits())
	require.Equal(t, partitionFeed{trimmed: 2, trimTarget: 2}, feed.partitions[0], "the commits must be dropped from the backlog")
	c.commitEvents(1)
	require.Len(t, feed.backlog, 1)
	c.runFor(maxBacklogAge)
	require.Empty(t, feed.backlog)
	require.EqualValues(t, 1, feed.countCommits())
}

func TestPollWaitsForTheWholeBacklog(t *testing.T) {
	c := startCluster(t, 1, Config{})
	const batchCount = 3
	s := c.nodes[0].state
	for range batchCount {
		batch := decidedBatch{lease: c.grantLease(), commits: commitList(nil).appendRun(1, make([]protocol.PackedCommit, maxIndexedPositions))}
		require.NoError(t, s.applyBatch(&batch))
		c.nodes[0].discardLeader()
	}
	frame := callNode[*protocol.FeedFrame](c, c.nodes[0], buildFeedRequest(0))
	require.EqualValues(t, batchCount*maxIndexedPositions, frame.Partitions[0].Commits.Count)
}

func TestOnlyAConfirmedLeaderReportsItsHeadToAPollBeyondIt(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(3)
	require.Equal(t, &protocol.HeadReply{ID: 7, Head: 3}, callLeader[*protocol.HeadReply](c, buildFeedRequest(7)))

	deposed, _ := c.waitForLeader()
	deposed.isolated = true
	deposed.Step(clientAddress, buildFeedRequest(7))
	c.runFor(2 * time.Second)
	require.Empty(t, takeReplies[*protocol.HeadReply](c))
}
