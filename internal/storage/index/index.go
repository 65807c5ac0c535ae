// Package index maps the tags, types, idempotency keys and positions of one
// partition to locations in the node's record log.
//
// The index is a sequence of segments that cover consecutive position ranges:
// immutable sorted runs on disk, then at most two memtables. It has no
// write-ahead log. After a restart the caller applies again every record
// after GetFlushedPosition. docs/storage.md describes the file format.
//
// An Index has a single owner and starts no goroutines. Disk writes happen in
// a Job, which the owner plans, runs on any goroutine, and installs.
package index

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Defaults of the Config fields of the same names.
const (
	DefaultMemtableBytes   = 4 << 20
	DefaultMappedBytes     = 8 << 20
	DefaultMergeFanIn      = 8
	DefaultBlockRows       = 64
	DefaultMaxRunBytes     = 512 << 20
	DefaultMaxScanPostings = 4096
)

// staggerCount is the number of distinct times at which partitions flush.
const staggerCount = 64

const maxFlushUrgency = 12

// Config describes one partition's index. A size of 0 selects its default.
// Sizes may differ from those under which existing runs were written.
type Config struct {
	FS vfs.FS
	// Directory belongs to this index alone. The first flush creates it, so that
	// Open succeeds on a full disk.
	Directory string
	Hasher    protocol.Hasher
	Partition protocol.PartitionID
	// StaggerOffset differs between nodes, so that the replicas of a partition merge at different times.
	StaggerOffset uint16
	// MemtableBytes is the size at which a memtable is flushed.
	MemtableBytes int
	// MappedBytes bounds the filters and directories that are read through memory mappings.
	MappedBytes int
	// MergeFanIn is the least number of runs of one level that start a merge.
	// Each partition uses a fixed number in [MergeFanIn, 2*MergeFanIn).
	MergeFanIn int
	// BlockRows is the number of rows under one checksum, rounded up to a
	// power of two.
	BlockRows int
	// MaxRunBytes bounds the summed input sizes of a merge, and with it the
	// merge's duration and memory.
	MaxRunBytes int
	// MaxScanPostings bounds the events that one lookup reads from the log.
	MaxScanPostings int
}

func (c *Config) applyDefaults() error {
	c.MemtableBytes = cmp.Or(c.MemtableBytes, DefaultMemtableBytes)
	c.MappedBytes = cmp.Or(c.MappedBytes, DefaultMappedBytes)
	c.MergeFanIn = cmp.Or(c.MergeFanIn, DefaultMergeFanIn)
	c.BlockRows = cmp.Or(c.BlockRows, DefaultBlockRows)
	c.MaxRunBytes = cmp.Or(c.MaxRunBytes, DefaultMaxRunBytes)
	c.MaxScanPostings = cmp.Or(c.MaxScanPostings, DefaultMaxScanPostings)
	switch {
	case c.MergeFanIn < 2:
		return fmt.Errorf("index MergeFanIn is %d, expected at least 2", c.MergeFanIn)
	case c.BlockRows < 1 || c.BlockRows > 1<<maxBlockShift:
		return fmt.Errorf("index BlockRows is %d, expected 1 to %d", c.BlockRows, 1<<maxBlockShift)
	case min(c.MemtableBytes, c.MaxRunBytes, c.MaxScanPostings) < 0:
		return fmt.Errorf("index MemtableBytes %d, MaxRunBytes %d and MaxScanPostings %d must not be negative",
			c.MemtableBytes, c.MaxRunBytes, c.MaxScanPostings)
	}
	return nil
}

// getStagger returns the phase of the partition, in [0, staggerCount).
// Partitions fill at the same rate, so equal thresholds would make all of them
// flush and merge at once. The partitions of one fan-in flush at evenly spaced times.
func (c *Config) getStagger() int { return (int(c.Partition) + int(c.StaggerOffset)) % staggerCount }

func (c *Config) getFirstFlushBytes() int {
	return c.MemtableBytes - c.MemtableBytes*c.getStagger()/staggerCount
}

// Index is the index of one partition. It is not safe for concurrent use.
type Index struct {
	config Config
	// runs cover (0, flushed position] without gaps, oldest first.
	runs []*run
	// frozen, if not nil, follows runs and is immutable until it is flushed.
	frozen *memtable
	// active follows frozen and receives the applied records.
	active *memtable
	// flushBytes is the size at which active is frozen.
	flushBytes int
	// retired runs were replaced by a merge and are still open.
	retired []*run

	// At most one flush and one maintenance job (merge, release or scrub) are
	// planned and not yet installed.
	flushing, maintaining bool
	isFlushOutOfSpace     bool
	// mergeChecked is set while runs is known to need no merge.
	mergeChecked bool
	// closed also cancels a running merge.
	closed atomic.Bool

	scrub          scrubCursor
	scrubPassCount uint64
	writtenBytes   uint64

	prefixSums prefixSumTable
	parser     recordParser
	scratch    lookupScratch
}

// Open loads the runs in config.Directory and removes the files that an
// interrupted job left. It reads only the footer of each run.
func Open(config Config) (*Index, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	runs, err := recoverRuns(&config)
	if err != nil {
		return nil, fmt.Errorf("open index %s: %w", config.Directory, err)
	}
	x := &Index{config: config, runs: runs, prefixSums: prefixSumTable{byKey: map[prefixSumKey]*prefixSum{}}}
	x.flushBytes = config.getFirstFlushBytes()
	x.active = newMemtable(x.GetFlushedPosition())
	x.assignMappings()
	return x, nil
}

// OpenPlaceholder returns a stand-in for an index that Open found damaged. It holds no
// entries and changes no file. GetLastPosition is the highest position that the files name.
func OpenPlaceholder(config Config) (*Index, error) {
	names, err := config.FS.List(config.Directory)
	if err = errors.Join(err, config.applyDefaults()); err != nil {
		return nil, fmt.Errorf("open index %s: %w", config.Directory, err)
	}
	var lastPosition uint64
	for _, name := range names {
		if positions, ok := parseRunName(name); ok {
			lastPosition = max(lastPosition, positions.through)
		}
	}
	return &Index{config: config, flushBytes: config.MemtableBytes, active: newMemtable(lastPosition)}, nil
}

// Close releases the index without flushing it. Jobs may still be running;
// afterwards only InstallJob and GetJobCount may be called.
func (x *Index) Close() {
	x.closed.Store(true)
	x.releaseIfClosed()
}

// releaseIfClosed releases the runs of a closed index unless a merge may read them.
func (x *Index) releaseIfClosed() {
	if x.closed.Load() && !x.maintaining {
		releaseRuns(x.runs)
		releaseRuns(x.retired)
		x.runs, x.retired = nil, nil
	}
}

// GetLastPosition returns the last position of the last applied record.
func (x *Index) GetLastPosition() uint64 { return x.active.through }

// GetFlushedPosition returns the last position of the last record whose
// entries are durable.
func (x *Index) GetFlushedPosition() uint64 {
	if len(x.runs) == 0 {
		return 0
	}
	return x.runs[len(x.runs)-1].through
}

// GetFlushedLogEnd returns an address above all that the runs refer to, except
// for the records that were indexed before format version 3.
func (x *Index) GetFlushedLogEnd() uint64 { return getLogEnd(x.runs) }

// IsBacklogged reports that the entries in memory fill two memtables. To bound memory,
// the caller stops applying until a flush is installed. While flushes find no space
// it is false, so that reads continue, and the caller must accept no new records instead.
func (x *Index) IsBacklogged() bool {
	return !x.isFlushOutOfSpace && x.getExcessBytes() >= x.config.MemtableBytes
}

// getExcessBytes returns the bytes in memory beyond the first memtable. That
// one may be overfilled by a large record, or while it waits for its flush to start.
func (x *Index) getExcessBytes() int {
	if x.frozen == nil {
		return max(x.active.getSize()-x.config.MemtableBytes, 0)
	}
	return max(x.frozen.getSize()-x.config.MemtableBytes, 0) + x.active.getSize()
}

// IsFlushOutOfSpace is true from a flush that found no space until one succeeds.
func (x *Index) IsFlushOutOfSpace() bool { return x.isFlushOutOfSpace }

// GetFlushUrgency grows from 0 to maxFlushUrgency as the index approaches a backlog.
func (x *Index) GetFlushUrgency() int {
	return min(maxFlushUrgency*x.getExcessBytes()/x.config.MemtableBytes, maxFlushUrgency)
}

// Statistics describes the resources of an index.
type Statistics struct {
	RunCount      int
	DiskBytes     uint64
	MemtableBytes uint64
	// WrittenBytes sums the outputs of flushes and merges since Open.
	WrittenBytes uint64
	// ScrubPassCount counts the complete passes over all runs since Open.
	ScrubPassCount uint64
}

// GetStatistics returns the current statistics.
func (x *Index) GetStatistics() Statistics {
	statistics := Statistics{
		RunCount:       len(x.runs),
		MemtableBytes:  uint64(x.active.getSize()),
		WrittenBytes:   x.writtenBytes,
		ScrubPassCount: x.scrubPassCount,
	}
	if x.frozen != nil {
		statistics.MemtableBytes += uint64(x.frozen.getSize())
	}
	for _, r := range x.runs {
		statistics.DiskBytes += uint64(r.size)
	}
	return statistics
}
