package blockstore

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// Config locates and sizes a store. A zero size selects its default.
type Config struct {
	FS vfs.FS
	// Directory belongs to the store alone. New creates it.
	Directory string
	// A third of MemoryBytes holds the log's tail, and the rest belongs to the index.
	MemoryBytes int64
	// CacheableLogBytes bounds the part of the log that is written through the page cache for the sake of its reads.
	CacheableLogBytes int64
	// MaxOpenLogFiles is recordlog.Config.MaxOpenFiles.
	MaxOpenLogFiles int
	// SegmentBytes is the greatest size of one log file, and the greatest distance between two checkpoints.
	SegmentBytes int
	// CoreCount sizes the groups of writes, and the budget of copies.
	CoreCount int
	// MaxPendingCommits is the number of unapplied commits at which a group stops polling and acknowledging.
	MaxPendingCommits int
	// MaxFeedLag is the distance from the head, in positions, at which blocks are refused, and MaxPreparedRows the number of unfenced rows.
	MaxFeedLag      uint64
	MaxPreparedRows int
	// MaxTransferBytes is the size of one piece of a copy.
	MaxTransferBytes int
	// MaxPiecesAhead bounds the pieces that a copy requests while an earlier one is outstanding, and the running repairs. Any piece may hold the largest append.
	MaxPiecesAhead int
	// CopyMemory, if set, bounds those pieces of all copies together.
	CopyMemory *memory.Share
	// PageSpanCount spans are listed in one page of the directory, so that memory holds only an entry for each page.
	PageSpanCount int
	// Index has the sizes of the index, and may replace its share of MemoryBytes. The store sets the other fields.
	Index entryindex.Config
	// MaxShortRead is the number of events from which a read waits behind others. A read by type uses the index from 8 times as many positions.
	MaxShortRead int
	// MaxUnsyncedBytes is the write backlog at which blocks are refused.
	MaxUnsyncedBytes uint64
	// MaxReplayBytes bounds the log that a restart reads for the index, by flushing that early.
	MaxReplayBytes uint64
	// MaxReplayEntries does the same for the keys and events that it applies, which take a core about 0.4 µs each. See journal/restart.md.
	MaxReplayEntries int
	// ScrubInterval separates two steps of the scrub.
	ScrubInterval time.Duration
	// Sleep, if set, paces the merges of the index on a node with few cores, and the attempts of a failed read during a start.
	Sleep func(time.Duration)
}

func (c *Config) applyDefaults() {
	c.MemoryBytes = cmp.Or(c.MemoryBytes, 1<<30)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 64<<20)
	c.CoreCount = cmp.Or(c.CoreCount, 8)
	c.MaxPendingCommits = cmp.Or(c.MaxPendingCommits, 256<<10)
	c.MaxFeedLag = cmp.Or(c.MaxFeedLag, 256<<10)
	c.MaxPreparedRows = cmp.Or(c.MaxPreparedRows, 2<<20)
	c.MaxTransferBytes = cmp.Or(c.MaxTransferBytes, min(c.CoreCount, 8)*256<<10)
	c.MaxPiecesAhead = cmp.Or(c.MaxPiecesAhead, 15)
	c.MaxShortRead = cmp.Or(c.MaxShortRead, 128)
	c.PageSpanCount = cmp.Or(c.PageSpanCount, 1024)
	c.MaxUnsyncedBytes = cmp.Or(c.MaxUnsyncedBytes, 64<<20)
	c.MaxReplayBytes = cmp.Or(c.MaxReplayBytes, max(8*uint64(c.SegmentBytes), 2*uint64(c.MemoryBytes)))
	c.MaxReplayEntries = cmp.Or(c.MaxReplayEntries, c.CoreCount*512<<10)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, 250*time.Millisecond)
}

// getSegmentFileBytes bounds the memory of a rewrite, which holds a whole file.
func (c *Config) getSegmentFileBytes() int {
	const memoryDivisor, minBytes = 8, 8 << 20
	return min(c.SegmentBytes, max(int(c.MemoryBytes/memoryDivisor), minBytes))
}

// The kinds of log entries. The values are stored.
const (
	kindBlock recordlog.Kind = iota + 1
	kindSpan
	kindDirectoryPage
	// kindFiller starts a segment, so that the previous one is sealed.
	kindFiller
)

// logExtent locates a log entry by its address and the length of its payload.
type logExtent struct {
	address uint64
	length  uint32
}

// Code implements protocol.Codable.
func (e *logExtent) Code(c *protocol.Codec) {
	c.Uvarint(&e.address)
	protocol.CodeUint(c, &e.length)
}

func (e logExtent) getEnd() uint64 { return e.address + recordlog.HeaderBytes + uint64(e.length) }

func (e logExtent) getAddresses() recordlog.AddressRange {
	return recordlog.AddressRange{Start: e.address, End: e.getEnd()}
}

func (e logExtent) readPayload(log *recordlog.Reader) ([]byte, error) {
	payload, err := log.ReadEntry(e.address, int(e.length))
	return payload, e.wrapError(err)
}

func (e logExtent) decodePayload(log *recordlog.Reader, value protocol.Codable) error {
	payload, err := e.readPayload(log)
	if err == nil && protocol.Decode(payload, value) != nil {
		return e.wrapError(fmt.Errorf("%w: the entry is malformed", recordlog.ErrDamaged))
	}
	return err
}

// node is what all stages share. view and log are nil until the first View.
type node struct {
	env       machine.Environment
	config    Config
	hasFailed bool
	view      *protocol.View
	log       *recordlog.Log
	// hosted has the partitions of all groups, including learners and outgoing replicas.
	hosted protocol.PartitionSet
	groups []*group

	// storedRowCount counts the rows that lanes have sent since the start.
	storedRowCount int
	sizeCounter    sizeCounter
	stalls         stallMeter
	erasures       erasureState

	history historyTracker
	// isHistoryConfirmed is set once the sequencer has accepted the history that the start has replayed.
	isHistoryConfirmed bool
	// uncompared has the partitions that serve nothing until their imported history is compared.
	uncompared protocol.PartitionSet
	load       loadMeter

	disk                  diskErrors
	isCheckpointRequested bool
}

func (n *node) listHosted() []protocol.PartitionID { return listPartitions(n.hosted) }

// getPartition returns that of a tag or key.
func (n *node) getPartition(name format.Fingerprint) protocol.PartitionID {
	return n.view.Map.Hasher.GetPartition(protocol.Fingerprint(name))
}

// hostsName reports whether the node hosts the partition of a tag or key.
func (n *node) hostsName(name format.Fingerprint) bool {
	return n.hosted.Contains(n.getPartition(name))
}

func (n *node) appendEntry(kind recordlog.Kind, payload []byte) logExtent {
	return logExtent{n.log.Append(kind, nil, payload), uint32(len(payload))}
}

func (n *node) failNode(err error) {
	if !n.hasFailed {
		n.hasFailed = true
		n.env.Fail(fmt.Errorf("storage in %s: %w", n.config.Directory, err))
	}
}

// newRequestID returns a non-zero ID that no earlier process start has used.
func (n *node) newRequestID() uint64 { return n.env.Random().Uint64() | 1 }

// isDue reports whether *deadline has passed, and if so moves it interval ahead.
func (n *node) isDue(deadline *time.Duration, interval time.Duration) bool {
	if n.env.Now() < *deadline {
		return false
	}
	*deadline = n.env.Now() + interval
	return true
}

// getStartPosition returns the head at the registration of this process start.
func (n *node) getStartPosition() uint64 {
	return n.view.Map.FindNode(n.env.Address().Node).StartPosition
}

// GetDirectoryName returns the name of the directory of a cluster in Config.Directory. It also holds the version of the log's entries.
func GetDirectoryName(clusterID uint64) string {
	return fmt.Sprintf("%s%016x-v1", directoryPrefix, clusterID)
}

const directoryPrefix = "blocks-"

// getPath returns a path in the directory of the cluster.
func (n *node) getPath(name string) string {
	return n.config.FS.PathJoin(n.config.Directory, GetDirectoryName(n.view.Map.ClusterID), name)
}
