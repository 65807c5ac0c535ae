package gateway

import (
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// quotaBytes bounds the estimated memory of a lane's unfinished appends,
	// and separately that of its reads and counts.
	quotaBytes = 48 << 20
	// A quota shrinks, down to minQuotaBytes, while even its fastest operations
	// wait for more than maxQueueDelay. The backlog of a saturated cluster thus
	// stays in its clients, where it causes no resends, hedges or expired checks.
	minQuotaBytes = 8 << 20
	maxQueueDelay = 100 * time.Millisecond
	// maxBaseLatency keeps a sample from a stall from excusing a long queue.
	maxBaseLatency = 300 * time.Millisecond
	// operationBytes, scanBytes and nameBytes estimate memory for the quotas.
	operationBytes = 1024
	scanBytes      = 384
	nameBytes      = 16
	// overloadRetryDelay is the delay suggested with CodeOverloaded.
	overloadRetryDelay = 50 * time.Millisecond
)

// quota bounds the weight of unfinished operations.
type quota struct {
	used atomic.Int64
	// withheld is the part of quotaBytes that is currently not granted.
	withheld atomic.Int64
	// resumption, if not nil, is closed by the machine once the quota is not congested.
	resumption atomic.Pointer[chan struct{}]
	// The machine owns the rest. minLatency is that of the fastest success since the
	// last adjustment, or 0. baseLatency is its latest value without a backlog.
	minLatency, baseLatency time.Duration
}

// isExhausted ignores the weight of the next operation, so that small
// operations cannot starve a large one, and a refusal needs no encoding.
func (q *quota) isExhausted() bool { return q.used.Load() >= quotaBytes-q.withheld.Load() }

// isCongested reports whether streams must pause. They leave half of the limit to callers that cannot.
func (q *quota) isCongested() bool { return 2*q.used.Load() >= quotaBytes-q.withheld.Load() }

func (q *quota) isHalfCongested() bool { return 4*q.used.Load() >= quotaBytes-q.withheld.Load() }

// getResumption implements backend.Backend.GetResumption.
func (q *quota) getResumption() <-chan struct{} {
	for q.isCongested() {
		created := make(chan struct{})
		q.resumption.CompareAndSwap(nil, &created)
		// The second check proves that an unfinished operation will cause a later resumeStreams.
		if current := q.resumption.Load(); current != nil && q.isCongested() {
			return *current
		}
	}
	return nil
}

// resumeStreams runs at every flush.
func (q *quota) resumeStreams() {
	if q.resumption.Load() != nil && !q.isCongested() {
		close(*q.resumption.Swap(nil))
	}
}

// isIdle reports whether no operation is unfinished and the limit is at its maximum.
func (q *quota) isIdle() bool { return q.used.Load() == 0 && q.withheld.Load() == 0 }

func (q *quota) recordSuccess(latency time.Duration) {
	if q.minLatency == 0 || latency < q.minLatency {
		q.minLatency = max(latency, 1)
	}
}

// adjustLimit runs every sweepInterval.
func (q *quota) adjustLimit() {
	limit, used, hasSuccess := quotaBytes-q.withheld.Load(), q.used.Load(), q.minLatency != 0
	if hasSuccess && 2*used < minQuotaBytes {
		q.baseLatency = min(q.minLatency, maxBaseLatency)
	}
	switch {
	case used == 0, hasSuccess && q.minLatency <= q.baseLatency+maxQueueDelay:
		limit += limit / 8
	case hasSuccess:
		limit = min(limit, used-used/4)
	}
	q.withheld.Store(quotaBytes - min(max(limit, minQuotaBytes), quotaBytes))
	q.minLatency = 0
}

// closeOperation marks the operation finished and returns its weight to limit.
func (o *operation) closeOperation(limit *quota) {
	o.finished = true
	limit.used.Add(-o.weight)
}

func newOverloadedError(format string, arguments ...any) *dcb.Error {
	err := dcb.Errorf(dcb.CodeOverloaded, format, arguments...)
	err.RetryAfter = overloadRetryDelay
	return err
}
