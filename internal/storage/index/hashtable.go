package index

import "iter"

const (
	minHashSlots = 8
	// hashBytesPerEntry is the mean size of an entry: slots have 8 bytes, and
	// between a quarter and a half of them are in use.
	hashBytesPerEntry = 24
)

// hashTable is an open-addressing multimap from hashes to array indexes. A
// slot holds the low 32 bits of the hash above the index plus 1; 0 is empty.
type hashTable struct {
	slots []uint64
	count int
}

func (t *hashTable) clearSlots() {
	if t.slots == nil {
		t.slots = make([]uint64, minHashSlots)
	}
	clear(t.slots)
	t.count = 0
}

func (t *hashTable) insertIndex(hash uint64, index int) {
	t.count++
	if 2*t.count > len(t.slots) {
		previous := t.slots
		t.slots = make([]uint64, 2*len(previous))
		for _, entry := range previous {
			if entry != 0 {
				t.storeEntry(entry)
			}
		}
	}
	t.storeEntry(hash<<32 | uint64(index+1))
}

func (t *hashTable) storeEntry(entry uint64) {
	mask := uint64(len(t.slots) - 1)
	slot := entry >> 32 & mask
	for t.slots[slot] != 0 {
		slot = (slot + 1) & mask
	}
	t.slots[slot] = entry
}

// loadSlot returns the first slot that a search for hash reads.
func (t *hashTable) loadSlot(hash uint64) uint64 { return t.slots[hash&uint64(len(t.slots)-1)] }

// decodeSlot returns the index in slot, and whether it may have been inserted under hash.
func decodeSlot(slot, hash uint64) (index uint32, isCandidate bool) {
	return uint32(slot) - 1, uint32(slot>>32) == uint32(hash) && slot != 0
}

// keepLoaded stops the compiler from removing loads whose only purpose is to
// fill the cache. Go has no portable prefetch instruction.
//
//go:noinline
func keepLoaded(uint64) {}

// iterateCandidates yields the indexes whose hashes share their low 32 bits with hash.
func (t *hashTable) iterateCandidates(hash uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		mask := uint64(len(t.slots) - 1)
		for slot := hash & mask; t.slots[slot] != 0; slot = (slot + 1) & mask {
			if index, isCandidate := decodeSlot(t.slots[slot], hash); isCandidate && !yield(index) {
				return
			}
		}
	}
}
