package window

import (
	"os"
	"unsafe"
)

// initialCapacity sizes the first hash tables. The page faults of full-size
// ones would stall a new leader for up to several election timeouts.
const initialCapacity = 1 << 16

// The slots of each hash table, per event of capacity. Many postings repeat a type or a tag, while each key is new.
const postingSlotsPerEvent, keySlotsPerEvent = 4, 2

// hashTables are the slots of both posting tables.
type hashTables struct{ postings, keys []slot }

func allocateHashTables(capacity uint64) hashTables {
	return hashTables{postings: allocateTable[slot](int(capacity) * postingSlotsPerEvent), keys: allocateTable[slot](int(capacity) * keySlotsPerEvent)}
}

// GrowIfDue maps memory in the background before the window needs it.
// runInBackground must behave like that of machine.Environment.
func (w *Window) GrowIfDue(runInBackground func(work, done func())) {
	w.boundaries.reservePagesIfDue(runInBackground)
	w.postings.reservePagesIfDue(runInBackground)
	w.keys.reservePagesIfDue(runInBackground)
	w.growHashTablesIfDue(runInBackground)
}

// growHashTablesIfDue prepares the full-size tables once a quarter of the first capacity is in use.
func (w *Window) growHashTablesIfDue(runInBackground func(work, done func())) {
	if w.isGrowing || w.capacity == w.maxCapacity || w.Head()-w.Start() < w.capacity/4 {
		return
	}
	w.isGrowing = true
	var tables hashTables
	runInBackground(func() { tables = allocateHashTables(w.maxCapacity) }, func() {
		w.postings.rehashInto(tables.postings)
		w.keys.rehashInto(tables.keys)
		// A cache's tail may now belong to another chain.
		clear(w.caches.byList)
		clear(w.caches.extended[:])
		clear(w.histories)
		w.capacity, w.isGrowing = w.maxCapacity, false
	})
}

func (t *postingTable) rehashInto(slots []slot) {
	end := t.end
	t.slots, t.end = slots, t.start
	for t.startPages(); t.end < end; {
		entry := t.getElement(t.end)
		t.insertPosting(entry.fingerprint, entry.location, entry.value)
	}
}

// allocateTable returns length zero elements whose pages are mapped. T must have no pointers.
func allocateTable[T any](length int) []T {
	table := make([]T, length)
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), uintptr(length)*unsafe.Sizeof(table[0]))
	adviseHugePages(memory)
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 0
	}
	return table
}
