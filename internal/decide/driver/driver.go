// Package driver connects the state machines of package decide to a client, a clock and goroutines.
// The Go client runs it in the application's process, and a gateway runs it for each remote worker.
package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/runtime/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// drainTimeout bounds how long Close waits for the unanswered commands.
const drainTimeout = 2 * time.Second

// ErrClosed fails the commands after Close, and those that it could not answer in time, which may have committed.
var ErrClosed = errors.New("the decider is closed")

// Config configures a Driver.
type Config struct {
	Client *client.Client
	// The drivers with equal Name, Version, CodeHash and token run each other's commands.
	Name, Version string
	CodeHash      uint64
	// Position has committed, or is 0.
	Position uint64
	// The driver sets Random in both machines' configurations, and Router.Executor.
	Executor core.Config
	Router   router.Config
	Decoder  router.Decoder
	// Evaluate and DeliverAnswer run on the loop. After an error of Evaluate, the driver
	// discards the batch, fails all commands with ErrClosed, and stops.
	Evaluate      func(*core.Batch) error
	DeliverAnswer func(*core.Command)
}

// Driver connects the executor of one decider to the client, the group and the application's code.
// One goroutine, the loop, owns the executor and the group. Others post their input to it.
type Driver struct {
	client   *client.Client
	config   Config
	executor *core.Executor
	group    *group
	inbox    inbox
	sender   sender

	// lifetime ends, and stopped is closed, after the loop has answered every command.
	lifetime  context.Context
	cancel    context.CancelFunc
	stopped   chan struct{}
	startedAt time.Time
	// drainDeadline is core.Never until Close.
	drainDeadline time.Duration
	isClosing     atomic.Bool

	// callCount counts the unanswered commands of this process's callers.
	callCount atomic.Int64
	backlog   core.Backlog
	// fenceMutex guards fenceToken, which is the executor's as of the last Flush.
	fenceMutex sync.Mutex
	fenceToken dcb.FenceToken
}

// Start returns a running driver. The caller must Close it.
func Start(config Config) *Driver {
	d := &Driver{
		client: config.Client, config: config, inbox: inbox{wake: make(chan struct{}, 1)},
		stopped: make(chan struct{}), startedAt: time.Now(), drainDeadline: core.Never,
	}
	d.lifetime, d.cancel = context.WithCancel(resend.TrustKeyOrigins(context.Background()))
	d.sender = sender{driver: d, handoffs: make(chan []core.Request, maxHandoffCount)}
	config.Executor.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	d.executor = core.NewExecutor(config.Executor)
	d.executor.ObservePosition(config.Position)
	d.fenceToken = d.executor.GetFenceToken()
	d.config.Router.Backlog = &d.backlog
	d.group = newGroup(d)
	go d.runLoop()
	return d
}

// Submit starts command, which then reaches Config.DeliverAnswer exactly once, unless Submit fails.
func (d *Driver) Submit(command *core.Command) (err error) {
	if d.callCount.Add(1) > core.MaxCommandCount {
		err = core.ErrOverloaded
	} else if d.isClosing.Load() || !d.inbox.addInput(command, false) {
		err = ErrClosed
	}
	if err != nil {
		d.callCount.Add(-1)
	}
	return err
}

// ObservePosition reports a position that has committed.
func (d *Driver) ObservePosition(position uint64) {
	d.post(func() { d.executor.ObservePosition(position) })
}

// GetFenceToken returns a recent token for Command.FenceToken. It is current with respect to all delivered answers.
func (d *Driver) GetFenceToken() dcb.FenceToken {
	d.fenceMutex.Lock()
	defer d.fenceMutex.Unlock()
	return d.fenceToken
}

// BeginCall marks the start of a call with a caller's key. A refusal of the key from then on ends the call.
func (d *Driver) BeginCall(command *core.Command) {
	now := d.getTime()
	command.BeginCall(d.GetFenceToken(), now)
}

// post runs step on the loop, unless that has stopped.
func (d *Driver) post(step func()) { d.inbox.addInput(step, true) }

// getTime returns the time for the state machines.
func (d *Driver) getTime() time.Duration { return time.Since(d.startedAt) }

func (d *Driver) runLoop() {
	defer close(d.stopped)
	defer d.cancel()
	defer d.group.close()
	defer d.sender.start()()
	for _, chainID := range d.executor.GetChainIDs() {
		defer d.client.WatchLocks(chainID, func(name dcb.LockName) { d.post(func() { d.executor.Yield(chainID, name) }) })()
	}
	timer := time.NewTimer(core.Never)
	defer timer.Stop()
	var inputs []any
	for timerAt := core.Never; ; {
		inputs = d.handleInputs(d.inbox.takeInputs(inputs, false))
		now := d.getTime()
		flushAt := min(d.flush(now), d.drainDeadline)
		if now >= d.drainDeadline || d.drainDeadline != core.Never && d.callCount.Load() == 0 && d.group.router.IsDrained() {
			break
		}
		if flushAt <= now {
			continue
		}
		if flushAt < timerAt {
			timerAt = flushAt
			timer.Reset(flushAt - now)
		}
		if d.group.frameAt <= now+tagstorev1.RoutingEpoch {
			d.inbox.awaitFrame()
		}
		select {
		case <-d.inbox.wake:
		case <-timer.C:
			timerAt = core.Never
		}
	}
	d.handleInputs(d.inbox.takeInputs(inputs, true))
	d.group.router.Close(ErrClosed)
	d.executor.Close(ErrClosed)
	d.flush(d.getTime())
}

// handleInputs returns the memory of inputs.
func (d *Driver) handleInputs(inputs []any) []any {
	for _, input := range inputs {
		switch input := input.(type) {
		case *core.Command:
			if !input.KeyMayBeUsed && input.FenceToken.IsZero() {
				input.KeyCreatedAfter = d.executor.GetPosition()
			} else if !input.KeyMayBeUsed {
				// A remote caller may have committed a resend while this send was delayed.
				input.KeyCreatedAfter = input.FenceToken.Position
			}
			d.group.router.Submit(input)
		case func():
			input()
		case core.Request:
			d.executor.Complete(input)
		}
	}
	clear(inputs)
	return inputs[:0]
}

// flush does the work of one Flush of the executor, and returns the time of the next.
func (d *Driver) flush(now time.Duration) time.Duration {
	output := d.executor.Flush(now)
	d.fenceMutex.Lock()
	d.fenceToken = d.executor.GetFenceToken()
	d.fenceMutex.Unlock()
	d.backlog.UpdateLimit(now)
	d.sender.sendRequests(output.Requests)
	for _, command := range output.Answered {
		if command.IsForwarded {
			d.group.router.HandleAnswer(command)
		} else {
			d.group.router.RecordAnswer(command)
			d.deliverAnswer(command)
		}
	}
	flushAt := min(output.FlushAt, d.group.flush(now))
	if output.Batch != nil {
		if err := d.config.Evaluate(output.Batch); err != nil {
			output.Batch.Fail(err)
			d.drainDeadline = now
		}
	}
	return flushAt
}

// deliverAnswer ends the call of a command of this process.
func (d *Driver) deliverAnswer(command *core.Command) {
	if command.QueryError == nil {
		d.backlog.RemoveCommand(command)
	}
	if command.Answer.Verdict == core.TokenOutdated && command.RenewFenceToken(d.getTime()) && d.inbox.addInput(command, true) {
		return
	}
	d.callCount.Add(-1)
	d.config.DeliverAnswer(command)
}

// Close hands this driver's items to the others, and waits up to drainTimeout for the unanswered commands.
func (d *Driver) Close() {
	if !d.isClosing.Swap(true) {
		d.post(func() {
			d.drainDeadline = min(d.drainDeadline, d.getTime()+drainTimeout)
			d.group.router.Leave()
		})
	}
	<-d.stopped
}
