package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

const fuzzLease = 2

func buildFuzzCommand(head uint64) *command {
	commits := commitList(nil).appendTimestamp(7).appendCommit(&buildBatch(fuzzLease, head+1, head).Requests.Decode()[0], 0)
	return &command{head: head, batches: []decidedBatch{{lease: fuzzLease, recordedBatch: recordedBatch{number: head + 1}, commits: commits}}}
}

// buildFuzzSnapshot returns a state with one lease and one commit.
func buildFuzzSnapshot(f *testing.F) raftlog.Snapshot {
	clusterMap, err := placement.NewInitialMap(testClusterID, protocol.Hasher{PartitionCount: testPartitionCount}, []protocol.NodeInfo{buildNodeInfo("node0")})
	require.NoError(f, err)
	initial := &state{getTime: getZeroTime, clusterMap: clusterMap, leases: []lease{{id: fuzzLease}}, feed: newCommitFeed(testPartitionCount)}
	require.NoError(f, initial.applyCommand(buildFuzzCommand(0)))
	return raftlog.Snapshot{Index: 3, Term: 1, Data: protocol.Encode(nil, initial)}
}

// requireUsableState checks that s survives a snapshot, and serves each feed in position order.
func requireUsableState(t *testing.T, s *state) {
	restored := state{getTime: s.getTime}
	encoded := protocol.Encode(nil, s)
	require.NoError(t, restored.restoreSnapshot(raftlog.Snapshot{Index: s.applied.Index, Data: encoded}))
	require.Equal(t, encoded, protocol.Encode(nil, &restored))
	for _, feed := range s.buildFrame(&protocol.FeedRequest{Partitions: protocol.PartitionSet{^uint64(0)}, IncludeFences: true}, 1<<10).Partitions {
		previous := feed.Trimmed
		for _, commit := range feed.Commits.Decode() {
			require.Greater(t, commit.Position, previous)
			previous = commit.Position
		}
		require.LessOrEqual(t, previous, s.head)
	}
}

func FuzzApplyEntry(f *testing.F) {
	snapshot := buildFuzzSnapshot(f)
	registration := &protocol.MapChange{Registrations: []protocol.Register{{Info: buildNodeInfo("node1")}}}
	for _, seed := range []*command{
		buildFuzzCommand(1),
		{head: 1, expired: []protocol.LeaseID{fuzzLease}, grantNonce: new(uint64(9)), mapChange: registration},
		{head: 1, trims: []protocol.PartitionProgress{{Durable: 1}, {Partition: testPartitionCount}}},
		{head: 1, batches: []decidedBatch{{lease: fuzzLease, commits: commitList{2, 1, 2, 0, 0}}}},
		{head: 1, batches: []decidedBatch{{lease: fuzzLease, commits: commitList(nil).appendRun(1, []protocol.PackedCommit{{1, 8}, {0xff, 3}})}}},
	} {
		f.Add(false, protocol.Encode(nil, seed))
	}
	change, err := proto.Marshal(&raftpb.ConfChange{NodeId: new(uint64(5)), Context: []byte("node1")})
	require.NoError(f, err)
	f.Add(true, change)
	f.Fuzz(func(t *testing.T, isVoterChange bool, data []byte) {
		s := state{getTime: getZeroTime}
		require.NoError(t, s.restoreSnapshot(snapshot))
		entry := &raftpb.Entry{Index: new(snapshot.Index + 1), Data: data}
		if isVoterChange {
			entry.Type = raftpb.EntryConfChange.Enum()
		}
		if _, err := s.applyEntry(entry); err == nil {
			requireUsableState(t, &s)
		}
	})
}

func FuzzRestoreSnapshot(f *testing.F) {
	snapshot := buildFuzzSnapshot(f)
	f.Add(snapshot.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		s := state{getTime: getZeroTime}
		if s.restoreSnapshot(raftlog.Snapshot{Index: snapshot.Index, Data: data}) == nil {
			requireUsableState(t, &s)
		}
	})
}

func getZeroTime() time.Duration { return 0 }
