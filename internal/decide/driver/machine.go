package driver

import (
	"cmp"
	"errors"
	"time"

	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
)

// drainTimeout bounds how long a machine that drains waits for the unanswered commands.
const drainTimeout = 2 * time.Second

// ErrClosed fails the commands after Close, and those that it could not answer in time, which may have committed.
var ErrClosed = errors.New("the decider is closed")

// Host performs the output of a Machine. Its functions must not call Machine.Flush or retain a slice.
type Host struct {
	SendRequests func([]core.Request)
	// ApplyRouting performs all of the output except Answered and FlushAt.
	ApplyRouting  func(*router.Output)
	DeliverAnswer func(*core.Command)
}

// Machine joins the executor and the router of one decider. It has no goroutines, clocks or
// sockets, so the Driver and the simulator both run it. They pass replies and frames to its parts.
type Machine struct {
	Executor *core.Executor
	Router   *router.Router

	host Host
	// callCount counts the unanswered commands of Submit. renewed has those that must run again with a new token.
	callCount int
	renewed   []*core.Command
	// drainDeadline is core.Never until Drain or Stop.
	drainDeadline time.Duration
	isStopped     bool
	// busySince is the time of the last Flush if that returned runs or a long fold, and otherwise core.Never.
	busySince time.Duration
}

// IsolateMember configures a member whose every answer follows from its own rules and folds: it forwards no command, and
// takes no state from another. Equal code may read different settings.
func IsolateMember(executor *core.Config, routing *router.Config) {
	executor.StateCodec, routing.DisableForwarding = nil, true
}

// NewMachine sets the Executor and Random of routing, unless they are set.
func NewMachine(host Host, executor core.Config, routing router.Config) *Machine {
	m := &Machine{Executor: core.NewExecutor(executor), host: host, drainDeadline: core.Never, busySince: core.Never}
	routing.Executor, routing.Random = cmp.Or[router.Executor](routing.Executor, m.Executor), cmp.Or(routing.Random, executor.Random)
	routing.OwnerCount = cmp.Or(routing.OwnerCount, router.DefaultOwnerCount)
	m.Router = router.New(routing)
	return m
}

// Submit starts a command of this process, which then reaches Host.DeliverAnswer exactly once.
func (m *Machine) Submit(command *core.Command) {
	m.callCount++
	m.Router.Submit(command)
}

// Flush performs the output of both parts. The host must evaluate batch, unless that is
// nil, and call Flush again at flushAt or after an input, unless the machine has stopped.
func (m *Machine) Flush(now time.Duration) (batch *core.Batch, flushAt time.Duration) {
	if now < m.drainDeadline {
		m.Router.RecordBusyTime(max(now-m.busySince, 0))
		output := m.flushExecutor(now)
		if m.busySince = core.Never; output.Batch != nil && output.Batch.IsOwnerLoad() {
			m.busySince = now
		}
		m.routeAnswers(now, output.Answered...)
		if flushAt = m.flushRouter(now); output.Batch != nil || !m.shouldStop(now) {
			return output.Batch, min(flushAt, output.FlushAt)
		}
	}
	m.closeParts(func() time.Duration { return now })
	return nil, core.Never
}

// flushExecutor is the only method that does not touch the router, so it may run concurrently with the others.
func (m *Machine) flushExecutor(now time.Duration) *core.Output {
	output := m.Executor.Flush(now)
	m.host.SendRequests(output.Requests)
	return output
}

func (m *Machine) shouldStop(now time.Duration) bool {
	return now >= m.drainDeadline || m.IsDraining() && m.callCount == 0 && m.Router.IsDrained()
}

// closeParts answers all commands. After acquireExecutor, the executor has all commands of the router, and no other user.
func (m *Machine) closeParts(acquireExecutor func() (now time.Duration)) {
	m.isStopped = true
	m.Router.Close(ErrClosed)
	now := acquireExecutor()
	m.Executor.Close(ErrClosed)
	m.routeAnswers(now, m.flushExecutor(now).Answered...)
	m.flushRouter(now)
}

func (m *Machine) routeAnswers(now time.Duration, commands ...*core.Command) {
	for _, command := range commands {
		if command.IsForwarded {
			m.Router.HandleAnswer(command)
		} else if m.Router.RecordAnswer(command) {
			m.deliverAnswer(command, now)
		}
	}
}

func (m *Machine) flushRouter(now time.Duration) (flushAt time.Duration) {
	routing := m.Router.Flush(now)
	m.host.ApplyRouting(routing)
	for _, command := range routing.Answered {
		m.deliverAnswer(command, now)
	}
	if len(m.renewed) == 0 {
		return min(routing.FlushAt, m.drainDeadline)
	}
	for _, command := range m.renewed {
		m.Router.Submit(command)
	}
	m.renewed = nil
	return now
}

func (m *Machine) deliverAnswer(command *core.Command, now time.Duration) {
	if command.Answer.Verdict == core.TokenOutdated {
		if command.RenewFenceToken(now) && !m.isStopped {
			command.ArrivedAt, m.renewed = now, append(m.renewed, command)
			return
		}
		command.ConvertFencedAnswer()
	}
	m.callCount--
	m.host.DeliverAnswer(command)
}

// Drain hands the items of this process to the others. The machine stops once it has answered all commands, or after drainTimeout.
func (m *Machine) Drain(now time.Duration) {
	m.drainDeadline = min(m.drainDeadline, now+drainTimeout)
	m.Router.Leave()
}

// Stop makes the next Flush fail all commands with ErrClosed.
func (m *Machine) Stop() { m.drainDeadline = 0 }

// IsDraining reports whether Drain or Stop has been called.
func (m *Machine) IsDraining() bool { return m.drainDeadline != core.Never }

// IsStopped reports whether a Flush has answered the last command.
func (m *Machine) IsStopped() bool { return m.isStopped }
