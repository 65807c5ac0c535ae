package index

import (
	"encoding/binary"
	"fmt"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// runMagic reads "TSIX" in the file.
	runMagic = 0x58495354
	// Format version 2 added signatures to the term filter, FilterBitCount and termLastPosition.
	// Version 3 added the content hashes, and the unit with the log's end before the footer.
	// Version 4 added the bounds of appends to the postings.
	formatVersion       = 4
	logEndVersion       = 3
	logEndUnitBytes     = 8 + checksumBytes
	oldestFormatVersion = 1
)

// The tables of a run.
const (
	keyTable = iota
	termTable
	postingTable
	tableCount
)

// runFooter ends a run file, in little-endian byte order. Every format version
// keeps its size and its last three fields, so that a newer file can be told
// from a damaged one.
type runFooter struct {
	After, Through uint64
	// Owner identifies the cluster and the partition.
	Owner  uint64
	Tables [tableCount]tableLayout
	// Level is 0 for a flushed run, and grows by 1 with each merge.
	Level uint8
	// BlockShift is the base-2 logarithm of the rows per block.
	BlockShift uint8
	// BodyChecksum covers every byte before the footer. The scrub verifies it.
	BodyChecksum uint32
	Version      uint32
	Magic        uint32
	Checksum     uint32
}

var footerBytes = binary.Size(runFooter{})

// computeOwner returns the value of runFooter.Owner.
func computeOwner(config *Config) uint64 {
	return config.Hasher.HashTag("").Low ^ uint64(config.Hasher.PartitionCount)<<16 ^ uint64(config.Partition)
}

// run is an immutable file that holds the entries of a position range.
type run struct {
	positionRange
	// logEnd is above every log address in the run that logEndVersion or a later one has indexed.
	logEnd uint64
	// volume is set if isMeasured. The file does not hold it.
	volume     RecordVolume
	isMeasured bool
	// hasSignatures reports whether the term filter holds signatures.
	hasSignatures bool
	// filters and the readers belong to the index's owner. A merge creates its own readers.
	filters               [postingTable]unitArray
	keys, terms, postings tableReader
	// records reads recordList without evicting the block of postings. findRecordPosition sets both.
	records    tableReader
	recordList postingList
	runFile
	footer runFooter
}

// openRun opens the run of positions and verifies its footer.
func openRun(config *Config, positions positionRange) (*run, error) {
	path := getRunPath(config, positions)
	file, err := openRunFile(config.FS, path)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	r := &run{positionRange: positions, runFile: file}
	if err = catchDamage(func() error { return r.readFooter(computeOwner(config)) }); err == nil {
		err = r.mapSuffix(r.getFirstArrayOffset())
	}
	if err != nil {
		r.release()
		return nil, err
	}
	r.keys, r.terms, r.postings = r.newReader(keyTable), r.newReader(termTable), r.newReader(postingTable)
	r.hasSignatures = r.footer.Version > oldestFormatVersion
	for table := range r.filters {
		layout := &r.footer.Tables[table]
		r.filters[table] = unitArray{
			file: &r.runFile, offset: int(layout.FilterOffset), unitCount: int(layout.FilterLineCount), unitBytes: filterLineBytes, readCount: 1,
		}
	}
	return r, nil
}

func (r *run) readFooter(owner uint64) error {
	footer := &r.footer
	if _, err := binary.Decode(r.readUnit(nil, r.size-footerBytes, footerBytes), binary.LittleEndian, footer); err != nil {
		return err
	}
	switch {
	case footer.Magic != runMagic:
		return newIndexDamage("%s: magic number is %#x, expected %#x", r.path, footer.Magic, runMagic)
	case footer.Version < oldestFormatVersion || footer.Version > formatVersion:
		return fmt.Errorf("%s: format version is %d, and this build reads versions %d to %d",
			r.path, footer.Version, oldestFormatVersion, formatVersion)
	case footer.Owner != owner:
		return newIndexDamage("%s: run belongs to another cluster or partition", r.path)
	case footer.After != r.after || footer.Through != r.through:
		return newIndexDamage("%s: run holds positions (%d, %d]", r.path, footer.After, footer.Through)
	case footer.BlockShift > maxBlockShift:
		return newIndexDamage("%s: block shift is %d, expected at most %d", r.path, footer.BlockShift, maxBlockShift)
	}
	for table, layout := range footer.Tables {
		if layout.RowCount>>footer.BlockShift > uint64(r.size/directoryEntryBytes) || layout.FilterLineCount == 0 && table != postingTable {
			return newIndexDamage("%s: layout %v of table %d is invalid for the file size %d", r.path, layout, table, r.size)
		}
		r.verifyBounds(int(layout.DirectoryOffset), r.getBlockCount(table)*directoryEntryBytes)
		r.verifyBounds(int(layout.FilterOffset), int(layout.FilterLineCount)*filterLineBytes)
	}
	if footer.Version >= logEndVersion {
		r.logEnd = binary.LittleEndian.Uint64(r.readUnit(nil, r.size-footerBytes-logEndUnitBytes, logEndUnitBytes))
	}
	return nil
}

func (r *run) getFirstArrayOffset() int {
	offset := r.size - footerBytes
	for _, layout := range r.footer.Tables {
		offset = min(offset, int(layout.DirectoryOffset), int(layout.FilterOffset))
	}
	return offset
}

func (r *run) getBlockCount(table int) int {
	return (int(r.footer.Tables[table].RowCount) + 1<<r.footer.BlockShift - 1) >> r.footer.BlockShift
}

// newReader returns a reader that does not use the mapping.
func (r *run) newReader(table int) tableReader {
	layout := &r.footer.Tables[table]
	return tableReader{file: r.runFile, rowCount: int(layout.RowCount), blockShift: r.footer.BlockShift, directory: unitArray{
		file: &r.runFile, offset: int(layout.DirectoryOffset),
		unitCount: r.getBlockCount(table), unitBytes: directoryEntryBytes, readCount: windowUnitCount,
	}}
}

// countTermFilterBits returns an upper bound of the bits that the terms of r set in a filter.
func (r *run) countTermFilterBits() int {
	bitCount := r.terms.rowCount * (filterLineWords + signatureWidth)
	if r.hasSignatures {
		return min(bitCount, int(r.footer.Tables[termTable].FilterBitCount))
	}
	return bitCount
}

func getLogEnd(runs []*run) (logEnd uint64) {
	for _, r := range runs {
		logEnd = max(logEnd, r.logEnd)
	}
	return logEnd
}

func releaseRuns(runs []*run) {
	for _, r := range runs {
		r.release()
	}
}

func (r *run) findKey(key protocol.Fingerprint) (row, bool) {
	return r.keys.getMatchingRow(r.keys.searchRow(&row{keyHigh: key.High, keyLow: key.Low}), key)
}

func (r *run) findList(tag, eventType protocol.Fingerprint) (postingList, bool) {
	target := newTerm(tag, eventType)
	term, found := r.terms.getMatchingRow(r.terms.searchRow(&target), tag)
	return term.getList(), found && term.getType() == eventType
}

func (r *run) appendLists(lists []postingList, tag protocol.Fingerprint) []postingList {
	target := newTerm(tag, protocol.Fingerprint{})
	for number := r.terms.searchRow(&target); ; number++ {
		term, found := r.terms.getMatchingRow(number, tag)
		if !found {
			return lists
		}
		lists = append(lists, term.getList())
	}
}

func (r *run) searchAfter(list postingList, position uint64) int {
	return r.postings.searchValue(list.start, list.end, position+1, float64(position-r.after)/float64(r.through-r.after))
}

func (r *run) getPosting(number int) row { return r.postings.getRow(number) }
