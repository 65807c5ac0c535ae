package lane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const firstGeneration = 5

// lockHarness adds one lock client, whose chain has the ID 1.
type lockHarness struct {
	*harness
	client     backend.LockClient
	yieldCount int
}

func newLockHarness(t *testing.T) *lockHarness {
	h := &lockHarness{harness: newHarness(t)}
	h.client.Yield = func(uint64, dcb.LockName) { h.yieldCount++ }
	h.deliverNotices(firstGeneration)
	return h
}

func (h *harness) deliverNotices(generation uint64, notices ...protocol.LockNotice) {
	h.deliverMessage("a", &protocol.LockNotices{Lease: firstLease, Generation: generation, Notices: notices})
}

func (h *harness) takeLockOperations() (operations []protocol.LockOperation) {
	for _, sent := range machinetest.TakeMessages[*protocol.LockBatch](h.env) {
		operations = append(operations, sent.Message.Operations...)
	}
	return operations
}

func (h *harness) takeLockOperation(expected protocol.LockOperationKind) protocol.LockOperation {
	h.Helper()
	operations := h.takeLockOperations()
	require.Len(h, operations, 1)
	require.Equal(h, expected, operations[0].Kind)
	return operations[0]
}

func (h *lockHarness) submitLockCall(call backend.LockCall) {
	call.Client = &h.client
	h.backend.SubmitLocks([]backend.LockCall{call})
	h.flushLane()
}

// requestLock returns the claim's ID.
func (h *lockHarness) requestLock() (uint64, *outcome[dcb.LockGrant]) {
	grant := &outcome[dcb.LockGrant]{}
	h.submitLockCall(backend.LockCall{Request: &dcb.LockRequest{ChainID: 1, Name: dcb.LockName{Tag: "hot"}}, Done: grant.recordResult})
	return h.takeLockOperation(protocol.LockAcquire).ID, grant
}

func (h *lockHarness) acquireLock(notice protocol.LockNotice) dcb.LockGrant {
	var grant *outcome[dcb.LockGrant]
	notice.ID, grant = h.requestLock()
	h.deliverNotices(firstGeneration, notice)
	require.True(h, grant.isDone())
	return grant.result
}

func (h *lockHarness) releaseAfterMember() {
	h.submitLockCall(backend.LockCall{Release: &dcb.LockRelease{ChainID: 1, Name: dcb.LockName{Tag: "hot"}, LastIndex: 1, Note: []byte("state")}})
}

func (h *lockHarness) submitMember(handoffID uint64) *outcome[dcb.AppendResult] {
	request := newConditionalRequest("hot", 0)
	request.Condition.Chain = &dcb.ChainLink{ID: 1, Index: 1, HandoffIDs: []uint64{handoffID}}
	if handoffID == 0 {
		request.Condition.After = initialHead
	}
	return h.submitAppend(request)
}

// newHandoffHarness returns a lane with a prepared member that depends on the undecided handoff number 9.
func newHandoffHarness(t *testing.T) (h *lockHarness, handoffID uint64, member *outcome[dcb.AppendResult]) {
	h = newLockHarness(t)
	handoffID = h.acquireLock(protocol.LockNotice{Kind: protocol.NoticeHandedOff, Note: []byte("state"), HandoffNumber: 9}).Note.HandoffID
	member = h.submitMember(handoffID)
	require.Equal(t, 3, h.acknowledgePrepares("a", "b"))
	require.Zero(t, h.answerChecks(initialHead))
	require.Empty(t, h.takeCommitBatches())
	return h, handoffID, member
}

func TestMemberIsCheckedAfterItsHandoff(t *testing.T) {
	h, id, member := newHandoffHarness(t)
	h.deliverNotices(firstGeneration, protocol.LockNotice{Kind: protocol.NoticeHandoffDecided, ID: id, HandoffNumber: 10, NotePosition: 1005})
	h.deliverNotices(firstGeneration-1, protocol.LockNotice{Kind: protocol.NoticeHandoffDecided, ID: id, HandoffNumber: 9, NotePosition: 1006})
	h.deliverNotices(firstGeneration, protocol.LockNotice{Kind: protocol.NoticeHandoffDecided, ID: id, HandoffNumber: 9, NotePosition: 1007})
	batch := h.takeCommitBatch()
	require.EqualValues(t, 1007, batch.Requests[0].Guards[0].Checked)
	require.EqualValues(t, firstGeneration, batch.Requests[0].Generation)
	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictLeaderChanged})
	require.Equal(t, dcb.CodeDependencyFailed, dcb.GetCode(member.err))
}

func TestMemberFailsWithoutItsHandoff(t *testing.T) {
	for name, loseHandoff := range map[string]func(h *lockHarness, id uint64){
		"failure": func(h *lockHarness, id uint64) {
			h.deliverNotices(firstGeneration, protocol.LockNotice{Kind: protocol.NoticeHandoffDecided, ID: id, HandoffNumber: 9})
		},
		"new leader": func(h *lockHarness, _ uint64) { h.deliverNotices(firstGeneration + 1) },
		"lost notice": func(h *lockHarness, _ uint64) {
			h.advanceTime(2750*time.Millisecond + sweepInterval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, id, _ := newHandoffHarness(t)
			loseHandoff(h, id)
			require.Equal(t, neverCommitted, h.takeCommitBatch().Requests[0].DependsOn)
		})
	}
}

func TestHandoffServesOnlyItsChain(t *testing.T) {
	h := newLockHarness(t)
	h.client.Caller.ID = 2
	h.submitMember(h.acquireLock(protocol.LockNotice{Kind: protocol.NoticeHandedOff, Note: []byte("state"), NotePosition: initialHead}).Note.HandoffID)
	require.Equal(t, neverCommitted, h.takeCommitBatch().Requests[0].DependsOn)
}

func TestReleaseNamesAnAttemptThatTheLeaderHasNotSeen(t *testing.T) {
	h := newLockHarness(t)
	h.acquireLock(protocol.LockNotice{})
	h.submitMember(0)
	h.releaseAfterMember()
	release := h.takeLockOperation(protocol.LockRelease)
	h.acknowledgePrepares("a", "b")
	request := h.takeCommitBatch().Requests[0]
	require.True(t, request.EndsHold)
	require.Equal(t, request.Sequence, release.Sequence)
}

func TestReleaseWaitsForAnOutstandingVerdict(t *testing.T) {
	for verdict, expectedPosition := range map[protocol.VerdictCode]uint64{protocol.VerdictCommitted: 1001, protocol.VerdictGuardFailed: 0} {
		h := newLockHarness(t)
		h.acquireLock(protocol.LockNotice{})
		h.submitMember(0)
		h.acknowledgePrepares("a", "b")
		h.releaseAfterMember()
		require.Empty(t, h.takeLockOperations())
		h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: verdict, Position: 1001})
		release := h.takeLockOperation(protocol.LockRelease)
		require.Equal(t, expectedPosition, release.Position)
		require.Zero(t, release.Sequence)
	}
}

func TestClaimsOutlastLostMessagesAndLeaders(t *testing.T) {
	h := newLockHarness(t)
	id, grant := h.requestLock()
	h.advanceTime(sessionResendDelay + sweepInterval)
	require.Equal(t, id, h.takeLockOperation(protocol.LockAcquire).ID)
	h.deliverNotices(firstGeneration + 1)
	require.Equal(t, id, h.takeLockOperation(protocol.LockAcquire).ID)
	h.deliverNotices(firstGeneration+1, protocol.LockNotice{ID: id, Position: initialHead})
	require.EqualValues(t, initialHead, grant.result.Position)
	h.deliverNotices(firstGeneration + 2)
	require.Equal(t, 1, h.yieldCount)
	require.Equal(t, id, h.takeLockOperation(protocol.LockReclaim).ID)

	h.submitLockCall(backend.LockCall{})
	h.takeLockOperation(protocol.LockRelease)
	h.deliverNotices(firstGeneration+2, protocol.LockNotice{Kind: protocol.NoticeYield, ID: id})
	h.takeLockOperation(protocol.LockRelease)

	_, grant = h.requestLock()
	h.advanceTime(claimTimeout + sweepInterval)
	require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(grant.err))
	// An expired request keeps its position in the queue for this long.
	h.advanceTime(500 * time.Millisecond)
	require.False(t, h.lane.locks.needsLease())
}

func TestRepeatedLockRequestKeepsThePositionOfAnExpiredOne(t *testing.T) {
	h := newLockHarness(t)
	id, expired := h.requestLock()
	h.advanceTime(claimTimeout + sweepInterval)
	require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(expired.err))
	h.deliverNotices(firstGeneration, protocol.LockNotice{ID: id, Position: initialHead}, protocol.LockNotice{Kind: protocol.NoticeYield, ID: id})
	require.Zero(t, h.yieldCount)
	for _, operation := range h.takeLockOperations() {
		require.Equal(t, protocol.LockAcquire, operation.Kind)
	}
	repeatedID, grant := h.requestLock()
	require.Equal(t, id, repeatedID)
	h.deliverNotices(firstGeneration, protocol.LockNotice{ID: id, Position: initialHead, IsContended: true})
	require.True(t, grant.result.MustYield)
}

func TestDrainingLockIsReclaimedUntilItsAppendFinishes(t *testing.T) {
	h := newLockHarness(t)
	h.acquireLock(protocol.LockNotice{})
	h.submitMember(0)
	h.releaseAfterMember()
	release := h.takeLockOperation(protocol.LockRelease)
	h.acknowledgePrepares("a", "b")
	batch := h.takeCommitBatch()

	h.deliverNotices(firstGeneration + 1)
	require.Equal(t, release.Sequence, h.takeLockOperation(protocol.LockReclaim).Sequence)
	require.EqualValues(t, firstGeneration+1, machinetest.TakeMessages[*protocol.CommitBatch](h.env)[0].Message.Generation)
	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: 1001})
	require.Equal(t, release.Sequence, h.takeLockOperation(protocol.LockAbandon).Sequence)
}

func TestWaitingAppendIsResubmittedWithoutAnotherWrite(t *testing.T) {
	for name, endWait := range map[string]func(h *lockHarness, notice protocol.LockNotice){
		"notice":     func(h *lockHarness, notice protocol.LockNotice) { h.deliverNotices(firstGeneration, notice) },
		"new leader": func(h *lockHarness, _ protocol.LockNotice) { h.deliverNotices(firstGeneration + 1) },
		"timeout":    func(h *lockHarness, _ protocol.LockNotice) { h.advanceTime(protocol.LockWaitTimeout + sweepInterval) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newLockHarness(t)
			h.submitAppend(newRequest("", "hot"))
			h.acknowledgePrepares("a", "b", "c")
			batch := h.takeCommitBatch()
			h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictWait, LogIndex: firstGeneration})
			require.Empty(t, h.takeCommitBatches())
			endWait(h, protocol.LockNotice{Kind: protocol.NoticeResubmit, ID: batch.Requests[0].Sequence})
			require.Equal(t, name == "timeout", h.takeCommitBatch().Requests[0].WaitCount == protocol.MaxWaitCount)
			require.Zero(t, h.acknowledgePrepares())
		})
	}
}

func TestResubmitNoticeMayOvertakeItsVerdict(t *testing.T) {
	h := newLockHarness(t)
	h.submitAppend(newRequest("", "hot"))
	h.acknowledgePrepares("a", "b")
	batch := h.takeCommitBatch()
	h.deliverNotices(firstGeneration, protocol.LockNotice{Kind: protocol.NoticeResubmit, ID: batch.Requests[0].Sequence})
	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictWait, LogIndex: firstGeneration})
	require.EqualValues(t, 1, h.takeCommitBatch().Requests[0].WaitCount)
}

func TestConflictReplyWaitsForTheLockOnlyIfTheCallerMayRead(t *testing.T) {
	h := newContendedHarness(t)
	submitStaleAppend := func(mayRead bool) *outcome[dcb.AppendResult] {
		result := &outcome[dcb.AppendResult]{}
		h.backend.SubmitAppends([]backend.AppendCall{{Request: newConditionalRequest("hot", 900), Done: result.recordResult, Caller: backend.Caller{MayRead: mayRead}}})
		h.flushLane()
		return result
	}
	grantRetry := func() {
		h.deliverNotices(firstGeneration, protocol.LockNotice{Kind: protocol.NoticeRetryGranted, ID: h.takeLockOperation(protocol.LockAcquireForRetry).ID, IsContended: true})
	}
	require.True(t, submitStaleAppend(true).isDone(), "no lock is known yet")
	grantRetry()
	require.True(t, submitStaleAppend(false).isDone())
	require.Empty(t, h.takeLockOperations())

	delayed := submitStaleAppend(true)
	require.False(t, delayed.isDone())
	grantRetry()
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(delayed.err))
	require.Zero(t, dcb.ConvertError(delayed.err).RetryAfter)

	delayed = submitStaleAppend(true)
	require.False(t, delayed.isDone())
	h.advanceTime(maxReplyDelay)
	require.True(t, delayed.isDone())
}

func TestLargeNotesAreSentInSeveralMessages(t *testing.T) {
	h := newLockHarness(t)
	var calls []backend.LockCall
	for chainID := uint64(1); chainID <= 2*protocol.MaxLockMessageBytes/dcb.MaxLockNoteBytes; chainID++ {
		name := dcb.LockName{Tag: "hot"}
		calls = append(calls,
			backend.LockCall{Client: &h.client, Request: &dcb.LockRequest{ChainID: chainID, Name: name}, Done: func(dcb.LockGrant, error) {}},
			backend.LockCall{Client: &h.client, Release: &dcb.LockRelease{ChainID: chainID, Name: name, Note: make([]byte, dcb.MaxLockNoteBytes)}})
	}
	h.backend.SubmitLocks(calls)
	h.flushLane()
	require.Len(t, machinetest.TakeMessages[*protocol.LockBatch](h.env), 2)
}

func TestLockSetIsSentOnlyWhenItIsComplete(t *testing.T) {
	h := newLockHarness(t)
	requestLock := func(tag string, continuesSet bool) {
		request := &dcb.LockRequest{ChainID: 1, Name: dcb.LockName{Tag: tag}, ContinuesSet: continuesSet}
		h.submitLockCall(backend.LockCall{Request: request, Done: func(dcb.LockGrant, error) {}})
	}
	requestLock("a", true)
	require.Empty(t, h.takeLockOperations())
	requestLock("b", false)
	operations := h.takeLockOperations()
	require.Len(t, operations, 2)
	require.True(t, operations[0].IsInSet && operations[1].IsInSet)

	requestLock("c", true)
	h.submitLockCall(backend.LockCall{})
	require.Empty(t, h.lane.locks.openSets, "the end of a stream ends its incomplete set")
}

func TestConflictRepliesWaitForTheirOwnGrantsOrHalfOfTheirTimeouts(t *testing.T) {
	h := newContendedHarness(t)
	submitStaleAppend := func(timeout time.Duration) (result *outcome[dcb.AppendResult], grant protocol.LockNotice) {
		result = &outcome[dcb.AppendResult]{}
		h.backend.SubmitAppends([]backend.AppendCall{{
			Request: newConditionalRequest("hot", 900), Done: result.recordResult, Caller: backend.Caller{MayRead: true}, Timeout: timeout,
		}})
		h.flushLane()
		claim := h.takeLockOperations()[0]
		require.Equal(t, protocol.LockAcquireForRetry, claim.Kind)
		return result, protocol.LockNotice{Kind: protocol.NoticeRetryGranted, ID: claim.ID, IsContended: true}
	}
	_, grant := submitStaleAppend(0)
	h.deliverNotices(firstGeneration, grant)
	first, grant := submitStaleAppend(0)
	second, _ := submitStaleAppend(0)
	urgent, _ := submitStaleAppend(protocol.LockWaitTimeout)
	h.advanceTime(maxReplyDelay)
	require.False(t, first.isDone() || second.isDone() || urgent.isDone())
	h.deliverNotices(firstGeneration, grant)
	require.True(t, first.isDone())
	h.advanceTime(protocol.LockWaitTimeout/2 - maxReplyDelay)
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(urgent.err))
	require.False(t, second.isDone())
	h.advanceTime(protocol.LockWaitTimeout)
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(second.err))
}

func TestRetryGrantServesAWriterWhoseAppendWaitsForTheSameLock(t *testing.T) {
	for name, overtakesVerdict := range map[string]bool{"after the verdict": false, "before the verdict": true} {
		t.Run(name, func(t *testing.T) {
			h := newContendedHarness(t)
			h.deliverNotices(firstGeneration)
			submitAppendAfter := func(position uint64) *outcome[dcb.AppendResult] {
				result := &outcome[dcb.AppendResult]{}
				h.backend.SubmitAppends([]backend.AppendCall{{Request: newConditionalRequest("hot", position), Done: result.recordResult, Caller: backend.Caller{MayRead: true}}})
				h.flushLane()
				return result
			}
			require.True(t, submitAppendAfter(900).isDone())
			grant := protocol.LockNotice{Kind: protocol.NoticeRetryGranted, ID: h.takeLockOperation(protocol.LockAcquireForRetry).ID, IsContended: true}
			retry := submitAppendAfter(initialHead)
			h.acknowledgePrepares("a", "b")
			batch := h.takeCommitBatch()
			if overtakesVerdict {
				h.deliverNotices(firstGeneration, grant)
			}
			h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictWait, LogIndex: firstGeneration})
			if !overtakesVerdict {
				h.deliverNotices(firstGeneration, grant)
			}
			h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: initialHead + 1})
			require.Equal(t, dcb.CodeConflict, dcb.GetCode(retry.err))
			require.Zero(t, dcb.ConvertError(retry.err).RetryAfter)
		})
	}
}

func TestFirstConflictOfARowThatHasWaitedAwaitsItsGrant(t *testing.T) {
	h := newLockHarness(t)
	result := &outcome[dcb.AppendResult]{}
	h.backend.SubmitAppends([]backend.AppendCall{{Request: newConditionalRequest("hot", initialHead), Done: result.recordResult, Caller: backend.Caller{MayRead: true}}})
	h.flushLane()
	h.acknowledgePrepares("a", "b")
	batch := h.takeCommitBatch()
	h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictWait, LogIndex: firstGeneration})
	h.deliverNotices(firstGeneration, protocol.LockNotice{Kind: protocol.NoticeResubmit, ID: batch.Requests[0].Sequence})
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: initialHead + 1})
	require.False(t, result.isDone())
	h.deliverNotices(firstGeneration, protocol.LockNotice{Kind: protocol.NoticeRetryGranted, ID: h.takeLockOperations()[0].ID, IsContended: true})
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(result.err))
}

func TestDrainingLockFollowsItsMemberToANewAttempt(t *testing.T) {
	for _, isLeaseExpired := range []bool{false, true} {
		h := newLockHarness(t)
		h.acquireLock(protocol.LockNotice{})
		h.submitMember(0)
		h.releaseAfterMember()
		release := h.takeLockOperation(protocol.LockRelease)
		var newSequence uint64
		if isLeaseExpired {
			h.deliverMessage("a", &protocol.LeaseExpired{Lease: firstLease})
			h.grantLease(firstLease + 1)
			newSequence = h.takeLockOperation(protocol.LockReclaim).Sequence
		} else {
			h.setReplicas("abc")
			h.acknowledgePrepares("a", "b")
			move := h.takeLockOperation(protocol.LockMoveAttempt)
			require.Equal(t, release.Sequence, move.Sequence)
			newSequence = move.Position
		}
		h.acknowledgePrepares("a", "b")
		batch := h.takeCommitBatch()
		require.True(t, batch.Requests[0].EndsHold)
		require.Equal(t, newSequence, batch.Requests[0].Sequence)
		h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: initialHead + 1})
		require.Equal(t, newSequence, h.takeLockOperation(protocol.LockAbandon).Sequence)
	}
}

func TestReleaseWithoutAClaimNamesItsChain(t *testing.T) {
	for name, hasLease := range map[string]bool{"with a lease": true, "without a lease": false} {
		t.Run(name, func(t *testing.T) {
			h := newLockHarness(t)
			if !hasLease {
				h.advanceTime(leaseIdleTimeout + time.Second)
			}
			if h.releaseAfterMember(); !hasLease {
				require.Empty(t, h.takeLockOperations())
				h.grantLease(firstLease + 1)
			}
			release := h.takeLockOperation(protocol.LockRelease)
			require.Equal(t, protocol.Writer{Chain: 1}, release.Writer)
			require.Empty(t, release.Note)
			require.False(t, h.lane.locks.needsLease())
		})
	}
}
