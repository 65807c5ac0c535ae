package gateway

// ring is a queue whose elements are addressed by consecutive indexes that
// are never reused. The zero value is empty and starts at index 0.
type ring[T any] struct {
	// slots has a length of 0 or a power of 2.
	slots  []T
	start  uint64
	length uint64
}

// getEnd returns the index that the next pushBack assigns.
func (r *ring[T]) getEnd() uint64 { return r.start + r.length }

// findSlot returns the element at index, or nil if the ring does not hold it. The
// pointer is valid until the next pushBack.
func (r *ring[T]) findSlot(index uint64) *T {
	if index-r.start >= r.length {
		return nil
	}
	return &r.slots[index&uint64(len(r.slots)-1)]
}

// getElement returns the element at index, or the zero value.
func (r *ring[T]) getElement(index uint64) (value T) {
	if slot := r.findSlot(index); slot != nil {
		value = *slot
	}
	return value
}

// pushBack appends value and returns its index.
func (r *ring[T]) pushBack(value T) uint64 {
	end := r.getEnd()
	if r.length == uint64(len(r.slots)) {
		r.setCapacity(max(4, 2*r.length))
	}
	r.length++
	*r.findSlot(end) = value
	return end
}

// setCapacity sets the capacity, a power of 2, and drops the oldest elements that exceed it.
func (r *ring[T]) setCapacity(capacity uint64) {
	end, length := r.getEnd(), min(r.length, capacity)
	slots := make([]T, capacity)
	for index := end - length; index != end; index++ {
		slots[index&(capacity-1)] = *r.findSlot(index)
	}
	r.slots, r.start, r.length = slots, end-length, length
}

// popFront removes the first element, which must exist.
func (r *ring[T]) popFront() {
	var zero T
	*r.findSlot(r.start) = zero
	r.start++
	r.length--
}

// removeElement clears the element at index, and pops all leading nil elements.
func removeElement[T any](r *ring[*T], index uint64) {
	*r.findSlot(index) = nil
	for r.length > 0 && r.getElement(r.start) == nil {
		r.popFront()
	}
}
