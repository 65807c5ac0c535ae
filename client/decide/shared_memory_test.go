package decide

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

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

func TestCommandHashTakesMutexesInListsAndBehindPointers(t *testing.T) {
	type shard struct {
		mutex    sync.Mutex
		counters map[string]int
	}
	type node struct {
		mutex    *sync.Mutex
		counters map[string]int
		child    *node
	}
	counters := map[string]int{"calls": 1}
	array := &struct{ shards [2]shard }{[2]shard{1: {counters: counters}}}
	slice := &struct{ shards []shard }{[]shard{1: {counters: counters}}}
	stripes := &struct {
		mutexes  [2]sync.Mutex
		counters map[string]int
	}{counters: counters}
	sharedMutex := new(sync.Mutex)
	for name, test := range map[string]struct {
		command      any
		mutex        *sync.Mutex
		releasedHash uint64
	}{
		"array of structs": {array, &array.shards[1].mutex, 0xd81a728fb7a9515f},
		"slice of structs": {slice, &slice.shards[1].mutex, 0x455cf422f36124b1},
		"array of mutexes": {stripes, &stripes.mutexes[1], 0x7cc38435563a85a7},
		"shared pointer":   {&node{sharedMutex, counters, &node{sharedMutex, counters, nil}}, sharedMutex, 0xebaa055896e0b41f},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.releasedHash, hashCommand("purchase", &test.command))
			require.True(t, test.mutex.TryLock())
			defer test.mutex.Unlock()
			var hasher valueHasher
			hashWith(&hasher, &test.command)
			require.True(t, hasher.hasFailed)
		})
	}
}
