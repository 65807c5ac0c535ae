package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const (
	// writeBufferBytes take about 1 ms to build, for which a job occupies its core.
	writeBufferBytes = 64 << 10
	// writebackBytes bounds the dirty pages of a run, so that its final fsync
	// does not stall the fsyncs of the record log.
	writebackBytes = 1 << 20
)

// runPlan describes a run before it is written.
type runPlan struct {
	positionRange
	level  uint8
	logEnd uint64
	// writeRows sizes the filters and adds all rows to the writer's tables, each table in order.
	writeRows func(writer *runWriter) error
}

// writeRun durably writes a run and opens it.
func writeRun(config *Config, plan runPlan) (*run, error) {
	path := getRunPath(config, plan.positionRange)
	temporaryPath := path + temporarySuffix
	err := writeRunFile(config, temporaryPath, plan)
	if err == nil {
		err = config.FS.Rename(temporaryPath, path)
	}
	if err == nil {
		err = durablefs.SyncDirectory(config.FS, config.Directory)
	}
	if err != nil {
		removeObsoleteFile(config.FS, temporaryPath)
		if errors.Is(err, os.ErrNotExist) {
			return nil, newIndexDamage("the directory of run %s, or its temporary file, was deleted: %w", path, err)
		}
		return nil, fmt.Errorf("write run %s: %w", path, err)
	}
	return openRun(config, plan.positionRange)
}

func writeRunFile(config *Config, path string, plan runPlan) (err error) {
	if plan.after == 0 {
		if err := durablefs.CreateDirectory(config.FS, config.Directory); err != nil {
			return err
		}
	}
	file, err := config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes, NoSyncOnClose: true})
	defer func() { err = errors.Join(err, file.Close()) }()

	blockShift := uint8(bits.Len(uint(config.BlockRows - 1)))
	writer := new(runWriter)
	// A merge is rare, and its filters would stay allocated.
	if plan.level == 0 {
		writer = freeRunWriters.takeObject()
		defer freeRunWriters.returnObject(writer)
	}
	writer.output = fileWriter{file: file, buffer: writer.output.buffer[:0]}
	for _, table := range []*tableWriter{&writer.keys, &writer.terms, &writer.postings} {
		table.resetTable(&writer.output, 1<<blockShift)
	}
	if err := plan.writeRows(writer); err != nil {
		return err
	}
	return writer.output.finishFile(plan.logEnd, &runFooter{
		After: plan.after, Through: plan.through, Owner: computeOwner(config),
		Tables: [tableCount]tableLayout{
			postingTable: writer.postings.finishTable(),
			keyTable:     writer.keys.finishTable(),
			termTable:    writer.terms.finishTable(),
		},
		Level: plan.level, BlockShift: blockShift, Version: formatVersion, Magic: runMagic,
	})
}

// runWriter writes the tables of one run. Their blocks interleave in the file.
type runWriter struct {
	output                fileWriter
	keys, terms, postings tableWriter
	sorter                rowSorter
}

// termBuilder accumulates a term while its postings are written.
type termBuilder struct {
	row row
	// signature is the union of those of the postings.
	signature uint64
}

func (w *runWriter) startTerm(tag, eventType protocol.Fingerprint) termBuilder {
	term := termBuilder{row: newTerm(tag, eventType)}
	term.row[termStart] = w.postings.rowCount
	return term
}

func (t *termBuilder) countPosting(posting *row) {
	t.row[termCount]++
	t.row[termLastPosition] = posting[postingPosition]
	t.signature |= uint64(uint32(posting[postingSignature]))
}

var freeRunWriters = make(freeList[runWriter], freeListCapacity)

// fileWriter buffers checksummed units. After a failed write it discards its
// input, and err stays set.
type fileWriter struct {
	file   vfs.File
	buffer []byte
	// writtenBytes is the file offset of buffer, and checksum covers those bytes.
	writtenBytes int
	checksum     uint32
	err          error
	// throttle, unless it is nil, is called after each write.
	throttle func()
}

// updateBodyChecksum uses another polynomial than the units do. A CRC over a
// unit and its own CRC is a constant, which would hide a substituted unit.
func updateBodyChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, crc32.IEEETable, data)
}

func (w *fileWriter) getOffset() int { return w.writtenBytes + len(w.buffer) }

// finishUnit sets the checksum of the unit that spans from offset to the end of buffer.
func (w *fileWriter) finishUnit(offset int) {
	writeChecksum(w.buffer[offset-w.writtenBytes:], offset)
	if len(w.buffer) >= writeBufferBytes {
		w.flushBuffer()
	}
}

// writeUnits writes an array of units, and returns its file offset.
func (w *fileWriter) writeUnits(units []byte, unitBytes int) uint64 {
	// Aligned filter lines never span two cache lines.
	w.buffer = append(w.buffer, make([]byte, -w.getOffset()&(filterLineBytes-1))...)
	start := w.getOffset()
	for unit := range slices.Chunk(units, unitBytes) {
		w.buffer = append(w.buffer, unit...)
		w.finishUnit(w.getOffset() - unitBytes)
	}
	return uint64(start)
}

func (w *fileWriter) flushBuffer() {
	if w.err == nil {
		w.checksum = updateBodyChecksum(w.checksum, w.buffer)
		_, w.err = w.file.Write(w.buffer)
		if w.throttle != nil {
			w.throttle()
		}
	}
	w.writtenBytes += len(w.buffer)
	w.buffer = w.buffer[:0]
}

// finishFile writes logEnd and footer, and syncs the file.
func (w *fileWriter) finishFile(logEnd uint64, footer *runFooter) (err error) {
	w.buffer = append(binary.LittleEndian.AppendUint64(w.buffer, logEnd), make([]byte, checksumBytes)...)
	w.finishUnit(w.getOffset() - logEndUnitBytes)
	footer.BodyChecksum = updateBodyChecksum(w.checksum, w.buffer)
	offset := w.getOffset()
	if w.buffer, err = binary.Append(w.buffer, binary.LittleEndian, footer); err != nil {
		return err
	}
	w.finishUnit(offset)
	if w.flushBuffer(); w.err != nil {
		return w.err
	}
	return w.file.Sync()
}

// tableWriter writes the blocks of a table as they fill, and keeps its
// directory and filter in memory until finishTable.
type tableWriter struct {
	output    *fileWriter
	blockRows int
	// pending holds the rows of the last block. rowCount includes them.
	pending   []row
	rowCount  uint64
	directory []byte
	filter    []byte
	// filterBitCount sums the bits of the entries in filter.
	filterBitCount int
}

func (w *tableWriter) resetTable(output *fileWriter, blockRows int) {
	*w = tableWriter{
		output: output, blockRows: blockRows,
		pending: slices.Grow(w.pending[:0], blockRows), directory: w.directory[:0], filter: w.filter[:0],
	}
}

// resetFilter makes an empty filter for entries with at most bitCount bits in total.
func (w *tableWriter) resetFilter(bitCount int) {
	w.filter = append(w.filter[:0], make([]byte, getFilterSize(bitCount))...)
}

// addRow returns a row of which the caller sets every column before the next call.
func (w *tableWriter) addRow() *row {
	if len(w.pending) == w.blockRows {
		w.writeBlock()
	}
	w.rowCount++
	w.pending = w.pending[:len(w.pending)+1]
	return &w.pending[len(w.pending)-1]
}

// addEntry adds a key or a term to the table and to its filter.
func (w *tableWriter) addEntry(entry *row, signature uint64) {
	*w.addRow() = *entry
	addToFilter(w.filter, entry.getFingerprint(), signature)
	w.filterBitCount += filterLineWords + bits.OnesCount64(signature&(1<<signatureWidth-1))
}

func (w *tableWriter) writeBlock() {
	offset := w.output.getOffset()
	w.output.buffer = appendBlock(w.output.buffer, w.pending)
	w.output.finishUnit(offset)
	var entry [directoryEntryBytes]byte
	binary.LittleEndian.PutUint64(entry[0:], w.pending[0][0])
	binary.LittleEndian.PutUint64(entry[8:], uint64(offset))
	binary.LittleEndian.PutUint32(entry[16:], uint32(w.output.getOffset()-offset))
	w.directory = append(w.directory, entry[:]...)
	w.pending = w.pending[:0]
}

func (w *tableWriter) finishTable() tableLayout {
	if len(w.pending) > 0 {
		w.writeBlock()
	}
	return tableLayout{
		RowCount:        w.rowCount,
		DirectoryOffset: w.output.writeUnits(w.directory, directoryEntryBytes),
		FilterOffset:    w.output.writeUnits(w.filter, filterLineBytes),
		FilterLineCount: uint32(len(w.filter) / filterLineBytes),
		FilterBitCount:  uint32(min(uint64(w.filterBitCount), math.MaxUint32)),
	}
}
