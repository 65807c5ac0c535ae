package await

import (
	"sync"

	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

// callerStackBytes covers the frames of a decision that waits for its append.
const callerStackBytes = 1536

// Latch is a Signal without a context. It has no memory of its own, so a wait has fewer cache misses. The zero value is ready to use.
type Latch struct {
	mutex  sync.Mutex
	sent   sync.Cond
	isSent bool
}

// Send does not block.
func (l *Latch) Send() {
	l.mutex.Lock()
	l.isSent = true
	l.sent.Signal()
	l.mutex.Unlock()
}

// Wait returns once per Send.
func (l *Latch) Wait() {
	var reserved [reservedStackBytes]byte
	keepOnStack(&reserved)
	l.mutex.Lock()
	for l.sent.L = &l.mutex; !l.isSent; {
		l.sent.Wait()
	}
	// The callers' frames have left the cache during the wait.
	prefetch.StartRange(prefetch.GetAddress(&reserved)+reservedStackBytes, callerStackBytes)
	l.isSent = false
	l.mutex.Unlock()
}
