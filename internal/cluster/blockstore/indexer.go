package blockstore

import (
	"errors"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// maxBatchEntries ends a batch for the index after the run that reaches it, so that it stays in the processor's cache.
	maxBatchEntries = 1024
	// scrubInterval separates two steps of the index's scrub.
	scrubInterval = time.Second
)

// locator is what the index stores to find an item. It has one of two forms, or is 0 for a missing item:
//
//	chunk address(55) ordinal(8) 0
//	home(16) index in the append(12) 1
type locator uint64

const indexInAppendBits = 12

func newLocator(columns *format.Columns, block logExtent, item format.ItemLocation) locator {
	if item == 0 {
		return 0
	}
	chunkAddress := block.address + recordlog.HeaderBytes + uint64(columns.Chunks[item.GetChunkIndex()].Offset)
	return locator(chunkAddress<<9 | uint64(item.GetOrdinal())<<1)
}

func newRemoteLocator(home uint16, indexInAppend int) locator {
	return (locator(home)<<indexInAppendBits|locator(indexInAppend))<<1 | 1
}

func (l locator) isRemote() bool { return l&1 != 0 }

func (l locator) getChunkAddress() uint64 { return uint64(l >> 9) }

func (l locator) getOrdinal() uint8 { return uint8(l >> 1) }

func (l locator) getHome() uint16 { return uint16(l >> (indexInAppendBits + 1)) }

func (l locator) getIndexInAppend() uint16 { return uint16(l>>1) & (1<<indexInAppendBits - 1) }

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
			if payload == 0 {
				payload = newRemoteLocator(row.Home, number)
			}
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
	// current has the hosted partitions that are at the applied position, and lagging the others, or is nil.
	current, lagging protocol.PartitionSet
	// mayBeDamaged is set by a failure of the index.
	mayBeDamaged bool
	// No job starts before retryAt, and no step of the scrub before scrubDueAt.
	retryAt, scrubDueAt time.Duration
}

// canLookUp reports whether the index is complete at the applied position.
func (x *indexer) canLookUp() bool { return x.lagging == nil && !x.mayBeDamaged }

// applyEntries makes the current partitions complete through that position.
func (x *indexer) applyEntries(through uint64) {
	x.index.Apply(x.current, x.batch.keys, x.batch.events, through)
	x.batch = entryBatch{x.batch.keys[:0], x.batch.events[:0]}
}

// recordFailure takes the error of a lookup or a job.
func (x *indexer) recordFailure(err error) {
	if _, isDamage := errors.AsType[*entryindex.DamageError](err); isDamage {
		x.mayBeDamaged = true
	} else if errors.Is(err, durablefs.ErrSyncFailed) {
		x.failNode(err)
	} else {
		x.env.Logger().Error("an operation on the index has failed", "error", err)
	}
}

// startJobs starts the jobs that are due. A run must not refer to a part of the log that a crash could lose.
func (x *indexer) startJobs(durablePosition uint64) {
	if x.env.Now() < x.retryAt {
		return
	}
	for job := x.index.StartJob(durablePosition); job != nil; job = x.index.StartJob(durablePosition) {
		x.runJob(job)
	}
	if x.isDue(&x.scrubDueAt, scrubInterval) {
		if job := x.index.StartScrubJob(); job != nil {
			x.runJob(job)
		}
	}
}

func (x *indexer) runJob(job *entryindex.Job) {
	x.env.RunInBackground(job.Run, func() {
		if err := x.index.FinishJob(job); err != nil {
			x.retryAt = x.env.Now() + writeRetryDelay
			x.recordFailure(err)
		}
	})
}
