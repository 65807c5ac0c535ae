package driver

import (
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// A batch is bounded, but the inputs of a step are not. Batches may follow them for flushTimeRatio
// times as long, so that a process which is flooded with commands still runs some.
const flushTimeRatio = 2

// answeredCommand is an input of the router's loop.
type answeredCommand *core.Command

// execution runs the executor on a goroutine of its own, which thus has only the serial work
// of a hot item. Its exported methods implement router.Executor, and run on the router's loop.
type execution struct {
	driver *Driver
	loop   *loop
	// submitted has the inputs that the router's current step has produced, and answered those of the executor's.
	submitted, answered []any
	// idleSignal is not nil while a move waits for the executor.
	idleSignal chan struct{}

	// mutex guards the fields below. Both loops raise position and fenceToken.
	mutex                sync.Mutex
	position             uint64
	fenceToken           dcb.FenceToken
	peerCount            int
	setWaitCount         uint64
	queueDelay, busyTime time.Duration
}

func (e *execution) handleInputs(inputs []any) (flushAt time.Duration, isPacing bool) {
	d, executor := e.driver, e.driver.machine.Executor
	startedAt := d.GetTime()
	inputDelay := e.applyInputs(inputs, startedAt)
	now, isBusy := d.GetTime(), false
	for end := now + flushTimeRatio*(now-startedAt); flushAt <= now && now <= end; now = d.GetTime() {
		output := d.machine.flushExecutor(now)
		e.passAnswers(output.Answered)
		if flushAt = output.FlushAt; output.Batch != nil {
			isBusy = isBusy || output.Batch.IsOwnerLoad()
			d.evaluateBatch(output.Batch)
		}
	}
	if e.idleSignal != nil && executor.IsIdle() {
		close(e.idleSignal)
		e.idleSignal = nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.queueDelay, e.setWaitCount = inputDelay+executor.GetQueueDelay(), executor.GetSetWaitCount(); isBusy {
		e.busyTime += now - startedAt
	}
	return flushAt, false
}

// applyInputs returns how long the first command among inputs has waited.
func (e *execution) applyInputs(inputs []any, now time.Duration) (delay time.Duration) {
	executor := e.driver.machine.Executor
	e.mutex.Lock()
	executor.ObservePosition(e.position)
	executor.RaiseFenceToken(e.fenceToken)
	executor.SetPeerCount(e.peerCount)
	e.mutex.Unlock()
	for _, input := range inputs {
		switch input := input.(type) {
		case *core.Command:
			if delay == 0 {
				delay = now - input.RoutedAt
			}
			executor.Submit(input)
		case core.Request:
			executor.Complete(input)
		case func():
			input()
		}
	}
	return delay
}

// passAnswers first publishes the fence token, which must be current with respect to them.
func (e *execution) passAnswers(commands []*core.Command) {
	executor := e.driver.machine.Executor
	e.ObservePosition(executor.GetPosition())
	e.RaiseFenceToken(executor.GetFenceToken())
	for _, command := range commands {
		e.answered = append(e.answered, answeredCommand(command))
	}
	e.driver.routing.addInputs(false, e.answered...)
	clear(e.answered)
	e.answered = e.answered[:0]
}

// passCommands ends each step of the router. It returns the time in batches since its last call.
func (e *execution) passCommands() (busyTime time.Duration) {
	e.loop.addInputs(true, e.submitted...)
	clear(e.submitted)
	e.submitted = e.submitted[:0]
	e.mutex.Lock()
	defer e.mutex.Unlock()
	busyTime, e.busyTime = e.busyTime, 0
	return busyTime
}

func (e *execution) Submit(command *core.Command) { e.submitted = append(e.submitted, command) }

func (e *execution) Withdraw(isSelected func(*core.Command) bool) {
	e.submitted = append(e.submitted, func() { e.driver.machine.Executor.Withdraw(isSelected) })
}

func (e *execution) ImportSnapshot(item core.Item, snapshot core.Snapshot) {
	e.submitted = append(e.submitted, func() { e.driver.machine.Executor.ImportSnapshot(item, snapshot) })
}

// Suspend implements client.MoveWatcher, on any goroutine.
func (e *execution) Suspend() <-chan struct{} {
	idleSignal := make(chan struct{})
	e.loop.addInputs(true, func() {
		e.idleSignal = idleSignal
		e.driver.machine.Executor.Suspend()
	})
	return idleSignal
}

// Resume implements client.MoveWatcher.
func (e *execution) Resume() { e.loop.addInputs(true, e.driver.machine.Executor.Resume) }

// ExportSnapshot waits for the end of the executor's step. The router calls it a few times per second.
func (e *execution) ExportSnapshot(item core.Item) (core.Snapshot, bool) {
	e.loop.stepMutex.Lock()
	defer e.loop.stepMutex.Unlock()
	return e.driver.machine.Executor.ExportSnapshot(item)
}

// ReleaseRoutes also waits for that.
func (e *execution) ReleaseRoutes(isSelected func(key uint64) bool) []core.RouteSnapshot {
	e.loop.stepMutex.Lock()
	defer e.loop.stepMutex.Unlock()
	return e.driver.machine.Executor.ReleaseRoutes(isSelected)
}

func (e *execution) SetPeerCount(count int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.peerCount = count
}

func (e *execution) ObservePosition(position uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.position, e.fenceToken = max(e.position, position), e.fenceToken.Max(dcb.NewFenceToken(position))
}

func (e *execution) RaiseFenceToken(token dcb.FenceToken) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.fenceToken = e.fenceToken.Max(token)
}

func (e *execution) GetPosition() uint64           { return loadLocked(&e.mutex, &e.position) }
func (e *execution) GetFenceToken() dcb.FenceToken { return loadLocked(&e.mutex, &e.fenceToken) }
func (e *execution) GetQueueDelay() time.Duration  { return loadLocked(&e.mutex, &e.queueDelay) }
func (e *execution) GetSetWaitCount() uint64       { return loadLocked(&e.mutex, &e.setWaitCount) }

func loadLocked[T any](mutex *sync.Mutex, field *T) T {
	mutex.Lock()
	defer mutex.Unlock()
	return *field
}
