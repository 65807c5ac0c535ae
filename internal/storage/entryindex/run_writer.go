package entryindex

import (
	"encoding/binary"
	"slices"

	"github.com/wildgate/tagstore/internal/storage/format"
)

const (
	// maxShortPostings fit the one-byte length of a short record.
	maxShortPostings = 255 / (maxFieldBytes + (maxNarrowTags-1)*shortTagBytes)
	// maxRecordStartBytes bounds a record up to its first posting.
	maxRecordStartBytes = format.FingerprintBytes + binary.MaxVarintLen64 + 2 + 5*binary.MaxVarintLen64
)

// runWriter encodes terms in ascending order. An entry of another kind is written as a term with one posting.
type runWriter struct {
	*fileWriter
	runHeader
	blockBytes int
	// directory has the blocks since the last directory page, and pageWords the metadata of those pages.
	directory []directoryEntry
	pageWords []uint64

	// term has the position of the last posting.
	term     sortKey
	isLong   bool
	summary  termSummary
	previous Match
	// bodyStart is an index into buffer.
	bodyStart int
}

// startShortTerm starts a term of at most maxShortPostings, a key or a saved total.
func (w *runWriter) startShortTerm(name Fingerprint, termKind kind) {
	w.term, w.isLong = sortKey{name: name, kind: termKind}, termKind == kindTagList
	w.startRecord()
}

// startTerm starts the term whose postings sum describes.
func (w *runWriter) startTerm(name Fingerprint, termKind kind, sum TotalResult) {
	w.term, w.isLong, w.summary = sortKey{name: name, kind: termKind}, sum.Total.Count > maxShortPostings, termSummary{rest: sum}
	w.startRecord()
}

func (w *runWriter) startRecord() {
	start := len(w.buffer)
	buffer := slices.Grow(w.buffer, maxRecordStartBytes)[:start+format.FingerprintBytes]
	storeName(buffer[start:], w.term.name)
	if w.isLong {
		buffer = append(binary.AppendUvarint(buffer, 2*uint64(w.term.kind)+1), 0, 0)
	} else {
		buffer = append(binary.AppendUvarint(buffer, 2*uint64(w.term.kind)), 0)
	}
	w.bodyStart, w.previous = len(buffer), w.getBase(w.term.kind)
	if w.hasSummary() {
		buffer = w.summary.appendSummary(buffer, w.after)
	}
	w.buffer = buffer
}

func (w *runWriter) hasSummary() bool { return w.isLong && w.term.kind >= firstTypeKind }

func (w *runWriter) addPosting(p *posting) {
	if w.hasSummary() {
		if w.term.position != 0 && w.isBlockFull() {
			w.finishRecord()
			w.finishBlock()
			w.summary.previous = w.term.position
			w.startRecord()
		}
		w.summary.rest.Total, w.term.position = w.summary.rest.Total.Subtract(format.NewTotal(p.quantity)), p.Position
	}
	w.buffer = appendPosting(slices.Grow(w.buffer, len(fieldBuffer{})+len(p.detail)), p, &w.previous)
	w.previous = p.Match
}

func (w *runWriter) finishRecord() {
	if length := len(w.buffer) - w.bodyStart; w.isLong {
		binary.LittleEndian.PutUint16(w.buffer[w.bodyStart-2:], uint16(length))
	} else {
		w.buffer[w.bodyStart-1] = byte(length)
	}
}

func (w *runWriter) finishTerm() {
	w.finishRecord()
	if w.term.position = endPosition; w.isBlockFull() {
		w.finishBlock()
	}
}

func (w *runWriter) isBlockFull() bool { return len(w.buffer)-w.unitStart >= w.blockBytes }

func (w *runWriter) finishBlock() {
	offset, length := w.finishUnit()
	w.directory = append(w.directory, directoryEntry{w.term, offset, length})
	if (len(w.directory)+1)*directoryEntryBytes > getPageCapacity(w.blockBytes) {
		w.finishDirectoryPage()
	}
}

// getPageCapacity returns the bytes of a page that are filled with entries. Small blocks come with nearly
// empty pages, so that tests reach files of many pages with few entries.
func getPageCapacity(blockBytes int) int {
	return min(max(2*blockBytes, directoryEntryBytes), pageBytes-pageHeaderBytes-loadSlackBytes-checksumBytes)
}

func (w *runWriter) finishDirectoryPage() {
	data := w.startPage(len(w.directory), 0, 0)
	for index := range w.directory {
		w.directory[index].storeEntry(data[index*directoryEntryBytes:])
	}
	offset, _ := w.finishUnit()
	last := w.directory[len(w.directory)-1].last
	w.pageWords = append(w.pageWords, last.name.Low, last.name.High, last.position, uint64(last.kind), uint64(offset))
	w.directory = w.directory[:0]
}

// writeRun creates and opens the run of positions, whose terms writeTerms writes.
func (d *shardDirectory) writeRun(positions positionRange, header runHeader, blockBytes int, buffer *[]byte, writeTerms func(*runWriter) error) (*run, error) {
	header.base.Position = positions.after
	err := d.writeFile(positions, runFileType, buffer, func(output *fileWriter) ([]uint64, error) {
		w := &runWriter{fileWriter: output, runHeader: header, blockBytes: blockBytes}
		if err := writeTerms(w); err != nil {
			return nil, err
		}
		if len(w.buffer) > w.unitStart {
			w.finishBlock()
		}
		if len(w.directory) > 0 {
			w.finishDirectoryPage()
		}
		metadata := []uint64{uint64(header.level), uint64(header.base.Timestamp), header.base.Locator, uint64(len(header.types))}
		for _, eventType := range header.types {
			metadata = append(metadata, eventType.Low, eventType.High)
		}
		return append(metadata, w.pageWords...), nil
	})
	if err != nil {
		return nil, err
	}
	return d.openRun(positions)
}
