package resend

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
)

// CallIDs numbers the calls of one client within the latest scope that a gateway has issued to it. It is safe for concurrent use.
type CallIDs struct{ current atomic.Pointer[callScope] }

type callScope struct {
	scope  uint64
	lastID atomic.Uint64
}

// SetScope takes each issued scope at most once. It ignores 0.
func (c *CallIDs) SetScope(scope uint64) {
	if scope != 0 {
		c.current.Store(&callScope{scope: scope})
	}
}

// AllocateID returns a pair that no other call in the cluster has. Without a scope, or once that is exhausted, it returns scope 0 and a random ID.
func (c *CallIDs) AllocateID() (scope uint64, id uint32) {
	if current := c.current.Load(); current != nil {
		if id := current.lastID.Add(1); id <= math.MaxUint32 {
			return current.scope, uint32(id)
		}
	}
	return 0, rand.Uint32()
}
