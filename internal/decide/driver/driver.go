// Package driver connects the state machines of package decide to a client, a clock and goroutines.
// The Go client runs it in the application's process, and a gateway runs it for each remote worker.
package driver

import (
	"context"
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

// A batch is bounded, but the inputs of an iteration are not. Batches may follow them for flushTimeRatio
// times as long, so that a process which is flooded with commands still runs some.
const flushTimeRatio = 2

// Config configures a Driver.
type Config struct {
	Client *client.Client
	// The drivers with equal Name, Version, CodeHash and token run each other's commands.
	Name, Version string
	CodeHash      uint64
	// WorkerAddress names a remote worker in status. It is empty if the decider's code runs in this process.
	WorkerAddress string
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
	// FindException returns the panic or exception that caused a refusal, or nil. Status counts it as a failure.
	FindException func(*core.Answer) error
}

// Driver connects the executor of one decider to the client, the group and the application's code.
// One goroutine, the loop, owns the machine and the group. Others post their input to it.
type Driver struct {
	client  *client.Client
	config  Config
	machine *Machine
	group   *group
	inbox   inbox
	sender  sender
	monitor monitor

	// lifetime ends after the loop has answered every command. stopped is closed after the last report.
	lifetime  context.Context
	cancel    context.CancelFunc
	stopped   chan struct{}
	startedAt time.Time
	isClosing atomic.Bool

	// callCount counts the unanswered commands of this process's callers.
	callCount atomic.Int64
	// mutex guards the fields below, which are the machine's as of the last Flush.
	mutex      sync.Mutex
	fenceToken dcb.FenceToken
	timers     router.Timers
}

// Start returns a running driver. The caller must Close it.
func Start(config Config) *Driver {
	d := &Driver{
		client: config.Client, config: config, inbox: inbox{wake: make(chan struct{}, 1)},
		stopped: make(chan struct{}), startedAt: time.Now(),
	}
	d.lifetime, d.cancel = context.WithCancel(resend.TrustPositions(context.Background()))
	d.sender = sender{driver: d, handoffs: make(chan []core.Request, maxHandoffCount)}
	config.Executor.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	d.group = newGroup(d)
	d.machine = NewMachine(Host{SendRequests: d.sendRequests, ApplyRouting: d.group.applyOutput, DeliverAnswer: d.deliverAnswer}, config.Executor, config.Router)
	d.machine.Executor.ObservePosition(config.Position)
	d.fenceToken = d.machine.Executor.GetFenceToken()
	go d.runLoop()
	go d.sendReports()
	return d
}

// Submit starts command, which then reaches Config.DeliverAnswer exactly once, unless Submit fails.
func (d *Driver) Submit(command *core.Command) (err error) {
	command.ArrivedAt = d.getTime()
	if ctx, isContext := command.Call.(context.Context); isContext {
		if deadline, exists := ctx.Deadline(); exists {
			command.Deadline = max(deadline.Sub(d.startedAt), 1)
		}
	}
	d.monitor.recordCall(command)
	if d.callCount.Add(1) > core.MaxCommandCount {
		err = core.ErrOverloaded
	} else if d.isClosing.Load() || !d.inbox.addInput(command, false) {
		err = ErrClosed
	}
	if err != nil {
		d.callCount.Add(-1)
		d.monitor.recordAnswer(command, core.Failed, err)
	}
	return err
}

// ObservePosition reports a position that has committed.
func (d *Driver) ObservePosition(position uint64) {
	d.post(func() { d.machine.Executor.ObservePosition(position) })
}

// GetFenceToken returns a recent token for Command.FenceToken. It is current with respect to all delivered answers.
func (d *Driver) GetFenceToken() dcb.FenceToken {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.fenceToken
}

// GetTimers returns the stage times since Start.
func (d *Driver) GetTimers() router.Timers {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.timers
}

// BeginCall marks the start of a call with a caller's key. A refusal of the key from then on ends the call.
func (d *Driver) BeginCall(command *core.Command) {
	now := d.getTime()
	command.BeginCall(d.GetFenceToken(), rand.Uint32(), now)
}

// GenerateKey turns a unique name into a key that needs no lookup.
func (d *Driver) GenerateKey(name string) string {
	return resend.GenerateKey(name, d.client.ClusterID(), d.GetFenceToken().Position)
}

// IsGeneratedKey reports whether key has the form of a result of GenerateKey.
func (d *Driver) IsGeneratedKey(key string) bool {
	_, isGenerated := resend.ParseGeneratedKey(key, d.client.ClusterID())
	return isGenerated
}

// post runs step on the loop, unless that has stopped.
func (d *Driver) post(step func()) { d.inbox.addInput(step, true) }

// getTime returns the time for the state machines.
func (d *Driver) getTime() time.Duration { return time.Since(d.startedAt) }

func (d *Driver) runLoop() {
	defer d.cancel()
	defer d.group.close()
	defer d.sender.start()()
	for _, chainID := range d.machine.Executor.GetChainIDs() {
		defer d.client.WatchLocks(chainID, func(name dcb.LockName) { d.post(func() { d.machine.Executor.Yield(chainID, name) }) })()
	}
	timer := time.NewTimer(core.Never)
	defer timer.Stop()
	var inputs []any
	for timerAt := core.Never; ; {
		startedAt := d.getTime()
		inputs = d.handleInputs(d.inbox.takeInputs(inputs, false))
		now := d.getTime()
		flushAt := d.flush(now)
		for end := now + flushTimeRatio*(now-startedAt); flushAt <= now && d.getTime() < end; {
			now = d.getTime()
			flushAt = d.flush(now)
		}
		if d.machine.IsStopped() {
			break
		}
		if flushAt <= now {
			continue
		}
		if flushAt < timerAt {
			timerAt = flushAt
			timer.Reset(flushAt - now)
		}
		if d.group.frameAt <= now+tagstorev1.MaxFrameInterval {
			d.inbox.awaitFrame()
		}
		select {
		case <-d.inbox.wake:
		case <-timer.C:
			timerAt = core.Never
		}
	}
	for _, input := range d.inbox.takeInputs(inputs, true) {
		if command, isCommand := input.(*core.Command); isCommand {
			command.Answer.Err = ErrClosed
			d.deliverAnswer(command)
		}
	}
}

// handleInputs returns the memory of inputs.
func (d *Driver) handleInputs(inputs []any) []any {
	d.machine.Router.SetTime(d.getTime())
	for _, input := range inputs {
		switch input := input.(type) {
		case *core.Command:
			d.machine.Submit(input)
		case func():
			input()
		case core.Request:
			d.machine.Executor.Complete(input)
		}
	}
	clear(inputs)
	return inputs[:0]
}

// flush does the work of one Flush of the machine, and returns the time of the next.
func (d *Driver) flush(now time.Duration) time.Duration {
	batch, flushAt := d.machine.Flush(now)
	if batch != nil {
		if err := d.config.Evaluate(batch); err != nil {
			d.monitor.recordError(err)
			batch.Fail(err)
			d.machine.Stop()
		}
	}
	return flushAt
}

// sendRequests precedes the answers of each Flush.
func (d *Driver) sendRequests(requests []core.Request) {
	d.mutex.Lock()
	d.fenceToken, d.timers = d.machine.Executor.GetFenceToken(), d.machine.Router.GetTimers()
	d.mutex.Unlock()
	d.monitor.isOwner.Store(d.machine.Router.HasItems())
	d.sender.sendRequests(requests)
}

func (d *Driver) deliverAnswer(command *core.Command) {
	d.callCount.Add(-1)
	verdict, err := command.Answer.Verdict, command.Answer.Err
	if verdict == core.Refused {
		if err = d.config.FindException(&command.Answer); err != nil {
			verdict = core.Failed
		}
	}
	d.monitor.recordAnswer(command, verdict, err)
	d.config.DeliverAnswer(command)
}

// Close hands this driver's items to the others, and waits up to drainTimeout for the unanswered commands.
func (d *Driver) Close() {
	if !d.isClosing.Swap(true) {
		d.post(func() { d.machine.Drain(d.getTime()) })
	}
	<-d.stopped
}
