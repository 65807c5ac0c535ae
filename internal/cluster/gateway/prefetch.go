package gateway

import (
	"runtime"
	"unsafe"
)

// A busy lane has thousands of appends in flight, so each has left the processor's cache by its next step.
// Loading several in a tight loop lets their cache misses overlap. See journal/append-latency.md.

const (
	prefetchCount  = 16
	cacheLineBytes = 64
)

// prefetchAppends loads the next appends, if index is a multiple of prefetchCount. It returns those.
func prefetchAppends(appends []*appendOperation, index int) []*appendOperation {
	if index%prefetchCount != 0 {
		return nil
	}
	appends = appends[index:min(index+prefetchCount, len(appends))]
	var checksum byte
	for offset := uintptr(0); offset < unsafe.Sizeof(appendOperation{}); offset += cacheLineBytes {
		for _, a := range appends {
			checksum += *(*byte)(unsafe.Add(unsafe.Pointer(a), offset))
		}
	}
	runtime.KeepAlive(checksum)
	return appends
}

// prefetchGuards loads the first guard of each of appends.
func prefetchGuards(appends []*appendOperation) {
	var checksum uint64
	for _, a := range appends {
		if guards := a.commit.Guards; len(guards) > 0 {
			checksum += uint64(len(guards[0].Item.Types)) + guards[0].MaxCount
		}
	}
	runtime.KeepAlive(checksum)
}
