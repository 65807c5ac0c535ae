package conversion

import (
	"container/heap"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file merges the lists of all partitions into batches, in order of position.

// A batch ends after maxBatchLocations, or after maxBatchBytes of records.
const (
	maxBatchLocations = 4096
	maxBatchBytes     = 1 << 20
)

// batch is the unit of parallel work: all records that partitions store in a range.
type batch struct {
	positionRange
	partitions protocol.PartitionSet
	// unlisted has the partitions that lack their list for the range, but have one for a later range.
	unlisted protocol.PartitionSet
	// locations is sorted by position. An append has several if it is split, or was stored again.
	locations []location
	byteCount int
	// pieces and damagedAddresses are the result of the conversion.
	pieces           []piece
	damagedAddresses []uint64
}

// listCursor is a position in a list of records. records has the next ones, and is empty only at the end.
type listCursor struct {
	records, buffer []location
	// reader is open, and runs follow it.
	reader *runReader
	runs   []indexRun
}

func (c *listCursor) loadRecords(fs vfs.FS) (err error) {
	for len(c.records) == 0 && err == nil {
		switch {
		case c.reader != nil && c.reader.next < c.reader.end:
			c.buffer, err = c.reader.appendRecords(c.buffer[:0])
			c.records = c.buffer
		case c.reader != nil:
			err = c.closeReader()
		case len(c.runs) > 0:
			c.reader, err = c.runs[0].openReader(fs)
			c.runs = c.runs[1:]
		default:
			return nil
		}
	}
	return err
}

func (c *listCursor) closeReader() (err error) {
	if c.reader != nil {
		err, c.reader = c.reader.file.Close(), nil
	}
	return err
}

// cursorHeap implements heap.Interface, by the next position.
type cursorHeap []*listCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].records[0].position < h[j].records[0].position }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*listCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// batchLister produces the batches of a source.
type batchLister struct {
	*source
	cursors cursorHeap
	// boundaries has the remaining positions after which the set of listed partitions changes.
	boundaries []uint64
	position   uint64
}

func (l *batchLister) openLists() error {
	for _, p := range l.partitions {
		for _, cursor := range []*listCursor{{runs: p.runs}, {records: p.logged}} {
			if err := cursor.loadRecords(l.FS); err != nil {
				return errors.Join(err, cursor.closeReader())
			} else if len(cursor.records) > 0 {
				heap.Push(&l.cursors, cursor)
			}
		}
		for _, listed := range p.listed {
			l.boundaries = append(l.boundaries, listed.after, listed.through)
		}
	}
	slices.Sort(l.boundaries)
	l.boundaries = slices.DeleteFunc(slices.Compact(l.boundaries), func(position uint64) bool { return position == 0 })
	return nil
}

func (l *batchLister) closeLists() (err error) {
	for _, cursor := range l.cursors {
		err = errors.Join(err, cursor.closeReader())
	}
	return err
}

// listBatches returns those of the next step.
func (l *batchLister) listBatches() (batches []*batch, err error) {
	for byteCount := 0; l.hasStepCapacity(len(batches), byteCount) && len(l.boundaries) > 0 && err == nil; {
		b := &batch{positionRange: positionRange{l.position, l.boundaries[0]}, locations: make([]location, 0, maxBatchLocations)}
		for _, p := range l.partitions {
			if p.listed.containsPosition(b.through) {
				b.partitions.Add(p.id)
			} else if p.listed.getEnd() > b.through {
				b.unlisted.Add(p.id)
			}
		}
		err, batches = l.fillBatch(b), append(batches, b)
		byteCount += b.byteCount
		if l.position = b.through; b.through == l.boundaries[0] {
			l.boundaries = l.boundaries[1:]
		}
	}
	return batches, err
}

func (l *batchLister) fillBatch(b *batch) error {
	for appendIndex := 0; len(l.cursors) > 0 && l.cursors[0].records[0].position <= b.through; {
		cursor := l.cursors[0]
		next := cursor.records[0]
		if len(b.locations) > 0 && b.locations[appendIndex].position != next.position {
			if appendIndex = len(b.locations); appendIndex >= maxBatchLocations || b.byteCount >= maxBatchBytes {
				b.through = next.position - 1
				break
			}
		}
		if !slices.ContainsFunc(b.locations[appendIndex:], func(other location) bool { return other.address == next.address }) {
			b.locations, b.byteCount = append(b.locations, next), b.byteCount+int(next.length)
		}
		cursor.records = cursor.records[1:]
		if err := cursor.loadRecords(l.FS); err != nil {
			return err
		} else if len(cursor.records) == 0 {
			heap.Pop(&l.cursors)
		} else {
			heap.Fix(&l.cursors, 0)
		}
	}
	return nil
}

// takeUnapplied returns the unapplied records of the next step, in parts of the size of a batch.
func (l *batchLister) takeUnapplied() (parts [][]location) {
	for rest, byteCount := &l.unapplied, 0; len(*rest) > 0 && l.hasStepCapacity(len(parts), byteCount); {
		count := 0
		for maxByteCount := byteCount + maxBatchBytes; count < min(len(*rest), maxBatchLocations) && byteCount < maxByteCount; count++ {
			byteCount += int((*rest)[count].length)
		}
		parts, *rest = append(parts, (*rest)[:count]), (*rest)[count:]
	}
	return parts
}
