package recordlog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
)

// placement locates one entry, or one damaged range, in content that is sorted by position.
type placement struct {
	// source is the offset that the bytes would have in log order, and target their actual offset.
	source, target uint32
}

// sortByPosition returns content, which is the segment without omissions, with
// its records in position order. The segment's own applied batches give the
// positions; the records that they do not list come last.
func sortByPosition(content []byte, pieces []piece) (sorted []byte, placements []placement) {
	placements = make([]placement, len(pieces))
	for index := range pieces {
		pieces[index].index, pieces[index].end = index, uint32(len(content))
		if index+1 < len(pieces) {
			pieces[index].end = pieces[index+1].start
		}
	}
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Or(cmp.Compare(a.position, b.position), a.index-b.index) })
	sorted = make([]byte, 0, len(content))
	for _, moved := range pieces {
		placements[moved.index] = placement{moved.start, uint32(len(sorted))}
		sorted = append(sorted, content[moved.start:moved.end]...)
	}
	return sorted, placements
}

type piece struct {
	span
	index    int
	address  uint64
	position uint64
}

// listEntries returns the intact entries of the segment data, with their positions.
func (c *Compaction) listEntries(data []byte) (entries []piece) {
	for entry := range c.codec.scanEntries(c.target.base, data) {
		entries = append(entries, piece{address: entry.Address, position: math.MaxUint64})
		if c.visitPositions == nil {
			continue
		}
		c.visitPositions(entry, func(address, position uint64) {
			if index := sort.Search(len(entries), func(index int) bool { return entries[index].address >= address }); index < len(entries) && entries[index].address == address {
				entries[index].position = position
			}
		})
	}
	return entries
}

// locatePieces keeps the entries that are not omitted, so that they cover the content.
func locatePieces(entries []piece, base uint64, omissions []omission) []piece {
	pieces, file := append(make([]piece, 0, len(entries)+1), piece{}), segmentFile{omissions: omissions}
	for _, entry := range entries {
		if offset, err := file.translateOffset(entry.address-base, 1); err == nil {
			entry.start = uint32(offset)
			pieces = append(pieces, entry)
		}
	}
	return pieces
}

func appendPlacements(table []byte, placements []placement) []byte {
	var previous placement
	for _, next := range placements {
		table = binary.AppendVarint(binary.AppendUvarint(table, uint64(next.source-previous.source)), int64(next.target)-int64(previous.target))
		previous = next
	}
	return table
}

// decodePlacements requires a verified table.
func decodePlacements(table []byte) (placements []placement) {
	for next := (placement{}); len(table) > 0; placements = append(placements, next) {
		sourceDelta, sourceBytes := binary.Uvarint(table)
		targetDelta, targetBytes := binary.Varint(table[sourceBytes:])
		next, table = placement{next.source + uint32(sourceDelta), next.target + uint32(targetDelta)}, table[sourceBytes+targetBytes:]
	}
	return placements
}

func (f *segmentFile) findTarget(source uint32) int64 {
	found := f.placements[sort.Search(len(f.placements), func(index int) bool { return f.placements[index].source > source })-1]
	return int64(found.target + source - found.source)
}

// readInLogOrder undoes sortByPosition.
func (f *segmentFile) readInLogOrder() ([]byte, error) {
	sorted, content := make([]byte, f.contentBytes), make([]byte, f.contentBytes)
	if err := readFull(f.content, sorted, 0); err != nil {
		return nil, err
	}
	end := uint32(len(content))
	for _, placed := range slices.Backward(f.placements) {
		copy(content[placed.source:end], sorted[placed.target:])
		end = placed.source
	}
	return content, nil
}
