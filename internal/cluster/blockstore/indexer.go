package blockstore

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// maxBatchEntries ends a batch for the index after the run that reaches it, so that it stays in the processor's cache.
	maxBatchEntries = 1024
	// The index is busy, and defers merges, in each busyInterval after one in which it got more than minBusyEntries per core.
	busyInterval   = 10 * time.Second
	minBusyEntries = 20_000
	// mergeUnitTime, divided by the core count, is the pause after a unit of a merge, which takes about 1 ms.
	mergeUnitTime = 6 * time.Millisecond
)

// locator is what the index stores to find an item, or 0 for a missing one:
//
//	chunk address(56) ordinal(8)
type locator uint64

func newLocator(columns *format.Columns, block logExtent, item format.ItemLocation) locator {
	if item == 0 {
		return 0
	}
	return newChunkLocator(block, columns.Chunks[item.GetChunkIndex()].Offset, item.GetOrdinal())
}

func newChunkLocator(block logExtent, chunkOffset uint32, ordinal uint8) locator {
	return locator((block.address+recordlog.HeaderBytes+uint64(chunkOffset))<<8 | uint64(ordinal))
}

func (l locator) getChunkAddress() uint64 { return uint64(l >> 8) }

func (l locator) getOrdinal() uint8 { return uint8(l) }

// entryBatch collects the entries of committed rows. The events alias the tags of their blocks.
type entryBatch struct {
	keys   []entryindex.Key
	events []entryindex.Event
}

func (b *entryBatch) getLength() int { return len(b.keys) + len(b.events) }

// addRows adds the entries of rows. columns must not change until they are applied.
func (b *entryBatch) addRows(columns *format.Columns, block logExtent, timestamp int64, rows []committedRow) {
	for _, committed := range rows {
		row := &columns.Rows[committed.index]
		if row.HasKey {
			result := entryindex.KeyResult{Digest: row.Digest, Position: committed.position, Locator: uint64(newLocator(columns, block, row.Header))}
			b.keys = append(b.keys, entryindex.Key{Key: row.Key, KeyResult: result})
		}
		for number := range row.EventCount {
			event := &columns.Events[int(row.FirstEvent)+number]
			payload := newLocator(columns, block, event.Payload)
			b.events = append(b.events, entryindex.Event{
				Match: entryindex.Match{Position: committed.position + uint64(number), Timestamp: timestamp, Locator: uint64(payload)},
				Home:  int(row.Home), Type: columns.Types[event.TypeIndex], Quantity: event.Quantity, Tags: columns.GetTags(event),
			})
		}
	}
}

// indexer owns the index, and runs its jobs.
type indexer struct {
	*node
	index *entryindex.Index
	// batch is not applied yet.
	batch entryBatch
	// lagging has the hosted partitions that are behind their applied positions.
	lagging protocol.PartitionSet
	holes   indexHoles
	// dropCount voids a step of the reindexer during which a partition was dropped.
	dropCount int
	// mayBeDamaged is set by a failure of the index.
	mayBeDamaged bool
	indexFaultState
	// entryCount is that of the interval which ends at busyDueAt.
	entryCount int
	busyDueAt  time.Duration
	// rotationEntryCount counts the entries since rotateMemtables has last requested a flush.
	rotationEntryCount int
}

// newIndexConfig completes Config.Index.
func (n *node) newIndexConfig() entryindex.Config {
	config := n.config.Index
	config.FS, config.Directory, config.PartitionCount, config.Owner = n.config.FS, n.getPath("index"), len(n.view.Map.Partitions), n.view.Map.ClusterID
	config.MemoryBytes = cmp.Or(config.MemoryBytes, n.config.MemoryBytes*2/3)
	config.StaggerOffset = int(uint16(xxhash.Sum64String(string(n.env.Address().Node))))
	if pause := mergeUnitTime / time.Duration(n.config.CoreCount); n.config.Sleep != nil && pause >= time.Millisecond/2 {
		config.PauseMerge = func() { n.config.Sleep(pause) }
	}
	return config
}

// canLookUp reports whether the index of partitions is complete between the position after and their applied positions.
func (x *indexer) canLookUp(partitions protocol.PartitionSet, after uint64) bool {
	return !hasIntersection(x.lagging, partitions) && !x.mayBeDamaged && !x.hasHoleAfter(partitions, after)
}

// dropPartition empties the index of partition, which then lags.
func (x *indexer) dropPartition(partition int) {
	x.index.DropPartition(partition)
	x.dropCount++
	delete(x.holes, protocol.PartitionID(partition))
}

// dropUnhostedPartitions also makes a job remove their files.
func (x *indexer) dropUnhostedPartitions() {
	if !isSubset(x.lagging, x.hosted) {
		// The running step of the reindexer may have the first entries of such a partition.
		x.lagging, x.dropCount = intersectSets(x.lagging, x.hosted), x.dropCount+1
	}
	for id := range x.view.Map.Partitions {
		if !x.hosted.Contains(protocol.PartitionID(id)) && (x.index.GetAppliedPosition(id) > 0 || x.index.GetDamage(id) != nil) {
			x.dropPartition(id)
		}
	}
}

// applyEntries makes those of partitions that do not lag complete through that position.
func (x *indexer) applyEntries(partitions protocol.PartitionSet, through uint64) {
	if x.lagging != nil {
		partitions = subtractSets(partitions, x.lagging)
	}
	x.index.Apply(partitions, x.batch.keys, x.batch.events, through)
	x.entryCount += x.batch.getLength()
	x.rotateMemtables(x.batch.getLength())
	x.batch = entryBatch{x.batch.keys[:0], x.batch.events[:0]}
}

// rotateMemtables flushes each memtable once per Config.MaxReplayEntries. Equal distances keep the flushes from taking several cores at once.
func (x *indexer) rotateMemtables(entryCount int) {
	distance := max(x.config.MaxReplayEntries/max(countPartitions(x.hosted), 1), 1)
	if x.rotationEntryCount += entryCount; x.rotationEntryCount >= distance {
		x.rotationEntryCount %= distance
		x.index.RequestOldestFlush()
	}
}

// closeReader reports whether the results of reader are valid.
func (x *indexer) closeReader(reader *entryindex.Reader, hasRun bool) bool {
	err := reader.Close()
	if err != nil {
		x.recordFailure(err)
	}
	return hasRun && err == nil
}

// startJobs starts the jobs that are due. A run must not refer to a part of the log that a crash could lose.
func (x *indexer) startJobs(getDurablePosition func(partition int) uint64) {
	if x.isDue(&x.busyDueAt, busyInterval) {
		x.index.SetBusy(x.entryCount > minBusyEntries*x.config.CoreCount)
		x.entryCount = 0
	}
	if x.env.Now() < x.retryAt {
		return
	}
	for job := x.index.StartJob(getDurablePosition); job != nil; job = x.index.StartJob(getDurablePosition) {
		x.runJob(job)
	}
	x.maintainIndex()
}

func (x *indexer) runJob(job *entryindex.Job) {
	x.env.RunInBackground(job.Run, func() {
		if err := x.index.FinishJob(job); err != nil {
			x.recordJobFailure(job, err)
		}
	})
}
