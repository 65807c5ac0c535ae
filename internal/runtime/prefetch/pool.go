package prefetch

import "sync"

// Pool is a sync.Pool for values that have left the cache by the time of their reuse. The zero value is ready to use.
type Pool[T any] struct{ values sync.Pool }

// Get returns a value that was passed to Put, or else a zero one. It starts to load the value that this processor gets next.
func (p *Pool[T]) Get() *T {
	value, isRecycled := p.values.Get().(*T)
	if !isRecycled {
		return new(T)
	}
	if next, exists := p.values.Get().(*T); exists {
		StartValue(next)
		p.values.Put(next)
	}
	return value
}

// Put makes value available to Get.
func (p *Pool[T]) Put(value *T) { p.values.Put(value) }
