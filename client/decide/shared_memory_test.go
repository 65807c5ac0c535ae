package decide

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Another goroutine may be writing to the map, which would end the process.
func TestMemoryBehindAHeldMutexIsNotRead(t *testing.T) {
	type catalog struct {
		mutex  sync.RWMutex
		prices map[string]int
	}
	shared := &catalog{prices: map[string]int{"A1": 1}}
	shared.mutex.Lock()
	scan := new(memoryScanner).scanValue(shared)
	require.True(t, scan.hasHiddenMemory)
	require.Empty(t, scan.ranges)

	shared.mutex.Unlock()
	require.False(t, new(memoryScanner).scanValue(shared).hasHiddenMemory)
	require.True(t, shared.mutex.TryLock())
	require.False(t, new(memoryScanner).scanValue(&shared.mutex).hasHiddenMemory, "a mutex holds no content")
}
