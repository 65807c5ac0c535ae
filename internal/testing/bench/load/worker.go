// Package load generates the load of one client process, in each client style,
// and records the answers.
package load

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const (
	// AnswerTimeout is how long a worker waits for answers after its last arrival.
	AnswerTimeout = 10 * time.Second
	// maxInFlight bounds a worker's memory under overload. A further arrival
	// is not submitted, and counts as unanswered.
	maxInFlight = 1 << 17
	// minSleep bounds timer wake-ups at high rates. The delay that it adds
	// counts as latency, which runs from the scheduled arrival.
	minSleep      = 3 * time.Millisecond
	flushInterval = 100 * time.Millisecond
)

var errDropped = dcb.Errorf("dropped", "the load generator did not submit the arrival: its process had %d operations in flight", maxInFlight)

// Store is the part of the client that the plain styles use. A callback must
// not run inside the call that submits it.
type Store interface {
	Append(ctx context.Context, request dcb.AppendRequest) (dcb.AppendResult, error)
	AppendAsync(ctx context.Context, request *dcb.AppendRequest, done func(dcb.AppendResult, error))
	ReadPageAsync(ctx context.Context, request *dcb.ReadRequest, done func(dcb.ReadPage, error))
}

// AwaitAppend implements Store.Append with the AppendAsync of store.
func AwaitAppend(ctx context.Context, store Store, request *dcb.AppendRequest) (result dcb.AppendResult, err error) {
	answered := make(chan struct{})
	store.AppendAsync(ctx, request, func(appendResult dcb.AppendResult, appendErr error) {
		result, err = appendResult, appendErr
		close(answered)
	})
	<-answered
	return result, err
}

// Driver starts an operation without blocking, and later finishes its call once.
type Driver func(*Worker, workload.Operation, time.Duration)

// NewPlainDriver returns the driver for every plan whose style does not use Decide.
func NewPlainDriver(plan *workload.Plan, store Store) Driver {
	if plan.Style == workload.StyleLimit {
		return newLimitDriver(store)
	}
	return newNaiveDriver(store)
}

// Worker runs one source of a plan.
type Worker struct {
	Plan   *workload.Plan
	Index  uint16
	Driver Driver
	Sink   record.Sink

	// getDecideStages is nil without a decider.
	getDecideStages func() decide.Stages
	// disrupt, if set, runs beside the load.
	disrupt      func()
	hasRestarted atomic.Bool

	// ctx and start are constant once Run has set them.
	ctx          context.Context
	start        time.Time
	inFlight     atomic.Int64
	nextSequence atomic.Uint32

	mutex   sync.Mutex
	records []record.Record
	errors  map[string]record.ErrorCount
}

// Run generates the load, with offsets counted from start, and sends the
// records and a summary to Sink. An operation that is still in flight after
// AnswerTimeout gets no record, unless the plan awaits all answers.
func (w *Worker) Run(ctx context.Context, start time.Time) error {
	source := w.Plan.Sources[w.Index]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !w.Plan.AwaitsAllAnswers {
		ctx, cancel = context.WithDeadline(ctx, start.Add(source.Until+AnswerTimeout))
		defer cancel()
	}
	w.ctx, w.start, w.errors = ctx, start, map[string]record.ErrorCount{}
	w.startTask(func() { w.generateLoad(source) })
	if w.disrupt != nil {
		w.startTask(w.disrupt)
	}
	for done := false; !done; {
		done = !sleepFor(ctx, flushInterval) || w.inFlight.Load() == 0
		if err := w.Sink(w.takeMessage(done)); err != nil {
			return err
		}
	}
	return nil
}

// startTask counts task as in flight, so that 0 means that all work is done.
func (w *Worker) startTask(task func()) {
	w.inFlight.Add(1)
	go func() {
		defer w.inFlight.Add(-1)
		task()
	}()
}

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (w *Worker) generateLoad(source workload.Source) {
	if !sleepFor(w.ctx, source.From-time.Since(w.start)) {
		return
	}
	for range source.Concurrency {
		w.continueClosedLoop(time.Since(w.start))
	}
	var now time.Duration
	for sequence, arrival := range w.Plan.GenerateArrivals(w.Index) {
		if arrival > now {
			// Measuring minSleep from the previous wake-up keeps batches regular.
			if !sleepFor(w.ctx, max(arrival, now+minSleep)-time.Since(w.start)) {
				return
			}
			now = time.Since(w.start)
		}
		if w.inFlight.Load() < maxInFlight {
			w.startOperation(sequence, arrival)
		} else {
			w.addRecord(w.Plan.GetOperation(w.Index, sequence), arrival, w.convertFailure(errDropped))
		}
	}
}

func (w *Worker) continueClosedLoop(now time.Duration) {
	if source := &w.Plan.Sources[w.Index]; source.Concurrency > 0 && now < source.Until && w.ctx.Err() == nil {
		w.startOperation(w.nextSequence.Add(1)-1, now)
	}
}

func (w *Worker) startOperation(sequence uint32, arrival time.Duration) {
	w.inFlight.Add(1)
	w.Driver(w, w.Plan.GetOperation(w.Index, sequence), arrival)
}

func (w *Worker) takeMessage(last bool) *record.Message {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	message := &record.Message{Records: w.records}
	w.records = make([]record.Record, 0, len(w.records)*9/8)
	if last {
		message.Summary = &record.Summary{Worker: w.Index, HasRestarted: w.hasRestarted.Load(), Errors: maps.Clone(w.errors)}
		message.Summary.CPUTime, message.Summary.PeakMemoryBytes = measure.GetProcessUsage()
		if w.getDecideStages != nil {
			message.Summary.DecideStages = new(w.getDecideStages())
		}
	}
	return message
}

// call is the state that the operations of the plain styles share. Each embeds
// it in a struct that also backs its requests.
type call struct {
	workload.Draft
	worker   *Worker
	arrival  time.Duration
	attempts uint32
}

func (c *call) initCall(worker *Worker, operation workload.Operation, arrival time.Duration) {
	c.worker, c.arrival = worker, arrival
	worker.Plan.InitDraft(&c.Draft, operation)
}

// recordOutcome finishes the call, unless outcome is RetriedConflict.
func (c *call) recordOutcome(outcome workload.Outcome, position uint64, itemMask uint8) {
	c.worker.recordOutcome(c.Operation, c.arrival, record.Record{Outcome: outcome, Position: position, ItemMask: itemMask, Attempts: c.attempts})
}

func (w *Worker) recordOutcome(operation workload.Operation, arrival time.Duration, answer record.Record) {
	if now := w.addRecord(operation, arrival, answer); answer.Outcome != workload.RetriedConflict {
		w.finishOperation(now)
	}
}

// addRecord returns the offset of the answer.
func (w *Worker) addRecord(operation workload.Operation, arrival time.Duration, answer record.Record) time.Duration {
	now := time.Since(w.start)
	answer.Worker, answer.Sequence, answer.Kind = operation.Worker, operation.Sequence, operation.Kind
	answer.Arrival, answer.Latency = record.ToMicros(arrival), record.ToMicros(now-arrival)
	w.mutex.Lock()
	w.records = append(w.records, answer)
	w.mutex.Unlock()
	return now
}

func (w *Worker) finishOperation(now time.Duration) {
	w.continueClosedLoop(now)
	w.inFlight.Add(-1)
}

// convertFailure counts err, and returns the record of a call without an answer.
func (w *Worker) convertFailure(err error) record.Record {
	w.countError(err)
	return record.Record{Outcome: workload.NoAnswer}
}

// recordConflict records a failed attempt of the operation with the given
// idempotency key, which may belong to another worker.
func (w *Worker) recordConflict(key string, condition *dcb.AppendCondition, position uint64) {
	conflict := record.Record{Outcome: workload.RetriedConflict, Position: position, ItemMask: getItemMask(condition, position)}
	w.recordOutcome(w.Plan.FindOperation(key), 0, conflict)
}

func (w *Worker) countError(err error) {
	code := string(dcb.GetCode(err))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := w.errors[code]
	if count.Count++; count.Count == 1 {
		count.Example = err.Error()
	}
	w.errors[code] = count
}

// findStoreError returns the store's error in err if it has code, or nil.
func findStoreError(err error, code dcb.Code) *dcb.Error {
	if storeError, ok := errors.AsType[*dcb.Error](err); ok && storeError.Code == code {
		return storeError
	}
	return nil
}

// getItemMask returns record.Record.ItemMask for a conflict at position.
func getItemMask(condition *dcb.AppendCondition, position uint64) (mask uint8) {
	for i := range condition.FailIfEventsMatch.Items {
		if position > condition.After && (len(condition.ItemAfter) == 0 || position > condition.ItemAfter[i]) {
			mask |= record.GetItemBit(i)
		}
	}
	return mask
}
