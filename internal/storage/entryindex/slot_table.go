package entryindex

// slotTable maps 32-bit hashes to values above 0. A slot is hash << 32 | value, or 0. Collisions probe linearly.
type slotTable struct {
	slots     []uint64
	usedCount int
}

const minSlotCount = 16

func newSlotTable(slotCount int) slotTable {
	return slotTable{slots: make([]uint64, max(slotCount, minSlotCount))}
}

func getHash(name Fingerprint) uint32 { return uint32(name.Low >> 32) }

// getHomeSlot grows with hash, so that doubling the table moves the slots sequentially.
func (t *slotTable) getHomeSlot(hash uint32) int {
	return int(uint64(hash) * uint64(len(t.slots)) >> 32)
}

func (t *slotTable) prefetchSlot(hash uint32) { prefetchValue(&t.slots[t.getHomeSlot(hash)], 0) }

// findSlot returns the index of the slot of hash, or of the empty one that it would take.
func (t *slotTable) findSlot(hash uint32) int {
	for index := t.getHomeSlot(hash); ; index++ {
		if index == len(t.slots) {
			index = 0
		}
		// The minimum is 0 in either case, which makes one branch of two.
		if slot := t.slots[index]; min(slot, slot>>32^uint64(hash)) == 0 {
			return index
		}
	}
}

// getValue returns the value of hash, or 0.
func (t *slotTable) getValue(hash uint32) uint32 { return uint32(t.slots[t.findSlot(hash)]) }

// swapValue sets the value of hash, and returns the one before.
func (t *slotTable) swapValue(hash, value uint32) uint32 {
	slot := &t.slots[t.findSlot(hash)]
	old := uint32(*slot)
	*slot = uint64(hash)<<32 | uint64(value)
	// This adds 1 if old is 0, without an unpredictable branch.
	if t.usedCount += int((uint64(old) - 1) >> 63); 2*t.usedCount > len(t.slots) {
		t.growSlots()
	}
	return old
}

func (t *slotTable) growSlots() {
	// The used slots are first moved together, without an unpredictable branch.
	old, count := t.slots, 0
	for _, slot := range old {
		old[count] = slot
		count += int(min(slot, 1))
	}
	t.slots = make([]uint64, 2*len(old))
	for _, slot := range old[:count] {
		t.slots[t.findSlot(uint32(slot>>32))] = slot
	}
}

// removeHash removes a hash that has a value, and inserts again the slots whose probes may have passed it.
func (t *slotTable) removeHash(hash uint32) {
	index := t.findSlot(hash)
	t.slots[index], t.usedCount = 0, t.usedCount-1
	for index = (index + 1) % len(t.slots); t.slots[index] != 0; index = (index + 1) % len(t.slots) {
		slot := t.slots[index]
		t.slots[index] = 0
		t.slots[t.findSlot(uint32(slot>>32))] = slot
	}
}
