// Package driver connects the state machines of package decide to a client, a clock and goroutines.
// The Go client runs it in the application's process, and a gateway runs it for each remote worker.
package driver

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
)

// maxStepDuration is the time after which a loop counts as blocked. The streams then stop their heartbeats.
const maxStepDuration = 2 * time.Second

// Config configures a Driver.
type Config struct {
	Client Client
	// The drivers with equal Name, Version, CodeHash, TrustsPeers and token form a group.
	Name, Version string
	CodeHash      uint64
	// TrustsPeers lets the members run each other's commands and use each other's states; see IsolateMember.
	TrustsPeers bool
	// WorkerAddress names a remote worker in status. It is empty if the decider's code runs in this process.
	WorkerAddress string
	// Position has committed, or is 0.
	Position uint64
	// The driver sets Random in both machines' configurations, Executor.MayLockTag and Router.Executor.
	Executor core.Config
	Router   router.Config
	Decoder  router.Decoder
	// Evaluate runs on the executor's loop, and DeliverAnswer on the router's. After an error of Evaluate, the driver
	// discards the batch, fails all commands with ErrClosed, and stops.
	Evaluate      func(*core.Batch) error
	DeliverAnswer func(*core.Command)
	// FindException returns the panic or exception that caused a refusal, or nil. Status counts it as a failure.
	FindException func(*core.Answer) error
}

// Driver connects the executor of one decider to the client, the group and the application's code.
// One loop owns the executor. Another owns the rest of the machine, and the group.
type Driver struct {
	// BlockedCount is the value of resend.BlockedCountKey for the calls that run outside the executor.
	BlockedCount atomic.Int64

	client    Client
	config    Config
	machine   *Machine
	group     *group
	routing   *loop
	execution execution
	sender    sender
	monitor   monitor
	admission *admission
	held      heldCommands

	// lifetime ends after the loops have answered every command. stopped is closed after the last report.
	lifetime             context.Context
	cancel               context.CancelFunc
	loopsClosed, stopped chan struct{}
	startedAt            time.Time
	isClosing            atomic.Bool
	// isClientClosed ends the streams. A reply with that error would make its origin run the command, before it has this member's states.
	isClientClosed atomic.Bool

	// callCount counts the unanswered commands of this process's callers.
	callCount atomic.Int64
	// endDrain closes drained, once callCount is 0 during Close. isDrainOver is set drainTimeout after the start of Close.
	endDrain    func()
	drained     chan struct{}
	isDrainOver atomic.Bool
	// timers are the router's as of its last Flush.
	timersMutex sync.Mutex
	timers      router.Timers
}

// Start returns a running driver. The caller must Close it.
func Start(config Config) *Driver {
	d := &Driver{
		client: config.Client, config: config, loopsClosed: make(chan struct{}),
		stopped: make(chan struct{}), drained: make(chan struct{}), startedAt: time.Now(), admission: newAdmission(config.Client.HasDownPartition),
	}
	d.endDrain = sync.OnceFunc(func() { close(d.drained) })
	d.lifetime, d.cancel = context.WithCancel(resend.TrustPositions(context.Background()))
	d.sender = sender{driver: d, handoffs: make(chan []core.Request, maxHandoffCount)}
	config.Executor.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	config.Executor.MayLockTag = config.Client.MayLockTag
	d.routing, d.group = newLoop(d.GetTime, d.routeInputs), newGroup(d)
	d.execution.driver, d.execution.loop = d, newLoop(d.GetTime, d.execution.handleInputs)
	d.execution.ObservePosition(config.Position)
	config.Router.Executor, config.Router.Random = &d.execution, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	if !config.TrustsPeers {
		IsolateMember(&config.Executor, &config.Router)
	}
	d.machine = NewMachine(Host{SendRequests: d.sender.sendRequests, ApplyRouting: d.applyRouting, DeliverAnswer: d.deliverAnswer}, config.Executor, config.Router)
	go d.runLoops()
	go d.sendReports()
	return d
}

// RecordFailure counts, for status, a call that has failed without Submit.
func (d *Driver) RecordFailure(command *core.Command, err error) {
	d.monitor.recordAnswer(command, core.Failed, err)
}

// Submit starts command, which then reaches Config.DeliverAnswer exactly once, unless Submit fails.
// A command with HasGuards must be between AdmitCall and EndCall, and may be submitted again after its answer.
func (d *Driver) Submit(command *core.Command) (err error) {
	command.ArrivedAt = d.GetTime()
	if ctx, isContext := command.Call.(context.Context); isContext {
		if deadline, exists := ctx.Deadline(); exists {
			command.Deadline = max(deadline.Sub(d.startedAt), 1)
		}
	}
	if !command.HasGuards {
		if err = d.AdmitCall(command); err != nil {
			return err
		}
	}
	if d.routing.addInputs(false, command) {
		return nil
	}
	if !command.HasGuards {
		d.EndCall(command, &core.Answer{Err: ErrClosed})
	}
	return ErrClosed
}

// CheckAdmission refuses a new call while this process is overloaded. Otherwise it returns the value for Command.AdmittedAt.
func (d *Driver) CheckAdmission() (now time.Duration, err error) {
	if now = d.GetTime(); !d.admission.admitsCall(d.countUnblockedCalls(), now) {
		d.monitor.recordFailure(errSaturated)
		return 0, errSaturated
	}
	return now, nil
}

// countUnblockedCalls omits the calls that wait for a partition that is down. They are no load, and no refusal of others would end them.
func (d *Driver) countUnblockedCalls() int64 { return max(d.callCount.Load()-d.BlockedCount.Load(), 0) }

// AdmitCall counts a call for status, for the bound on unanswered commands, and for Close. Unless it fails, EndCall must follow.
func (d *Driver) AdmitCall(command *core.Command) (err error) {
	d.monitor.recordCall(command)
	if d.callCount.Add(1) > core.MaxCommandCount {
		err = core.ErrOverloaded
		setFlag(&d.admission.hasOverflowed)
	} else if d.isClosing.Load() {
		err = ErrClosed
	}
	if err != nil {
		d.EndCall(command, &core.Answer{Err: err})
	}
	return err
}

// EndCall reads only the constant fields of command.
func (d *Driver) EndCall(command *core.Command, answer *core.Answer) {
	// Turns of a lock are slow without an overload, and the executor bounds their waits.
	if command.AdmittedAt != 0 && (d.config.TrustsPeers || command.HasGuards) {
		d.admission.recordAnswer(answer, d.GetTime()-command.AdmittedAt)
	}
	verdict, err := answer.Verdict, answer.Err
	if verdict == core.Refused {
		if err = d.config.FindException(answer); err != nil {
			verdict = core.Failed
		}
	}
	d.monitor.recordAnswer(command, verdict, err)
	if d.callCount.Add(-1) == 0 && d.isClosing.Load() {
		d.endDrain()
	}
}

// GetCloseError returns ErrClosed once the calls that run outside the executor must end, and otherwise nil.
func (d *Driver) GetCloseError() error {
	if d.isDrainOver.Load() {
		return ErrClosed
	}
	return nil
}

// ObservePosition reports a position that has committed.
func (d *Driver) ObservePosition(position uint64) { d.execution.ObservePosition(position) }

// GetFenceToken returns a recent token for Command.FenceToken. It is current with respect to all delivered answers.
func (d *Driver) GetFenceToken() dcb.FenceToken { return d.execution.GetFenceToken() }

// GetTimers returns the stage times since Start.
func (d *Driver) GetTimers() router.Timers { return loadLocked(&d.timersMutex, &d.timers) }

// BeginCall marks the start of a call with a caller's key. A refusal of the key from then on ends the call.
func (d *Driver) BeginCall(command *core.Command) {
	now := d.GetTime()
	scope, id := d.client.AllocateCallID()
	command.BeginCall(d.GetFenceToken(), scope, id, now)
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

// post runs step on the router's loop, unless that has stopped.
func (d *Driver) post(step func()) { d.routing.addInputs(true, step) }

// GetTime returns the time for the state machines.
func (d *Driver) GetTime() time.Duration { return time.Since(d.startedAt) }

func (d *Driver) runLoops() {
	defer d.cancel()
	defer d.group.close()
	defer d.sender.start()()
	for _, chainID := range d.machine.Executor.GetChainIDs() {
		defer d.client.WatchLocks(chainID, func(name dcb.LockName) {
			d.execution.loop.addInputs(true, func() { d.machine.Executor.Yield(chainID, name) })
		})()
	}
	defer d.client.WatchMoves(&d.execution)()
	go d.group.runTicks()
	go d.group.stalls.runUntil(d.group.lifetime.Done())
	go d.execution.loop.runUntil(d.loopsClosed)
	d.routing.runUntil(d.loopsClosed)
}

func (d *Driver) routeInputs(inputs []any) (flushAt time.Duration, isPacing bool) {
	if l := d.execution.loop; l.isBlocked() {
		// A member whose decider blocks must become unresponsive, and so lose its items.
		loadLocked(&l.stepMutex, &l.timerAt)
	}
	d.applyInputs(inputs)
	now := d.GetTime()
	releaseAt := d.releaseCommands(now)
	// The backlog of an outage stalls every member in turn, and a new owner would first have to read the history.
	if stallTime := d.group.stalls.takeStallTime(); len(d.held.commands) == 0 || !d.admission.isRecovering.Load() {
		d.machine.Router.RecordStall(stallTime)
	}
	if flushAt = min(d.machine.flushRouter(now), releaseAt); d.canReleaseCommand() {
		flushAt = now
	}
	d.machine.Router.RecordBusyTime(d.execution.passCommands())
	if d.machine.shouldStop(now) {
		d.machine.closeParts(d.closeLoops)
		close(d.loopsClosed)
	}
	return flushAt, d.group.isPacing
}

func (d *Driver) applyInputs(inputs []any) {
	now := d.GetTime()
	d.machine.Router.SetTime(now)
	for i, input := range inputs {
		switch input := input.(type) {
		case receivedFrame:
			input.applyFrame(d.machine.Router, inputs[i+1:])
		case *core.Command:
			d.submitCommand(input)
		case answeredCommand:
			d.machine.routeAnswers(now, input)
		case func():
			input()
		}
	}
}

// closeLoops applies their last inputs, from a step of the closed router.
func (d *Driver) closeLoops() (now time.Duration) {
	e := &d.execution
	e.loop.stepMutex.Lock()
	executorInputs, _ := e.loop.takeInputs(true)
	e.loop.stepMutex.Unlock()
	routerInputs, _ := d.routing.takeInputs(true)
	d.applyInputs(routerInputs)
	d.releaseCommands(d.GetTime())
	e.applyInputs(append(executorInputs, e.submitted...), d.GetTime())
	return d.GetTime()
}

func (d *Driver) evaluateBatch(batch *core.Batch) {
	if err := d.config.Evaluate(batch); err != nil {
		d.monitor.recordError(err)
		batch.Fail(err)
		d.machine.Executor.Close(ErrClosed)
		d.post(d.machine.Stop)
	}
}

func (d *Driver) applyRouting(output *router.Output) {
	d.timersMutex.Lock()
	d.timers = d.machine.Router.GetTimers()
	d.timersMutex.Unlock()
	d.monitor.isOwner.Store(d.machine.Router.HasItems())
	d.group.applyOutput(output)
}

func (d *Driver) deliverAnswer(command *core.Command) {
	if !command.HasGuards {
		d.EndCall(command, &command.Answer)
	}
	d.config.DeliverAnswer(command)
}

// Close hands this driver's items to the others, and waits up to drainTimeout for the unanswered commands.
func (d *Driver) Close() {
	if !d.isClosing.Swap(true) {
		d.post(func() { d.machine.Drain(d.GetTime()) })
		defer time.AfterFunc(drainTimeout, func() { d.isDrainOver.Store(true) }).Stop()
	}
	if <-d.stopped; d.callCount.Load() > 0 {
		<-d.drained
	}
}
