package entryindex

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Defaults of the Config fields of the same names.
const (
	DefaultMemoryBytes      = 256 << 20
	DefaultBlockBytes       = 2048
	DefaultMergeFanIn       = 16
	DefaultMaxRoutingTables = 3
	DefaultMaxScanPostings  = 65536
	DefaultMaxOpenFiles     = 1024
)

const (
	// maxBlockBytes keeps the length of a record within 16 bits.
	maxBlockBytes       = 32 << 10
	sharedDirectoryName = "tags"
)

// Config describes the index of one node. A size of 0 selects its default. Sizes may differ
// from those under which existing files were written.
type Config struct {
	FS vfs.FS
	// Directory belongs to this index alone. The first flush creates it, so that Open succeeds on a full disk.
	Directory      string
	PartitionCount int
	// Owner identifies the cluster. A file with another owner is damage.
	Owner uint64
	// GetStamp, if set, is called on any goroutine for each new file. A file whose stamp HasStamp rejects during Open is damage.
	GetStamp func() Stamp
	HasStamp func(Stamp) bool
	// ReplayThrough is the highest position that an earlier process may have applied. The tag lists up to it are stored only if no run has them.
	ReplayThrough uint64
	// MemoryBytes bounds the memtables and caches of all partitions together.
	MemoryBytes int64
	// StaggerOffset differs between nodes, so that the replicas of a partition flush and merge at different times.
	StaggerOffset int
	// PauseMerge, if set, is called by a running merge after each writeBufferBytes, unless its partition has a backlog.
	PauseMerge func()
	// BlockBytes is the size from which a block of a run ends.
	BlockBytes int
	// MergeFanIn is the least number of runs of one level that start a merge. Each partition
	// uses a fixed number in [MergeFanIn, 2×MergeFanIn).
	MergeFanIn int
	// MaxRoutingTables is the number of routing tables that a partition keeps, and that a lookup probes.
	MaxRoutingTables int
	// MaxScanPostings bounds the postings that one step of a scan covers, and Query.MaxPostings.
	MaxScanPostings int
	// MaxOpenFiles bounds the descriptors of existing files. Each running job takes one more.
	MaxOpenFiles int
}

func (c *Config) applyDefaults() error {
	c.MemoryBytes, c.BlockBytes = cmp.Or(c.MemoryBytes, DefaultMemoryBytes), cmp.Or(c.BlockBytes, DefaultBlockBytes)
	c.MergeFanIn, c.MaxRoutingTables = cmp.Or(c.MergeFanIn, DefaultMergeFanIn), cmp.Or(c.MaxRoutingTables, DefaultMaxRoutingTables)
	c.MaxScanPostings, c.MaxOpenFiles = cmp.Or(c.MaxScanPostings, DefaultMaxScanPostings), cmp.Or(c.MaxOpenFiles, DefaultMaxOpenFiles)
	switch {
	case c.PartitionCount < 1:
		return fmt.Errorf("index PartitionCount is %d, expected at least 1", c.PartitionCount)
	case c.MaxOpenFiles < 1:
		return fmt.Errorf("index MaxOpenFiles is %d, expected at least 1", c.MaxOpenFiles)
	case c.MergeFanIn < 2:
		return fmt.Errorf("index MergeFanIn is %d, expected at least 2", c.MergeFanIn)
	case c.BlockBytes < 1 || c.BlockBytes > maxBlockBytes:
		return fmt.Errorf("index BlockBytes is %d, expected 1 to %d", c.BlockBytes, maxBlockBytes)
	case min(int(c.MemoryBytes), c.StaggerOffset, c.MaxRoutingTables, c.MaxScanPostings) < 0:
		return fmt.Errorf("index MemoryBytes %d, StaggerOffset %d, MaxRoutingTables %d and MaxScanPostings %d must not be negative",
			c.MemoryBytes, c.StaggerOffset, c.MaxRoutingTables, c.MaxScanPostings)
	}
	return nil
}

// Index holds the entries of a node's partitions. It is not safe for concurrent use.
type Index struct {
	config Config
	budget memoryBudget
	// shards has one element for each partition, and then the shared one.
	shards []*shard
	// usedShards keeps that order.
	usedShards    []*shard
	chunks        chunkPool
	flushedChunks []flushedChunks
	cache         pageCache
	// tagListMutex guards the memtables of the shared shard, in which readers search. A reader holds it for one search.
	tagListMutex sync.RWMutex
	// searcher belongs to the owner. It reads no file.
	searcher    searcher
	freeReaders []*Reader
	// readerCount is the number of the latest reader, and openReaders is in ascending order.
	readerCount uint64
	openReaders []uint64
	// retiredAt is the highest of the shards.
	retiredAt uint64

	activeBytes, frozenBytes, listBytes, metadataBytes int
	frozenCount, addedTotalCount                       int
	hasDueFlush, isBusy                                bool
	// appliedBytes estimates the entries of all partitions that were passed to Apply.
	appliedBytes uint64
	statistics   Statistics

	pendingCounts [jobKindCount]int
	freeBuffers   [jobKindCount][]*jobBuffers
	// mayNeedMaintenance is clear while no merge or removal can start.
	mayNeedMaintenance, isClosed, areMergesSuspended bool
	scrubShard                                       int

	scratch scratch
}

// scratch holds the buffers of one call.
type scratch struct {
	targets   []applyTarget
	links     [linkBatchSize]pendingLink
	linkCount uint
	lookups   [lookupBatchSize]lookup
	totals    [lookupBatchSize]totalLookup
	pages     []int32
	chains    []chainCursor
	tables    []*routingTable
}

// Open loads the metadata of the files in config.Directory. A partition without files is empty at position 0.
// Damage does not fail Open: see GetDamage.
func Open(config Config) (*Index, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	x := &Index{config: config, mayNeedMaintenance: true}
	x.scratch.targets = make([]applyTarget, config.PartitionCount)
	x.initializeSearcher(&x.searcher)
	descriptors := newDescriptorCache(config.MaxOpenFiles)
	addShard := func(name string, partition int) {
		x.shards = append(x.shards, newShard(&shardDirectory{config.FS, config.FS.PathJoin(config.Directory, name), config.Owner, partition, config.GetStamp, descriptors}))
	}
	for partition := range config.PartitionCount {
		addShard(strconv.Itoa(partition), partition)
	}
	addShard(sharedDirectoryName, AllPartitions)
	x.searcher.isOwner = true
	if err := x.recoverShards(); err != nil {
		x.Close()
		return nil, fmt.Errorf("open index %s: %w", config.Directory, err)
	}
	x.listUsedShards()
	x.measureMemtables()
	x.measureFiles()
	return x, nil
}

func (x *Index) recoverShards() error {
	fs := x.config.FS
	names, err := fs.List(x.config.Directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A process that crashed may have renamed a dropped partition without syncing the directory.
	if err := durablefs.SyncDirectory(fs, x.config.Directory); err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, droppedSuffix) {
			if err := fs.RemoveAll(fs.PathJoin(x.config.Directory, name)); err != nil {
				return err
			}
		}
	}
	for _, s := range x.shards {
		if _, isFound := slices.BinarySearch(names, fs.PathBase(s.directory.path)); !isFound {
			continue
		}
		if err := s.recordDamage(cmp.Or(s.recoverFiles(), s.verifyStamps(x.config.HasStamp))); s.damage != nil {
			closeFiles(s.takeFiles())
		} else if err != nil {
			return err
		}
		x.limitMetadata()
	}
	return nil
}

// Close releases the index without flushing it. Jobs may still be running, but no Reader; afterwards only FinishJob may be called.
func (x *Index) Close() {
	x.isClosed = true
	for _, s := range x.shards {
		s.isCanceled.Store(true)
	}
	x.releaseFiles()
}

// releaseFiles closes the files of a closed index that no job may read.
func (x *Index) releaseFiles() {
	for _, current := range x.shards {
		for _, s := range append([]*shard{current}, current.dropped...) {
			if !s.hasPendingJob() {
				closeFiles(s.takeFiles())
			}
		}
	}
}

func (x *Index) getSharedShard() *shard { return x.shards[x.config.PartitionCount] }

func (x *Index) findShard(name Fingerprint) *shard {
	return x.shards[name.High%uint64(x.config.PartitionCount)]
}

// GetFlushedPosition returns the position through which the entries of partition are durable.
func (x *Index) GetFlushedPosition(partition int) uint64 {
	return x.shards[partition].getFlushedPosition()
}

// GetAppliedPosition returns the position at which lookups in partition are answered.
func (x *Index) GetAppliedPosition(partition int) uint64 { return x.shards[partition].active.through }

// GetDamage returns the DamageError that Open, a lookup or a job has found in partition or in the shared tag lists, or nil.
func (x *Index) GetDamage(partition int) error {
	return cmp.Or(x.getSharedShard().damage, x.shards[partition].damage)
}

// DropPartition empties partition, which may be AllPartitions, and sets it to position 0. It may be applied again at
// once. A job removes its files; until IsDropPending is false, a restart can find them again.
func (x *Index) DropPartition(partition int) {
	for index, old := range x.shards {
		if partition != index && partition != AllPartitions {
			continue
		}
		old.isCanceled.Store(true)
		for _, r := range old.runs {
			x.cache.evictPages(r.pages)
		}
		for _, t := range old.tables {
			x.cache.evictPages(t.pages)
		}
		x.shards[index] = newShard(old.directory)
		x.shards[index].dropped = append(slices.Clone(old.dropped), old)
		x.shards[index].droppedAt = x.readerCount
		x.retireFiles(x.shards[index])
	}
	x.mayNeedMaintenance = true
	x.listUsedShards()
	x.measureMemtables()
	x.measureFiles()
}

// IsDropPending reports that the files of a dropped partition, or of any for AllPartitions, are not durably removed yet.
func (x *Index) IsDropPending(partition int) bool {
	if partition == AllPartitions {
		return slices.ContainsFunc(x.shards, (*shard).hasDroppedFiles)
	}
	return x.shards[partition].hasDroppedFiles()
}
