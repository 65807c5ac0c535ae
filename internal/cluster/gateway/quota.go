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
	// take longer than maxQueueDelay. A saturated cluster thus refuses work
	// instead of queueing it until it times out.
	minQuotaBytes = 8 << 20
	maxQueueDelay = 400 * time.Millisecond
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
	// The machine owns these counts of successes since the last adjustment.
	fastCount, slowCount int
}

// isExhausted ignores the weight of the next operation, so that small
// operations cannot starve a large one, and a refusal needs no encoding.
func (q *quota) isExhausted() bool { return q.used.Load() >= quotaBytes-q.withheld.Load() }

// isIdle reports whether no operation is unfinished and the limit is at its maximum.
func (q *quota) isIdle() bool { return q.used.Load() == 0 && q.withheld.Load() == 0 }

func (q *quota) recordSuccess(latency time.Duration) {
	if latency > maxQueueDelay {
		q.slowCount++
	} else {
		q.fastCount++
	}
}

// adjustLimit runs every sweepInterval.
func (q *quota) adjustLimit() {
	limit := quotaBytes - q.withheld.Load()
	if used := q.used.Load(); q.fastCount > 0 || used == 0 {
		limit += limit / 8
	} else if q.slowCount > 0 {
		limit = min(limit, used-used/4)
	}
	q.withheld.Store(quotaBytes - min(max(limit, minQuotaBytes), quotaBytes))
	q.fastCount, q.slowCount = 0, 0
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
