package blockstore

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// span lists the appends that partitions store in the positions (after, through], in their order.
// It is all that reads without tags, peers and a restart need to find them.
type span struct {
	partitions     protocol.PartitionSet
	after, through uint64
	// history is the point of the highest position that the node had applied.
	history historyPoint
	// nonce is that of the start which has logged the span.
	nonce uint64
	// firstBlockAddress is at or below every block that a later span refers to.
	firstBlockAddress uint64
	// durableEnd is that of the log before the span. No power loss has torn a block below it.
	durableEnd uint64
	// lastTombstone is that of erasureState. It tells whether a damaged block may have one.
	lastTombstone uint64
	// runs is a series of encoded runs:
	//
	//	run = length(4) last position(8) block address(8) block length(4) timestamp(8) block ID(4) block row count(4) row...
	//	row = varint(row index difference) uvarint(position difference)
	//
	// The differences start at 0 in each run. The last position is that of the run's last event.
	runs []byte
	// firstRunAddress is the lowest address of their blocks, or 0. It is not stored.
	firstRunAddress uint64
}

// Code implements protocol.Codable.
func (s *span) Code(c *protocol.Codec) {
	c.CodeVersion()
	s.partitions.Code(c)
	c.Position(&s.after)
	c.Position(&s.through)
	s.history.Code(c)
	c.Fixed64(&s.nonce)
	c.Uvarint(&s.firstBlockAddress)
	c.Uvarint(&s.durableEnd)
	c.Uvarint(&s.lastTombstone)
	protocol.CodeBytes(c, &s.runs)
}

const runHeaderBytes = 40

// run is consecutive appends of one block with one timestamp.
type run struct {
	lastPosition           uint64
	block                  logExtent
	timestamp              int64
	blockID, blockRowCount uint32
	encodedRows            []byte
}

// committedRow gives a row of a block its first position.
type committedRow struct {
	index    int
	position uint64
}

// addRun appends the run of rows. It changes no byte of the earlier runs, so readers may share those.
func (s *span) addRun(added run, rows []committedRow) {
	start, runs := len(s.runs), append(s.runs, 0, 0, 0, 0)
	runs = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(runs, added.lastPosition), added.block.address)
	runs = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(runs, added.block.length), uint64(added.timestamp))
	runs = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(runs, added.blockID), added.blockRowCount)
	var previous committedRow
	for _, row := range rows {
		runs, previous = binary.AppendUvarint(binary.AppendVarint(runs, int64(row.index-previous.index)), row.position-previous.position), row
	}
	binary.LittleEndian.PutUint32(runs[start:], uint32(len(runs)-start))
	s.runs, s.firstRunAddress = runs, min(cmp.Or(s.firstRunAddress, added.block.address), added.block.address)
}

// listRuns appends to runs those that may have a position in (after, through].
func (s *span) listRuns(runs []run, after, through uint64) ([]run, error) {
	for data, previousEnd := s.runs, s.after; len(data) > 0 && previousEnd < through; {
		if len(data) < runHeaderBytes {
			return nil, s.newDamageError()
		}
		length := int(binary.LittleEndian.Uint32(data))
		if length < runHeaderBytes || length > len(data) {
			return nil, s.newDamageError()
		}
		if previousEnd = binary.LittleEndian.Uint64(data[4:]); previousEnd > after {
			block := logExtent{binary.LittleEndian.Uint64(data[12:]), binary.LittleEndian.Uint32(data[20:])}
			runs = append(runs, run{
				previousEnd, block, int64(binary.LittleEndian.Uint64(data[24:])), binary.LittleEndian.Uint32(data[32:]), binary.LittleEndian.Uint32(data[36:]), data[runHeaderBytes:length],
			})
		}
		data = data[length:]
	}
	return runs, nil
}

func (s *span) newDamageError() error {
	return fmt.Errorf("%w: the span of positions (%d, %d] is malformed", recordlog.ErrDamaged, s.after, s.through)
}

// decodeRows overwrites rows. The run's block has rowCount rows.
func (r *run) decodeRows(rows []committedRow, rowCount int) ([]committedRow, error) {
	var row committedRow
	rows = rows[:0]
	for data := r.encodedRows; len(data) > 0; {
		indexDifference, indexBytes := binary.Varint(data)
		positionDifference, positionBytes := binary.Uvarint(data[max(indexBytes, 0):])
		row = committedRow{row.index + int(indexDifference), row.position + positionDifference}
		if indexBytes <= 0 || positionBytes <= 0 || row.index < 0 || row.index >= rowCount {
			return nil, fmt.Errorf("%w: the run that ends at position %d does not fit its block", recordlog.ErrDamaged, r.lastPosition)
		}
		rows, data = append(rows, row), data[indexBytes+positionBytes:]
	}
	return rows, nil
}

// getFirstPosition returns 0 if the run is malformed.
func (r *run) getFirstPosition() uint64 {
	_, indexBytes := binary.Varint(r.encodedRows)
	position, _ := binary.Uvarint(r.encodedRows[max(indexBytes, 0):])
	return position
}
