package driver

import (
	"sync"
	"sync/atomic"
	"time"

	core "github.com/wildgate/tagstore/internal/decide"
)

// loop runs the steps of one state machine, one at a time. The bounds on commands and on requests in flight bound its inputs.
type loop struct {
	getTime func() time.Duration
	// handleInputs is a step. It returns the time of the next, and whether inputs that are not urgent may wait for that.
	handleInputs func(inputs []any) (nextAt time.Duration, isPacing bool)
	wake         chan struct{}
	timer        *time.Timer
	// stepStartedAt is core.Never between steps.
	stepStartedAt atomic.Int64

	// stepMutex guards the state machine, and the fields below.
	stepMutex sync.Mutex
	timerAt   time.Duration
	buffer    []any

	// inputMutex guards the fields below.
	inputMutex         sync.Mutex
	inputs             []any
	isPacing, isClosed bool
}

func newLoop(getTime func() time.Duration, handleInputs func([]any) (time.Duration, bool)) *loop {
	l := &loop{getTime: getTime, handleInputs: handleInputs, wake: make(chan struct{}, 1), timer: time.NewTimer(0)}
	l.stepStartedAt.Store(int64(core.Never))
	return l
}

// addInputs reports false once the loop is closed.
func (l *loop) addInputs(isUrgent bool, inputs ...any) bool {
	l.inputMutex.Lock()
	defer l.inputMutex.Unlock()
	if l.isClosed {
		return false
	}
	if len(inputs) > 0 && (l.isPacing && isUrgent || !l.isPacing && len(l.inputs) == 0) {
		l.requestStep()
	}
	l.inputs = append(l.inputs, inputs...)
	return true
}

func (l *loop) requestStep() {
	l.isPacing = false
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *loop) runUntil(done <-chan struct{}) {
	defer l.timer.Stop()
	for {
		select {
		case <-l.wake:
		case <-l.timer.C:
		case <-done:
			return
		}
		l.runStep(nil)
	}
}

// runStep adds input, unless it is nil, and runs a step on the calling goroutine.
func (l *loop) runStep(input any) {
	l.stepMutex.Lock()
	l.runLockedStep(input)
}

// runOrPost is runStep, which saves waking the loop's goroutine, unless a step is running.
func (l *loop) runOrPost(input any) {
	if l.stepMutex.TryLock() {
		l.runLockedStep(input)
	} else {
		l.addInputs(true, input)
	}
}

func (l *loop) runLockedStep(input any) {
	defer l.stepMutex.Unlock()
	inputs, isOpen := l.takeInputs(false)
	if !isOpen {
		return
	}
	if input != nil {
		inputs = append(inputs, input)
	}
	l.stepStartedAt.Store(int64(l.getTime()))
	nextAt, isPacing := l.handleInputs(inputs)
	l.stepStartedAt.Store(int64(core.Never))
	clear(inputs)
	l.buffer = inputs[:0]
	now := l.getTime()
	if now < nextAt && (nextAt < l.timerAt || l.timerAt <= now) {
		l.timerAt = nextAt
		l.timer.Reset(nextAt - now)
	}
	l.inputMutex.Lock()
	defer l.inputMutex.Unlock()
	if l.isPacing = isPacing; nextAt <= now {
		l.requestStep()
	}
}

// takeInputs requires stepMutex.
func (l *loop) takeInputs(closes bool) (inputs []any, wasOpen bool) {
	l.inputMutex.Lock()
	defer l.inputMutex.Unlock()
	select {
	case <-l.wake:
	default:
	}
	inputs, wasOpen = l.inputs, !l.isClosed
	l.inputs, l.buffer, l.isPacing, l.isClosed = l.buffer, nil, false, l.isClosed || closes
	return inputs, wasOpen
}

// isBlocked reports whether the current step has taken over maxStepDuration.
func (l *loop) isBlocked() bool {
	return l.getTime()-time.Duration(l.stepStartedAt.Load()) > maxStepDuration
}
