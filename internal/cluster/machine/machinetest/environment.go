// Package machinetest provides a machine.Environment that a test script drives.
package machinetest

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Envelope is a sent message with its destination.
type Envelope[M any] struct {
	To      protocol.Address
	Message M
}

// Task is background work that has not run yet.
type Task struct{ Work, Done func() }

// Environment records a machine's output. Nothing happens until the test
// advances Time, delivers messages or completes tasks.
type Environment struct {
	Time time.Duration
	// WallClockOffset shifts WallTime.
	WallClockOffset time.Duration
	Sent            []Envelope[protocol.Message]
	Tasks           []Task
	Probes          map[string]int
	// FlushAt is the latest argument of ScheduleFlush.
	FlushAt time.Duration
	// Failure is the first error passed to Fail.
	Failure error
	// LogHandler may be replaced at any time.
	LogHandler slog.Handler

	address protocol.Address
	random  *rand.Rand
}

// NewEnvironment returns the environment of the machine at address.
func NewEnvironment(address protocol.Address, seed uint64) *Environment {
	return &Environment{address: address, random: rand.New(rand.NewPCG(seed, 0)), Probes: map[string]int{}, LogHandler: slog.DiscardHandler}
}

// TakeMessages removes and returns the sent messages of type M, oldest first.
func TakeMessages[M any](e *Environment) (taken []Envelope[M]) {
	e.Sent = slices.DeleteFunc(e.Sent, func(envelope Envelope[protocol.Message]) bool {
		message, matches := any(envelope.Message).(M)
		if matches {
			taken = append(taken, Envelope[M]{To: envelope.To, Message: message})
		}
		return matches
	})
	return taken
}

// CompleteTasks runs the pending background work in order, including work that
// the completions start.
func (e *Environment) CompleteTasks() {
	for len(e.Tasks) > 0 && e.Failure == nil {
		task := e.Tasks[0]
		e.Tasks = e.Tasks[1:]
		task.Work()
		task.Done()
	}
}

// Address implements machine.Environment.
func (e *Environment) Address() protocol.Address { return e.address }

// Now implements machine.Environment.
func (e *Environment) Now() time.Duration { return e.Time }

// WallTime implements machine.Environment.
func (e *Environment) WallTime() time.Time {
	return time.Unix(1_800_000_000, 0).Add(e.Time + e.WallClockOffset)
}

// Random implements machine.Environment.
func (e *Environment) Random() *rand.Rand { return e.random }

// Logger implements machine.Environment.
func (e *Environment) Logger() *slog.Logger { return slog.New(e.LogHandler) }

// Send implements machine.Environment.
func (e *Environment) Send(to protocol.Address, message protocol.Message) {
	if e.Failure == nil {
		e.Sent = append(e.Sent, Envelope[protocol.Message]{To: to, Message: message})
	}
}

// ScheduleFlush implements machine.Environment.
func (e *Environment) ScheduleFlush(at time.Duration) { e.FlushAt = at }

// RunInBackground implements machine.Environment.
func (e *Environment) RunInBackground(work, done func()) {
	e.Tasks = append(e.Tasks, Task{Work: work, Done: done})
}

// Probe implements machine.Environment.
func (e *Environment) Probe(name string) { e.Probes[name]++ }

// Fail implements machine.Environment.
func (e *Environment) Fail(err error) {
	if e.Failure == nil {
		e.Failure = err
	}
}
