package window

import (
	"math/bits"
	"unsafe"

	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

const (
	// pageLength is the number of elements that a ring recycles at a time.
	pageLength = 4096
	// slabPageCount is the number of pages that a large ring allocates together, so that it can use huge pages.
	slabPageCount = 32
)

// ring holds the elements with indexes in [start, end). Pages are allocated on
// first use and recycled once evicted, so memory follows the live length, and
// growth never copies.
type ring[T any] struct {
	// pages has a power-of-two length. A page is a slice, because the nil check
	// of a pointer to an array would load a second cache line.
	pages      [][]T
	start, end uint64
	// tail is the page of the element before end, or of start if there is none.
	tail *[pageLength]T
	// oldestPage is the number of the lowest page that is still allocated.
	oldestPage uint64
	// sparePages are mapped but were never used. isReserving is set while more are being mapped.
	sparePages  [][]T
	isReserving bool
}

// newRing returns a ring for up to maxLength elements, the first at index start.
func newRing[T any](start uint64, maxLength int) ring[T] {
	pageCount := roundUpToPowerOfTwo(maxLength/pageLength + 3)
	r := ring[T]{pages: make([][]T, pageCount), start: start, end: start, oldestPage: start / pageLength}
	r.startPage()
	return r
}

func roundUpToPowerOfTwo(value int) int { return 1 << bits.Len(uint(value-1)) }

func (r *ring[T]) getPageSlot(page uint64) *[]T {
	return &r.pages[page&uint64(len(r.pages)-1)]
}

func (r *ring[T]) getElement(index uint64) *T {
	return &(*r.getPageSlot(index / pageLength))[index%pageLength]
}

// getAddress is that of the element at index, for a prefetch. Its page need not exist.
func (r *ring[T]) getAddress(index uint64) uintptr {
	var element T
	return prefetch.GetAddress(unsafe.SliceData(*r.getPageSlot(index / pageLength))) + uintptr(index%pageLength)*unsafe.Sizeof(element)
}

// pushElement extends the ring by one element, which the caller must overwrite.
func (r *ring[T]) pushElement() *T {
	if r.end%pageLength == 0 {
		r.startPage()
	}
	r.end++
	return &r.tail[(r.end-1)%pageLength]
}

// startPage makes tail the page of end.
func (r *ring[T]) startPage() {
	slot := r.getPageSlot(r.end / pageLength)
	if *slot == nil {
		*slot = r.acquirePage()
	}
	r.tail = (*[pageLength]T)(*slot)
}

func (r *ring[T]) acquirePage() []T {
	if r.oldestPage == r.start/pageLength {
		if len(r.sparePages) == 0 {
			return make([]T, pageLength)
		}
		page := r.sparePages[0]
		r.sparePages = r.sparePages[1:]
		return page
	}
	slot := r.getPageSlot(r.oldestPage)
	page := *slot
	*slot = nil
	r.oldestPage++
	return page
}

// reservePagesIfDue keeps spare pages ahead of a large ring, so that its growth causes no page faults.
func (r *ring[T]) reservePagesIfDue(runInBackground func(work, done func())) {
	if r.isReserving || len(r.sparePages) >= min(int(r.end-r.start)/pageLength/2, slabPageCount/2) {
		return
	}
	r.isReserving = true
	var slab [][pageLength]T
	runInBackground(func() { slab = allocateTable[[pageLength]T](slabPageCount) }, func() {
		for index := range slab {
			r.sparePages = append(r.sparePages, slab[index][:])
		}
		r.isReserving = false
	})
}

// countFreeElements returns the number of pushes that start no page.
func (r *ring[T]) countFreeElements() int { return int(-r.end % pageLength) }

// getTail returns the elements that the next count pushes overwrite, as far as they are in the current page.
func (r *ring[T]) getTail(count int) []T {
	page, offset := *r.getPageSlot(r.end / pageLength), int(r.end%pageLength)
	return page[min(offset, len(page)):min(offset+count, len(page))]
}
