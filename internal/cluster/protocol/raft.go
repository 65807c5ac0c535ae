package protocol

import "time"

// This file holds the messages between sequencers.

// MaxClockSkew is the distance from the median at which a wall clock counts as wrong.
const MaxClockSkew = time.Second

// RaftMessage carries one protobuf-encoded raftpb.Message. A snapshot message
// carries metadata only; the receiver fetches the data with SnapshotRequest.
type RaftMessage struct {
	ClusterID uint64
	Payload   []byte
	// PendingRecoveries are the forced recoveries that the sender knows of, and that its map lacks.
	PendingRecoveries Recoveries
	// Epochs are those that the sender knows, including its own.
	Epochs ProcessEpochs
	// WallTime is the sender's clock, in microseconds since the Unix epoch.
	WallTime int64
	// Clock is set in an acknowledgment of entries.
	Clock *ClockReading
}

// ClockReading holds times of the monotonic clock of the process with Nonce. It had the acknowledged entries at SavedAt.
type ClockReading struct {
	Nonce        uint64
	Now, SavedAt time.Duration
}

// Code implements Codable.
func (r *ClockReading) Code(c *Codec) {
	c.Fixed64(&r.Nonce)
	c.Varint((*int64)(&r.Now))
	c.Varint((*int64)(&r.SavedAt))
}

// Roster is the membership of the Raft group in the map with Version.
type Roster struct {
	ClusterID uint64
	// RecoveryCount counts the forced recoveries of the history, each of which may reuse versions.
	RecoveryCount uint64
	Version       uint64
	Voters        []Voter
}

// GetRoster returns the roster of m.
func (m *ClusterMap) GetRoster() Roster {
	return Roster{ClusterID: m.ClusterID, RecoveryCount: uint64(len(m.History.Recoveries)), Version: m.Version, Voters: m.Voters}
}

// IsNewerThan compares two rosters of one cluster.
func (r *Roster) IsNewerThan(other *Roster) bool {
	return r.RecoveryCount > other.RecoveryCount || r.RecoveryCount == other.RecoveryCount && r.Version > other.Version
}

// RecoveryRequest asks a voter for its term and the end of its log. A member
// sends it after every start, since it cannot tell whether its own disk is old.
type RecoveryRequest struct {
	// Nonce identifies the sender's round of requests, so that a delayed reply never matches.
	Nonce  uint64
	Roster Roster
	// Reporters are the voters whose replies the sender awaits before it joins
	// Raft. The receiver fences every other node. If Reporters is empty, the
	// request is only a query.
	Reporters []NodeID
	// Epochs is as in RaftMessage.
	Epochs ProcessEpochs
	// IsReplaced is set if the sender has left Raft for a higher epoch of its node.
	IsReplaced bool
	// AcceptsUnstoredEpoch permits a reply before the receiver has stored the sender's epoch and process.
	AcceptsUnstoredEpoch bool
	// KnownVersion, unless zero, has the RecoveryCount and Version of the sender's roster. An agent omits the voters of an identity that is no newer.
	KnownVersion Roster
}

// RecoveryReply answers a RecoveryRequest. On a node without a sequencer, the membership agent answers with Nonce and Roster.
type RecoveryReply struct {
	Nonce  uint64
	Roster Roster
	// PendingRoster follows from the voter changes that the sender has logged and not applied. Without any, its version is 0.
	PendingRoster Roster
	Term          uint64
	LastTerm      uint64
	LastIndex     uint64
	// Intact is false if the sender's disk was empty or damaged at its start,
	// and it has not heard from enough voters since.
	Intact bool
	// IsCandidate, IsLeader and CommitIndex show which votes and acknowledgments
	// the sender is still counting in Term.
	IsCandidate bool
	IsLeader    bool
	CommitIndex uint64
	// HasLeader is set if the sender leads or follows a leader.
	HasLeader bool
	// IsEpochUnstored is set if the sender has not stored the requester's epoch and process yet.
	IsEpochUnstored bool
	// IsDiskFull is set if the latest write of the sender's log found no space.
	IsDiskFull bool
	// KnownNodes is set if the request has Reporters.
	KnownNodes KnownNodes
	// InitialMap is set if the requester has no roster, and the cluster has not formed yet.
	InitialMap *ClusterMap
	// PendingRecoveries and Epochs are as in RaftMessage.
	PendingRecoveries Recoveries
	Epochs            ProcessEpochs
}

// KnownNodes names the nodes that may have replaced the voters of the sender's roster.
type KnownNodes struct {
	// Seeds need not be the IDs of nodes.
	Seeds []NodeID
	// Members are those of the sender's applied map and identity, unless that map lists them without the sequencer role.
	Members []NodeID
	// UnloggedVoters may be voters according to the sender's identity, but are not according to its log.
	UnloggedVoters []NodeID
	// OtherMembers lack the sequencer role, but may know later voters.
	OtherMembers []NodeID
}

// SnapshotRequest asks the leader for the data of its snapshot at Index, from Offset.
type SnapshotRequest struct {
	Index  uint64
	Offset uint64
}

// SnapshotChunk answers a SnapshotRequest. Size is that of the whole snapshot.
type SnapshotChunk struct {
	Index  uint64
	Offset uint64
	Size   uint64
	Data   []byte
}

// Code implements Codable.
func (m *RaftMessage) Code(c *Codec) {
	c.Fixed64(&m.ClusterID)
	CodeBytes(c, &m.Payload)
	m.PendingRecoveries.Code(c)
	m.Epochs.Code(c)
	c.Varint(&m.WallTime)
	CodeOptional(c, &m.Clock, (*ClockReading).Code)
}

// Code implements Codable.
func (r *Roster) Code(c *Codec) {
	c.Fixed64(&r.ClusterID)
	c.Uvarint(&r.RecoveryCount)
	c.Uvarint(&r.Version)
	CodeSlice(c, &r.Voters, (*Voter).Code)
}

// Code implements Codable.
func (m *RecoveryRequest) Code(c *Codec) {
	c.Fixed64(&m.Nonce)
	m.Roster.Code(c)
	CodeSlice(c, &m.Reporters, (*NodeID).Code)
	m.Epochs.Code(c)
	c.Bool(&m.IsReplaced)
	c.Bool(&m.AcceptsUnstoredEpoch)
	m.KnownVersion.Code(c)
}

// Code implements Codable.
func (m *RecoveryReply) Code(c *Codec) {
	c.Fixed64(&m.Nonce)
	m.Roster.Code(c)
	m.PendingRoster.Code(c)
	c.Uvarint(&m.Term)
	c.Uvarint(&m.LastTerm)
	c.Uvarint(&m.LastIndex)
	c.Bool(&m.Intact, &m.IsCandidate, &m.IsLeader, &m.HasLeader)
	c.Uvarint(&m.CommitIndex)
	c.Bool(&m.IsEpochUnstored)
	c.Bool(&m.IsDiskFull)
	CodeSlice(c, &m.KnownNodes.Seeds, (*NodeID).Code)
	CodeSlice(c, &m.KnownNodes.Members, (*NodeID).Code)
	CodeSlice(c, &m.KnownNodes.UnloggedVoters, (*NodeID).Code)
	CodeSlice(c, &m.KnownNodes.OtherMembers, (*NodeID).Code)
	CodeOptional(c, &m.InitialMap, (*ClusterMap).Code)
	m.PendingRecoveries.Code(c)
	m.Epochs.Code(c)
}

// Code implements Codable.
func (m *SnapshotRequest) Code(c *Codec) {
	c.Uvarint(&m.Index)
	c.Uvarint(&m.Offset)
}

// Code implements Codable.
func (m *SnapshotChunk) Code(c *Codec) {
	c.Uvarint(&m.Index)
	c.Uvarint(&m.Offset)
	c.Uvarint(&m.Size)
	CodeBytes(c, &m.Data)
}
