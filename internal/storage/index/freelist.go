package index

// freeListCapacity covers the flushes that usually overlap on one node.
const freeListCapacity = 6

// freeList recycles large objects between partitions. A sync.Pool lost most of
// them: it keeps an object for the processor that returned it, for two collections.
type freeList[Object any] chan *Object

// takeObject returns a recycled object or a zero one.
func (l freeList[Object]) takeObject() *Object {
	select {
	case object := <-l:
		return object
	default:
		return new(Object)
	}
}

// returnObject drops object if the list is full.
func (l freeList[Object]) returnObject(object *Object) {
	select {
	case l <- object:
	default:
	}
}
