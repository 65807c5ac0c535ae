package simulation

import (
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/forwarding"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// wallClockOrigin is the wall time at which every simulation starts.
var wallClockOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// environment implements machine.Environment for one machine of a process.
type environment struct {
	*process
	actor            protocol.Actor
	machine          machine.Machine
	routed           forwarding.Outbox
	isFlushScheduled bool
	// idleUntil is the machine's time before which it needs no tick.
	idleUntil time.Duration
	// scheduledFlushAt is the machine's time of the earliest flush that it requested.
	scheduledFlushAt time.Duration
}

// runStep runs step as a step of the machine. The steps that follow within the
// cluster's flush delay share one Flush.
func (e *environment) runStep(step func()) {
	e.runUnlessSuspended(func() {
		step()
		if !e.isFlushScheduled {
			e.isFlushScheduled = true
			e.scheduleWork(e.cluster.addJitter(e.cluster.settings.flushDelay), func() {
				e.isFlushScheduled = false
				e.flushMachine()
			})
		}
	})
}

func (e *environment) flushMachine() {
	e.machine.Flush()
	e.routed.SendEnvelopes(e.Send)
	if idler, isIdler := e.machine.(machine.Idler); isIdler && !e.hasEnded {
		e.idleUntil = e.Now() + min(idler.GetIdleDuration(), machine.MaxIdleDuration)
	}
}

// postStep queues step. Steps run in the order of the calls.
func (e *environment) postStep(step func()) { e.cluster.scheduleAction(0, func() { e.runStep(step) }) }

func (e *environment) Address() protocol.Address {
	return protocol.Address{Node: e.node.info.ID, Actor: e.actor}
}

func (e *environment) Now() time.Duration { return e.cluster.now + e.clockOffset }

func (e *environment) WallTime() time.Time {
	return wallClockOrigin.Add(e.cluster.now + e.node.wallClockOffset)
}

func (e *environment) Random() *rand.Rand { return e.cluster.random }

func (e *environment) Logger() *slog.Logger { return e.logger }

func (e *environment) Send(to protocol.Address, message protocol.Message) {
	if !e.hasEnded {
		e.cluster.sendMessage(e.process, envelope{e.Address(), to, message})
	}
}

func (e *environment) ScheduleFlush(at time.Duration) {
	if at < e.scheduledFlushAt || e.scheduledFlushAt <= e.Now() {
		e.scheduledFlushAt = at
		e.scheduleWork(max(at-e.Now(), 0), e.flushMachine)
	}
}

func (e *environment) Probe(name string) {
	if !e.hasEnded {
		e.cluster.counters[name]++
		e.cluster.writeTrace("%s probe %s", e.node.info.ID, name)
	}
}

func (e *environment) Fail(err error) { e.handleFailure(err) }

// task is background work. It runs as a coroutine that is suspended at file
// operations, so that steps, other tasks and crashes fall between them.
type task struct {
	// suspend returns after delay, or at once when the process has ended.
	suspend func(delay time.Duration) bool
	cancel  func()
}

func (e *environment) RunInBackground(work, done func()) {
	c, started := e.cluster, &task{}
	var resume func() (time.Duration, bool)
	resume, started.cancel = iter.Pull(func(suspend func(time.Duration) bool) {
		started.suspend = suspend
		work()
	})
	e.tasks = append(e.tasks, started)
	var advance func()
	advance = func() {
		e.runningTask = started
		delay, isSuspended := resume()
		e.runningTask = nil
		if isSuspended {
			e.scheduleWork(delay, advance)
			return
		}
		e.tasks = slices.DeleteFunc(e.tasks, func(other *task) bool { return other == started })
		c.scheduleAction(c.addJitter(c.settings.flushDelay), func() { e.runStep(done) })
	}
	e.scheduleWork(c.addJitter(c.settings.flushDelay), advance)
}
