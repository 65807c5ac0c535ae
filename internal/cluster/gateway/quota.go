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
	// minLargeWeight separates the two classes of operations.
	minLargeWeight = 256 << 10
	// operationBytes, scanBytes and nameBytes estimate memory for the quotas.
	operationBytes = 1024
	scanBytes      = 384
	nameBytes      = 16
	// entryBytes covers a type, tag or metadata entry in the decoded request, as a fingerprint, and in commit batches.
	entryBytes = 96
	// overloadRetryDelay is the delay suggested with CodeOverloaded.
	overloadRetryDelay = 50 * time.Millisecond
)

// quota bounds the weight of unfinished operations. The limit applies to small
// and large ones separately, since a few of the latter would fill it alone.
type quota struct {
	// The embedded class is that of small operations.
	quotaClass
	large quotaClass
	// withheld is the part of quotaBytes that is currently not granted.
	withheld atomic.Int64
	// The machine owns the rest. minLatency is that of the fastest success since the
	// last adjustment, or 0. baseLatency is its latest value without a backlog.
	minLatency, baseLatency time.Duration
}

type quotaClass struct {
	used atomic.Int64
	// resumption, if not nil, is closed by the machine once the class is not congested.
	resumption atomic.Pointer[chan struct{}]
}

func (q *quota) selectClass(weight int64) *quotaClass {
	if weight >= minLargeWeight {
		return &q.large
	}
	return &q.quotaClass
}

func (q *quota) getLimit() int64 { return quotaBytes - q.withheld.Load() }

// isExhausted ignores the weight of the next operation, so that lighter ones cannot starve it.
func (q *quota) isExhausted(class *quotaClass, request any) bool {
	used := class.used.Load()
	return used >= q.getLimit() && (used >= quotaBytes || !continuesChain(request))
}

// isCongested reports whether streams must pause. They leave half of the limit to callers that cannot.
func (q *quota) isCongested(class *quotaClass) bool { return 2*class.used.Load() >= q.getLimit() }

func (q *quota) isHalfCongested() bool { return 4*q.getTotalWeight() >= q.getLimit() }

// getResumption implements backend.Backend.GetResumption.
func (q *quota) getResumption(weight int64) <-chan struct{} {
	for class := q.selectClass(weight); q.isCongested(class); {
		created := make(chan struct{})
		class.resumption.CompareAndSwap(nil, &created)
		// The second check proves that an unfinished operation will cause a later resumeStreams.
		if current := class.resumption.Load(); current != nil && q.isCongested(class) {
			return *current
		}
	}
	return nil
}

// resumeStreams runs at every flush.
func (q *quota) resumeStreams() {
	for _, class := range [...]*quotaClass{&q.quotaClass, &q.large} {
		if class.resumption.Load() != nil && !q.isCongested(class) {
			close(*class.resumption.Swap(nil))
		}
	}
}

func (q *quota) getTotalWeight() int64 { return q.used.Load() + q.large.used.Load() }

// isIdle reports whether no operation is unfinished and the limit is at its maximum.
func (q *quota) isIdle() bool { return q.getTotalWeight() == 0 && q.withheld.Load() == 0 }

func (q *quota) recordSuccess(latency time.Duration) {
	if q.minLatency == 0 || latency < q.minLatency {
		q.minLatency = max(latency, 1)
	}
}

// adjustLimit runs every sweepInterval.
func (q *quota) adjustLimit() {
	limit, used, hasSuccess := q.getLimit(), q.getTotalWeight(), q.minLatency != 0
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
	limit.selectClass(o.weight).used.Add(-o.weight)
}

func newOverloadedError(format string, arguments ...any) *dcb.Error {
	err := dcb.Errorf(dcb.CodeOverloaded, format, arguments...)
	err.RetryAfter = overloadRetryDelay
	return err
}
