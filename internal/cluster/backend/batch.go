package backend

import (
	"context"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// Batcher is implemented by a Backend that takes appends without an object or a callback for each.
type Batcher interface {
	// OpenBatch returns nil while the lane cannot take a batch. SubmitAppends then gives the reason.
	OpenBatch(source BatchSource) Batch
}

// BatchSource is what the appends of a batch share. The first fields are as in Call.
type BatchSource struct {
	Context    context.Context
	ReceivedAt time.Time
	Caller     Caller
	Sink       ResultSink
	// ExpectedBytes estimates the encoding of all requests of the batch.
	ExpectedBytes int
}

// Batch collects appends on the goroutine that has opened it.
type Batch interface {
	// AddAppend copies request, which must be valid. Without events it is a check.
	AddAppend(request *dcb.AppendRequest, call BatchedCall)
	// Submit starts the appends, and ends the use of the batch. startTime is the current time, or
	// zero for the time at which the lane takes them. The batch has waited for credit during delay, which counts toward each Timeout.
	Submit(startTime time.Time, delay time.Duration, isLight bool)
}

// BatchedCall describes one append of a batch.
type BatchedCall struct {
	Label CallLabel
	// Timeout, BarePosition and TraceParent are as in Call.
	Timeout      time.Duration
	BarePosition uint64
	TraceParent  string
}

// CallLabel returns with the result. The lane reads only IsCheck: a used key answers a check, but fails an append without events.
type CallLabel struct {
	ID      uint64
	Cost    int32
	IsCheck bool
}

// BatchedResult is the outcome of one BatchedCall.
type BatchedResult struct {
	Label CallLabel
	// StartTime is that of Batch.Submit.
	StartTime time.Time
	Result    dcb.AppendResult
	// Key is set if the request is a check, and its key has committed. Otherwise the position of a check is Result.LastPosition.
	Key *dcb.KeyStatus
	// Err is nil after a success.
	Err *dcb.Error
}

// GetCheckResult converts the result of a check that has succeeded.
func (r *BatchedResult) GetCheckResult() dcb.CheckResult {
	if r.Key != nil {
		return dcb.CheckResult{Key: *r.Key}
	}
	return dcb.CheckResult{Position: r.Result.LastPosition}
}

// ResultSink receives each result of a batch once, in any order and grouping.
type ResultSink interface {
	// AcceptResults follows the rules of Call.Done, and must not retain results.
	AcceptResults(results []BatchedResult)
}
