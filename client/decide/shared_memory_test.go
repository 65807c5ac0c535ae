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

type tenant struct {
	mutex    sync.Mutex
	once     sync.Once
	counters map[string]int
}

func newTenantCommand() *struct{ Tenant *tenant } {
	shared := &tenant{counters: map[string]int{"calls": 1}}
	shared.once.Do(func() {})
	return &struct{ Tenant *tenant }{shared}
}

func TestCommandHashDoesNotReadBehindAHeldMutex(t *testing.T) {
	command := newTenantCommand()
	command.Tenant.mutex.Lock()
	defer command.Tenant.mutex.Unlock()
	var hasher valueHasher
	hashWith(&hasher, command)
	require.True(t, hasher.hasFailed)
}

func TestConcurrentCommandsWithAFreeMutexKeepTheReleasedHash(t *testing.T) {
	command := newTenantCommand()
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 1000 {
				if hash := hashCommand("purchase", command); hash != 0xb4e8b7560e83e8a9 {
					t.Errorf("the hash is %#x", hash)
					return
				}
			}
		})
	}
	callers.Wait()
}
