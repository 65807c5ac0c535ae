package protocol

// This file holds the messages between a replica and the sequencer.

// FeedRequest is a long poll for the commits of Partitions after After. Any
// member of the Raft group answers from its applied state, as soon as its
// head exceeds After and otherwise after about 100 ms. A replica may have
// several requests outstanding. A leader whose head is below After also sends
// a HeadReply, with After as its ID.
type FeedRequest struct {
	ID            uint64
	After         uint64
	Partitions    PartitionSet
	IncludeFences bool
	// Reached is the latest point of the history that the replica has followed.
	Reached HistoryPoint
	// ReachedSpan contains Reached. It may be the zero value if Reached is 0 or predates data format 5.
	ReachedSpan LeaderSpan
}

// LeaderSpan names the consecutive commits of one leader, which follow the position Start.
type LeaderSpan struct {
	Start uint64
	// Nonce is random. It is 0 for commits from before data format 5.
	Nonce uint64
}

// LeaderSpans is in order of Start. Each span ends where the next one starts.
type LeaderSpans []LeaderSpan

// HistoryPoint states that the sequencer's timestamp was Timestamp at a time
// when its head was at least Position.
type HistoryPoint struct {
	Position  uint64
	Timestamp int64
}

// FeedFrame lists every commit in (From, To] of the requested partitions. To
// is the last position of an append, or equals From.
type FeedFrame struct {
	ID       uint64
	From, To uint64
	// Head is the sender's applied head. To is below it when the frame reached
	// its size bound.
	Head uint64
	// Timestamp is that of the sender's applied state.
	Timestamp int64
	// Span contains To, if that is at most Head.
	Span LeaderSpan
	// EarlierSpans precede Span, and contain all other positions between FeedRequest.Reached and To.
	EarlierSpans LeaderSpans
	// IsDivergent reports that FeedRequest.Reached belongs to commits that the sequencer has lost.
	// Of the other fields, only ID and Head are then set.
	IsDivergent bool
	// Leader is the sender's hint; the leader's feed has the lowest latency.
	Leader NodeID
	// Partitions omits those with no commits in the range and no gap.
	Partitions []PartitionFeed
	// Fences is set only on request, and only when To equals Head.
	Fences *LeaseFences
}

// PartitionFeed is one partition's part of a FeedFrame.
type PartitionFeed struct {
	Partition PartitionID
	// Trimmed is the last position of the partition's latest commit that the
	// sequencer no longer holds. If it exceeds From, the replica must copy
	// (From, Trimmed] from a peer before it applies Commits.
	Trimmed uint64
	Commits CommitList
}

// Commit assigns an attempt its first position.
type Commit struct {
	Attempt  AttemptID
	Position uint64
	// Timestamp is in microseconds since the Unix epoch, and never decreases.
	Timestamp int64
}

// LeaseFences is the lease table at the frame's To: a fenced attempt either
// committed at or before To, or never commits.
type LeaseFences struct {
	// Index is the applied log index plus History.LeaseOffset. A lease at or below it that is absent
	// from Leases has expired.
	Index uint64
	// MapVersion is the map at Index. It is part of the encoding, but no receiver depends on it.
	MapVersion uint64
	// Leases is sorted by Lease.
	Leases []LeaseFence
}

// LeaseFence fences the attempts of Lease with a sequence below Watermark.
type LeaseFence struct {
	Lease     LeaseID
	Watermark uint64
}

// ProgressReport tells the leader what a node has durably applied. It drives
// feed trimming and replica moves. A replica sends it about twice a second to
// its own membership agent, whose next heartbeat carries it. Without partitions it sends one every 5 s.
type ProgressReport struct {
	Incarnation uint64
	// MapVersion is the version of the map under which the node hosts Partitions.
	MapVersion uint64
	DiskFull   bool
	// SpareBytes is the free disk space that learners may use. It is negative while they are paused.
	SpareBytes int64
	Partitions []PartitionProgress
}

// PartitionProgress is the durable applied position of one hosted partition.
type PartitionProgress struct {
	Partition PartitionID
	Durable   uint64
	// Bytes estimates the partition's share of the node's files.
	Bytes int64
	// CopyBytes bounds the space that a new replica needs, on a node that has none of its records.
	CopyBytes int64
}
