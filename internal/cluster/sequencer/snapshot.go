package sequencer

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

const (
	// snapshotUploadTimeout is the silence after which Raft offers a snapshot again.
	snapshotUploadTimeout = 500 * time.Millisecond
	// maxSnapshotAmplification bounds snapshot bytes written per byte of entries.
	maxSnapshotAmplification = 4
)

// snapshotTransfers moves snapshots in bounded messages. The leader sends
// MsgSnap without data; the follower pulls the data and then steps the message.
type snapshotTransfers struct {
	// uploads holds at most one snapshot per follower, so that a compaction
	// does not interrupt a transfer.
	uploads  []snapshotUpload
	download *snapshotDownload
	// snapshotRequested is set when the latest snapshot predates a voter change, or has no reserved space.
	snapshotRequested bool
}

type snapshotUpload struct {
	memberID    uint64
	snapshot    raftlog.Snapshot
	requestTime time.Duration
}

type snapshotDownload struct {
	source protocol.NodeID
	// message is the MsgSnap, in which the data accumulates.
	message *raftpb.Message
}

// raftStorage adds the membership, which the state holds, to the log's entries.
type raftStorage struct {
	*raft.MemoryStorage
	member *member
}

// InitialState returns the membership at the applied index, where Raft resumes.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	saved := s.member.log.GetHardState()
	return &raftpb.HardState{Term: &saved.Term, Vote: &saved.Vote, Commit: &saved.Commit}, s.member.state.buildConfState(), nil
}

// Snapshot returns the metadata of a snapshot that lists all current members.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	m := s.member
	snapshot := m.log.GetSnapshot()
	if snapshot.Index < m.state.voterChangeIndex {
		m.snapshotRequested = true
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &snapshot.Index, Term: &snapshot.Term, ConfState: m.state.buildConfState()}}, nil
}

// drawCompactionPercent keeps the voters from replacing their log files at the
// same time. Each acknowledges nothing meanwhile, which stalls commits only if a majority does.
func (m *member) drawCompactionPercent() { m.compactionPercent = 51 + m.env.Random().IntN(50) }

// lacksReserve reports whether snapshot is from a release that reserved less space for snapshots. The next one reserves it.
func lacksReserve(snapshot raftlog.Snapshot) bool {
	const firstReservingVersion = 5
	return len(snapshot.Data) > 0 && snapshot.Data[0] < firstReservingVersion
}

func (m *member) compactIfDue() {
	previous := m.log.GetSnapshot()
	entryCount := m.state.applied.Index - previous.Index
	if index := m.state.tokenRemovalIndex; index != 0 && index <= previous.Index {
		// The log file keeps the entries before its snapshot until the next write, which an idle cluster would not start.
		m.log.StoreCommitIndex()
		m.state.tokenRemovalIndex = 0
	}
	isDue := m.snapshotRequested || m.state.tokenRemovalIndex != 0 || entryCount >= uint64(m.config.SnapshotInterval*m.compactionPercent/100) ||
		m.log.GetAppendedBytes() >= max(m.config.SnapshotBytes/100*m.compactionPercent, len(previous.Data)/maxSnapshotAmplification)
	if !isDue || entryCount == 0 || !m.log.CanCompact() {
		return
	}
	m.snapshotRequested = false
	m.drawCompactionPercent()
	frozen := m.state.cloneState()
	// Without the entries that follow its snapshot, a follower would need another after each slow transfer.
	retainedAfter := previous.Index
	for _, upload := range m.uploads {
		retainedAfter = min(retainedAfter, upload.snapshot.Index)
	}
	m.log.StartCompaction(frozen.applied, retainedAfter, func() []byte { return frozen.encodeValue(make([]byte, 0, len(previous.Data)), frozen) })
}

func (m *member) installSnapshot(received *raftpb.Snapshot) error {
	m.env.Probe("sequencer_snapshot_installed")
	snapshot := raftlog.Snapshot{Index: received.GetMetadata().GetIndex(), Term: received.GetMetadata().GetTerm(), Data: received.GetData()}
	if err := m.state.restoreSnapshot(snapshot); err != nil {
		return err
	}
	if err := m.config.AdoptVersion(m.state.clusterMap.GetClusterVersion()); err != nil {
		return err
	}
	return m.log.InstallSnapshot(snapshot)
}

func (m *member) startSnapshotUpload(memberID uint64) {
	m.uploads = slices.DeleteFunc(m.uploads, func(upload snapshotUpload) bool { return upload.memberID == memberID })
	m.uploads = append(m.uploads, snapshotUpload{memberID, m.log.GetSnapshot(), m.env.Now()})
}

func (m *member) expireSnapshotUploads() {
	m.uploads = slices.DeleteFunc(m.uploads, func(upload snapshotUpload) bool {
		expired := m.env.Now()-upload.requestTime > snapshotUploadTimeout
		if expired {
			// Raft ignores the report if the follower has acknowledged the snapshot.
			m.node.ReportSnapshot(upload.memberID, raft.SnapshotFailure)
		}
		return expired
	})
}

func (m *member) handleSnapshotRequest(from protocol.Address, request *protocol.SnapshotRequest) {
	for index := range m.uploads {
		upload := &m.uploads[index]
		size := uint64(len(upload.snapshot.Data))
		if m.findNode(upload.memberID) == from.Node && upload.snapshot.Index == request.Index && request.Offset < size {
			upload.requestTime = m.env.Now()
			data := upload.snapshot.Data[request.Offset:min(size, request.Offset+uint64(m.config.SnapshotChunkBytes))]
			m.env.Send(from, &protocol.SnapshotChunk{Index: request.Index, Offset: request.Offset, Size: size, Data: data})
		}
	}
}

// startSnapshotDownload resumes the running download if message offers the same snapshot.
func (m *member) startSnapshotDownload(source protocol.NodeID, message *raftpb.Message) {
	if message.Snapshot == nil {
		return
	}
	if m.isDownloading(source, message.Snapshot.GetMetadata().GetIndex()) {
		message.Snapshot.Data = m.download.message.Snapshot.Data
	}
	m.download = &snapshotDownload{source, message}
	m.requestSnapshotChunk()
}

func (m *member) isDownloading(source protocol.NodeID, index uint64) bool {
	return m.download != nil && m.download.source == source && m.download.message.Snapshot.GetMetadata().GetIndex() == index
}

func (m *member) requestSnapshotChunk() {
	snapshot := m.download.message.Snapshot
	m.env.Send(protocol.GetSequencerAddress(m.download.source), &protocol.SnapshotRequest{Index: snapshot.GetMetadata().GetIndex(), Offset: uint64(len(snapshot.Data))})
}

func (m *member) handleSnapshotChunk(from protocol.Address, chunk *protocol.SnapshotChunk) {
	if !m.isDownloading(from.Node, chunk.Index) {
		return
	}
	message := m.download.message
	if chunk.Offset != uint64(len(message.Snapshot.Data)) {
		return
	}
	message.Snapshot.Data = append(message.Snapshot.Data, chunk.Data...)
	if uint64(len(message.Snapshot.Data)) < chunk.Size {
		m.requestSnapshotChunk()
		return
	}
	m.download = nil
	m.stepRaft(message)
}
