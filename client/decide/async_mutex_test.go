package decide

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Nothing unlocks the copy of a held mutex, so a rule that takes it would block its decider for good.
func TestAsyncCommandHasNoCopyOfAHeldMutex(t *testing.T) {
	type catalog struct{ mutex sync.RWMutex }
	type order struct {
		mutex   sync.Mutex
		catalog catalog
		price   int
	}
	original := &order{price: 30}
	original.mutex.Lock()
	defer original.mutex.Unlock()
	original.catalog.mutex.RLock()
	defer original.catalog.mutex.RUnlock()
	t.Run("interface", func(t *testing.T) { require.Same(t, original, newArgumentCloner[any]()(original)) })
	t.Run("pointer", func(t *testing.T) { require.Equal(t, &order{price: 30}, newArgumentCloner[*order]()(original)) })
}

func TestAsyncCommandHasNoCopyOfAHeldMutexInAList(t *testing.T) {
	type order struct {
		array [1]sync.Mutex
		slice []sync.Mutex
	}
	original := &order{slice: make([]sync.Mutex, 1)}
	original.array[0].Lock()
	defer original.array[0].Unlock()
	original.slice[0].Lock()
	defer original.slice[0].Unlock()
	require.Equal(t, &order{slice: make([]sync.Mutex, 1)}, newArgumentCloner[*order]()(original))
}
