package entryindex

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/storage/format"
)

// A run is a sealed file with the entries of a range of positions, sorted by name, kind and position:
//
//	run      = (block... directory page)... metadata footer
//	block    = record...
//	record   = name(16) uvarint(2 × kind + isLong) length(1, or 2 if isLong) [summary] posting...
//	summary  = previous position, last position, count, quantity low, quantity high
//	page     = header (last sort key of a block(28), block offset(8), block length(4))...
//	metadata = level, base timestamp, base locator, type count, type(2 words)..., (last sort key of a page(4 words), page offset)...
//
// A term is the postings of one tag and type. A short one is one record. A long one has a record in each block
// that it spans, with a summary of uvarints: the term's position before the record, or 0, and the total and
// the last position of the term from the record on. So the total above any position takes one block.
const (
	directoryEntryBytes = 40
	// A page has runPageWordCount in the metadata, and runPageMetadataBytes in memory.
	runPageWordCount, runPageMetadataBytes = 5, 48 + pageReferenceBytes
	// endPosition is the position in the sort key of a term's last record.
	endPosition = math.MaxUint64
)

type sortKey struct {
	name     Fingerprint
	position uint64
	kind     kind
}

func compareTerms(left, right *sortKey) int {
	return cmp.Or(compareNames(left.name, right.name), cmp.Compare(left.kind, right.kind))
}

func compareSortKeys(left, right *sortKey) int {
	return cmp.Or(compareTerms(left, right), cmp.Compare(left.position, right.position))
}

// directoryEntry describes a block, or in run.pageEntries a directory page.
type directoryEntry struct {
	last           sortKey
	offset, length int
}

func (p page) loadDirectoryEntry(index int) directoryEntry {
	data := (*[directoryEntryBytes]byte)(p[pageHeaderBytes+index*directoryEntryBytes:])
	return directoryEntry{
		sortKey{loadName(data[:]), binary.LittleEndian.Uint64(data[16:]), kind(binary.LittleEndian.Uint32(data[24:]))},
		int(binary.LittleEndian.Uint64(data[28:])), int(binary.LittleEndian.Uint32(data[36:])),
	}
}

func (e *directoryEntry) storeEntry(data []byte) {
	storeName(data, e.last.name)
	binary.LittleEndian.PutUint64(data[16:], e.last.position)
	binary.LittleEndian.PutUint32(data[24:], uint32(e.last.kind))
	binary.LittleEndian.PutUint64(data[28:], uint64(e.offset))
	binary.LittleEndian.PutUint32(data[36:], uint32(e.length))
}

// runHeader is the part of the metadata that is known before the records are written.
type runHeader struct {
	// level is 0 for a flush, and one more than that of its inputs for a merge.
	level int
	// base precedes the first posting of each term's record. Its position is the run's after.
	base Match
	// types is sorted by compareNames.
	types []Fingerprint
}

// getBase returns what the first posting of a record is relative to.
func (h *runHeader) getBase(recordKind kind) Match {
	if recordKind < firstTypeKind {
		return Match{Position: h.base.Position}
	}
	return h.base
}

// findKind returns the kind of the postings of eventType, if the run has any.
func (h *runHeader) findKind(eventType Fingerprint) (kind, bool) {
	index, isFound := slices.BinarySearchFunc(h.types, eventType, compareNames)
	return firstTypeKind + kind(index), isFound
}

func (h *runHeader) hasAnyType(types []Fingerprint) bool {
	return slices.ContainsFunc(types, func(eventType Fingerprint) bool {
		_, isFound := h.findKind(eventType)
		return isFound
	})
}

// mapKinds returns the run's kind for each kind of a source with those types.
func (h *runHeader) mapKinds(types []Fingerprint) []kind {
	kinds := []kind{kindKey, kindSavedTotal, kindTagList}
	for _, eventType := range types {
		mapped, _ := h.findKind(eventType)
		kinds = append(kinds, mapped)
	}
	return kinds
}

// run is an open run. Only pages changes, and belongs to the index's owner.
type run struct {
	sealedFile
	runHeader
	// groupEnds has the last sort key of each group of pages. A sparse run has neither pageEntries nor pages.
	groupEnds   []sortKey
	pageEntries []directoryEntry
	// The fence of a page is the Low of its last name.
	pages []pageReference
}

func (d *shardDirectory) openRun(positions positionRange) (_ *run, err error) {
	defer recoverDamage(&err, d.partition)
	r := &run{sealedFile: d.describeFile(positions, runFileType)}
	words, err := r.openFile(d.fs)
	if err != nil {
		return nil, err
	}
	r.level, r.base = int(words[0]), Match{positions.after, int64(words[1]), words[2]}
	r.types, words = make([]Fingerprint, min(words[3], uint64(len(words)))), words[4:]
	for index := range r.types {
		r.types[index], words = Fingerprint{Low: words[0], High: words[1]}, words[2:]
	}
	r.describePageWords(words, runPageWordCount)
	r.pageEntries, r.pages = make([]directoryEntry, r.pageCount), make([]pageReference, r.pageCount)
	for index := range r.pages {
		r.pageEntries[index], r.pages[index].fence, words = parsePageEntry(words), words[0], words[runPageWordCount:]
	}
	for group := range slices.Chunk(r.pageEntries, groupPageCount) {
		r.groupEnds = append(r.groupEnds, group[len(group)-1].last)
	}
	return r, nil
}

func parsePageEntry(words []uint64) directoryEntry {
	return directoryEntry{sortKey{Fingerprint{Low: words[0], High: words[1]}, words[2], kind(words[3])}, int(words[4]), pageBytes}
}

func (r *run) isSparse() bool { return r.pages == nil }

func (r *run) getMetadataBytes() int {
	return 16*len(r.types) + (32+checksumBytes)*len(r.groupEnds) + runPageMetadataBytes*len(r.pages)
}

func (r *run) loadPageEntry(groups *groupReader, pageIndex int) (directoryEntry, error) {
	if !r.isSparse() {
		return r.pageEntries[pageIndex], nil
	}
	words, err := groups.readWords(&r.sealedFile, pageIndex)
	if err != nil {
		return directoryEntry{}, err
	}
	return parsePageEntry(words), nil
}

// visitDirectory visits the first page that does not end below key, if there is one.
func (r *pageReader) visitDirectory(source *run, key *sortKey, visit func(page, *pageReference)) error {
	if !source.isSparse() {
		pageIndex := sort.Search(len(source.pages), func(index int) bool {
			fence := source.pages[index].fence
			return fence > key.name.Low || fence == key.name.Low && compareSortKeys(&source.pageEntries[index].last, key) >= 0
		})
		if pageIndex == len(source.pages) {
			return nil
		}
		return r.visitPage(&source.sealedFile, &source.pages[pageIndex], source.pageEntries[pageIndex].offset, visit)
	}
	group := sort.Search(len(source.groupEnds), func(index int) bool { return compareSortKeys(&source.groupEnds[index], key) >= 0 })
	for pageIndex := group * groupPageCount; pageIndex < source.pageCount; pageIndex++ {
		if entry, err := source.loadPageEntry(&r.groups, pageIndex); err != nil {
			return err
		} else if compareSortKeys(&entry.last, key) >= 0 {
			return r.visitUncachedPage(&source.sealedFile, entry.last.name.Low, entry.offset, visit)
		}
	}
	return nil
}

// record aliases its block.
type record struct {
	// key has no position.
	key    sortKey
	isLong bool
	body   []byte
}

// parseRecord parses the first record of block into r, and returns the others.
func (r *record) parseRecord(block []byte) []byte {
	r.key.name = loadName(block)
	flaggedKind, offset := uint64(block[format.FingerprintBytes]), format.FingerprintBytes+1
	if flaggedKind >= 0x80 {
		var size int
		flaggedKind, size = binary.Uvarint(block[format.FingerprintBytes:])
		offset += size - 1
	}
	r.key.kind, r.isLong = kind(flaggedKind>>1), flaggedKind&1 != 0
	length := int(binary.LittleEndian.Uint16(block[offset:offset+2])) & (1<<(8+8*(flaggedKind&1)) - 1)
	offset += 1 + int(flaggedKind&1)
	r.body = block[offset : offset+length]
	return block[offset+length:]
}

// termSummary starts each record of a long term.
type termSummary struct {
	previous uint64
	// rest describes the term's postings in this record and in the later ones.
	rest TotalResult
}

func (r *record) hasSummary() bool { return r.isLong && r.key.kind >= firstTypeKind }

func (s *termSummary) appendSummary(buffer []byte, after uint64) []byte {
	total := s.rest.Total
	for _, value := range [...]uint64{s.previous, s.rest.Position - after, total.Count, total.QuantityLow, encodeZigzag(total.QuantityHigh)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// openRecord returns the summary of a record of r, if it has one, and points postings before its first posting.
func (r *run) openRecord(source *record, postings *postingReader) (summary termSummary) {
	postings.Match, postings.data = r.getBase(source.key.kind), source.body
	if !source.hasSummary() {
		return termSummary{}
	}
	var values [5]uint64
	for index := range values {
		var size int
		values[index], size = binary.Uvarint(postings.data)
		postings.data = postings.data[size:]
	}
	return termSummary{values[0], TotalResult{format.Total{Count: values[2], QuantityLow: values[3], QuantityHigh: decodeZigzag(values[4])}, r.after + values[1]}}
}

// sumRecord describes the postings of a term above after. No earlier record of the term has any.
func (r *run) sumRecord(source *record, after uint64) TotalResult {
	var postings postingReader
	sum := r.openRecord(source, &postings).rest
	if !source.hasSummary() {
		for postings.readPosting() {
			if postings.Position > after {
				sum.addEvent(postings.Position, postings.quantity)
			}
		}
		return sum
	}
	if after >= sum.Position {
		return TotalResult{}
	}
	for postings.readPosting() && postings.Position <= after {
		sum.Total = sum.Total.Subtract(format.NewTotal(postings.quantity))
	}
	return sum
}

// blockReader searches runs, and keeps the block that it read last.
type blockReader struct {
	pages *pageReader
	// content is the verified block at offset in run.
	run             *run
	offset          int
	content, buffer []byte
	readCount       uint64
}

// seekRecord finds the first record whose term is not below that of key. If it has that term, it is the record
// with the term's first posting at or above key.position, or else the term's last record. The record is valid
// until the next call.
func (b *blockReader) seekRecord(r *run, key sortKey, found *record) (isFound bool, err error) {
	var block directoryEntry
	err = b.pages.visitDirectory(r, &key, func(directory page, reference *pageReference) {
		block = directory.loadDirectoryEntry(sort.Search(int(reference.entryCount), func(index int) bool {
			last := directory.loadDirectoryEntry(index).last
			return last.name.Low > key.name.Low || last.name.Low == key.name.Low && compareSortKeys(&last, &key) >= 0
		}))
	})
	if err != nil || block.length == 0 {
		return false, err
	}
	if err := b.loadBlock(r, block.offset, block.length); err != nil {
		return false, err
	}
	// The last record of the block ends the loop at the latest.
	for rest := b.content; ; {
		if rest = found.parseRecord(rest); found.key.name.Low >= key.name.Low && compareTerms(&found.key, &key) >= 0 {
			return true, nil
		}
	}
}

func (b *blockReader) loadBlock(r *run, offset, length int) (err error) {
	if b.run == r && b.offset == offset {
		return nil
	}
	b.run = nil
	b.readCount++
	if b.buffer, err = r.readBytes(b.buffer, offset, length); err != nil {
		return err
	}
	if b.content, err = r.verifyUnit(b.buffer, offset); err != nil {
		return err
	}
	b.run, b.offset = r, offset
	return nil
}

func (x *searcher) seekTerm(r *run, key sortKey, found *record) (isFound bool, err error) {
	if err := x.spendWork(postingsPerRead); err != nil {
		return false, err
	}
	return x.termReader.seekRecord(r, key, found)
}

// visitTerms passes visit the result of seekRecord at position for each term of the first tag and the types of query.
func (x *searcher) visitTerms(r *run, query *Query, position uint64, visit func(record) error) error {
	candidates := query.Types
	if len(r.types) < len(candidates) {
		candidates = r.types
	}
	if err := cmp.Or(x.loadTypes(query), x.spendWork(len(candidates))); err != nil {
		return err
	}
	var found record
	key := sortKey{query.Tags[0], position, firstTypeKind}
	for _, eventType := range candidates {
		var isFound bool
		if key.kind, isFound = r.findKind(eventType); !isFound || !x.types.SelectsType(eventType) {
			continue
		}
		isFound, err := x.seekTerm(r, key, &found)
		if isFound && compareTerms(&found.key, &key) == 0 {
			err = visit(found)
		}
		if err != nil {
			return err
		}
	}
	for len(query.Types) == 0 && key.kind < firstTypeKind+kind(len(r.types)) {
		if isFound, err := x.seekTerm(r, key, &found); !isFound || found.key.name != key.name {
			return err
		}
		if found.key.kind > key.kind {
			key.kind = found.key.kind
			continue
		}
		if err := visit(found); err != nil {
			return err
		}
		key.kind++
	}
	return nil
}
