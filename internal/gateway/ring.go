package gateway

// ring is a queue whose elements are addressed by consecutive indexes that
// are never reused. The zero value is empty and starts at index 0.
type ring[T any] struct {
	// slots has a length of 0 or a power of 2.
	slots  []T
	start  uint64
	length uint64
}

// getEnd returns the index that the next push assigns.
func (r *ring[T]) getEnd() uint64 { return r.start + r.length }

// find returns the element at index, or nil if the ring does not hold it. The
// pointer is valid until the next push.
func (r *ring[T]) find(index uint64) *T {
	if index-r.start >= r.length {
		return nil
	}
	return &r.slots[index&uint64(len(r.slots)-1)]
}

// get returns the element at index, or the zero value.
func (r *ring[T]) get(index uint64) (value T) {
	if slot := r.find(index); slot != nil {
		value = *slot
	}
	return value
}

// push appends value and returns its index.
func (r *ring[T]) push(value T) uint64 {
	end := r.getEnd()
	if r.length == uint64(len(r.slots)) {
		r.resize(max(4, 2*r.length))
	}
	r.length++
	*r.find(end) = value
	return end
}

// resize sets the capacity, a power of 2, and drops the oldest elements that exceed it.
func (r *ring[T]) resize(capacity uint64) {
	end, length := r.getEnd(), min(r.length, capacity)
	slots := make([]T, capacity)
	for index := end - length; index != end; index++ {
		slots[index&(capacity-1)] = *r.find(index)
	}
	r.slots, r.start, r.length = slots, end-length, length
}

// pop removes the first element, which must exist.
func (r *ring[T]) pop() {
	var zero T
	*r.find(r.start) = zero
	r.start++
	r.length--
}

// removeElement clears the element at index, and pops all leading nil elements.
func removeElement[T any](r *ring[*T], index uint64) {
	*r.find(index) = nil
	for r.length > 0 && r.get(r.start) == nil {
		r.pop()
	}
}
