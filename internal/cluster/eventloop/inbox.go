package eventloop

import (
	"sync"
	"sync/atomic"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A message that arrives when either limit is reached is dropped.
const (
	maxInboxMessages = 1 << 16
	maxInboxBytes    = 128 << 20
)

// minLargeMessageBytes is the size from which Config.MaxLargeMessageBytes applies.
const minLargeMessageBytes = 256 << 10

// step is a posted function or, if function is nil, a message.
type step struct {
	function func()
	from     protocol.Address
	message  protocol.Message
}

// inbox is a multi-producer queue that its consumer takes whole, so that one
// lock acquisition and at most one wakeup serve a group of steps.
type inbox struct {
	wakeup       chan struct{}
	droppedCount atomic.Uint64
	// maxLargeBytes is Config.MaxLargeMessageBytes.
	maxLargeBytes int
	// hasSteps changes under mutex, and may be read without it.
	hasSteps atomic.Bool

	mutex        sync.Mutex // guards the fields below
	steps        []step
	messageCount int
	messageBytes int
	// largeBytes is the part of messageBytes that belongs to large messages.
	largeBytes int
}

func (i *inbox) addStep(next step, size int) {
	i.mutex.Lock()
	if next.function == nil {
		isLarge := size >= minLargeMessageBytes && i.maxLargeBytes != 0
		if i.messageCount >= maxInboxMessages || i.messageBytes >= maxInboxBytes || isLarge && i.largeBytes >= i.maxLargeBytes {
			i.mutex.Unlock()
			i.droppedCount.Add(1)
			return
		}
		i.messageCount++
		if i.messageBytes += size; isLarge {
			i.largeBytes += size
		}
	}
	if i.steps = append(i.steps, next); len(i.steps) == 1 {
		i.hasSteps.Store(true)
	}
	i.mutex.Unlock()
	select {
	case i.wakeup <- struct{}{}:
	default:
	}
}

// swapSteps returns the queued steps, and reuses finished as the next queue.
func (i *inbox) swapSteps(finished []step) []step {
	clear(finished)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	queued := i.steps
	i.hasSteps.Store(false)
	i.steps, i.messageCount, i.messageBytes, i.largeBytes = finished[:0], 0, 0, 0
	return queued
}
