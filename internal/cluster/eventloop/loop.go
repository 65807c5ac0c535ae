// Package eventloop drives a machine.Machine on one goroutine with real time,
// real randomness and real concurrency.
package eventloop

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/forwarding"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxGroupDuration bounds the steps between two flushes, so that a backlog
// does not delay the output of the steps that have already run.
const maxGroupDuration = 2 * time.Millisecond

// maxIdleWorkerCount bounds the goroutines that wait for background work.
const maxIdleWorkerCount = 4

// ErrStopped reports that the loop no longer runs steps.
var ErrStopped = errors.New("the event loop has stopped")

// Config connects a loop to its node. All fields but the last are required.
type Config struct {
	Address protocol.Address
	Logger  *slog.Logger
	// Send routes a message and must not block.
	Send func(from protocol.Actor, to protocol.Address, message protocol.Message)
	// OnProbe counts a rare branch. It is called from any goroutine.
	OnProbe func(name string)
	// OnFailure is called when the machine stops the node.
	OnFailure func(err error)
	// MaxLargeMessageBytes, unless it is 0, makes Deliver drop a large message while those that wait have this size. Small ones still arrive.
	MaxLargeMessageBytes int
}

// Loop implements machine.Environment.
type Loop struct {
	config  Config
	machine machine.Machine
	inbox   *inbox
	// urgentInbox shares the wakeup of inbox, and is emptied before each other step.
	urgentInbox *inbox
	urgentSteps []step
	origin      time.Time
	random      *rand.Rand
	// now is refreshed between steps, so that Now costs no clock read.
	now time.Duration
	// flushAt is the earliest time that the latest Flush passed to ScheduleFlush.
	flushAt time.Duration
	// outbox holds the messages of the current group, so that those to one peer share a frame.
	outbox []outgoingMessage
	routed forwarding.Outbox

	// backgroundJobs has no buffer, so a job never waits for a worker.
	backgroundJobs  chan backgroundJob
	idleWorkerCount atomic.Int32

	stopping   atomic.Bool
	stopped    chan struct{}
	goroutines sync.WaitGroup
	busyTime   atomic.Int64
}

type backgroundJob struct{ work, done func() }

type outgoingMessage struct {
	to      protocol.Address
	message protocol.Message
}

var _ machine.Environment = (*Loop)(nil)

// New returns a loop that queues messages and functions until Start.
func New(config Config) *Loop {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It is documented never to fail.
	wakeup := make(chan struct{}, 1)
	return &Loop{
		config:      config,
		inbox:       &inbox{wakeup: wakeup, maxLargeBytes: config.MaxLargeMessageBytes},
		urgentInbox: &inbox{wakeup: wakeup},
		origin:      time.Now(),
		random:      rand.New(rand.NewChaCha8(seed)),
		stopped:     make(chan struct{}),

		backgroundJobs: make(chan backgroundJob),
	}
}

// Start runs target on a new goroutine.
func (l *Loop) Start(target machine.Machine) {
	l.machine = target
	l.goroutines.Go(l.runLoop)
}

// Stop ends the loop and waits for its background work. Queued steps are discarded.
func (l *Loop) Stop() {
	l.requestStop()
	l.goroutines.Wait()
}

func (l *Loop) requestStop() {
	if !l.stopping.Swap(true) {
		close(l.stopped)
		l.Post(func() {}) // The loop may be idle.
	}
}

func (l *Loop) runLoop() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var steps []step
	var timerAt time.Duration
	for !l.stopping.Load() {
		steps = l.inbox.swapSteps(steps)
		l.runSteps(steps)
		// A timer that fires early only causes another Flush, so most groups leave it alone.
		if flushAt := min(l.now+l.getTickInterval(), l.flushAt); flushAt < timerAt || timerAt <= l.now {
			timerAt = flushAt
			timer.Reset(flushAt - l.now)
		}
		select {
		case <-l.inbox.wakeup:
		case <-timer.C:
		}
	}
}

func (l *Loop) getTickInterval() time.Duration {
	if idler, isIdler := l.machine.(machine.Idler); isIdler && !l.stopping.Load() {
		return min(max(idler.GetIdleDuration(), machine.TickInterval), machine.MaxIdleDuration)
	}
	return machine.TickInterval
}

func (l *Loop) runSteps(steps []step) {
	l.now = time.Since(l.origin)
	groupStart := l.now
	for index := 0; index < len(steps) && !l.stopping.Load(); index++ {
		// The output of urgent steps does not wait for the backlog either.
		if l.urgentInbox.hasSteps.Load() || l.now-groupStart >= maxGroupDuration {
			l.runUrgentSteps()
			l.finishGroup(groupStart)
			groupStart = l.now
		}
		if next := &steps[index]; l.stopping.Load() {
			break
		} else if next.function != nil {
			next.function()
		} else {
			l.machine.Step(next.from, next.message)
		}
		// The step may hold a large frame, and the backlog may take long.
		steps[index] = step{}
		l.now = time.Since(l.origin)
	}
	l.runUrgentSteps()
	l.finishGroup(groupStart)
}

func (l *Loop) runUrgentSteps() {
	l.urgentSteps = l.urgentInbox.swapSteps(l.urgentSteps)
	for index := 0; index < len(l.urgentSteps) && !l.stopping.Load(); index++ {
		l.machine.Step(l.urgentSteps[index].from, l.urgentSteps[index].message)
	}
}

func (l *Loop) finishGroup(groupStart time.Duration) {
	if !l.stopping.Load() {
		l.flushAt = math.MaxInt64
		l.machine.Flush()
	}
	l.routed.SendEnvelopes(l.queueMessage)
	for _, next := range l.outbox {
		l.config.Send(l.config.Address.Actor, next.to, next.message)
	}
	clear(l.outbox)
	l.outbox = l.outbox[:0]
	l.now = time.Since(l.origin)
	l.busyTime.Add(int64(l.now - groupStart))
}

// Deliver queues a message of size bytes, or drops it if the inbox is full.
func (l *Loop) Deliver(from protocol.Address, message protocol.Message, size int) {
	l.inbox.addStep(step{from: from, message: message}, size)
}

// DeliverUrgently is like Deliver, but message overtakes a backlog of other steps.
func (l *Loop) DeliverUrgently(from protocol.Address, message protocol.Message, size int) {
	l.urgentInbox.addStep(step{from: from, message: message}, size)
}

// Post runs function as a step of the machine, in the order of the calls. It
// never blocks or drops, so each caller must bound its own outstanding calls.
func (l *Loop) Post(function func()) { l.inbox.addStep(step{function: function}, 0) }

// PostMessage is like Deliver, but never drops message.
func (l *Loop) PostMessage(from protocol.Address, message protocol.Message) {
	l.Post(func() { l.machine.Step(from, message) })
}

// Call runs function as a step of loop's machine and returns its result. After
// an error, function may still run.
func Call[Result any](ctx context.Context, loop *Loop, function func() Result) (result Result, err error) {
	results := make(chan Result, 1)
	loop.Post(func() { results <- function() })
	select {
	case result = <-results:
	case <-loop.stopped:
		err = ErrStopped
	case <-ctx.Done():
		err = ctx.Err()
	}
	return result, err
}

// BusyTime is the total time spent in steps and flushes.
func (l *Loop) BusyTime() time.Duration { return time.Duration(l.busyTime.Load()) }

// DroppedCount is the number of messages that found the inbox full.
func (l *Loop) DroppedCount() uint64 {
	return l.inbox.droppedCount.Load() + l.urgentInbox.droppedCount.Load()
}

// Address implements machine.Environment.
func (l *Loop) Address() protocol.Address { return l.config.Address }

// Now implements machine.Environment. It is constant during a step.
func (l *Loop) Now() time.Duration { return l.now }

// WallTime implements machine.Environment.
func (l *Loop) WallTime() time.Time { return time.Now() }

// Random implements machine.Environment.
func (l *Loop) Random() *rand.Rand { return l.random }

// Logger implements machine.Environment.
func (l *Loop) Logger() *slog.Logger { return l.config.Logger }

// Send implements machine.Environment.
func (l *Loop) Send(to protocol.Address, message protocol.Message) {
	switch {
	case l.stopping.Load():
	case to.Via != "":
		l.routed.AddMessage(l.config.Address, to, message)
	default:
		l.queueMessage(to, message)
	}
}

func (l *Loop) queueMessage(to protocol.Address, message protocol.Message) {
	l.outbox = append(l.outbox, outgoingMessage{to, message})
}

// ScheduleFlush implements machine.Environment.
func (l *Loop) ScheduleFlush(at time.Duration) { l.flushAt = min(l.flushAt, at) }

// RunInBackground implements machine.Environment.
func (l *Loop) RunInBackground(work, done func()) {
	select {
	case l.backgroundJobs <- backgroundJob{work, done}:
	default:
		l.goroutines.Go(func() { l.runWorker(backgroundJob{work, done}) })
	}
}

// runWorker waits for further jobs after job, since a new goroutine would have to grow its stack again.
func (l *Loop) runWorker(job backgroundJob) {
	for job.work != nil {
		job.work()
		l.Post(job.done)
		if job = (backgroundJob{}); l.idleWorkerCount.Add(1) <= maxIdleWorkerCount {
			select {
			case job = <-l.backgroundJobs:
			case <-l.stopped:
			}
		}
		l.idleWorkerCount.Add(-1)
	}
}

// Probe implements machine.Environment.
func (l *Loop) Probe(name string) { l.config.OnProbe(name) }

// Fail implements machine.Environment.
func (l *Loop) Fail(err error) {
	l.requestStop()
	l.config.OnFailure(err)
}
