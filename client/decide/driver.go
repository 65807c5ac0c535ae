package decide

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

const (
	defaultCacheItemCount = 1 << 17
	// drainTimeout bounds how long Close waits for the unanswered commands.
	drainTimeout = 2 * time.Second
	// keyPrefixLength base32 characters give generated keys 80 random bits.
	keyPrefixLength = 16
)

// driver connects the executor of one Handle to the client, the group and the application's code.
// One goroutine, the loop, owns the executor and the group. Others post their input to it.
type driver struct {
	client   *client.Client
	rules    *rules
	options  Options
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
	keyPrefix string
	keyCount  atomic.Uint64
}

func newDriver(c *client.Client, r *rules, options Options) *driver {
	d := &driver{
		client: c, rules: r, options: options, inbox: inbox{wake: make(chan struct{}, 1)},
		stopped: make(chan struct{}), startedAt: time.Now(), drainDeadline: core.Never, keyPrefix: cryptorand.Text()[:keyPrefixLength],
	}
	d.lifetime, d.cancel = context.WithCancel(context.Background())
	d.sender = sender{driver: d, handoffs: make(chan []core.Request, maxHandoffCount)}
	d.executor = core.NewExecutor(core.Config{
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), CodeHash: r.hashIdentity(), StateCodec: r,
		CacheItemCount: cmp.Or(options.CacheItemCount, defaultCacheItemCount),
		DisableChains:  options.DisableChains, DisableLocks: options.DisableTurns, DisableHandoffs: options.DisableHandoffs,
		OnConflict: options.OnConflict, Probe: r.counters.recordProbe,
	})
	d.group = newGroup(d)
	return d
}

// post runs step on the loop, unless that has stopped.
func (d *driver) post(step func()) { d.inbox.addInput(step) }

// getTime returns the time for the state machines.
func (d *driver) getTime() time.Duration { return time.Since(d.startedAt) }

func (d *driver) runLoop() {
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
func (d *driver) handleInputs(inputs []any) []any {
	for _, input := range inputs {
		switch input := input.(type) {
		case *core.Command:
			if !input.KeyMayBeUsed {
				input.KeyCreatedAfter = d.executor.GetPosition()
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
func (d *driver) flush(now time.Duration) time.Duration {
	output := d.executor.Flush(now)
	d.sender.sendRequests(output.Requests)
	for _, command := range output.Answered {
		if command.IsForwarded {
			d.group.router.HandleAnswer(command)
		} else {
			d.deliverAnswer(command)
		}
	}
	flushAt := min(output.FlushAt, d.group.flush(now))
	if output.Batch != nil {
		output.Batch.Evaluate(d.rules)
	}
	return flushAt
}

// deliverAnswer ends the call of a command of this process.
func (d *driver) deliverAnswer(command *core.Command) {
	d.callCount.Add(-1)
	answer := &command.Answer
	if answer.Verdict == core.Repeated || answer.Verdict == core.KeyReused {
		d.rules.decodeStoredAnswer(command.Key, answer)
	}
	command.Call.(answerReceiver).receiveAnswer(answer)
}

func (d *driver) close() {
	if !d.isClosing.Swap(true) {
		d.post(func() {
			d.drainDeadline = d.getTime() + drainTimeout
			d.group.router.Leave()
		})
	}
	<-d.stopped
}
