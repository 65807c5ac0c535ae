package entryindex

import (
	"encoding/binary"
	"slices"
	"sync"
)

// pageBytes is the size of a unit of a routing table or of a run's directory, with its checksum.
const pageBytes = 2048

// page has pageBytes. A pointer to an array would cost a cache miss for its nil check.
type page []byte

// pageReference is what stays in memory of a page.
type pageReference struct {
	// fence orders the pages of a file.
	fence uint64
	// frame is 1 + the index of the frame that holds the verified page, or 0.
	frame uint32
	// entryCount, entryBits and octiles copy the header of a cached page.
	entryCount   uint16
	entryBits    uint8
	isReferenced bool
	octiles      uint64
}

const (
	pageReferenceBytes = 24
	// A page starts with its entry count(2), and in a routing table the bits of each entry(1) and its octiles(8).
	pageHeaderBytes = 11
	octilesOffset   = 3
)

const (
	slabFrameCount = 1024
	// Every table gets the same number of probes, so a page of a small one is worth more. Of the pages that are
	// read from oversized files, only one in oversizedAdmissionInterval is cached, which suffices for a hot name.
	oversizedAdmissionInterval = 32
	// maxUsedPages bounds the pages that one reader offers to the cache.
	maxUsedPages = 256
)

// pageCache holds verified pages, and evicts them with the CLOCK algorithm. Only the index's owner changes
// it and the references, under mutex. It reads them without, and isReferenced is its own.
type pageCache struct {
	mutex sync.RWMutex
	slabs [][]byte
	// owners has an element for each allocated frame, which is nil for those in free.
	owners []*pageReference
	free   []uint32
	hand   int
	// maxFrameCount is at least 1.
	maxFrameCount int
}

func (c *pageCache) getFrame(frame uint32) page {
	return c.slabs[(frame-1)/slabFrameCount][(frame-1)%slabFrameCount*pageBytes:][:pageBytes]
}

// pageReader reads pages through the cache on any goroutine, and collects them for pageCache.admitPages.
type pageReader struct {
	cache *pageCache
	// hits were cached. buffer has the page of each of misses, and then capacity for one more.
	hits, misses []*pageReference
	buffer       []byte
	readCount    uint64
	// skippedCount counts the reads of oversized files since the last one in misses.
	skippedCount int
	// loaded describes the page that was read last.
	loaded pageReference
	groups groupReader
}

// visitPage calls visit with the page of reference, which is at offset in file, and with a reference that has its header.
func (r *pageReader) visitPage(file *sealedFile, reference *pageReference, offset int, visit func(page, *pageReference)) error {
	isCached, isOversized := r.cache.visitFrame(file, reference, visit)
	if isCached {
		if len(r.hits) < maxUsedPages {
			r.hits = append(r.hits, reference)
		}
		return nil
	}
	if index := slices.Index(r.misses, reference); index >= 0 {
		r.visitLoaded(r.buffer[index*pageBytes:][:pageBytes], reference.fence, visit)
		return nil
	}
	if err := r.visitUncachedPage(file, reference.fence, offset, visit); err != nil {
		return err
	}
	if isOversized {
		r.skippedCount = (r.skippedCount + 1) % oversizedAdmissionInterval
	}
	if len(r.misses) < maxUsedPages && (!isOversized || r.skippedCount == 0) {
		r.misses = append(r.misses, reference)
	}
	return nil
}

// visitUncachedPage is visitPage for a page without a reference. It reads that into buffer, behind the pages of misses.
func (r *pageReader) visitUncachedPage(file *sealedFile, fence uint64, offset int, visit func(page, *pageReference)) error {
	start := len(r.misses) * pageBytes
	r.buffer = slices.Grow(r.buffer[:start], pageBytes)[:start+pageBytes]
	r.readCount++
	data := r.buffer[start:]
	if err := file.fillBuffer(data, offset); err != nil {
		return err
	}
	if _, err := file.verifyUnit(data, offset); err != nil {
		return err
	}
	r.visitLoaded(data, fence, visit)
	return nil
}

func (c *pageCache) visitFrame(file *sealedFile, reference *pageReference, visit func(page, *pageReference)) (isCached, isOversized bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if reference.frame != 0 {
		visit(c.getFrame(reference.frame), reference)
	}
	return reference.frame != 0, file.isOversized
}

func (r *pageReader) visitLoaded(data page, fence uint64, visit func(page, *pageReference)) {
	r.loaded.fence = fence
	r.loaded.copyHeader(data)
	visit(data, &r.loaded)
}

func (r *pageReference) copyHeader(data page) {
	r.entryCount, r.entryBits = data.parseHeader()
	r.octiles = binary.LittleEndian.Uint64(data[octilesOffset:])
}

// admitPages empties r.
func (c *pageCache) admitPages(r *pageReader) {
	for _, reference := range r.hits {
		reference.isReferenced = true
	}
	if r.hits = r.hits[:0]; len(r.misses) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, reference := range r.misses {
		if reference.frame == 0 {
			frame, data := c.takeFrame(), r.buffer[index*pageBytes:][:pageBytes]
			copy(c.getFrame(frame), data)
			c.owners[frame-1], reference.frame, reference.isReferenced = reference, frame, true
			reference.copyHeader(data)
		}
	}
	r.misses = r.misses[:0]
}

func (p page) parseHeader() (entryCount uint16, entryBits uint8) {
	return uint16(p[0]) | uint16(p[1])<<8, p[2]
}

// takeFrame returns a frame without an owner.
func (c *pageCache) takeFrame() uint32 {
	if count := len(c.free); count > 0 {
		frame := c.free[count-1]
		c.free = c.free[:count-1]
		return frame
	}
	count := len(c.owners)
	if count < c.maxFrameCount {
		if count%slabFrameCount == 0 {
			c.slabs = append(c.slabs, nil)
		}
		// The last slab is only as large as the capacity allowed at the time.
		if slab := &c.slabs[count/slabFrameCount]; len(*slab) == count%slabFrameCount*pageBytes {
			grown := make([]byte, min(slabFrameCount, c.maxFrameCount-count/slabFrameCount*slabFrameCount)*pageBytes)
			copy(grown, *slab)
			*slab = grown
		}
		c.owners = append(c.owners, nil)
		return uint32(count + 1)
	}
	for {
		c.hand = (c.hand + 1) % count
		if owner := c.owners[c.hand]; owner.isReferenced {
			owner.isReferenced = false
		} else {
			owner.frame, c.owners[c.hand] = 0, nil
			return uint32(c.hand + 1)
		}
	}
}

// evictPages frees the frames of a file.
func (c *pageCache) evictPages(references []pageReference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range references {
		if frame := references[index].frame; frame != 0 {
			c.free = append(c.free, frame)
			references[index].frame, c.owners[frame-1] = 0, nil
		}
	}
}

// setCapacity releases the slabs that start beyond byteCount.
func (c *pageCache) setCapacity(byteCount int) {
	c.maxFrameCount = max(1, byteCount/(pageBytes+8))
	slabCount := (c.maxFrameCount + slabFrameCount - 1) / slabFrameCount
	if slabCount >= len(c.slabs) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	frameCount := slabCount * slabFrameCount
	for _, owner := range c.owners[frameCount:] {
		if owner != nil {
			owner.frame = 0
		}
	}
	clear(c.owners[frameCount:])
	clear(c.slabs[slabCount:])
	c.slabs, c.owners, c.free = c.slabs[:slabCount], c.owners[:frameCount], c.free[:0]
	for index, owner := range c.owners {
		if owner == nil {
			c.free = append(c.free, uint32(index+1))
		}
	}
}

// startPage appends a page with that header and otherwise zeros, for the caller to fill before finishUnit.
func (w *fileWriter) startPage(entryCount int, entryBits uint, octiles uint64) []byte {
	start := len(w.buffer)
	w.buffer = append(w.buffer, make([]byte, pageBytes-checksumBytes)...)
	w.buffer[start], w.buffer[start+1], w.buffer[start+2] = byte(entryCount), byte(entryCount>>8), byte(entryBits)
	binary.LittleEndian.PutUint64(w.buffer[start+octilesOffset:], octiles)
	return w.buffer[start+pageHeaderBytes:]
}
