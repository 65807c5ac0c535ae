package decide

import "math/bits"

const minHashTableSize = 64

// hashTable maps 64-bit hashes to pointers, by linear probing. Unlike a map, it lets a caller load the slots of many hashes together.
type hashTable[T any] struct {
	slots []hashSlot[T]
	count int
	// multiplier is odd and random, so that no choice of tags or keys makes the probes long.
	multiplier uint64
}

// hashSlot is free if value is nil.
type hashSlot[T any] struct {
	hash  uint64
	value *T
}

func newHashTable[T any](seed uint64) hashTable[T] {
	return hashTable[T]{slots: make([]hashSlot[T], minHashTableSize), multiplier: seed | 1}
}

func (t *hashTable[T]) getHomeIndex(hash uint64) int {
	index, _ := bits.Mul64(hash*t.multiplier, uint64(len(t.slots)))
	return int(index)
}

// prefetchSlot returns a number that the caller must keep alive.
func (t *hashTable[T]) prefetchSlot(hash uint64) uint64 { return t.slots[t.getHomeIndex(hash)].hash }

// findIndex returns the slot of hash, or the free one that it would take.
func (t *hashTable[T]) findIndex(hash uint64) int {
	index := t.getHomeIndex(hash)
	for t.slots[index].value != nil && t.slots[index].hash != hash {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

func (t *hashTable[T]) getValue(hash uint64) *T { return t.slots[t.findIndex(hash)].value }

// swapValue returns the previous value of hash, or nil. value is not nil.
func (t *hashTable[T]) swapValue(hash uint64, value *T) *T {
	if 2*t.count >= len(t.slots) {
		previous := t.slots
		t.slots = make([]hashSlot[T], 2*len(previous))
		for _, slot := range previous {
			if slot.value != nil {
				t.slots[t.findIndex(slot.hash)] = slot
			}
		}
	}
	slot := &t.slots[t.findIndex(hash)]
	previous := slot.value
	if *slot = (hashSlot[T]{hash, value}); previous == nil {
		t.count++
	}
	return previous
}

func (t *hashTable[T]) deleteValue(hash uint64) {
	free, mask := t.findIndex(hash), len(t.slots)-1
	if t.slots[free].value == nil {
		return
	}
	for index := (free + 1) & mask; t.slots[index].value != nil; index = (index + 1) & mask {
		// A slot moves back unless that would take it before its home.
		if (index-t.getHomeIndex(t.slots[index].hash))&mask >= (index-free)&mask {
			t.slots[free], free = t.slots[index], index
		}
	}
	t.slots[free] = hashSlot[T]{}
	t.count--
}
