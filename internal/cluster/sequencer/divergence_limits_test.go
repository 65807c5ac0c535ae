package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The voters have lost the commits from position 3, and a replica has applied them through position 5 at time 1,000.
func TestLostHistoryIsContradictedWhateverFollowedIt(t *testing.T) {
	for name, test := range map[string]struct {
		firstTimestamp int64
		termCount      uint64
	}{"earlier clock": {900, 5}, "many terms": {2000, 1027}} {
		t.Run(name, func(t *testing.T) {
			s := &state{head: 2}
			for term := range test.termCount {
				s.applied.Term, s.timestamp = term, test.firstTimestamp+int64(term)
				s.recordTermStart(100 + term)
				s.head++
			}
			lost := &protocol.FeedRequest{Reached: protocol.HistoryPoint{Position: 5, Timestamp: 1000}, ReachedSpan: protocol.LeaderSpan{Nonce: 7}}
			require.True(t, s.contradicts(lost))
		})
	}
}

func TestFeedRefusesLostHistoryWhateverItsTimestamps(t *testing.T) {
	c := startCluster(t, 1, Config{SnapshotInterval: 3})
	node := c.nodes[0]
	// The replica's point has a later time than any commit of the new history.
	buildPoll := func() *protocol.FeedRequest {
		frame, request := callNode[*protocol.FeedFrame](c, node, buildFeedRequest(0)), buildFeedRequest(0)
		request.Reached, request.ReachedSpan = protocol.HistoryPoint{Position: frame.To, Timestamp: 1 << 62}, frame.Span
		return request
	}
	isRefused := func(request *protocol.FeedRequest) bool {
		return callNode[*protocol.FeedFrame](c, node, request).IsDivergent
	}
	c.registerClient()
	c.commitEvents(2)
	kept, oldDisk := buildPoll(), node.copyDisk()
	c.commitEvents(1)
	lostInSameTerm := buildPoll()
	c.startNode(node, node.copyDisk())
	c.commitEvents(2)
	lostInLaterTerm, unapplied := buildPoll(), buildPoll()
	unapplied.Reached.Position = kept.Reached.Position

	c.startNode(node, oldDisk)
	c.commitEvents(10)
	current := buildPoll()
	c.startNode(node, node.copyDisk())
	c.commitEvents(1)
	require.True(t, isRefused(lostInSameTerm))
	require.True(t, isRefused(lostInLaterTerm))
	require.False(t, isRefused(kept))
	require.False(t, isRefused(unapplied))
	require.False(t, isRefused(current))
}

func TestFrameListsEverySpanSinceTheReachedPoint(t *testing.T) {
	s := &state{}
	for term := range uint64(4) {
		s.applied.Term = term
		s.recordTermStart(100 + term)
		s.head += 2
	}
	spans := protocol.LeaderSpans{{Start: 0, Nonce: 100}, {Start: 2, Nonce: 101}, {Start: 4, Nonce: 102}}
	for reached, expected := range []protocol.LeaderSpans{spans, spans, spans[1:], spans[1:], spans[2:], spans[2:], nil, nil, nil, nil} {
		frame := s.buildFrame(&protocol.FeedRequest{After: 7, Reached: protocol.HistoryPoint{Position: uint64(reached)}, ReachedSpan: s.findSpan(uint64(reached))}, 100)
		require.Equal(t, expected, frame.EarlierSpans, "reached position %d", reached)
		require.Equal(t, protocol.LeaderSpan{Start: 6, Nonce: 103}, frame.Span)
	}
}

// The replica has applied commits through position 5. They predate data format 5, so their leader has no nonce. Those from position 3 are lost.
func TestLostHistoryIsContradictedWithoutTheNonceOfItsLeader(t *testing.T) {
	s := &state{head: 1, timestamp: 800}
	s.recordTermStart(0)
	s.head, s.timestamp = 2, 900
	s.recordTermStart(100)
	s.head = 6
	for position := range uint64(6) {
		for _, span := range []protocol.LeaderSpan{{}, {Start: 1}} {
			request := &protocol.FeedRequest{Reached: protocol.HistoryPoint{Position: position, Timestamp: 1000}, ReachedSpan: span}
			require.Equal(t, position > 2, s.contradicts(request), "position %d in span %v", position, span)
		}
	}
}

// This is the limit of the voters' check, with proof 3 of journal/impossibility-proofs.md. A leader without a nonce has committed the positions
// from 3. A replica that followed it until time 1,000 sends the same request as one that followed a lost leader until then.
func TestPositionsThatAnEarlierReleaseReusedAreCheckedByTime(t *testing.T) {
	for firstTimestamp, isContradicted := range map[int64]bool{1001: true, 1000: false, 900: false} {
		s := &state{head: 2, timestamp: firstTimestamp}
		s.recordTermStart(0)
		s.head, s.timestamp = 6, 1100
		s.recordTermStart(100)
		request := &protocol.FeedRequest{Reached: protocol.HistoryPoint{Position: 5, Timestamp: 1000}}
		require.Equal(t, isContradicted, s.contradicts(request), "the leader's first timestamp is %d", firstTimestamp)
	}
}
