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
)

const (
	// maxDecisionCount bounds the unanswered commands, local and forwarded. Further ones are refused as overloaded.
	maxDecisionCount = 1 << 17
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
	replayReads   chan struct{}
	decisionCount atomic.Int64
	// progressCount stands still only while the engine is blocked, and its sessions then fall silent.
	progressCount atomic.Uint64

	inbox inbox

	// now is the start of the current pass.
	now time.Time
	// clock orders the starts of decisions, reads and appends. A request that
	// has a later stamp than a decision observes a head from within its call.
	clock     uint64
	keyPrefix string
	// seenPosition is the highest head that an answer or the group has reported.
	seenPosition uint64
	// minFenceToken is the latest token of a fenced error. After a change of leader, earlier ones fail with any key.
	minFenceToken             dcb.FenceToken
	decisions                 []*decision
	sweepIndex                int
	admission                 admission
	conflictedAt, probesUntil time.Time
	cache                     cache
	history                   history
	// The unread entries are read, and the waiters of changedEntries advanced, at the end of the pass.
	unreadAtHead, unreadAtSeen, changedEntries []*entry

	filter      tagFilter
	chain       chain
	group       group
	forwarding  forwarding
	turns       turns
	frequencies frequencySketch
	balancer    balancer
	backlog     backlog
	outbox      outbox
	gaps        map[uint64]gap
	// states is the reused argument of rules.decide.
	states []State
}

func newEngine(c *client.Client, r rules, options Options) *engine {
	options.OwnerCount = min(cmp.Or(options.OwnerCount, defaultOwnerCount), ownerSlotCount)
	e := &engine{
		client: c, rules: r, options: options,
		stopped: make(chan struct{}), inbox: inbox{wake: make(chan struct{}, 1)}, replayReads: make(chan struct{}, maxReplayReads),
		outbox:      outbox{handoffs: make(chan []request, maxQueuedFrames)},
		keyPrefix:   cryptorand.Text()[:keyPrefixLength],
		cache:       newCache(cmp.Or(options.CacheItemCount, defaultCacheItemCount)),
		chain:       chain{id: rand.Uint64() | 1},
		group:       group{processID: rand.Uint64(), sessions: map[string]*session{}},
		turns:       turns{byKey: map[uint64]*turn{}, demandedUntil: map[uint64]time.Time{}},
		frequencies: frequencySketch{folds: map[*untypedFold]*foldFrequency{}},
		gaps:        map[uint64]gap{},
	}
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	return e
}

// submitDecision starts a local decision from any goroutine.
func (e *engine) submitDecision(d *decision) {
	var err error
	d.items, err = e.rules.query(d.command)
	if e.decisionCount.Add(1) > maxDecisionCount {
		err = errOverloaded
	} else if err == nil && !e.postStep(d, false) {
		err = ErrClosed
	}
	if err != nil {
		e.decisionCount.Add(-1)
		d.caller.receiveAnswer(answer{}, err)
	}
}

func (e *engine) handleHeartbeat() {
	e.maintainSessions()
	e.resumeAfterRegrouping()
	e.balanceLoad()
	e.group.chooseRelay()
	e.backlog.adjustLimit()
	e.sweepDecisions()
	e.expireTurns()
	e.expireGaps()
}

func (e *engine) takeStamp() uint64 {
	e.clock++
	return e.clock
}
