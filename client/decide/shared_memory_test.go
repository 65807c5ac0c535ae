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
	require.NotEqual(t, hashCommand("sell", &shared), hashCommand("sell", &shared), "a value that is not read equals no other")
	scan := new(memoryScanner).scanValue(shared)
	require.True(t, scan.hasHiddenMemory)
	require.Empty(t, scan.ranges)

	shared.mutex.Unlock()
	require.Equal(t, hashCommand("sell", &shared), hashCommand("sell", &shared))
	require.False(t, new(memoryScanner).scanValue(shared).hasHiddenMemory)
	require.True(t, shared.mutex.TryLock())
}
