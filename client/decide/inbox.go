package decide

import "sync"

// step is work for the engine's goroutine.
type step interface{ runStep(e *engine) }

type stepFunc func()

func (f stepFunc) runStep(*engine) { f() }

// inbox holds the steps of the next pass. It is bounded by the requests in flight.
type inbox struct {
	wake chan struct{}

	// mutex guards the fields below. Only the engine writes isClosed, so it may read it without.
	mutex sync.Mutex
	steps []step
	// isBatching: only an urgent step wakes the engine.
	isBatching, isClosed bool
}

// postStep schedules next on the engine's goroutine. It reports false after Close.
func (e *engine) postStep(next step, isUrgent bool) bool {
	b := &e.inbox
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return false
	}
	if b.steps = append(b.steps, next); isUrgent || len(b.steps) == 1 && !b.isBatching {
		select {
		case b.wake <- struct{}{}:
		default:
		}
	}
	return true
}

func (e *engine) postFunc(next func()) { e.postStep(stepFunc(next), false) }

// takeSteps exchanges the posted steps for the empty slice buffer. Batching
// starts only if there are any, so an engine without input sets no timer.
func (b *inbox) takeSteps(buffer []step, startsBatching, closes bool) []step {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-b.wake:
	default:
	}
	steps := b.steps
	b.steps, b.isBatching, b.isClosed = buffer, startsBatching && len(steps) > 0, closes
	return steps
}
