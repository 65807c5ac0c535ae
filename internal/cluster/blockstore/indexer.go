package blockstore

import (
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// maxBatchEntries bounds a batch for the index, so that it stays in the processor's cache.
const maxBatchEntries = 2048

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

// indexer turns committed rows into the entries of the index, and runs its jobs.
type indexer struct {
	*node
	index *entryindex.Index
	// keys and events are not applied yet. The events alias the tags of their blocks.
	keys   []entryindex.Key
	events []entryindex.Event
}

// addRows adds the entries of rows. columns must not change until applyEntries.
func (x *indexer) addRows(columns *format.Columns, block logExtent, timestamp int64, rows []committedRow) {
	for _, committed := range rows {
		if len(x.keys)+len(x.events) >= maxBatchEntries {
			x.applyEntries(committed.position - 1)
		}
		row := &columns.Rows[committed.index]
		if row.HasKey {
			result := entryindex.KeyResult{Digest: row.Digest, Position: committed.position, Locator: uint64(newLocator(columns, block, row.Header))}
			x.keys = append(x.keys, entryindex.Key{Key: row.Key, KeyResult: result})
		}
		for number := range row.EventCount {
			event := &columns.Events[int(row.FirstEvent)+number]
			payload := newLocator(columns, block, event.Payload)
			if payload == 0 {
				payload = newRemoteLocator(row.Home, number)
			}
			x.events = append(x.events, entryindex.Event{
				Match: entryindex.Match{Position: committed.position + uint64(number), Timestamp: timestamp, Locator: uint64(payload)},
				Type:  columns.Types[event.TypeIndex], Quantity: event.Quantity, Tags: columns.GetTags(event),
			})
		}
	}
}

// applyEntries makes the index complete through that position.
func (x *indexer) applyEntries(through uint64) {
	x.index.Apply(x.hosted, x.keys, x.events, through)
	x.keys, x.events = x.keys[:0], x.events[:0]
}

// startJobs starts the flushes and merges that are due. A run must not refer to a part of the log that a crash could lose.
func (x *indexer) startJobs(durablePosition uint64) {
	for job := x.index.StartJob(durablePosition); job != nil; job = x.index.StartJob(durablePosition) {
		x.env.RunInBackground(job.Run, func() { x.finishJob(job) })
	}
}

func (x *indexer) finishJob(job *entryindex.Job) {
	if err := x.index.FinishJob(job); err != nil {
		x.failNode(err)
	}
}
