package lane

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// sessionResendDelay separates resends of a lease request or of commit batches.
	sessionResendDelay = 200 * time.Millisecond
	// leaseIdleTimeout is how long a lane renews an unused lease. An idle lane sends nothing.
	leaseIdleTimeout = 30 * time.Second
	// maxCommitBatchBytes ends a commit batch, at about 1,500 small appends.
	maxCommitBatchBytes = 768 << 10
)

// commitBatch is one numbered CommitBatch. Its requests and map version are the same in every resend.
type commitBatch struct {
	number, mapVersion uint64
	requests           protocol.RequestList
	restored           []protocol.RestoredAppend
	attempts           []attempt
	// oldestAt is at most the arrival of any of its rows.
	oldestAt, sentAt time.Duration
	// resentAt is the time of its latest resend, or 0.
	resentAt time.Duration
}

// committer owns the lease, and each attempt from its commit request to the verdict.
type committer struct {
	*laneContext
	intake   *intake
	preparer *preparer
	reader   *reader
	leader   *leaderLink
	chains   *chainTable
	locks    *lockTable

	// lease is 0 while the lane has none; nonce is not 0 while it asks for one.
	lease protocol.LeaseID
	nonce uint64
	// batches has the unanswered batches, oldest first.
	batches    []*commitBatch
	lastNumber uint64
	// sentGeneration is that of the latest batch. A new leader grants no lock until it has one.
	sentGeneration uint64
	// What is unanswered is resent at resendAt, or once the leader's path is not that with pathNumber.
	sentAt, resendAt time.Duration
	pathNumber       uint64
	// answeredAt is the arrival of the latest verdicts, or of the answer to a heartbeat.
	answeredAt time.Duration

	writer     protocol.RequestWriter
	stages     StageHistograms
	hotTags    hotTagSampler
	callScopes *translate.CallScopes
}

func (c *committer) needsLeader() bool {
	return c.lease != 0 || c.intake.unfinishedCount > 0 || c.locks.needsLease()
}

// flushSession maintains the lease, and submits the ready attempts. It reports whether there were any.
func (c *committer) flushSession() (hasSubmitted bool) {
	hasNewPath := c.pathNumber != c.leader.pathNumber
	isResendDue := c.now >= c.resendAt || hasNewPath
	c.pathNumber = c.leader.pathNumber
	switch {
	case c.lease == 0:
		if (len(c.intake.waiting) > 0 || c.locks.needsLease()) && (c.nonce == 0 || isResendDue) {
			c.requestLease()
		}
		return false
	case c.intake.unfinishedCount == 0 && !c.locks.needsLease() && c.now-c.intake.usedAt >= leaseIdleTimeout:
		c.changeLease(0)
		return false
	}
	if hasNewPath {
		// A new leader grants no lock until each lane has named its generation. The reply has that, and waits for no log entry.
		c.sendHeartbeat()
	}
	previousNumber := c.lastNumber
	if isResendDue || len(c.batches) == 0 {
		c.resendAt = c.now + sessionResendDelay
		for _, b := range c.batches {
			// A leader that answers no heartbeat either is busy or cut off, and the copies would only queue on the way to it.
			if hasNewPath || len(b.requests.Encoded) <= maxCommitBatchBytes || c.answeredAt > max(b.sentAt, b.resentAt) {
				c.env.Probe("gateway.commit_batch_resent")
				b.resentAt = c.now
				c.sendBatch(b)
			}
		}
	}
	for next := 0; next < len(c.preparer.ready); {
		next = c.submitBatch(next)
	}
	clear(c.preparer.ready)
	if c.preparer.ready = c.preparer.ready[:0]; c.now-c.sentAt >= heartbeatInterval || c.sentGeneration != c.locks.generation {
		c.sendHeartbeat()
	}
	if hasSubmitted = c.lastNumber > previousNumber; hasSubmitted && len(c.reader.heads.waiters) == 0 {
		c.reader.requestDeferredHeads()
	}
	return hasSubmitted
}

func (c *committer) sendHeartbeat() {
	c.sendBatch(&commitBatch{mapVersion: c.topology.clusterMap.Version})
}

func (c *committer) requestLease() {
	if c.nonce == 0 {
		c.nonce = c.env.Random().Uint64() | 1
	}
	c.resendAt = c.now + sessionResendDelay
	c.leader.sendToLeader(&protocol.LeaseRequest{Nonce: c.nonce})
}

func (c *committer) changeLease(lease protocol.LeaseID) {
	c.lease, c.nonce, c.batches, c.lastNumber, c.sentAt = lease, 0, nil, 0, c.now
	c.chains.retryBarrier = 0
	if c.preparer.changeLease(lease); lease != 0 {
		c.locks.resetLocks()
	}
}

func (c *committer) handleLeaseGrant(from protocol.NodeID, grant *protocol.LeaseGrant) {
	if c.nonce == 0 || grant.Nonce != c.nonce {
		return
	}
	c.leader.recordReply(from)
	c.history.recordToken(dcb.NewFenceToken(grant.Head), c.env.WallTime())
	c.callScopes.RecordLease(grant.Lease, c.topology.clusterMap)
	c.changeLease(grant.Lease)
}

func (c *committer) handleLeaseExpired(lease protocol.LeaseID) {
	if c.lease != 0 && lease == c.lease {
		c.env.Probe("gateway.lease_expired")
		c.changeLease(0)
	}
}

// submitBatch takes ready attempts from the index next on, and returns the index of the first that it leaves. Submitting one may add others.
func (c *committer) submitBatch(next int) int {
	b := &commitBatch{
		number: c.lastNumber + 1, mapVersion: c.topology.clusterMap.Version, oldestAt: c.now, sentAt: c.now,
		attempts: make([]attempt, 0, min(len(c.preparer.ready)-next, maxCommitBatchBytes/commitEntryBytes)),
	}
	for byteCount := 0; next < len(c.preparer.ready) && byteCount < maxCommitBatchBytes; next++ {
		a := c.preparer.ready[next]
		r := a.getRow()
		if r == nil || !c.admitAttempt(a, r) {
			continue
		}
		if r.isSubmitted, byteCount = true, byteCount+int(r.commitBytes); r.hasConflict {
			c.writer.AddRequest(c.buildRefusal(r))
		} else if r.member == nil {
			c.writer.AddRequest(&r.commit)
		} else {
			request := c.chains.buildRequest(r.member, b.number)
			if r.member.restored != nil {
				r.member.restored.extendRequest(b, request)
			}
			c.writer.AddRequest(request)
		}
		b.attempts, b.oldestAt = append(b.attempts, a), min(b.oldestAt, a.epoch.oldestAt)
	}
	if len(b.attempts) > 0 {
		c.lastNumber, b.requests, c.batches = b.number, c.writer.TakeList(), append(c.batches, b)
		c.sendBatch(b)
	}
	return next
}

// buildRefusal returns the commit request of a row with a known conflict. The sequencer tests its key, refuses it, and fences the key if necessary.
func (c *committer) buildRefusal(r *row) *protocol.CommitRequest {
	request := r.commit
	request.Partitions, request.Events = nil, nil
	request.Guards = []protocol.Guard{{Item: r.commit.Guards[r.conflictGuard].Item, Base: protocol.Total{Count: 1}, Checked: c.history.head}}
	return &request
}

// admitAttempt reports whether a may be submitted now. Otherwise it has failed, retried or parked its row r.
func (c *committer) admitAttempt(a attempt, r *row) bool {
	err := c.history.checkBarePosition(r.call.BarePosition)
	if c.intake.hasCallEnded(r) {
		err = backend.ErrCallEnded
	} else if (r.member != nil || r.isRetried) && r.longCheck == nil && c.intake.isLate(r) {
		err = translate.NewCheckTimeoutError(r.participants)
	}
	if err != nil {
		a.endAttempt()
		c.intake.failRow(r, err)
		return false
	}
	// The batch names the current map, so the sequencer cannot detect a change between that and the map of the epoch.
	if c.hasVoidQuorum(a) {
		c.env.Probe("gateway.quorum_voided")
		a.endAttempt()
		c.intake.retryRow(r)
		return false
	}
	if r.longCheck != nil {
		c.preparer.longChecks.parkAttempt(r.longCheck)
		return false
	}
	if r.getAge(c.now) >= protocol.LockWaitTimeout {
		// It has spent that time behind a lock, or behind a dependency that may have waited for the same one.
		r.commit.WaitCount = protocol.MaxWaitCount
	}
	return r.member == nil || !c.chains.parkIfBlocked(r.member)
}

func (c *committer) hasVoidQuorum(a attempt) bool {
	r := a.getRow()
	return !r.skipsWrite && c.topology.hasChangedSince(r.commit.Partitions, a.epoch.topology.clusterMap.Version)
}

func (c *committer) sendBatch(b *commitBatch) {
	batchWatermark := c.lastNumber + 1
	if len(c.batches) > 0 {
		batchWatermark = c.batches[0].number
	}
	c.sentAt, c.sentGeneration = c.now, c.locks.generation
	c.locks.sendOperations()
	c.leader.sendToLeader(&protocol.CommitBatch{
		Lease: c.lease, Number: b.number, MapVersion: b.mapVersion, Requests: b.requests, Restored: b.restored,
		BatchWatermark: batchWatermark, Watermark: c.preparer.getWatermark(), Generation: c.sentGeneration,
	})
}

func (c *committer) handleVerdicts(from protocol.NodeID, reply *protocol.VerdictBatch) {
	if c.lease == 0 || reply.Lease != c.lease {
		return
	}
	if from == c.leader.node {
		c.leader.recordReply(from)
	}
	c.answeredAt = c.now
	c.locks.observeGeneration(reply.Generation)
	c.locks.maySendOften = reply.AcceptsFrequentFrames
	// A call that follows one of these refusals must find the token.
	c.history.recordToken(dcb.FenceToken{Position: reply.Head, LogIndex: reply.LogIndex}.Max(dcb.NewFenceToken(reply.Head)), c.env.WallTime())
	// The window also holds undecided appends, so it may start beyond the head.
	c.history.windowStart = min(max(c.history.windowStart, reply.WindowStart), c.history.head)
	index := slices.IndexFunc(c.batches, func(b *commitBatch) bool { return b.number == reply.Number })
	if index < 0 {
		return
	}
	b := c.batches[index]
	if reply.Verdicts.Len() != len(b.attempts) {
		c.env.Fail(fmt.Errorf("batch %d has %d requests but %d verdicts", b.number, len(b.attempts), reply.Verdicts.Len()))
		return
	}
	if c.batches = slices.Delete(c.batches, index, index+1); index == 0 && c.resendAt > c.now {
		c.resendAt = c.now + sessionResendDelay
	}
	latest := b.attempts[len(b.attempts)-1].epoch
	c.preparer.commitLatency.RecordLatency(max(latest.releasedAt-latest.startedAt, 0) + c.now - b.sentAt)
	var run stageRun
	for index, a := range b.attempts {
		if r := a.getRow(); r != nil {
			verdict := reply.Verdicts.Get(index)
			if verdict.Code == protocol.VerdictCommitted && len(r.commit.Events) > 0 {
				if run.epoch != a.epoch || run.startedAt != r.batch.startedAt {
					c.stages.recordRun(run, b.sentAt, c.now)
					run = stageRun{epoch: a.epoch, startedAt: r.batch.startedAt}
					c.contended.commits.RecordLatency(c.now - run.startedAt)
				}
				run.rowCount++
				c.hotTags.recordCommit(r)
			}
			if c.intake.isObserved(r) {
				c.intake.decided = decidedRow{r, getStageEnds(a.epoch, b.sentAt, c.now)}
			}
			if r.isSubmitted = false; verdict.Code == protocol.VerdictCommitted || !c.failRestoredRow(a, &verdict) && !c.resubmitAttempt(a, &verdict) {
				a.endAttempt()
				c.applyVerdict(r, &verdict)
			}
		}
	}
	c.intake.decided.row = nil
	c.stages.recordRun(run, b.sentAt, c.now)
}

// sweepBatches fails the rows whose verdicts are late. A batch that nobody waits for falls below the batch watermark, and is not resent.
func (c *committer) sweepBatches() {
	c.batches = slices.DeleteFunc(c.batches, func(b *commitBatch) (isAbandoned bool) {
		if c.now-b.oldestAt < verdictTimeout {
			return false
		}
		isAbandoned = true
		for _, a := range b.attempts {
			if r := a.getRow(); r != nil && r.getAge(c.now) >= verdictTimeout {
				a.endAttempt()
				c.intake.failRow(r, translate.NewSequencerUnavailableError())
			}
			isAbandoned = isAbandoned && a.getRow() == nil
		}
		return isAbandoned
	})
}
