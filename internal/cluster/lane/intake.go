package lane

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// intake holds the rows that wait for an epoch, and the results that wait for the end of a flush.
// The credit of the callers bounds both. No stage may refer to a row once it has finished.
type intake struct {
	*laneContext
	locks    *lockTable
	arrivals arrivalQueue
	// accepted is the memory of the latest arrivals.
	accepted []*batch
	waiting  []*row
	// answered has the batches with undelivered results.
	answered        []*batch
	unfinishedCount int
	usedAt          time.Duration
	decided         decidedRow
}

// arrivalQueue takes batches from any goroutine. Only the first after each epoch wakes
// the lane, which then schedules the next one, so the others cost no thread switch.
type arrivalQueue struct {
	mutex    sync.Mutex
	batches  []*batch
	rowCount int
	// largeBytes sums the large rows since the start of the latest epoch.
	largeBytes atomic.Int64
}

func (q *arrivalQueue) addBatch(b *batch) (shouldWake bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batches, q.rowCount = append(q.batches, b), q.rowCount+len(b.rows)
	for index := range b.rows {
		if r := &b.rows[index]; r.isLarge() {
			q.largeBytes.Add(int64(len(r.events)))
		}
	}
	return len(q.batches) == 1 || q.outweighsFrames()
}

// outweighsFrames reports whether a wait for further rows would save little, and leave the links and the disks idle.
func (q *arrivalQueue) outweighsFrames() bool { return q.largeBytes.Load() >= maxWaitingLargeBytes }

func (q *arrivalQueue) getRowCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.rowCount
}

// swapBatches exchanges the queued batches for the memory of buffer.
func (q *arrivalQueue) swapBatches(buffer []*batch) (batches []*batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches, q.batches, q.rowCount = q.batches, buffer[:0], 0
	return batches
}

func (n *intake) countWaitingRows() int { return len(n.waiting) + n.arrivals.getRowCount() }

// acceptArrivals appends the rows of the queued batches to waiting.
func (n *intake) acceptArrivals() {
	if n.accepted = n.arrivals.swapBatches(n.accepted); len(n.accepted) == 0 {
		return
	}
	wallTime := n.env.WallTime()
	for _, b := range n.accepted {
		if b.startedAt = n.now; !b.startTime.IsZero() {
			b.startedAt -= max(wallTime.Sub(b.startTime), 0)
		}
		n.acceptBatch(b)
	}
	clear(n.accepted)
}

func (n *intake) acceptBatch(b *batch) {
	b.unfinishedCount, n.usedAt = len(b.rows), n.now
	n.unfinishedCount += len(b.rows)
	var startToken dcb.FenceToken
	for index := range b.rows {
		r := &b.rows[index]
		if r.needsStartToken() {
			if startToken.IsZero() {
				startToken = n.findStartToken(b)
			}
			n.markCallStart(r, startToken)
		}
		if err := n.admitRow(r); err != nil {
			n.failRow(r, err)
		} else {
			n.contended.admitRow(r)
		}
	}
}

func (n *intake) admitRow(r *row) *dcb.Error {
	if m := r.member; m != nil {
		m.row = r
		if err := n.locks.chains.joinChain(m); err != nil {
			return err
		}
		n.locks.joinHandoffs(m)
	}
	return nil
}

// needsStartToken reports whether r has no fence token, although another call or a lookup can fence its key.
func (r *row) needsStartToken() bool {
	return r.commit.FenceToken.IsZero() && (r.commit.FencesRefusal || !r.hasGeneratedKey && len(r.commit.Events) > 0)
}

// findStartToken returns the token of the moment at which the node received b, which may be long before the lane did.
func (n *intake) findStartToken(b *batch) dcb.FenceToken {
	if b.ReceivedAt.IsZero() {
		return n.history.getToken()
	}
	return n.history.findTokenBefore(b.ReceivedAt)
}

func (n *intake) markCallStart(r *row, token dcb.FenceToken) {
	r.fence.Token, r.commit.FenceToken, r.commit.CallScope, r.commit.CallID = token, token, 0, 0
	if r.commit.FencesRefusal {
		r.commit.CallID = n.env.Random().Uint32()
	}
}

// getCallAge returns the time since the moment of findStartToken. In a node, both times have a monotonic reading.
func (n *intake) getCallAge(r *row) time.Duration {
	if r.batch.ReceivedAt.IsZero() {
		return n.now - r.batch.startedAt
	}
	return n.env.WallTime().Sub(r.batch.ReceivedAt)
}

// retryRow queues r for a new attempt, which follows its long check. Its previous one must have ended, and must be unable to commit from now on.
func (n *intake) retryRow(r *row) {
	if r.member != nil {
		n.locks.suspendMember(r.member)
	}
	if r.isSubmitted, r.isRetried = false, true; r.longCheck != nil {
		r.longCheck.attempt = attempt{}
	} else {
		n.waiting = append(n.waiting, r)
	}
}

// hasCallEnded reports whether nobody waits for r.
func (n *intake) hasCallEnded(r *row) bool {
	hasEnded := r.call.Timeout != 0 && n.now >= r.getDeadline() || r.batch.Context != nil && r.batch.Context.Err() != nil
	if hasEnded {
		n.env.Probe("gateway.call_ended")
	}
	return hasEnded
}

func (n *intake) isLate(r *row) bool { return r.getAge(n.now) >= replicaTimeout }

// sweepRows fails the rows that have waited too long for a lease.
func (n *intake) sweepRows() {
	if n.locks.preparer.lease != 0 {
		return
	}
	n.waiting = slices.DeleteFunc(n.waiting, func(r *row) bool {
		switch {
		case n.hasCallEnded(r):
			n.failRow(r, backend.ErrCallEnded)
		case n.isLate(r):
			n.failRow(r, translate.NewSequencerUnavailableError())
		default:
			return false
		}
		return true
	})
}

// failRow finishes r because a peer did not answer or refused work.
func (n *intake) failRow(r *row, err *dcb.Error) {
	if (r.isSubmitted || r.isUncertain) && len(r.commit.Events) > 0 {
		n.env.Probe("gateway.outcome_unknown")
		err = translate.NewOutcomeUnknownError(err)
	}
	n.finishRow(r, dcb.AppendResult{}, err)
}

// acknowledgeRow reports that the events of r are at position.
func (n *intake) acknowledgeRow(r *row, position uint64, keyExisted bool) {
	// Only this call's own earlier attempt can hold a generated key.
	n.finishRow(r, dcb.AppendResult{FirstPosition: position, LastPosition: position + uint64(len(r.commit.Events)) - 1, Duplicate: keyExisted && !r.hasGeneratedKey}, nil)
}

// finishRow returns the undelivered result, which is valid until the next call.
func (n *intake) finishRow(r *row, result dcb.AppendResult, err *dcb.Error) *backend.BatchedResult {
	n.releaseRow(r, result)
	return n.addResult(r, result, err)
}

// releaseRow takes r out of its item, its chain and its locks. Only addResult may follow.
func (n *intake) releaseRow(r *row, result dcb.AppendResult) {
	if r.endLongCheck(); r.contender != nil {
		n.contended.leaveItem(r.contender, result.FirstPosition)
	}
	if r.member != nil && result.Duplicate {
		n.locks.finishMember(r.member, 0)
	} else if r.member != nil {
		n.locks.finishMember(r.member, result.LastPosition)
	}
}

func (n *intake) addResult(r *row, result dcb.AppendResult, err *dcb.Error) *backend.BatchedResult {
	if n.isObserved(r) {
		n.observeRow(r, result, err)
	}
	b := r.batch
	if len(b.results) == 0 {
		n.answered = append(n.answered, b)
	}
	b.results = append(b.results, backend.BatchedResult{Label: r.call.Label, StartTime: b.startTime, Result: result, Err: err})
	return &b.results[len(b.results)-1]
}

func (n *intake) deliverResults() {
	for _, b := range n.answered {
		b.Sink.AcceptResults(b.results)
		b.unfinishedCount -= len(b.results)
		n.unfinishedCount -= len(b.results)
		if b.results = b.results[:0]; b.unfinishedCount == 0 {
			b.recycleMemory()
		}
	}
	clear(n.answered)
	n.answered = n.answered[:0]
}
