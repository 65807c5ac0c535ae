package index

import (
	"container/heap"
	"slices"
)

// A run caches one block, so lists whose postings alternate would read a block for each. A cursor
// therefore copies twice as many postings at each access, up to maxBufferedPostings.
const maxBufferedPostings = 64

// cursorHeap merges posting lists of one segment by position. After
// sortCursors, cursors[0] holds the next posting.
type cursorHeap struct {
	source   segment
	backward bool
	cursors  []listCursor
}

// listCursor holds the next posting of a list and the postings beyond it.
type listCursor struct {
	posting row
	// buffer[next:] follow posting, and remaining follows them.
	buffer    []row
	next      int
	remaining postingList
}

func (h *cursorHeap) resetCursors(source segment, backward bool) {
	h.source, h.backward, h.cursors = source, backward, h.cursors[:0]
}

func (h *cursorHeap) addList(list postingList) {
	// The slot keeps its buffer from earlier lookups.
	extended := slices.Grow(h.cursors, 1)[:len(h.cursors)+1]
	cursor := &extended[len(h.cursors)]
	if cursor.buffer, cursor.next, cursor.remaining = cursor.buffer[:0], 0, list; h.readNext(cursor) {
		h.cursors = extended
	}
}

func (h *cursorHeap) sortCursors() { heap.Init(h) }

// readNext moves cursor to its next posting, and reports whether there is one.
func (h *cursorHeap) readNext(cursor *listCursor) bool {
	if cursor.next == len(cursor.buffer) {
		list := &cursor.remaining
		if list.start >= list.end {
			return false
		}
		count := min(max(2*len(cursor.buffer), 1), maxBufferedPostings, list.end-list.start)
		cursor.buffer, cursor.next = cursor.buffer[:0], 0
		for range count {
			number := list.start
			if h.backward {
				list.end--
				number = list.end
			} else {
				list.start++
			}
			cursor.buffer = append(cursor.buffer, h.source.getPosting(number))
		}
	}
	cursor.posting = cursor.buffer[cursor.next]
	cursor.next++
	return true
}

// advanceFirstCursor consumes the posting of cursors[0].
func (h *cursorHeap) advanceFirstCursor() {
	if !h.readNext(&h.cursors[0]) {
		heap.Pop(h)
	} else if len(h.cursors) > 1 {
		heap.Fix(h, 0)
	}
}

// Len implements heap.Interface.
func (h *cursorHeap) Len() int { return len(h.cursors) }

// Less implements heap.Interface. An event has one type, so positions are distinct.
func (h *cursorHeap) Less(left, right int) bool {
	return (h.cursors[left].posting[postingPosition] < h.cursors[right].posting[postingPosition]) != h.backward
}

// Swap implements heap.Interface.
func (h *cursorHeap) Swap(left, right int) {
	h.cursors[left], h.cursors[right] = h.cursors[right], h.cursors[left]
}

// Push implements heap.Interface.
func (h *cursorHeap) Push(cursor any) { h.cursors = append(h.cursors, cursor.(listCursor)) }

// Pop implements heap.Interface. It returns nil, since boxing the exhausted
// cursor would allocate.
func (h *cursorHeap) Pop() any {
	h.cursors = h.cursors[:len(h.cursors)-1]
	return nil
}
