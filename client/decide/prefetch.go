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

func prefetchFirstTag(tags []string) byte {
	if len(tags) == 0 || tags[0] == "" {
		return 0
	}
	return tags[0][0]
}

// prefetchSteps prepares the local commands and the completed members among steps.
func (e *engine) prefetchSteps(steps []step) {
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
	prefetchItems(completed)
	routes := make([]*entry, 0, maxPrefetchCount)
	for _, d := range completed {
		routes = append(routes, d.route)
		for _, item := range d.entries {
			sum += prefetchValue(item)
		}
	}
	runtime.KeepAlive(sum)
	e.filter.prefetchTags(completed, routes, false)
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
			sum += prefetchFirstTag(d.items[i].tags)
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchExecutions prepares decisions that are about to run in this process.
func (e *engine) prefetchExecutions(decisions []*decision) {
	prefetchItems(decisions)
	routes := make([]*entry, 0, maxPrefetchCount)
	for _, d := range decisions {
		routes = append(routes, e.cache.findEntry(&d.items[d.routeIndex]))
	}
	var sum byte
	for _, route := range routes {
		if route != nil {
			sum += prefetchValue(route)
		}
	}
	runtime.KeepAlive(sum)
	e.filter.prefetchTags(decisions, routes, true)
}

// prefetchTags loads what f has for the narrow items of decisions, before their
// executions or their commits. routes has each decision's route entry, or nil.
func (f *tagFilter) prefetchTags(decisions []*decision, routes []*entry, isExecution bool) {
	words := make([]*uint64, 0, 2*maxPrefetchCount)
	for i, route := range routes {
		if route == nil || !f.isTracking(route) {
			continue
		}
		for _, item := range decisions[i].items {
			if len(item.tags) <= len(route.tags) {
				continue
			}
			tag, _ := item.findExtraTag(route)
			key := f.states.hashTag(route, tag)
			word := &f.states.writeStamps[key.hash%writeStampCount]
			if isExecution {
				_, word, _ = f.locateTag(route.key, tag)
			}
			words = append(words, word, &f.states.locateBucket(key).hashes[0])
		}
	}
	var sum uint64
	for _, word := range words {
		sum += *word
	}
	runtime.KeepAlive(sum)
}
