package lane

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// This file describes traced and slow calls to a backend.Observer. A row records no times: they are those of its batch and its epoch.

// decidedRow is the row whose verdict is being applied.
type decidedRow struct {
	row       *row
	stageEnds [stageCount]time.Duration
}

func (n *intake) getCallDuration(r *row) time.Duration {
	return n.now - r.batch.startedAt + r.batch.delay
}

func (n *intake) isObserved(r *row) bool {
	return r.batch.entry.observer.IsInterested(r.call.TraceParent, n.getCallDuration(r))
}

// observeRow requires isObserved.
func (n *intake) observeRow(r *row, result dcb.AppendResult, err *dcb.Error) {
	b := r.batch
	o := b.entry.observer.StartObservation(r.call.TraceParent, n.getCallDuration(r))
	if o == nil {
		return
	}
	o.Operation, o.TokenName, o.Position, o.EventCount, o.ItemCount = "append", b.Caller.Name, result.LastPosition, len(r.commit.Events), len(r.commit.Guards)
	if o.EventCount == 0 {
		o.Operation = "check"
	}
	if err != nil {
		o.Code = err.Code
	}
	o.EndTime = n.env.WallTime()
	admittedAt := o.EndTime.Add(b.startedAt - n.now)
	if o.StartTime = admittedAt; !b.ReceivedAt.IsZero() && b.ReceivedAt.Before(admittedAt) {
		o.StartTime = b.ReceivedAt
	}
	if n.decided.row == r {
		o.Stages = append(make([]backend.StageDuration, 0, 1+stageCount), backend.StageDuration{Name: "admission", Duration: admittedAt.Sub(o.StartTime)})
		for stage, duration := range getStageDurations(b.startedAt, n.decided.stageEnds) {
			o.Stages = append(o.Stages, backend.StageDuration{Name: Stage(stage).String(), Duration: duration})
		}
	}
	if o.IsSlow {
		o.IdempotencyKey = r.getKey()
		for _, partition := range r.participants {
			o.Partitions = append(o.Partitions, int(partition))
		}
	}
	b.entry.observer.RecordCall(o)
}

// observeQuery returns the function that replaces call.Done.
func observeQuery[Request, Result any](observer *backend.Observer, call backend.Call[Request, Result]) func(Result, error) {
	// Calls without a caller are the node's own, such as those of subscriptions.
	if observer == nil || call.ReceivedAt.IsZero() {
		return call.Done
	}
	request, done, startTime, traceParent, tokenName := call.Request, call.Done, call.ReceivedAt, call.TraceParent, call.Caller.Name
	return func(result Result, err error) {
		if duration := time.Since(startTime); observer.IsInterested(traceParent, duration) {
			if o := observer.StartObservation(traceParent, duration); o != nil {
				o.TokenName, o.StartTime, o.EndTime, o.Code = tokenName, startTime, startTime.Add(duration), dcb.GetCode(err)
				describeQuery(o, request, result)
				observer.RecordCall(o)
			}
		}
		done(result, err)
	}
}

func describeQuery(o *backend.Observation, request, result any) {
	switch request := request.(type) {
	case *dcb.ReadRequest:
		page := result.(dcb.ReadPage)
		o.Operation, o.ItemCount, o.EventCount, o.Position = "read", len(request.Query.Items), len(page.Events), page.Position
	case *dcb.CountRequest:
		o.Operation, o.ItemCount, o.Position = "count", len(request.Items), result.(dcb.CountResult).Position
	case *dcb.KeyRequest:
		o.Operation, o.IdempotencyKey, o.Position = "key", request.IdempotencyKey, result.(dcb.KeyStatus).LastPosition
	}
}
