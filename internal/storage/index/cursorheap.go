package index

import "container/heap"

// cursorHeap merges posting lists of one segment by position. After
// sortCursors, cursors[0] holds the next posting.
type cursorHeap struct {
	source   segment
	backward bool
	cursors  []listCursor
}

// listCursor holds the next posting of a list and the postings beyond it.
type listCursor struct {
	posting   row
	remaining postingList
}

func (h *cursorHeap) resetCursors(source segment, backward bool) {
	h.source, h.backward, h.cursors = source, backward, h.cursors[:0]
}

func (h *cursorHeap) addList(list postingList) {
	if cursor := (listCursor{remaining: list}); h.readNext(&cursor) {
		h.cursors = append(h.cursors, cursor)
	}
}

func (h *cursorHeap) sortCursors() { heap.Init(h) }

// readNext moves cursor to its next posting, and reports whether there is one.
func (h *cursorHeap) readNext(cursor *listCursor) bool {
	list := &cursor.remaining
	switch {
	case list.start >= list.end:
		return false
	case h.backward:
		list.end--
		cursor.posting = h.source.getPosting(list.end)
	default:
		cursor.posting = h.source.getPosting(list.start)
		list.start++
	}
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
