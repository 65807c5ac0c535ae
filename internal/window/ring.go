package window

import "math/bits"

const (
	// pageLength is the number of elements that a ring recycles at a time.
	pageLength = 4096
	// maxSlabPageCount bounds the pages of one allocation.
	maxSlabPageCount = 64
)

// ring holds the elements with indexes in [start, end). Pages are allocated on
// first use and recycled once evicted, so memory follows the live length, and
// growth never copies.
type ring[T any] struct {
	// pages has a power-of-two length.
	pages      []*[pageLength]T
	start, end uint64
	// oldestPage is the number of the lowest page that is still allocated.
	oldestPage uint64
	// slab holds pages that are allocated but were never used. Slabs grow with
	// the ring, so that a large ring can use huge pages.
	slab [][pageLength]T
}

// newRing returns a ring for up to maxLength elements, the first at index start.
func newRing[T any](start uint64, maxLength int) ring[T] {
	pageCount := roundUpToPowerOfTwo(maxLength/pageLength + 3)
	return ring[T]{pages: make([]*[pageLength]T, pageCount), start: start, end: start, oldestPage: start / pageLength}
}

func roundUpToPowerOfTwo(value int) int { return 1 << bits.Len(uint(value-1)) }

func (r *ring[T]) getPageSlot(page uint64) **[pageLength]T {
	return &r.pages[page&uint64(len(r.pages)-1)]
}

func (r *ring[T]) getElement(index uint64) *T {
	return &(*r.getPageSlot(index / pageLength))[index%pageLength]
}

// pushElement extends the ring by one element, which the caller must overwrite.
func (r *ring[T]) pushElement() *T {
	slot := r.getPageSlot(r.end / pageLength)
	if *slot == nil {
		*slot = r.acquirePage()
	}
	r.end++
	return &(*slot)[(r.end-1)%pageLength]
}

func (r *ring[T]) acquirePage() *[pageLength]T {
	if r.oldestPage == r.start/pageLength {
		if len(r.slab) == 0 {
			r.slab = allocateTable[[pageLength]T](min(int(r.end-r.start)/pageLength+1, maxSlabPageCount))
		}
		page := &r.slab[0]
		r.slab = r.slab[1:]
		return page
	}
	slot := r.getPageSlot(r.oldestPage)
	page := *slot
	*slot = nil
	r.oldestPage++
	return page
}
