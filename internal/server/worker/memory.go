package worker

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"
	"weak"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

const (
	maxStateBytes = 1 << 20
	// A state below minMeteredBytes is smaller than its cache entry, and the number of those is bounded.
	minMeteredBytes = 256
)

// stateMeter bounds the memory of states. An executor holds them as opaque values in
// caches, checkpoints and chains, so only the garbage collector knows which are in use.
type stateMeter struct {
	// share has the states of all workers of a node, garbage included. Half of it may be in use.
	share *memory.Share

	// mutex guards the fields below.
	mutex      sync.Mutex
	states     []meteredState
	totalBytes int
}

type meteredState struct {
	data  weak.Pointer[byte]
	size  int
	owner weak.Pointer[session]
}

// addState counts state until it is collected. Beyond the bound it ends the session
// with the most bytes, whose worker then registers again and starts with an empty cache.
func (m *stateMeter) addState(owner *session, state string) {
	if len(state) < minMeteredBytes {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.states = append(m.states, meteredState{weak.Make(unsafe.StringData(state)), len(state), weak.Make(owner)})
	m.setTotalBytes(m.totalBytes + len(state))
	maxBytes := int(m.share.GetLimit(int64(m.totalBytes)))
	if m.totalBytes <= maxBytes {
		return
	}
	if m.dropUnusedStates(); m.totalBytes > maxBytes/2 {
		runtime.GC()
	}
	for largest := m.dropUnusedStates(); m.totalBytes > maxBytes/2; largest = m.dropUnusedStates() {
		largest.end(dcb.Errorf(dcb.CodeOverloaded, "the states of this node's workers exceed %d bytes", maxBytes/2))
	}
}

// dropUnusedStates returns the session with the most bytes in the remaining states.
func (m *stateMeter) dropUnusedStates() (largest *session) {
	sizes := map[*session]int{}
	totalBytes := 0
	m.states = slices.DeleteFunc(m.states, func(state meteredState) bool {
		owner := state.owner.Value()
		if owner == nil || owner.lifetime.Err() != nil || state.data.Value() == nil {
			return true
		}
		totalBytes += state.size
		if sizes[owner] += state.size; sizes[owner] > sizes[largest] {
			largest = owner
		}
		return false
	})
	m.setTotalBytes(totalBytes)
	return largest
}

func (m *stateMeter) setTotalBytes(totalBytes int) {
	m.share.AddBytes(int64(totalBytes - m.totalBytes))
	m.totalBytes = totalBytes
}
