package conversion

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// This file reads records and builds their blocks. A row keeps the attempt and the home of its record, so the
// rows that different nodes make of one append are equal, whether they had applied it or only prepared it.

const (
	// A block ends after maxBlockRows, and before it exceeds maxBlockBytes of events. A read without tags loads all of it.
	maxBlockRows  = 256
	maxBlockBytes = 128 << 10
	// One read of the log covers records that are at most maxReadGapBytes apart. The records retain those gaps, so a batch reads at most maxBatchBytes of them.
	maxReadGapBytes = 8 << 10
)

var errOtherContent = errors.New("the record differs from the one that was indexed at its position")

// piece is a part of the range of a batch. It starts where the previous one has ended.
type piece struct {
	through uint64
	blocks  []format.Block
	commits []protocol.Commit
	// lastPosition is that of the last event, which may exceed through.
	lastPosition uint64
	// damage is set if the piece has only unreadable records. Its blocks, if any, are then reconstructed.
	damage error
}

// readResult is a record, or why it is damaged.
type readResult struct {
	record
	damage error
}

// readRecords returns a result for each of locations.
func readRecords(log *recordlog.Reader, hasher protocol.Hasher, locations []location) ([]readResult, error) {
	results, order, parser := make([]readResult, len(locations)), make([]int, len(locations)), recordParser{hasher: hasher}
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return compareAddresses(locations[a], locations[b]) })
	for remainingGapBytes := uint64(maxBatchBytes); len(order) > 0; {
		start, end, count := locations[order[0]].getEntryAddress(), locations[order[0]].getEnd(), 1
		for ; count < len(order) && locations[order[count]].getEntryAddress() <= end+min(maxReadGapBytes, remainingGapBytes); count++ {
			next := &locations[order[count]]
			remainingGapBytes, end = remainingGapBytes-(max(end, next.getEntryAddress())-end), max(end, next.getEnd())
		}
		// The range may cross the end of a segment, or reclaimed bytes, and it lacks the repairs. Its entries are then read alone.
		data := make([]byte, end-start)
		isRead := log.Read(start, data) == nil
		for _, index := range order[:count] {
			stored, result := &locations[index], &results[index]
			entry, err := log.VerifyEntry(stored.getEntryAddress(), data[stored.getEntryAddress()-start:stored.getEnd()-start])
			if !isRead || err != nil {
				_, err = confirmDeviceFailure(func() (err error) {
					entry, err = log.ReadEntry(stored.getEntryAddress(), attemptBytes+int(stored.length))
					return err
				})
			}
			switch {
			case err != nil && !isDamage(err):
				return nil, err
			case err != nil:
				result.damage = err
			case stored.contentHash != 0 && stored.contentHash != max(uint32(xxhash.Sum64(entry[attemptBytes:]))&contentHashMask, 1):
				result.damage = errOtherContent
			default:
				result.record, result.damage = parser.parseRecord(entry)
			}
		}
		order = order[count:]
	}
	return results, nil
}

// listDamagedAddresses takes the results of readRecords for locations.
func listDamagedAddresses(locations []location, results []readResult) (addresses []uint64) {
	for index := range results {
		if results[index].damage != nil {
			addresses = append(addresses, locations[index].getEntryAddress())
		}
	}
	return addresses
}

// chooseRecord returns the best of the copies of one append. A key entry serves only if no damaged one may have had the events.
func chooseRecord(copies []readResult) (chosen *record, damage error) {
	for index := range copies {
		next := &copies[index]
		if next.damage == nil && next.events != nil {
			return &next.record, nil
		}
		chosen, damage = &next.record, cmp.Or(damage, next.damage)
	}
	return chosen, damage
}

// convertBatch sets b.pieces.
func (s *source) convertBatch(log *recordlog.Reader, b *batch) error {
	hasher, indexed := s.clusterMap.Hasher, new(indexedRange)
	results, err := readRecords(log, hasher, b.locations)
	// The tags of any other partition would be missing.
	if b.damagedAddresses = listDamagedAddresses(b.locations, results); s.isOnlyHost(b.partitions) && len(b.damagedAddresses) > 0 {
		indexed, err = s.readIndexedRange(b.positionRange)
	}
	if err != nil {
		return err
	}
	writer, open := blockWriter{hasher: hasher, partitions: b.partitions}, piece{commits: make([]protocol.Commit, 0, len(results))}
	closePiece := func(through uint64) {
		open.through, open.blocks = through, writer.takeBlocks()
		b.pieces, open = append(b.pieces, open), piece{}
	}
	for start, end := 0, 0; start < len(results); start = end {
		first := &b.locations[start]
		for end < len(results) && b.locations[end].position == first.position {
			end++
		}
		chosen, damage := chooseRecord(results[start:end])
		if damage != nil {
			chosen = s.reconstructRecord(indexed, first.position)
		}
		if (damage == nil) != (open.damage == nil) || open.damage != nil && (chosen == nil) != (len(open.commits) == 0) {
			closePiece(first.position - 1)
		}
		if open.damage = cmp.Or(open.damage, damage); chosen != nil {
			writer.addRecord(chosen)
			open.commits = append(open.commits, protocol.Commit{Attempt: chosen.attempt, Position: first.position, Timestamp: first.timestamp})
			open.lastPosition = first.position + uint64(chosen.summary.EventCount) - 1
		}
	}
	closePiece(b.through)
	b.locations = nil
	return nil
}

// convertUnapplied returns the blocks of the intact records at locations.
func convertUnapplied(log *recordlog.Reader, hasher protocol.Hasher, hosted protocol.PartitionSet, locations []location) (blocks []format.Block, damagedAddresses []uint64, _ error) {
	results, err := readRecords(log, hasher, locations)
	damagedAddresses = listDamagedAddresses(locations, results)
	results = slices.DeleteFunc(results, func(result readResult) bool { return result.damage != nil })
	slices.SortFunc(results, func(a, b readResult) int {
		return cmp.Or(cmp.Compare(a.attempt.Lease, b.attempt.Lease), cmp.Compare(a.attempt.Sequence, b.attempt.Sequence), len(b.events)-len(a.events))
	})
	results = slices.CompactFunc(results, func(a, b readResult) bool { return a.attempt == b.attempt })
	// A key entry does not tell which other partitions store its append, so its block covers only its own.
	writers := make([]blockWriter, 1+hasher.PartitionCount)
	for index := range results {
		writer, partitions := &writers[0], hosted
		if results[index].events == nil {
			keyPartition := hasher.GetPartition(results[index].key)
			writer, partitions = &writers[1+keyPartition], nil
			partitions.Add(keyPartition)
		}
		writer.hasher, writer.partitions = hasher, partitions
		writer.addRecord(&results[index].record)
	}
	for index := range writers {
		blocks = append(blocks, writers[index].takeBlocks()...)
	}
	return blocks, damagedAddresses, err
}

// blockWriter puts consecutive records of one lease into a block, so that a read in order of position needs each block once.
type blockWriter struct {
	hasher     protocol.Hasher
	partitions protocol.PartitionSet
	open       []*record
	openBytes  int
	builder    format.Builder
	header     []byte
	blocks     []format.Block
}

func (w *blockWriter) addRecord(added *record) {
	byteCount := len(added.summary.Receipt.Result)
	for index := range added.events {
		byteCount += len(added.events[index].encoded)
	}
	if len(w.open) > 0 && (w.open[0].attempt.Lease != added.attempt.Lease || len(w.open) == maxBlockRows || w.openBytes+byteCount > maxBlockBytes) {
		w.finishBlock()
	}
	w.open, w.openBytes = append(w.open, added), w.openBytes+byteCount
}

func (w *blockWriter) takeBlocks() (blocks []format.Block) {
	if len(w.open) > 0 {
		w.finishBlock()
	}
	blocks, w.blocks = w.blocks, nil
	return blocks
}

func (w *blockWriter) finishBlock() {
	slices.SortFunc(w.open, func(a, b *record) int { return cmp.Compare(a.attempt.Sequence, b.attempt.Sequence) })
	w.builder.Reset(uint64(w.open[0].attempt.Lease), w.partitions)
	for _, next := range w.open {
		if w.header = append(protocol.AppendRowSummary(w.header[:0], &next.summary, next.digest), next.keyName...); next.events == nil && w.header[0] == 0 {
			w.header = w.header[:0]
		}
		w.builder.AddRow(format.RowHeader{
			Sequence: next.attempt.Sequence, EventCount: len(next.events), Home: uint16(next.home),
			HasKey: w.partitions.Contains(w.hasher.GetPartition(next.key)), Key: format.Fingerprint(next.key), Digest: next.digest,
		}, w.header)
		for _, added := range next.events {
			w.builder.AddEvent(added.eventType, added.quantity, added.tags, added.encoded)
		}
	}
	w.blocks, w.open, w.openBytes = append(w.blocks, w.builder.Finish()), w.open[:0], 0
}
