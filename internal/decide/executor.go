package decide

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// MaxCommandCount bounds the unanswered commands. Further ones are refused as overloaded.
	MaxCommandCount    = 1 << 17
	defaultMaxRunCount = 256
	// Every maintenanceInterval, unused locks are released and maxSweepCount calls are checked for their end.
	maintenanceInterval = 100 * time.Millisecond
	maxSweepCount       = 8192
)

// Never is the Output.FlushAt of an executor that waits only for input.
const Never = time.Duration(math.MaxInt64)

// The probes that an application can act on.
const (
	ProbeConflict       = "decide.conflict"
	ProbeUnportableFold = "decide.unportable_fold"
	ProbeOversizedNote  = "decide.oversized_note"
	ProbeRefold         = "decide.refold"
)

// ErrOverloaded answers a command that the executor has no capacity for.
var ErrOverloaded = &dcb.Error{Code: dcb.CodeOverloaded, Message: "the decider has too many unanswered commands", RetryAfter: maintenanceInterval}

// Config configures an Executor.
type Config struct {
	Random *rand.Rand
	// CodeHash identifies the decider's name, version and code. It is not 0.
	CodeHash uint64
	// StateCodec serializes the states of portable folds. If it is nil, the executor uses only states that it has folded itself.
	StateCodec StateCodec
	// CacheItemCount bounds the cached items that no decision uses. It is at least 1.
	CacheItemCount int
	// MaxRunCount bounds a batch, so that requests flow while the executor works off a backlog. The default is 256.
	MaxRunCount int
	// HasRemoteHost is set if each batch costs a round trip. Batches are then as large as the wait of other items allows.
	HasRemoteHost bool
	// MayLockTag, if set, restricts the locks to the read scope of the token.
	MayLockTag func(tag string) bool
	// These switches measure what a mechanism gains; see journal/decision-engine.md.
	DisableChains, DisableLocks, DisableHandoffs bool
	// OnConflict, if set, observes each conflict, with the condition's items in query order.
	OnConflict func(command any, condition *dcb.AppendCondition, position uint64)
	// OnExcess, if set, gets the error of the commands that the turns of an item's lock cannot serve. It may miss repetitions.
	OnExcess func(err error)
	// Probe, if set, counts one execution of the rare branch called name.
	Probe func(name string)
}

// Output is the work that a Flush leaves to the host. It is valid until the next Flush.
type Output struct {
	// Requests must reach the store in this order, on one stream.
	Requests []Request
	Answered []*Command
	// Batch, if not nil, must be evaluated before the next Flush. Other methods may be called meanwhile.
	Batch *Batch
	// FlushAt is the time of the next Flush, unless an input comes first.
	FlushAt time.Duration
}

// Request is an *Append, *Read, *Lookup, *Acquisition or *Release. The host may send it
// from another goroutine. It then sets the reply fields and calls Complete, except for a Release.
type Request interface{ applyReply(e *Executor) }

// Executor runs the commands of one decider. It has a single owner.
type Executor struct {
	environment
	// errorToken is the latest token of a fenced error.
	errorToken dcb.FenceToken
	hasPeers   bool
	precheck   precheck
	// excessError is the last error of refuseExcess, for the route with excessTags.
	excessError *dcb.Error
	excessTags  []string

	scheduler      scheduler
	keys           keyQueues
	items          itemStore
	runner         runner
	foreignWriters foreignWriters
	// catchingUp has the requested locks whose entries are read meanwhile.
	catchingUp []*lock
	// runDuration estimates the time of one run. It follows a shorter sample at once, and longer ones slowly.
	runDuration time.Duration
	// After a cut, other chains may be passing on undecided states that depend on it. Taking
	// those would cut this chain again, and its own notes would continue the cascade.
	awaitsVerdictsUntil time.Duration
	// A decision moves to the second chain after two conflicts. Its locks then also stop the appends of the first.
	chains [2]chain

	// appendCount counts the appends in flight.
	appendCount int
	// awaitsStore is set if the last Flush has left requests or retries, and the store has served nothing since.
	awaitsStore bool
	// answeredMembers have replies that the next Flush applies.
	answeredMembers []*Append
	freeDecisions   freeList[decision]
	freeMembers     freeList[Append]
	// returned is the result of the last Flush, whose memory the next one reuses.
	returned      Output
	maintenanceAt time.Duration
}

// NewExecutor returns an executor with an empty cache.
func NewExecutor(config Config) *Executor {
	assert(config.CodeHash != 0 && config.CacheItemCount > 0, "Config.CodeHash or CacheItemCount is 0")
	config.MaxRunCount = cmp.Or(config.MaxRunCount, defaultMaxRunCount)
	e := &Executor{environment: environment{config: config}, keys: keyQueues{newHashTable[decision](config.Random.Uint64())}}
	e.runner.batch.totals = knownTotals{}
	e.items = newItemStore(&e.environment, e.scheduler.resumeDecision, e.rejectDecision)
	e.scheduler = scheduler{environment: &e.environment, maxRunCount: config.MaxRunCount}
	for i := range e.chains {
		e.chains[i] = chain{id: config.Random.Uint64() | 1, locker: newLocker(e, &e.chains[i])}
	}
	return e
}

// GetChainIDs returns the chains whose yield notices the host must pass to Yield.
func (e *Executor) GetChainIDs() []uint64 { return []uint64{e.chains[0].id, e.chains[1].id} }

// SetPeerCount reports how many other processes run the decider.
func (e *Executor) SetPeerCount(count int) { e.hasPeers = count > 0 }

// GetQueueDelay returns the age, at the last Flush, of the oldest command that has not started.
func (e *Executor) GetQueueDelay() time.Duration { return e.scheduler.getQueueDelay(e.now) }

// ExportSnapshot returns the committed state of item, if it is cached and can be exchanged. Position is 0 while it must be read.
func (e *Executor) ExportSnapshot(item Item) (Snapshot, bool) { return e.items.exportSnapshot(item) }

// ImportSnapshot advances item to snapshot. It ignores one that is empty, older, or of another item or code.
// In any case the next decision reads the events after the cached state.
func (e *Executor) ImportSnapshot(item Item, snapshot Snapshot) {
	e.items.importSnapshot(item, snapshot)
	if cached := e.items.cache.findEntry(item); cached != nil && cached.committed.eventCount >= minInheritedEventCount {
		e.scheduler.monitor.hasInherited = true
	}
}

// Complete takes a request with its reply. The host must not use the request afterwards.
func (e *Executor) Complete(request Request) {
	e.awaitsStore = e.awaitsStore && isOutageFailure(request)
	request.applyReply(e)
}

func isOutageFailure(request Request) bool {
	var err error
	switch r := request.(type) {
	case *Append:
		err = r.Err
	case *Read:
		err = r.Err
	case *Lookup:
		err = r.Err
	case *Acquisition:
		err = r.Err
	}
	if err == nil {
		return false
	}
	code := dcb.GetCode(err)
	return code == dcb.CodeUnavailable || code == dcb.CodeOutcomeUnknown
}

// Flush takes the results of the last batch, and advances the decisions that can.
// now is monotonic time since any origin, and is not negative.
func (e *Executor) Flush(now time.Duration) *Output {
	assert(now >= e.now, "the time of a Flush precedes that of the last one")
	elapsed := now - e.now
	if e.appendCount > 0 {
		e.scheduler.window.addBusyTime(elapsed)
	}
	e.now = now
	e.scheduler.outage.RecordState(now, e.awaitsStore)
	e.completeMembers()
	e.runner.recordFoldDurations(elapsed)
	e.limitRunCount(elapsed)
	stepCount, runCount := e.runner.batch.countSteps(), len(e.runner.batch.Runs)
	e.completeBatch()
	if now >= e.maintenanceAt {
		e.maintenanceAt = now + maintenanceInterval
		e.sweepDecisions()
		e.scheduler.monitor.RecordBacklog(now, len(e.scheduler.decisions), e.GetQueueDelay())
		e.startLateCatchUps()
		for i := range e.chains {
			e.chains[i].locker.expireLocks()
		}
	}
	e.items.continueFolds(elapsed, stepCount, runCount)
	e.items.continueReadAheads()
	e.startFolds()
	e.advanceDecisions()
	for i := range e.chains {
		e.chains[i].locker.updateLocks()
	}
	e.continueCatchUps()
	e.items.sendReads()
	e.runner.addCopySlots(&e.items)
	e.awaitsStore = e.requestCount+len(e.scheduler.delayed) > 0

	e.output.Batch, e.output.FlushAt = e.runner.getBatch(), e.getFlushTime()
	clear(e.returned.Requests)
	clear(e.returned.Answered)
	e.returned, e.output = e.output, Output{Requests: e.returned.Requests[:0], Answered: e.returned.Answered[:0]}
	return &e.returned
}

func (e *Executor) getFlushTime() time.Duration {
	switch s := &e.scheduler; {
	case e.runner.getBatch() != nil || e.items.reader.hasWork() || s.chooseQueue(0) != nil:
		return e.now
	case len(s.decisions) > 0 || len(e.chains[0].locker.retained) > 0:
		return min(e.maintenanceAt, s.getRetryTime())
	}
	return Never
}

// Close fails all commands with err, or with an unknown outcome that wraps it.
// The next Flush returns them, and releases the locks.
func (e *Executor) Close(err error) {
	e.completeMembers()
	for _, d := range slices.Backward(e.scheduler.decisions) {
		e.failDecision(d, err)
	}
	for _, id := range e.GetChainIDs() {
		e.Yield(id, dcb.LockName{})
	}
}

func assert(condition bool, violation string) {
	if !condition {
		panic("decide: " + violation)
	}
}
