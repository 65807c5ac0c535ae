package verify

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

const (
	// Most operations are abandoned after shortTimeout, which keeps traffic
	// flowing during a fault. longTimeout outlasts the timeouts of the server and
	// the client, so that their own verdicts are recorded too.
	shortTimeout = 1500 * time.Millisecond
	longTimeout  = 15 * time.Second
	// maxSubscriptionDuration bounds the subscriptions that workers open.
	maxSubscriptionDuration = 500 * time.Millisecond
	// maxRetainedAppends bounds the earlier appends that a worker may repeat.
	maxRetainedAppends = 32
	totalWeight        = 120
)

// worker runs one operation at a time. Even workers use a failover client, and
// odd ones a single gateway.
type worker struct {
	*load
	*workload.Generator
	index    int
	retained []*dcb.AppendRequest
}

// operations is the traffic mix. The weights sum to totalWeight.
var operations = []struct {
	weight int
	run    func(*worker, context.Context, *client.Client) error
}{
	{28, (*worker).runAppend},
	{14, (*worker).runReadThenAppend},
	{8, (*worker).repeatAppend},
	{4, (*worker).raceAppends},
	{5, (*worker).runChain},
	{15, (*worker).runFoldsCommand},
	{14, (*worker).runTotalsCommand},
	{4, (*worker).raceCheck},
	{2, (*worker).runBoundedCount},
	{17, (*worker).runRead},
	{8, (*worker).runCount},
	{1, (*worker).runSubscription},
}

func (w *worker) runOperations(ctx context.Context) {
	interval := time.Duration(w.config.WorkerCount) * time.Second / time.Duration(w.config.Rate)
	for ctx.Err() == nil {
		next := time.Now().Add(time.Duration(w.Int64N(2*int64(interval) + 1)))
		w.runOperation(ctx)
		sleepFor(ctx, time.Until(next))
	}
}

func (w *worker) runOperation(ctx context.Context) {
	timeout := shortTimeout
	if w.DrawOneIn(8) {
		timeout = longTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	draw := w.IntN(totalWeight)
	for _, operation := range operations {
		if draw -= operation.weight; draw < 0 {
			_ = operation.run(w, ctx, w.getClient(w.index)) // The history holds the outcome.
			return
		}
	}
}

func (w *worker) getClient(index int) *client.Client {
	if index%2 == 0 {
		return w.applications[index/2%len(w.applications)].client
	}
	gateways := *w.gateways.Load()
	return gateways[index/2%len(gateways)].client
}

// submitAppend sends request, and resends it through any client if its outcome is unknown.
func (w *worker) submitAppend(ctx context.Context, store *client.Client, request *dcb.AppendRequest) error {
	err := w.sendAppends(ctx, store, request)[0]
	switch {
	case len(w.retained) < maxRetainedAppends:
		w.retained = append(w.retained, request)
	case dcb.GetCode(err).IsTransient() || w.DrawOneIn(10):
		// High indexes are rarely replaced, so old keys are repeated too.
		w.retained[w.IntN(1+w.IntN(1+w.IntN(maxRetainedAppends)))] = request
	}
	if dcb.GetCode(err) == dcb.CodeOutcomeUnknown && ctx.Err() == nil {
		return w.sendAppends(ctx, w.getClient(w.Int()), request)[0]
	}
	return err
}

func (w *worker) runAppend(ctx context.Context, store *client.Client) error {
	request := w.GenerateAppend(w.head.Load())
	if w.DrawOneIn(5) {
		request.IdempotencyKey = ""
		return w.sendAppends(ctx, store, request)[0]
	}
	return w.submitAppend(ctx, store, request)
}

func (w *worker) runReadThenAppend(ctx context.Context, store *client.Client) error {
	query := w.GenerateQuery(w.head.Load())
	page, err := w.sendRead(ctx, store, &dcb.ReadRequest{Query: query, Backwards: true, Limit: 2})
	if err != nil {
		return err
	}
	return w.submitAppend(ctx, store, w.generateGuardedAppend(query, page.Position))
}

// generateGuardedAppend returns an append that writes an event of its own condition.
func (w *worker) generateGuardedAppend(query dcb.Query, after uint64) *dcb.AppendRequest {
	request := w.GenerateAppend(after)
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: query, After: after}
	if len(query.Items) > 0 {
		w.MakeEventMatch(request.Events, query.Items[w.IntN(len(query.Items))])
	}
	return request
}

// repeatAppend uses an earlier key again: unchanged, with another condition, or with other events.
func (w *worker) repeatAppend(ctx context.Context, store *client.Client) error {
	if len(w.retained) == 0 {
		return nil
	}
	request := *w.retained[w.IntN(len(w.retained))]
	switch w.IntN(4) {
	case 0:
		request.Condition, request.ReturnMissedEvents = w.GenerateCondition(w.head.Load()), false
	case 1:
		request.Events = w.GenerateAppend(w.head.Load()).Events
	}
	return w.sendAppends(ctx, store, &request)[0]
}

// raceAppends sends two appends at once through two clients. They are identical,
// share only a key, conflict with each other, or differ in a limit that refuses their key.
func (w *worker) raceAppends(ctx context.Context, store *client.Client) error {
	head := w.head.Load()
	query := w.GenerateQuery(head)
	first, second := w.generateGuardedAppend(query, head), w.generateGuardedAppend(query, head)
	switch w.IntN(4) {
	case 0:
		second = first
	case 1:
		second.IdempotencyKey = first.IdempotencyKey
	case 2:
		first = w.GenerateAppend(head)
		second = workload.AddExceededLimit(*first)
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { w.sendAppends(ctx, store, first) })
	return w.sendAppends(ctx, w.getClient(w.Int()), second)[0]
}

func (w *worker) runChain(ctx context.Context, store *client.Client) error {
	return errors.Join(w.sendAppends(ctx, store, w.GenerateChain(w.head.Load())...)...)
}

// raceCheck sends a provisional append, and through any client a check of its key and guards, at once or afterward.
func (w *worker) raceCheck(ctx context.Context, store *client.Client) error {
	request := w.GenerateProvisionalAppend(w.head.Load())
	var group sync.WaitGroup
	defer group.Wait()
	if group.Go(func() { w.sendAppends(ctx, store, request) }); w.DrawOneIn(3) {
		group.Wait()
	}
	return w.sendCheck(ctx, w.getClient(w.Int()), w.GenerateCheck(request))
}

func (w *worker) runFoldsCommand(ctx context.Context, _ *client.Client) error {
	key, command := w.GenerateCommand(w.head.Load())
	return w.runCommand(ctx, key, command, w.sendCommand)
}

func (w *worker) runTotalsCommand(ctx context.Context, _ *client.Client) error {
	key, command := w.GenerateTotalsCommand(w.head.Load())
	if w.DrawOneIn(4) {
		return w.runCommand(ctx, key, command, w.sendUnregisteredCommand)
	}
	return w.runCommand(ctx, key, command, w.sendCommand)
}

// runCommand sometimes repeats the command in another application, at once or afterward.
func (w *worker) runCommand(ctx context.Context, key, command string, send func(ctx context.Context, app *application, key, idempotencyKey, command string) error) error {
	app, other := w.applications[w.index%len(w.applications)], w.applications[w.IntN(len(w.applications))]
	var group sync.WaitGroup
	defer group.Wait()
	if w.DrawOneIn(2) {
		return send(ctx, app, key, "", command)
	} else if w.DrawOneIn(8) {
		group.Go(func() { _ = w.sendCommand(ctx, other, key, key, command) })
	}
	err := send(ctx, app, key, key, command)
	if (err != nil || w.DrawOneIn(8)) && ctx.Err() == nil {
		return w.sendCommand(ctx, other, key, key, command)
	}
	return err
}

func (w *worker) runRead(ctx context.Context, store *client.Client) error {
	_, err := w.sendRead(ctx, store, w.GenerateRead(w.head.Load()))
	return err
}

func (w *worker) runCount(ctx context.Context, store *client.Client) error {
	return w.sendCount(ctx, store, w.GenerateCount(w.head.Load()))
}

func (w *worker) runBoundedCount(ctx context.Context, store *client.Client) error {
	return w.sendCount(ctx, store, w.GenerateBoundedCount(w.head.Load()))
}

func (w *worker) runSubscription(ctx context.Context, store *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(w.Int64N(int64(maxSubscriptionDuration))))
	defer cancel()
	w.followQuery(ctx, store, w.GenerateSubscription(w.head.Load()), new(atomic.Uint64))
	return nil
}
