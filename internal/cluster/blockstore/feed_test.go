package blockstore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// pollRecorder counts the polls of node a by voter, and loses those to silentVoter.
type pollRecorder struct {
	counts      map[protocol.NodeID]int
	silentVoter protocol.NodeID
}

// startClusterWithFollower gives the last partition to hostCount further nodes, which do not run.
func startClusterWithFollower(t *testing.T, hostCount int) (*testCluster, *pollRecorder) {
	c, polls := newTestCluster(t, 1), &pollRecorder{counts: map[protocol.NodeID]int{}}
	c.changeMap(func(next *protocol.ClusterMap) {
		next.Voters, next.Partitions[3].Replicas = []protocol.Voter{{Node: "voter"}, {Node: "follower"}}, nil
		for index := range hostCount {
			next.Partitions[3].Replicas = append(next.Partitions[3].Replicas, protocol.NodeID(fmt.Sprint("host", index)))
		}
	})
	c.filterMessage = func(next testMessage) bool {
		_, isPoll := next.message.(*protocol.FeedRequest)
		if isPoll && next.from.Node == "a" {
			polls.counts[next.to.Node]++
		}
		return !isPoll || next.to.Node != polls.silentVoter
	}
	c.runLoad(150, func() {})
	clear(polls.counts)
	return c, polls
}

func TestManyHostsPollFollowersAtABoundedRate(t *testing.T) {
	c, polls := startClusterWithFollower(t, 1000)
	for end := c.now + 2*time.Second; c.now < end; c.runRound() {
		c.head++
	}
	require.Zero(t, polls.counts["voter"])
	require.InDelta(t, 16, polls.counts["follower"], 4)
}

func TestWaitingReadCausesAPollBeforeTheInterval(t *testing.T) {
	c, _ := startClusterWithFollower(t, 100)
	c.waitUntilCurrent()
	for range 3 {
		c.runFor(idlePollInterval / 4)
		c.head++
		answeredCount := c.answeredCount
		c.startRead(0, protocol.EventRequest{After: c.head - 1, Through: c.head, Homes: hostedPartitions})
		c.runFor(idlePollInterval / 5)
		require.Equal(t, answeredCount+1, c.answeredCount)
	}
}

func TestFeedLeavesASilentVoterAndReturns(t *testing.T) {
	for preferred, hostCount := range map[protocol.NodeID]int{"voter": 1, "follower": 100} {
		c, polls := startClusterWithFollower(t, hostCount)
		polls.silentVoter = preferred
		c.runLoad(100, func() {})
		c.waitUntilCurrent()
		polls.silentVoter = ""
		c.runLoad(int(avoidDuration/(4*time.Millisecond))+50, func() {})
		clear(polls.counts)
		c.runLoad(50, func() {})
		require.Len(t, polls.counts, 1)
		require.Positive(t, polls.counts[preferred])
	}
}

// newPacedSource returns a source that prefers "b" among five voters, of which "a" leads.
func newPacedSource(downVoters ...protocol.NodeID) (*feedSource, *protocol.View) {
	view := &protocol.View{Leader: "a", Map: &protocol.ClusterMap{Partitions: make([]protocol.Partition, maxLeaderPollerCount+1)}}
	for index := range view.Map.Partitions {
		view.Map.Partitions[index].Replicas = []protocol.NodeID{protocol.NodeID(fmt.Sprint("host", index))}
	}
	for _, id := range []protocol.NodeID{"a", "b", "c", "d", "e"} {
		view.Map.Voters = append(view.Map.Voters, protocol.Voter{Node: id})
		view.Map.Nodes = append(view.Map.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id}, Down: slices.Contains(downVoters, id)})
	}
	source := new(feedSource)
	for index := 0; source.voter != "b"; index++ {
		source.adoptView(view, nil, protocol.NodeID(fmt.Sprint("host", index)), 0)
	}
	return source, view
}

func TestFeedLeavesAFollowerThatIsBehindWithoutAnIdlePause(t *testing.T) {
	source, view := newPacedSource()
	require.Equal(t, minPollInterval, source.recordFrame(view, "b", &protocol.FeedFrame{From: 900, To: 900, Head: 100, Leader: "a"}, 0))
	require.EqualValues(t, "c", source.voter)
	source.recordFrame(view, "c", &protocol.FeedFrame{From: 900, To: 950, Head: 950, Leader: "a"}, time.Second)
	require.EqualValues(t, "c", source.voter)
	source.recordFrame(view, "c", &protocol.FeedFrame{From: 950, To: 990, Head: 990, Leader: "a"}, avoidDuration)
	require.EqualValues(t, "b", source.voter)
}

func TestFeedPollsVotersThatAreDownLast(t *testing.T) {
	source, view := newPacedSource("c", "d")
	var polled []protocol.NodeID
	for range 5 {
		source.leaveVoter(view, source.voter, 0)
		polled = append(polled, source.voter)
	}
	require.Equal(t, []protocol.NodeID{"e", "a", "b", "c", "d"}, polled)
}

func TestFeedAvoidsThePreviousLeader(t *testing.T) {
	source, previous := newPacedSource()
	for index := range 20 {
		source.adoptView(&protocol.View{Leader: "e", Map: previous.Map}, previous, protocol.NodeID(fmt.Sprint("host", index)), 0)
		require.Contains(t, []protocol.NodeID{"b", "c", "d"}, source.voter)
	}
}

func TestLookupWaitsForItsPositionUntilTheTimeout(t *testing.T) {
	c := newTestCluster(t, 1)
	c.waitUntilCurrent()
	n := c.nodes[0]
	n.store.Step(laneAddress, &protocol.EpochRequest{MinApplied: 1, Keys: []format.Fingerprint{{}}})
	for _, expected := range []bool{false, true} {
		n.env.Time += lookupTimeout * 2 / 3
		n.store.Flush()
		reply := machinetest.TakeMessages[*protocol.EpochReply](n.env)[0].Message
		require.Equal(t, [3]bool{!expected, expected, expected}, [3]bool{reply.HasAcknowledgment, reply.HasResults, reply.IsUnavailable})
	}
}

func TestProgressIsReportedOnlyOnceDurable(t *testing.T) {
	c := newTestCluster(t, 1)
	c.waitUntilCurrent()
	n := c.nodes[0]
	n.isDiskStalled = true
	c.runLoad(300, func() {})
	require.Positive(t, n.store.GetHealth().AppliedPosition)
	require.Zero(t, c.getReportedPosition(n.id, 0))
	n.isDiskStalled = false
	c.runUntil("the position is not reported", func() bool { return c.getReportedPosition(n.id, 0) == c.head })
}

// sendBlock gives n a block with one row of a new attempt.
func (c *testCluster) sendBlock(n *testNode) {
	c.sequences[0]++
	epoch := &modelEpoch{lease: 1, appends: []*modelAppend{c.drawAppend(c.sequences[0])}}
	n.store.Step(laneAddress, &protocol.EpochRequest{ID: c.newID(), Block: c.buildBlock(epoch, hostedPartitions)})
}

func TestRowIsInDoubtUntilItsFenceAndIsNotLoggedAfterIt(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(20, func() {})
	c.waitUntilCurrent()
	n := c.nodes[0]
	c.runUntil("a row stays in doubt", func() bool { return n.store.Status().InDoubtCount == 0 })
	n.isIsolated = true
	c.sendBlock(n)
	c.runFor(time.Second)
	require.Equal(t, 1, n.store.Status().InDoubtCount)
	require.Equal(t, time.Second, n.store.Status().OldestInDoubt)
	n.isIsolated = false
	c.runUntil("the row stays in doubt", func() bool { return n.store.Status().InDoubtCount == 0 })
	logEnd := n.store.log.GetEnd()
	c.sequences[0]--
	c.sendBlock(n)
	require.Equal(t, logEnd, n.store.log.GetEnd())
}

func TestBlockIsFencedOnlyWithItsLastRow(t *testing.T) {
	block := &preparedBlock{Columns: format.Columns{Lease: 1, Rows: []format.Row{{RowHeader: format.RowHeader{Sequence: 1}}, {RowHeader: format.RowHeader{Sequence: 3}}}}}
	for watermark, expected := range map[uint64]bool{1: false, 2: false, 3: false, 4: true} {
		require.Equal(t, expected, isFenced(block, &protocol.LeaseFences{Index: 1, Leases: []protocol.LeaseFence{{Lease: 1, Watermark: watermark}}}), watermark)
	}
	require.True(t, isFenced(block, &protocol.LeaseFences{Index: 1}), "the lease has expired")
	require.False(t, isFenced(block, &protocol.LeaseFences{}), "the fences precede the lease")
}

func TestBlocksAreRefusedAtEachLimit(t *testing.T) {
	for name, reachLimit := range map[string]func(*Store){
		"prepared rows":   func(s *Store) { s.config.MaxPreparedRows = 1 },
		"feed lag":        func(s *Store) { s.feed.head += s.config.MaxFeedLag + 1 },
		"pending commits": func(s *Store) { s.groups[0].feed.pending = make([]protocol.Commit, s.config.MaxPendingCommits) },
	} {
		c := newTestCluster(t, 1)
		c.waitUntilCurrent()
		n := c.nodes[0]
		c.sendBlock(n)
		require.Empty(t, n.env.Sent, name)
		reachLimit(n.store)
		c.sendBlock(n)
		require.Equal(t, protocol.PrepareOverloaded, machinetest.TakeMessages[*protocol.EpochReply](n.env)[0].Message.Status, name)
	}
}

func TestRequestsBeforeTheFirstViewAreRefused(t *testing.T) {
	c := newTestCluster(t, 1)
	env := machinetest.NewEnvironment(protocol.Address{Node: "e"}, 1)
	store, err := New(env, Config{FS: c.nodes[0].mount, Directory: "/other"})
	require.NoError(t, err)
	store.Step(laneAddress, &protocol.EpochRequest{Keys: []format.Fingerprint{{}}})
	store.Step(laneAddress, &protocol.EventRequest{Key: &format.Fingerprint{}})
	store.Step(laneAddress, &protocol.SpanRequest{Through: 1})
	require.Equal(t, &protocol.EpochReply{HasAcknowledgment: true, Status: protocol.PrepareNotReady, HasResults: true, IsUnavailable: true}, env.Sent[0].Message)
	require.Equal(t, &protocol.EventReply{Status: protocol.LookupUnavailable}, env.Sent[1].Message)
	require.Equal(t, &protocol.SpanReply{}, env.Sent[2].Message)
	require.False(t, store.Status().Ready)
}

func TestWriteWaitsForOtherLanesOnlyIfManyAreActive(t *testing.T) {
	c := newTestCluster(t, 1)
	c.waitUntilCurrent()
	n := c.nodes[0]
	countAcknowledgments := func(blockCount int) int {
		for range blockCount {
			c.sendBlock(n)
		}
		n.store.Flush()
		n.env.CompleteTasks()
		n.store.Flush()
		return len(machinetest.TakeMessages[*protocol.EpochReply](n.env))
	}
	for range 3 {
		require.Equal(t, 1, countAcknowledgments(1), "a lone lane never waits")
	}
	n.store.prepared.activeLeaseCount = 3 * groupLaneDivisor
	n.store.Flush()
	require.Zero(t, countAcknowledgments(2))
	require.Equal(t, 3, countAcknowledgments(1), "the group is complete")
	require.Zero(t, countAcknowledgments(1))
	n.env.Time += n.store.writer.getGroupInterval()
	require.Equal(t, 1, countAcknowledgments(0), "the group is due")
}

func TestIdleNodeNeedsNoTicks(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(50, func() {})
	c.waitUntilCurrent()
	n := c.nodes[0]
	c.runUntil("the node is not idle", func() bool { return n.store.GetIdleDuration() > 10*machine.TickInterval })
	c.sendBlock(n)
	n.store.Flush()
	require.Zero(t, n.store.GetIdleDuration())
}

func TestResultsWaitForTheAcknowledgmentButNotForAStalledDisk(t *testing.T) {
	for _, isDiskStalled := range []bool{false, true} {
		c := newTestCluster(t, 1)
		c.waitUntilCurrent()
		n := c.nodes[0]
		epoch := &modelEpoch{lease: 1, appends: []*modelAppend{c.drawAppend(1)}}
		n.store.Step(laneAddress, &protocol.EpochRequest{Block: c.buildBlock(epoch, hostedPartitions), Keys: []format.Fingerprint{{}}})
		n.store.Flush()
		require.Empty(t, machinetest.TakeMessages[*protocol.EpochReply](n.env))
		if isDiskStalled {
			n.env.Time += n.store.writer.getGroupInterval() + maxReplyDelay
		} else {
			n.env.CompleteTasks()
		}
		n.store.Flush()
		replies := machinetest.TakeMessages[*protocol.EpochReply](n.env)
		require.Len(t, replies, 1)
		require.Equal(t, [2]bool{!isDiskStalled, true}, [2]bool{replies[0].Message.HasAcknowledgment, replies[0].Message.HasResults})
	}
}
