package verify

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/history"
)

// recorder makes client calls and records them. It is safe for concurrent use.
type recorder struct {
	history *history.History
	origin  time.Time
	// head is the highest position in any answer.
	head atomic.Uint64
	// isReadOnly is set once a promotion may have made the cluster so.
	isReadOnly atomic.Bool
}

func (r *recorder) getTime() time.Duration { return time.Since(r.origin) }

func (r *recorder) advanceHead(position uint64) {
	for head := r.head.Load(); position > head && !r.head.CompareAndSwap(head, position); {
		head = r.head.Load()
	}
}

// sendAppends pipelines requests in order and returns their errors.
func (r *recorder) sendAppends(ctx context.Context, store *client.Client, requests ...*dcb.AppendRequest) []error {
	var answers sync.WaitGroup
	answers.Add(len(requests))
	errs := make([]error, len(requests))
	for index, request := range requests {
		start := r.getTime()
		finish := r.history.BeginAppend(start, request)
		store.AppendAsync(ctx, request, func(result dcb.AppendResult, err error) {
			defer answers.Done()
			finish(r.getTime(), result, err)
			r.advanceHead(result.LastPosition)
			if errs[index] = err; err != nil {
				r.recordMissedEvents(start, request.Condition, dcb.ConvertError(err).Missed)
			}
		})
		if request.NeedsFence() || request.IsProvisional {
			r.history.RecordSubmission(start, r.getTime(), request.IdempotencyKey)
		}
	}
	answers.Wait()
	return errs
}

// recordMissedEvents records the page of a conflict error as a read of the condition.
func (r *recorder) recordMissedEvents(start time.Duration, condition *dcb.AppendCondition, page *dcb.ReadPage) {
	if page != nil {
		request := &dcb.ReadRequest{Query: condition.FailIfEventsMatch, After: condition.After, ItemAfter: condition.ItemAfter}
		r.history.RecordRead(start, r.getTime(), request, page)
	}
}

func (r *recorder) sendRead(ctx context.Context, store *client.Client, request *dcb.ReadRequest) (dcb.ReadPage, error) {
	start := r.getTime()
	page, err := store.Read(ctx, *request)
	if err == nil {
		r.history.RecordRead(start, r.getTime(), request, &page)
		r.advanceHead(page.Head)
	}
	return page, err
}

func (r *recorder) sendCount(ctx context.Context, store *client.Client, request *dcb.CountRequest) error {
	start := r.getTime()
	result, err := store.Count(ctx, *request)
	if err == nil {
		r.history.RecordCount(start, r.getTime(), request, result)
	}
	return err
}

func (r *recorder) sendCheck(ctx context.Context, store *client.Client, request *dcb.CheckRequest) error {
	finish := r.history.BeginCheck(r.getTime(), request)
	result, err := store.Check(ctx, *request)
	finish(r.getTime(), result, err)
	return err
}

// beginDecision returns the function that records the answer.
func (r *recorder) beginDecision(start time.Duration, key, command string) func(decide.Outcome[string], error) {
	finish := r.history.BeginDecision(start, key, command)
	return func(outcome decide.Outcome[string], err error) {
		if dcb.GetCode(err) == dcb.CodeReadOnly && r.isReadOnly.Load() {
			err = dcb.Errorf(dcb.CodeUnavailable, "%v", err) // The checker allows that, and also requires that nothing commits.
		}
		finish(r.getTime(), history.Outcome{
			Result: outcome.Result, Committed: outcome.Committed,
			FirstPosition: outcome.FirstPosition, LastPosition: outcome.LastPosition, DecidedAt: outcome.DecidedAt,
		}, err)
	}
}

// sendUnregisteredCommand is sendCommand for a handler that lives for one request.
func (r *recorder) sendUnregisteredCommand(ctx context.Context, app *application, key, idempotencyKey, command string) error {
	finish := r.beginDecision(r.getTime(), key, command)
	outcome, err := decide.RunCommand(ctx, app.client, newTransferDecider(), idempotencyKey, command)
	finish(outcome, err)
	return err
}

// sendCommand runs command with idempotencyKey, which is key or, to have the
// client generate one, empty.
func (r *recorder) sendCommand(ctx context.Context, app *application, key, idempotencyKey, command string) error {
	start, answered := r.getTime(), make(chan error, 1)
	finish := r.beginDecision(start, key, command)
	app.decider.DecideAsync(ctx, idempotencyKey, command, func(outcome decide.Outcome[string], err error) {
		finish(outcome, err)
		answered <- err
	})
	r.history.RecordSubmission(start, r.getTime(), idempotencyKey)
	return <-answered
}

// receiveUpdates records a subscription until it ends, and publishes its cursor.
func (r *recorder) receiveUpdates(ctx context.Context, store *client.Client, request *dcb.SubscribeRequest, cursor *atomic.Uint64) error {
	recordUpdate := r.history.BeginSubscription(r.getTime(), request)
	for update, err := range store.Subscribe(ctx, *request) {
		if err != nil {
			return err
		}
		recordUpdate(r.getTime(), &update)
		cursor.Store(update.Position)
	}
	return nil
}
