package decide

const maxFreeCount = 2048

// freeList reuses objects. One that a reply has just freed is still in the processor's cache, unlike a new allocation.
type freeList[T any] []*T

// take returns a zero T.
func (l *freeList[T]) take() *T {
	lastIndex := len(*l) - 1
	if lastIndex < 0 {
		return new(T)
	}
	taken := (*l)[lastIndex]
	(*l)[lastIndex], *l = nil, (*l)[:lastIndex]
	return taken
}

// put requires that nothing uses object any more.
func (l *freeList[T]) put(object *T) {
	var zero T
	if *object = zero; len(*l) < maxFreeCount {
		*l = append(*l, object)
	}
}
