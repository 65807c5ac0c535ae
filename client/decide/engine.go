package decide

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxDecisionCount bounds the unanswered commands, local and forwarded. Further ones are refused as overloaded.
	maxDecisionCount = 1 << 17
	// With at least batchingDecisionCount unanswered commands, passes are a frame
	// interval apart, so that their requests share frames and reads.
	batchingDecisionCount = 16
	// A slow store gets larger batches, which cost it less per request.
	passesPerCommit = 4
	maxPassInterval = 8 * time.Millisecond
	// Passes are not delayed for racingDuration after a repeated conflict: a
	// delay between read and append would lose every race against plain clients.
	racingDuration = 50 * time.Millisecond
	// maxStepsPerFlush keeps requests flowing while the engine works off a backlog.
	maxStepsPerFlush = 512
	// maxSweepCount decisions are checked for cancellation per heartbeat.
	maxSweepCount = 8192
	// keyPrefixLength base32 characters give generated keys 80 random bits.
	keyPrefixLength = 16
)

var errOverloaded = &dcb.Error{Code: dcb.CodeOverloaded, Message: "the decider has too many unanswered commands", RetryAfter: 100 * time.Millisecond}

// engine runs the decisions of one Handle. One goroutine owns all its state
// and works in passes: it runs the posted steps, then sends what they produced.
type engine struct {
	client  *client.Client
	rules   rules
	options Options

	lifetime      context.Context
	cancel        context.CancelFunc
	stopped       chan struct{}
	wake          chan struct{}
	requests      chan []request
	replayReads   chan struct{}
	decisionCount atomic.Int64
	// progressCount stands still only while the engine is blocked, and its sessions then fall silent.
	progressCount atomic.Uint64

	// mutex guards inbox and closed. inbox is bounded by the requests in flight.
	mutex  sync.Mutex
	inbox  []func()
	closed bool

	// now is the start of the current pass.
	now time.Time
	// clock orders the starts of decisions, reads and appends. A request that
	// has a later stamp than a decision observes a head from within its call.
	clock     uint64
	keyPrefix string
	// seenPosition is the highest head that an answer or the group has reported.
	seenPosition              uint64
	decisions                 []*decision
	sweepIndex                int
	admission                 admission
	conflictedAt, probesUntil time.Time
	cache                     cache
	history                   history
	// The unread entries are read, and the waiters of changedEntries advanced, at the end of the pass.
	unreadAtHead, unreadAtSeen, changedEntries []*entry

	filter     tagFilter
	chain      chain
	group      group
	forwarding forwarding
	turns      turns
	heat       heat
	dedication dedication
	// outbox has the requests of the current pass, in order.
	outbox []request
	gaps   map[uint64]time.Time
	// states is the reused argument of rules.decide.
	states []State
}

func newEngine(c *client.Client, r rules, options Options) *engine {
	e := &engine{
		client: c, rules: r, options: options,
		stopped: make(chan struct{}), wake: make(chan struct{}, 1), replayReads: make(chan struct{}, maxReplayReads),
		requests:  make(chan []request, maxQueuedFrames),
		keyPrefix: cryptorand.Text()[:keyPrefixLength],
		cache:     newCache(cmp.Or(options.CacheItemCount, defaultCacheItemCount)),
		chain:     chain{id: rand.Uint64() | 1},
		group:     group{processID: rand.Uint64(), sessions: map[string]*session{}},
		turns:     turns{byKey: map[uint64]*turn{}, demandedUntil: map[uint64]time.Time{}},
		heat:      heat{foldScores: map[*untypedFold]uint64{}},
		gaps:      map[uint64]time.Time{},
	}
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	return e
}

// post schedules step on the engine's goroutine. It reports false after Close.
func (e *engine) post(step func()) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.closed {
		return false
	}
	if e.inbox = append(e.inbox, step); len(e.inbox) == 1 {
		select {
		case e.wake <- struct{}{}:
		default:
		}
	}
	return true
}

// submit starts a local decision from any goroutine.
func (e *engine) submit(d *decision) {
	var err error
	d.items, err = e.rules.query(d.command)
	if e.decisionCount.Add(1) > maxDecisionCount {
		err = errOverloaded
	} else if err == nil && !e.post(func() { e.startLocalDecision(d) }) {
		err = ErrClosed
	}
	if err != nil {
		e.decisionCount.Add(-1)
		d.done(answer{}, err)
	}
}

func (e *engine) run() {
	defer close(e.stopped)
	defer close(e.requests)
	go e.sendRequests()
	heartbeats := time.NewTicker(tagstorev1.SessionHeartbeatInterval)
	defer heartbeats.Stop()
	e.maintainSessions()
	var steps []func()
	for !e.closed {
		select {
		case <-e.wake:
		case <-e.lifetime.Done():
		case <-heartbeats.C:
			e.post(e.handleHeartbeat)
		}
		e.mutex.Lock()
		steps, e.inbox = e.inbox, steps[:0]
		e.closed = e.lifetime.Err() != nil
		e.mutex.Unlock()
		e.runPass(steps)
		if len(e.decisions) >= batchingDecisionCount && e.now.Sub(e.conflictedAt) > racingDuration {
			interval := max(tagstorev1.GetFrameInterval(e.group.getSize()), min(e.chain.commitLatency/passesPerCommit, maxPassInterval))
			time.Sleep(interval - time.Since(e.now))
		}
	}
	e.dropAbandonedDecisions(e.decisions)
}

func (e *engine) runPass(steps []func()) {
	e.now = time.Now()
	for chunk := range slices.Chunk(steps, maxStepsPerFlush) {
		for _, step := range chunk {
			step()
		}
		e.advanceWaiters()
		e.enqueueReads(&e.unreadAtHead, 0)
		e.enqueueReads(&e.unreadAtSeen, e.seenPosition)
		e.flushRequests()
		e.progressCount.Add(1)
		e.flushSessions()
	}
	clear(steps)
}

func (e *engine) handleHeartbeat() {
	e.maintainSessions()
	e.resumeAfterRegrouping()
	e.announceDedication()
	e.sweepDecisions()
	e.expireTurns()
	e.expireGaps()
}

func (e *engine) takeStamp() uint64 {
	e.clock++
	return e.clock
}
