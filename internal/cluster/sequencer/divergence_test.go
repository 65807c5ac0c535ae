package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func requireStaysStopped(t *testing.T, node *testNode) {
	require.ErrorContains(t, node.env.Failure, "divergent history")
	_, err := New(node.env, Config{FS: node.copyDisk(), Directory: testDirectory})
	require.ErrorContains(t, err, "divergent history")
}

func TestFeedRefusesLostHistoryAfterTheHeadHasPassedIt(t *testing.T) {
	t.Run("with nonces", func(t *testing.T) { requireRefusalOfLostHistory(t, true) })
	// Only times can be compared for the leaders of earlier releases.
	t.Run("without nonces", func(t *testing.T) { requireRefusalOfLostHistory(t, false) })
}

func requireRefusalOfLostHistory(t *testing.T, hasNonces bool) {
	c := startCluster(t, 1, Config{SnapshotInterval: 3})
	node := c.nodes[0]
	pollFeed := func(reached *protocol.FeedFrame) *protocol.FeedFrame {
		request := buildFeedRequest(0)
		request.Reached = protocol.HistoryPoint{Position: reached.To, Timestamp: reached.Timestamp}
		if hasNonces {
			request.ReachedSpan = reached.Span
		}
		return callNode[*protocol.FeedFrame](c, node, request)
	}
	getReached := func() *protocol.FeedFrame { return pollFeed(&protocol.FeedFrame{}) }
	c.registerClient()
	c.commitEvents(2)
	kept, oldDisk := getReached(), node.copyDisk()
	c.commitEvents(3)
	lost := getReached()
	c.runFor(time.Second)

	c.startNode(node, oldDisk)
	c.commitEvents(10)
	// The evidence survives further terms, and snapshots.
	c.startNode(node, node.copyDisk())
	c.commitEvents(1)
	if !hasNonces {
		for index := range node.state.termStarts {
			node.state.termStarts[index].nonce = 0
		}
	}
	require.True(t, pollFeed(lost).IsDivergent)
	require.False(t, pollFeed(kept).IsDivergent)
	require.False(t, pollFeed(getReached()).IsDivergent)
}

func TestVoterStaysStoppedOnceALeaderReplacesAnAppliedEntry(t *testing.T) {
	for _, messageType := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat} {
		c := startCluster(t, 3, Config{})
		c.commitEvents(5)
		c.waitUntilConverged()
		leader, followers := c.waitForLeader()
		voter := followers[0]
		applied, laterTerm := voter.state.applied, voter.state.applied.Term+1
		payload, err := proto.Marshal(&raftpb.Message{
			Type: messageType.Enum(), From: &leader.memberID, To: &voter.memberID, Term: &laterTerm,
			Index: &applied.Index, Commit: &applied.Index, LogTerm: &laterTerm,
		})
		require.NoError(t, err)
		voter.Step(leader.env.Address(), &protocol.RaftMessage{ClusterID: voter.roster.ClusterID, Payload: payload, Epochs: leader.epochs})
		requireStaysStopped(t, voter)
	}
}

func TestTermsWithoutCommitsTakeNoSpace(t *testing.T) {
	s := &state{}
	for term := range uint64(3000) {
		s.applied.Term, s.head, s.timestamp = term, term/1000, int64(term)
		s.recordTermStart(term + 1)
	}
	require.Len(t, s.termStarts, 3)
}

// Truncating the list hides lost histories or stops intact nodes. See journal/bug-term-starts-are-unbounded.md.
func TestTermStartsAreBounded(t *testing.T) {
	const maxStartCount = 1024
	s := &state{}
	for term := range uint64(3 * maxStartCount) {
		s.applied.Term, s.head, s.timestamp = term, term/2, int64(term)
		s.recordTermStart(term + 1)
	}
	var checkError error
	if len(s.termStarts) > maxStartCount {
		checkError = fmt.Errorf("the state has %d term starts, expected at most %d", len(s.termStarts), maxStartCount)
	}
	knownbug.Expect(t, "the state has 1536 term starts", checkError)
}
