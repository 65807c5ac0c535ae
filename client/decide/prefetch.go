package decide

import (
	"runtime"
	"unsafe"
)

// Most of the engine's time goes to cache misses: a command's memory was last
// used on another core, or a round trip ago. The functions here load that memory
// for a whole batch, in loops so short that the misses overlap. They change nothing.
const (
	cacheLineBytes = 64
	// maxPrefetchCount commands fit in a core's own caches.
	maxPrefetchCount = 128
)

// prefetchValue returns a sum that the caller must keep alive, or the compiler would drop the loads.
func prefetchValue[T any](value *T) (sum byte) {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	for offset := 0; offset < len(bytes); offset += cacheLineBytes {
		sum += bytes[offset]
	}
	return sum + bytes[len(bytes)-1]
}

// prefetchSteps prepares the local commands and the completed members among steps.
func prefetchSteps(steps []step) {
	var sum byte
	submitted, completed := make([]*decision, 0, maxPrefetchCount), make([]*decision, 0, maxPrefetchCount)
	for _, next := range steps {
		switch value := next.(type) {
		case *decision:
			submitted = append(submitted, value)
		case *member:
			sum += prefetchValue(value)
			completed = append(completed, value.decision)
		}
	}
	prefetchItems(submitted)
	prefetchDecisions(completed)
	for _, d := range completed {
		for _, item := range d.entries {
			sum += prefetchValue(item)
		}
	}
	runtime.KeepAlive(sum)
}

func prefetchDecisions(decisions []*decision) {
	var sum byte
	for _, d := range decisions {
		sum += prefetchValue(d)
	}
	runtime.KeepAlive(sum)
}

// prefetchItems loads decisions, their items and their tags, one level of pointers per loop.
func prefetchItems(decisions []*decision) {
	prefetchDecisions(decisions)
	var sum byte
	for _, d := range decisions {
		for i := range d.items {
			sum += byte(d.items[i].key)
		}
	}
	for _, d := range decisions {
		for i := range d.items {
			if tags := d.items[i].tags; len(tags) > 0 && tags[0] != "" {
				sum += tags[0][0]
			}
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchExecutions prepares decisions that are about to run in this process.
func (e *engine) prefetchExecutions(decisions []*decision) {
	prefetchItems(decisions)
	routes, words := make([]*entry, 0, maxPrefetchCount), make([]*uint64, 0, maxPrefetchCount)
	for _, d := range decisions {
		if route := e.cache.findEntry(&d.items[d.routeIndex]); route != nil {
			routes = append(routes, route)
		}
	}
	for _, d := range decisions {
		words = e.filter.appendWords(words, d)
	}
	var sum byte
	for _, word := range words {
		sum += byte(*word)
	}
	for _, route := range routes {
		sum += prefetchValue(route)
	}
	runtime.KeepAlive(sum)
}
