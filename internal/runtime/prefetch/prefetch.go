// Package prefetch starts to load memory into the processor's cache, without waiting for it.
// It takes addresses that are only hints, so they need not be valid, and keep nothing alive.
package prefetch

import "unsafe"

// LineBytes is the cache line of most processors. Another size only costs time.
const LineBytes = 64

// burstLength loads fit into the fill buffers of a core, so starting them does not block.
const burstLength = 8

// Queue spreads loads over other work. The zero value is ready to use.
type Queue struct {
	// Addresses may be appended to. Those before startedCount have been started.
	Addresses    []uintptr
	startedCount int
}

// GetAddress returns that of value.
func GetAddress[T any](value *T) uintptr { return uintptr(unsafe.Pointer(value)) }

// StartValue starts to load *value, for writing.
func StartValue[T any](value *T) { StartRange(GetAddress(value), unsafe.Sizeof(*value)) }

// AddElements adds the cache lines of elements to q.
func AddElements[T any](q *Queue, elements []T) {
	addresses, start := q.Addresses, GetAddress(unsafe.SliceData(elements))
	for offset := uintptr(0); offset < uintptr(len(elements))*unsafe.Sizeof(elements[0]); offset += LineBytes {
		addresses = append(addresses, start+offset)
	}
	q.Addresses = addresses
}

// StartBurst starts the next few loads. The caller should work for about the latency of memory before the next call.
func (q *Queue) StartBurst() {
	if end := min(q.startedCount+burstLength, len(q.Addresses)); end > q.startedCount {
		startLines(q.Addresses[q.startedCount:end])
		q.startedCount = end
	}
}

// Flush starts all remaining loads, and empties q.
func (q *Queue) Flush() {
	if q.startedCount < len(q.Addresses) {
		startLines(q.Addresses[q.startedCount:])
	}
	q.Addresses, q.startedCount = q.Addresses[:0], 0
}
