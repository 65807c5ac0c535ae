package conversion

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// The index of a partition is a directory of runs, each named after its positions. Without damage, only one list of a run is read: that of
// the partition's records, which is the only place that has the positions of the older ones.
//
// A run has three tables, of blocks with a directory entry each, and ends with a runFooter. All are little endian, and end with a CRC-32C seeded with their offset:
//
//	directory entry = first value(8) block offset(8) block length(4) checksum(4)
//	block           = 7 × (minimum(8) width in bits(1)), the packed values of each column minus its minimum, padding(4) checksum(4)
//	key             = high, low, position, digest
//	term            = tag high, tag low, type high, type low, first posting, posting count, last position
//	posting         = position, timestamp, address, length, low and high of the term's running quantity, signature + content hash × 2^32
const (
	runNameFormat = "%016x-%016x.run"
	runMagic      = 0x58495354
	maxRunVersion = 3

	keyTable     = 0
	termTable    = 1
	postingTable = 2

	columnCount         = 7
	columnHeaderBytes   = 9
	blockTrailerBytes   = 8
	directoryEntryBytes = 24
	maxBlockShift       = 10
	contentHashMask     = 1<<24 - 1
)

// recordListTerm precedes all other terms.
var recordListTerm = [4]uint64{0, 1, 0, 0}

var (
	errDamagedRun   = errors.New("the index run is damaged")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

type runFooter struct {
	After, Through, Owner uint64
	Tables                [3]struct {
		RowCount, DirectoryOffset, FilterOffset uint64
		FilterLineCount, FilterBitCount         uint32
	}
	Level, BlockShift                      uint8
	BodyChecksum, Version, Magic, Checksum uint32
}

// indexRun names the file with the records of one partition in a range of positions.
type indexRun struct {
	positionRange
	path string
	// owner identifies the cluster and the partition.
	owner uint64
}

// runReader reads the list of records of one run.
type runReader struct {
	indexRun
	file      vfs.File
	fileBytes uint64
	footer    runFooter
	// The postings [next, end) remain.
	next, end uint64
	buffer    []byte
	rows      [][columnCount]uint64
}

func (r indexRun) openReader(fs vfs.FS) (*runReader, error) {
	file, err := fs.Open(r.path)
	if err != nil {
		return nil, err
	}
	reader := &runReader{indexRun: r, file: file}
	if err := reader.findRecordList(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", r.path, err), file.Close())
	}
	return reader, nil
}

// countPostings returns 0 if the run at path is unreadable.
func countPostings(fs vfs.FS, path string) uint64 {
	file, err := fs.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	reader := runReader{file: file}
	_ = reader.readFooter() // After an error the footer is empty.
	return reader.footer.Tables[postingTable].RowCount
}

func (r *runReader) readFooter() error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	footerBytes := uint64(binary.Size(runFooter{}))
	r.fileBytes = uint64(info.Size())
	unit, err := r.readUnit(r.fileBytes-footerBytes, footerBytes)
	if err == nil {
		_, err = binary.Decode(unit, binary.LittleEndian, &r.footer)
	}
	return err
}

func (r *runReader) findRecordList() error {
	if err := r.readFooter(); err != nil {
		return err
	}
	if footer := &r.footer; footer.Magic != runMagic || footer.Version > maxRunVersion || footer.BlockShift > maxBlockShift ||
		footer.Owner != r.owner || (positionRange{footer.After, footer.Through}) != r.positionRange {
		return errDamagedRun
	}
	terms, err := r.readRows(termTable, 0)
	if err != nil {
		return err
	}
	if r.next, r.end = terms[0][4], terms[0][4]+terms[0][5]; [4]uint64(terms[0][:4]) != recordListTerm {
		return errDamagedRun
	}
	return nil
}

// appendRecords appends the next few records, or none at the end of the list.
func (r *runReader) appendRecords(records []location) ([]location, error) {
	if r.next == r.end {
		return records, nil
	}
	rows, err := r.readRows(postingTable, r.next)
	if err != nil {
		return records, fmt.Errorf("%s: %w", r.path, err)
	}
	for _, row := range rows[:min(uint64(len(rows)), r.end-r.next)] {
		records = append(records, location{position: row[0], timestamp: int64(row[1]), address: row[2], length: uint32(row[3]), contentHash: uint32(row[6]>>32) & contentHashMask})
		r.next++
	}
	return records, nil
}

// readRows returns the rows of table from the number first to the end of its block. They are valid until the next call.
func (r *runReader) readRows(table int, first uint64) ([][columnCount]uint64, error) {
	layout, shift := &r.footer.Tables[table], r.footer.BlockShift
	if first >= layout.RowCount {
		return nil, errDamagedRun
	}
	entry, err := r.readUnit(layout.DirectoryOffset+first>>shift*directoryEntryBytes, directoryEntryBytes)
	if err != nil {
		return nil, err
	}
	block, err := r.readUnit(binary.LittleEndian.Uint64(entry[8:]), uint64(binary.LittleEndian.Uint32(entry[16:])))
	if err != nil {
		return nil, err
	}
	start := first >> shift << shift
	rowCount, offset := int(min(1<<shift, layout.RowCount-start)), columnCount*columnHeaderBytes
	r.rows = append(r.rows[:0], make([][columnCount]uint64, rowCount)...)
	for column := 0; column < columnCount && offset+blockTrailerBytes <= len(block); column++ {
		minimum, width := binary.LittleEndian.Uint64(block[column*columnHeaderBytes:]), int(block[column*columnHeaderBytes+8])
		packed := block[offset:]
		offset += (rowCount*width + 7) / 8
		for index := 0; index < rowCount && offset+blockTrailerBytes <= len(block); index++ {
			r.rows[index][column] = minimum + binary.LittleEndian.Uint64(packed[index*width/8:])>>(index*width%8)&(1<<width-1)
		}
	}
	if offset+blockTrailerBytes != len(block) {
		return nil, errDamagedRun
	}
	return r.rows[first-start:], nil
}

// readUnit returns verified bytes, which are valid until the next call.
func (r *runReader) readUnit(offset, length uint64) ([]byte, error) {
	if length < crc32.Size || offset > r.fileBytes || length > r.fileBytes-offset {
		return nil, errDamagedRun
	}
	r.buffer = append(r.buffer[:0], make([]byte, length)...)
	if count, err := r.file.ReadAt(r.buffer, int64(offset)); count < len(r.buffer) {
		return nil, err
	}
	if end := length - crc32.Size; binary.LittleEndian.Uint32(r.buffer[end:]) != crc32.Update(uint32(offset), castagnoliTable, r.buffer[:end]) {
		return nil, errDamagedRun
	}
	return r.buffer, nil
}

// verifyRun reads the whole list of records. It returns an error only for a failure that says nothing about the file.
func (r indexRun) verifyRun(fs vfs.FS) (isIntact bool, _ error) {
	reader, err := r.openReader(fs)
	if err == nil {
		for records := []location(nil); err == nil && reader.next < reader.end; {
			records, err = reader.appendRecords(records[:0])
		}
		err = errors.Join(err, reader.file.Close())
	}
	if isRunDamage(err) {
		return false, nil
	}
	return err == nil, err
}

func isRunDamage(err error) bool {
	return errors.Is(err, errDamagedRun) || durablefs.IsMissingData(err) || durablefs.IsDeviceError(err)
}
