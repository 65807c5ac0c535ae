package entryindex

import (
	"cmp"
	"slices"
)

const (
	// maxMemtableBytes bounds the duration and the buffers of a flush.
	maxMemtableBytes = 16 << 20
	// maxMemtableBudget bounds the replay after a restart.
	maxMemtableBudget = 256 << 20
	// A quarter of the memory caches totals up to smallTotalBudget, and a sixteenth beyond that.
	smallTotalBudget = 48 << 20
	// The page cache is resized whenever the cached totals have grown by maxAddedTotals.
	maxAddedTotals = 1024
	// maxMergeBytes bounds the summed inputs of a merge of runs, and with it the merge's duration and spare disk space.
	maxMergeBytes = 1 << 30
)

// memoryBudget divides Config.MemoryBytes.
type memoryBudget struct {
	// memtableBytes bounds the active memtables. Frozen ones, unused chunks and the buffers of jobs take half as much again.
	memtableBytes int
	totalBytes    int
	// cacheBytes holds the totals and the metadata of the files. The page cache gets what they leave, but at least a sixteenth.
	cacheBytes int
}

// newMemoryBudget favors the memtables and the totals of a small node, because its page cache holds little of a
// large store either way. Memtables that flush in turn are half full on average.
func newMemoryBudget(byteCount, shardCount int) memoryBudget {
	memtableBytes := min(byteCount/3, maxMemtableBudget, max(2, shardCount)*maxMemtableBytes*3/4)
	// Each flush advances the cached totals, so they must not outnumber its entries.
	totalBytes := min(byteCount/4, max(smallTotalBudget, byteCount/16), memtableBytes)
	return memoryBudget{memtableBytes, totalBytes, byteCount - memtableBytes*3/2}
}

// IsBacklogged reports that the memtables exceed their budget, because flushes are late or fail.
// The caller must then stop the inflow of entries.
func (x *Index) IsBacklogged() bool { return x.activeBytes+x.frozenBytes > x.budget.memtableBytes*3/2 }

// IsFull reports that the memtables have twice their budget. The caller must then also stop the entries that it still admits during a backlog.
func (x *Index) IsFull() bool { return x.activeBytes+x.frozenBytes > x.budget.memtableBytes*2 }

// exceedsMemtableBudget counts the lists, which IsBacklogged does not: a read may cause a flush, but no refusal of appends.
func (x *Index) exceedsMemtableBudget() bool {
	return x.activeBytes+x.listBytes > x.budget.memtableBytes
}

// listUsedShards divides the memory among the shards that are above position 0.
func (x *Index) listUsedShards() {
	x.usedShards = slices.DeleteFunc(slices.Clone(x.shards), func(s *shard) bool { return s.active.through == 0 })
	x.budget = newMemoryBudget(int(x.config.MemoryBytes), len(x.usedShards))
	x.budget.memtableBytes = x.staggerBytes(x.budget.memtableBytes)
}

// staggerBytes lowers a threshold of flushes by up to an eighth. Replicas get the same entries, so with equal thresholds they would flush together.
func (x *Index) staggerBytes(byteCount int) int {
	return byteCount - byteCount*(x.config.StaggerOffset%64)/512
}

func (x *Index) measureMemtables() {
	x.activeBytes, x.frozenBytes, x.listBytes, x.frozenCount, x.hasDueFlush = 0, 0, 0, 0, false
	for _, s := range x.usedShards {
		// A damaged shard does not grow, and must not stop the others.
		if s.damage != nil {
			continue
		}
		if s.active.through > s.active.after {
			x.activeBytes += s.active.getByteCount()
			x.listBytes += int(s.active.lists.byteCount.Load())
			x.hasDueFlush = x.hasDueFlush || x.isFlushDue(s)
		}
		if s.frozen != nil {
			x.frozenBytes += s.frozen.getByteCount()
			x.frozenCount++
		}
	}
}

func (x *Index) measureFiles() {
	statistics := &x.statistics
	statistics.RunCount, statistics.RoutingTableCount, statistics.RunBytes, statistics.RoutingBytes = 0, 0, 0, 0
	x.addedTotalCount = 0
	x.limitMetadata()
	for _, s := range x.usedShards {
		statistics.RunCount += len(s.runs)
		statistics.RoutingTableCount += len(s.tables)
		for _, r := range s.runs {
			statistics.RunBytes += uint64(r.size)
		}
		for _, t := range s.tables {
			statistics.RoutingBytes += uint64(t.size)
		}
	}
	capacity := max(x.budget.cacheBytes-x.metadataBytes-x.measureTotals()-maxAddedTotals*cachedTotalBytes, x.budget.cacheBytes/16)
	x.cache.setCapacity(capacity)
	x.markOversizedTables(capacity * 7 / 8)
}

func (x *Index) measureTotals() (byteCount int) {
	for _, s := range x.usedShards {
		byteCount += len(s.totals.totals) * cachedTotalBytes
	}
	return byteCount
}

// markOversizedTables marks all routing tables but the smallest ones that fit into byteCount.
func (x *Index) markOversizedTables(byteCount int) {
	tables := x.scratch.tables[:0]
	for _, s := range x.shards {
		tables = append(tables, s.tables...)
	}
	tables = slices.DeleteFunc(tables, (*routingTable).isSparse)
	slices.SortStableFunc(tables, func(left, right *routingTable) int { return cmp.Compare(left.size, right.size) })
	x.cache.mutex.Lock()
	for _, t := range tables {
		byteCount -= t.size
		t.isOversized = byteCount < 0
	}
	x.cache.mutex.Unlock()
	clear(tables)
	x.scratch.tables = tables
}

// Statistics describes the resources of an index.
type Statistics struct {
	RunCount, RoutingTableCount int
	// RunBytes and RoutingBytes are on the disk.
	RunBytes, RoutingBytes uint64
	// MemoryBytes counts the memtables, the caches and the metadata of the files.
	MemoryBytes uint64
	// The remaining fields count since Open. Only lookups and scans count as reads.
	FlushedBytes, MergedBytes     uint64
	PageReadCount, BlockReadCount uint64
	ScrubPassCount                uint64
}

// GetStatistics returns the current statistics.
func (x *Index) GetStatistics() Statistics {
	byteCount := x.activeBytes + x.frozenBytes + x.listBytes + len(x.chunks.free)*chunkBytes + x.metadataBytes + len(x.cache.owners)*pageBytes
	statistics := x.statistics
	statistics.MemoryBytes = uint64(byteCount + x.measureTotals())
	return statistics
}

// GetPartitionBytes returns the size of the files and memtables of partition.
func (x *Index) GetPartitionBytes(partition int) (byteCount uint64) {
	s := x.shards[partition]
	for _, r := range s.runs {
		byteCount += uint64(r.size)
	}
	for _, t := range s.tables {
		byteCount += uint64(t.size)
	}
	for _, m := range s.memtables {
		if m != nil {
			byteCount += uint64(m.end)
		}
	}
	return byteCount
}
