package entryindex

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A file's metadata has some words for each page. If those of all files exceed their share of memory, the largest
// files become sparse: they keep one key for each group of pages, and a lookup reads the words of its group from the file.

const (
	groupPageCount = 64
	// metadataDivisor sets the metadata's share of Config.MemoryBytes.
	metadataDivisor = 4
)

// pageWords locates the words of the pages, which end the metadata.
type pageWords struct {
	pageCount, wordsPerPage int
	// groupChecksums covers each group, since the file has only one checksum for all its metadata.
	groupChecksums []uint32
}

// describePageWords takes the verified words of all pages.
func (f *sealedFile) describePageWords(words []uint64, wordsPerPage int) {
	f.pageCount, f.wordsPerPage = len(words)/wordsPerPage, wordsPerPage
	var encoded []byte
	for group := range slices.Chunk(words, groupPageCount*wordsPerPage) {
		encoded = encodeFixed(encoded[:0], group)
		f.groupChecksums = append(f.groupChecksums, f.computeChecksum(encoded, len(f.groupChecksums)))
	}
}

// groupReader keeps the group of words that it read last.
type groupReader struct {
	file   *sealedFile
	group  int
	buffer []byte
	words  [runPageWordCount]uint64
}

// readWords returns those of the page pageIndex. They are valid until the next call.
func (g *groupReader) readWords(f *sealedFile, pageIndex int) (_ []uint64, err error) {
	entryBytes := 8 * f.wordsPerPage
	if group := pageIndex / groupPageCount; g.file != f || g.group != group {
		g.file = nil
		remainingCount := f.pageCount - group*groupPageCount
		offset := f.size - footerBytes - checksumBytes - remainingCount*entryBytes
		if g.buffer, err = f.readBytes(g.buffer, offset, min(remainingCount, groupPageCount)*entryBytes); err != nil {
			return nil, err
		}
		if f.computeChecksum(g.buffer, group) != f.groupChecksums[group] {
			return nil, f.newDamage("checksum mismatch in %d bytes of metadata at offset %d", len(g.buffer), offset)
		}
		g.file, g.group = f, group
	}
	for index := range f.wordsPerPage {
		g.words[index] = binary.LittleEndian.Uint64(g.buffer[pageIndex%groupPageCount*entryBytes+8*index:])
	}
	return g.words[:f.wordsPerPage], nil
}

// limitMetadata makes files sparse, and sets metadataBytes. It replaces them by copies, since readers and jobs may use the originals.
func (x *Index) limitMetadata() {
	x.metadataBytes = 0
	for _, s := range x.shards {
		for _, r := range s.runs {
			x.metadataBytes += r.getMetadataBytes()
		}
		for _, t := range s.tables {
			x.metadataBytes += t.getMetadataBytes()
		}
	}
	maxBytes := int(x.config.MemoryBytes / metadataDivisor)
	if x.metadataBytes <= maxBytes {
		return
	}
	type denseFile struct {
		shard      *shard
		pages      []pageReference
		freedBytes int
		makeSparse func()
	}
	var files []denseFile
	for _, s := range x.shards {
		for index, r := range s.runs {
			if !r.isSparse() {
				files = append(files, denseFile{s, r.pages, runPageMetadataBytes * len(r.pages), func() {
					s.runs[index] = new(*r)
					s.runs[index].pages, s.runs[index].pageEntries = nil, nil
				}})
			}
		}
		for index, t := range s.tables {
			if !t.isSparse() {
				files = append(files, denseFile{s, t.pages, pageReferenceBytes * len(t.pages), func() {
					s.tables[index] = new(*t)
					s.tables[index].pages = nil
				}})
			}
		}
	}
	slices.SortStableFunc(files, func(left, right denseFile) int { return cmp.Compare(right.freedBytes, left.freedBytes) })
	for _, file := range files {
		if x.metadataBytes > maxBytes {
			x.cache.evictPages(file.pages)
			file.makeSparse()
			file.shard.snapshot, x.metadataBytes = nil, x.metadataBytes-file.freedBytes
		}
	}
}
