// Package memory owns a node's memory setting. It divides the setting, and says what a decoded event occupies.
// No other package derives a bound from the setting: it takes a field of Plan, which it may subdivide.
//
// Storage and the sequencer have fixed parts. Everything that clients cause has a Share. The maximums of the shares
// add up to much more than the node has, since few kinds of load peak together. But beyond its small minimum, a share
// draws on one common remainder, so all parts together never exceed the setting. See journal/memory-plan.md.
package memory

const (
	// MinBytes and DefaultBytes are the least and the default setting.
	MinBytes     = 128 << 20
	DefaultBytes = 2 << 30
	// MinUnindexedTagCount is the least Plan.UnindexedTagCount.
	MinUnindexedTagCount = 128 << 10
	// executableBytes are resident outside the Go runtime.
	executableBytes = 32 << 20
	// minShareBytes lets a few calls or handshakes proceed.
	minShareBytes = 256 << 10
	// maxStreamWindowBytes is the flow control window of a gRPC stream from DefaultBytes on.
	maxStreamWindowBytes = 4 << 20
)

// Roles selects the fixed parts of a Plan. A part that the node lacks goes to the shares.
type Roles struct{ HasStorage, HasSequencer bool }

// Plan is the division of one node's memory.
type Plan struct {
	// RuntimeBytes is the limit of the Go runtime, which all fields below divide.
	RuntimeBytes int64

	// GarbageBytes is left to the collector when all else is in use. OverheadBytes covers the feed and the buffers of peers.
	GarbageBytes, OverheadBytes int64
	// StoreBytes has the log's tail, its running reads and a rewrite. IndexBytes has the memtables and the caches.
	StoreBytes, IndexBytes int64
	// The sequencer keeps its log in memory until the next snapshot.
	ConflictWindowBytes, SequencerLogBytes int64

	AnonymousConnections, PeerHandshakes, Connections *Share
	HTTP2Requests, Streams, Calls                     *Share
	MediumMessages, LargeMessages                     *Share
	Appends, LargeAppends, Reads                      *Share
	// SmallPages and FullPages have the events that are being read or sent. SubscriptionTail has those that wait for live subscribers.
	SmallPages, FullPages, SubscriptionTail *Share
	WorkerStates                            *Share
	// Replies has the large pages that a replica has read and not yet sent.
	Replies *Share
	// Transfers has the appends that a standby, an import or a restore has read and not yet committed.
	Transfers *Share
	// StorageCopies has the pieces of moves, catch-ups, repairs and comparisons.
	StorageCopies *Share

	// StreamWindowBytes is what gRPC buffers for a paused stream.
	StreamWindowBytes int64
	// WorkerCacheItemCount bounds the cache of one worker, of which a gateway has many.
	WorkerCacheItemCount int
	// UnindexedTagCount bounds the tags that transfers have committed and replicas may not have indexed.
	UnindexedTagCount int64

	common *commonMemory
}

// NewPlan divides settingBytes for a node with roles.
func NewPlan(settingBytes int64, roles Roles) *Plan {
	p := &Plan{
		RuntimeBytes: max(settingBytes-executableBytes, settingBytes*3/4), common: new(commonMemory),
		StreamWindowBytes:    min(settingBytes/(DefaultBytes/maxStreamWindowBytes), maxStreamWindowBytes),
		WorkerCacheItemCount: int(settingBytes / (64 << 10)), UnindexedTagCount: min(max(settingBytes/(8<<10), MinUnindexedTagCount), 2*MinUnindexedTagCount),
	}
	remainingBytes := p.RuntimeBytes
	takeBytes := func(byteCount int64) int64 {
		remainingBytes -= byteCount
		return byteCount
	}
	unit := p.RuntimeBytes / 64
	p.GarbageBytes, p.OverheadBytes = takeBytes(6*unit), takeBytes(2*unit)
	if roles.HasStorage {
		p.StoreBytes, p.IndexBytes = takeBytes(10*unit), takeBytes(20*unit)
	}
	if roles.HasSequencer {
		p.ConflictWindowBytes, p.SequencerLogBytes = takeBytes(8*unit), takeBytes(min(unit, DefaultBytes/64))
	}
	// The first argument counts 1/512 of RuntimeBytes, of which a node with all roles has 136 left.
	newShare := func(minCount, maxBytes int64) *Share {
		return &Share{MinBytes: takeBytes(min(max(minCount*unit/8, minShareBytes), maxBytes)), MaxBytes: maxBytes, common: p.common}
	}
	// A credit pool's window is two thirds of its share.
	newWindowShare := func(minCount, windowBytes int64) *Share { return newShare(minCount, windowBytes+windowBytes/2) }
	const minPageWindowBytes, maxPageWindowBytes = 12 << 20, 144 << 20
	p.AnonymousConnections, p.PeerHandshakes, p.Connections = newShare(1, settingBytes/4), newShare(1, settingBytes/16), newShare(3, settingBytes/2)
	p.HTTP2Requests, p.Streams = newShare(1, settingBytes/4), newShare(8, settingBytes/4)
	p.Calls = newShare(2, settingBytes/8)
	p.MediumMessages, p.LargeMessages = newWindowShare(1, settingBytes/32), newWindowShare(0, settingBytes/32)
	p.Appends, p.LargeAppends, p.Reads = newWindowShare(6, settingBytes/16), newWindowShare(0, settingBytes/16), newWindowShare(1, settingBytes/24)
	p.SmallPages = newShare(2, min(settingBytes/12, maxPageWindowBytes))
	p.FullPages = newWindowShare(0, min(max((settingBytes-192<<20)/12, minPageWindowBytes), p.SmallPages.MaxBytes))
	p.SubscriptionTail, p.WorkerStates = newShare(1, min(settingBytes/16, 96<<20)), newShare(2, settingBytes/4)
	p.Transfers, p.StorageCopies = newWindowShare(2, settingBytes/16), newShare(4, settingBytes/8)
	p.Replies = newShare(0, settingBytes/8)
	p.common.capacity = remainingBytes
	// Callers without a token leave half to the others.
	p.AnonymousConnections.omittedBytes, p.PeerHandshakes.omittedBytes = remainingBytes/2, remainingBytes/2
	return p
}
