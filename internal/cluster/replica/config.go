package replica

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/index"
)

// Config locates and sizes a replica. A zero size or interval selects its default.
type Config struct {
	FS vfs.FS
	// Directory belongs to the replica alone. New creates it.
	Directory string
	// MemoryBytes is split evenly between the log's tail and the memtables.
	MemoryBytes int64
	// MappedBytes bounds the parts of the index files that are memory-mapped.
	MappedBytes int64
	// CacheableLogBytes bounds the part of the log that is written through the page cache for the sake of its reads.
	CacheableLogBytes int64
	// SegmentBytes is the size of one log file.
	SegmentBytes int
	// MaxReplayBytes bounds the log that a restart replays, by flushing indexes early.
	MaxReplayBytes uint64
	// MaxUnsyncedBytes is the write backlog at which prepares are refused and transfers pause.
	MaxUnsyncedBytes uint64
	// MinFreeBytes is the free disk space below which prepares are refused. The
	// rest is left for commits, index flushes and the sequencer.
	MinFreeBytes uint64
	// MaxPreparedRecords is the size of the prepared table at which prepares are refused.
	MaxPreparedRecords int
	// MaxPendingCommits is the number of unapplied commits at which a partition
	// stops queueing the feed and acknowledging prepares.
	MaxPendingCommits int
	// MaxFeedLag is the distance from the head, in positions, at which prepares are refused.
	MaxFeedLag uint64
	// MaxTransferBytes is the size of a copied range, and ends the reply to a fetch after the record that reaches it.
	MaxTransferBytes int
	// MinBackgroundWork is the work, in commits, from which a task is worth a
	// handover to another core. The machine runs a smaller one itself.
	MinBackgroundWork int
	// ScrubInterval is the pause between two steps of the background scrub.
	ScrubInterval time.Duration
	// CoreCount sizes the tasks and the budget for background work.
	CoreCount int
	// Sleep blocks background work, or a start. If it is nil, flushes and merges do not pause, and a start ends at a device error.
	Sleep func(time.Duration)
	// Index sizes each partition's index. The replica sets the other fields.
	Index index.Config
}

func (c *Config) applyDefaults() {
	c.MemoryBytes = cmp.Or(c.MemoryBytes, 1<<30)
	c.MappedBytes = cmp.Or(c.MappedBytes, c.MemoryBytes/2)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 64<<20)
	c.MaxReplayBytes = cmp.Or(c.MaxReplayBytes, 8*uint64(c.SegmentBytes))
	c.MaxUnsyncedBytes = cmp.Or(c.MaxUnsyncedBytes, 64<<20)
	c.MinFreeBytes = cmp.Or(c.MinFreeBytes, 2*uint64(c.SegmentBytes))
	c.MaxPreparedRecords = cmp.Or(c.MaxPreparedRecords, 4<<20)
	c.MaxPendingCommits = cmp.Or(c.MaxPendingCommits, 64<<10)
	c.MaxFeedLag = cmp.Or(c.MaxFeedLag, 256<<10)
	c.CoreCount = cmp.Or(c.CoreCount, 8)
	// A range occupies one core of the peer without a pause.
	c.MaxTransferBytes = cmp.Or(c.MaxTransferBytes, min(c.CoreCount, 8)*128<<10)
	c.MinBackgroundWork = cmp.Or(c.MinBackgroundWork, 64)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, 250*time.Millisecond)
}
