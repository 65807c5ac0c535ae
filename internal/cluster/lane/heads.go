package lane

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// headResendInterval separates head requests while none is answered.
const headResendInterval = 40 * time.Millisecond

// errRestoreInProgress is the only error that comes with a valid head.
var errRestoreInProgress = backend.NewRestoreInProgressError()

type headWaiter struct {
	// done gets a head or an error.
	done      func(head uint64, err *dcb.Error)
	arrivedAt time.Duration
	// minimumID is the first request sent after the waiter arrived. An earlier one could miss an append acknowledged before that.
	minimumID uint64
}

// headQueue shares requests for a linearizable head.
type headQueue struct {
	*laneContext
	leader             *leaderLink
	waiters            []headWaiter
	sentID, answeredID uint64
	// restore and purgeVersion are the state at the latest head.
	restore      protocol.Restore
	purgeVersion uint64
	// The latest request may be repeated at resendAt, or once the leader's path is not that with pathNumber.
	resendAt   time.Duration
	pathNumber uint64
}

func (q *headQueue) requestHead(done func(head uint64, err *dcb.Error)) {
	q.waiters = append(q.waiters, headWaiter{done: done, arrivedAt: q.now, minimumID: q.sentID + 1})
}

// answerWaiters ends the leading waiters for which isAnswered holds.
func (q *headQueue) answerWaiters(head uint64, err *dcb.Error, isAnswered func(*headWaiter) bool) {
	count := 0
	for ; count < len(q.waiters) && isAnswered(&q.waiters[count]); count++ {
		q.waiters[count].done(head, err)
	}
	q.waiters = slices.Delete(q.waiters, 0, count)
}

// flushRequests requests a head if mayRequest is set, and searches for a silent leader if a waiter or the session needs it.
func (q *headQueue) flushRequests(mayRequest, isLeaderNeeded bool) {
	isLate := func(waiter *headWaiter) bool { return q.now-waiter.arrivedAt >= replicaTimeout }
	if len(q.waiters) > 0 && isLate(&q.waiters[0]) {
		q.answerWaiters(0, translate.NewSequencerUnavailableError(), isLate)
	}
	isSearching := q.leader.isSuspect() && (len(q.waiters) > 0 || isLeaderNeeded)
	isDue := q.now >= q.resendAt || q.pathNumber != q.leader.pathNumber
	if len(q.waiters) > 0 && mayRequest && (isDue || q.answeredID == q.sentID) || isSearching && isDue {
		q.sentID++
		request := &protocol.HeadRequest{ID: q.sentID}
		if q.leader.sendToLeader(request); isSearching {
			q.leader.sendToOtherVoters(request)
		}
		q.resendAt, q.pathNumber = q.now+headResendInterval, q.leader.pathNumber
	}
}

func (q *headQueue) handleReply(from protocol.NodeID, reply *protocol.HeadReply) {
	if reply.ID <= q.answeredID || reply.ID > q.sentID {
		return
	}
	q.answeredID, q.restore, q.purgeVersion = reply.ID, reply.Restore, reply.PurgeVersion
	q.leader.recordReply(from)
	q.history.recordRestore(&reply.Restore, q.env.WallTime())
	q.history.recordToken(dcb.NewFenceToken(reply.Head), q.env.WallTime())
	var err *dcb.Error
	if reply.Restore.IsInProgress() {
		err = errRestoreInProgress
	}
	q.answerWaiters(reply.Head, err, func(waiter *headWaiter) bool { return waiter.minimumID <= reply.ID })
}
