package lane

import (
	"fmt"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// resubmitAttempt reports whether it has kept the live attempt a for another commit request.
// The row gets a new attempt only if it must be stored again.
func (c *committer) resubmitAttempt(a attempt, verdict *protocol.Verdict) bool {
	r := a.getRow()
	switch verdict.Code {
	case protocol.VerdictWait:
		c.locks.startWait(a.ensureMember(), verdict.LogIndex)
	case protocol.VerdictRetry:
		c.env.Probe("gateway.append_retried")
		r.requiredCheckEnd = min(verdict.Position, c.history.head)
	case protocol.VerdictDependencyFailed:
		// Unless a dependency has failed, it is itself being retried, or its batch was overtaken.
		if r.member.recordFailedDependencies(); r.member.hasFailedDependency {
			return false
		}
	default:
		return false
	}
	m := r.member
	if r.isInChain() && m.batchNumber >= c.chains.retryBarrier {
		c.chains.retryBarrier = c.lastNumber + 1
	}
	if verdict.Code == protocol.VerdictRetry && (r.skipsWrite && len(r.commit.Events) > 0 && !r.isRefusalCertain() || c.hasVoidQuorum(a)) {
		return false
	}
	if r.isRetried = true; m != nil {
		c.locks.sendReleases(m)
	}
	c.preparer.rechecks = append(c.preparer.rechecks, a)
	return true
}

// applyVerdict finishes r or queues its next attempt. Its attempt has ended.
func (c *committer) applyVerdict(r *row, verdict *protocol.Verdict) {
	switch verdict.Code {
	case protocol.VerdictCommitted:
		c.intake.acknowledgeRow(r, verdict.Position, false)
	case protocol.VerdictDuplicate, protocol.VerdictKeyReused:
		answerUsedKey(c.intake, c.reader, r, verdict.Position, verdict.Code == protocol.VerdictDuplicate)
	case protocol.VerdictKeyFenced:
		c.handleFence(r, verdict)
	case protocol.VerdictRetry:
		c.intake.retryRow(r)
	case protocol.VerdictDependencyFailed, protocol.VerdictLeaderChanged:
		c.intake.finishRow(r, dcb.AppendResult{}, translate.NewDependencyFailedError())
	case protocol.VerdictGuardFailed:
		c.handleFailedGuard(r, verdict)
	case protocol.VerdictRestoreMismatch:
		c.intake.failRow(r, c.history.explainRestoreMismatch())
	case protocol.VerdictBeyondHead:
		c.intake.finishRow(r, dcb.AppendResult{}, translate.ExplainBeyondHead(&r.commit, verdict))
	default:
		// The watermark never passes a live attempt, so none is fenced.
		c.env.Fail(fmt.Errorf("unexpected verdict code %d for an unfinished append", verdict.Code))
	}
}

func (c *committer) handleFailedGuard(r *row, verdict *protocol.Verdict) {
	index := int(verdict.GuardIndex)
	if r.hasConflict {
		index = int(r.conflictGuard)
	}
	switch guard := &r.commit.Guards[index]; {
	case guard.IsLimit:
		c.preparer.refusals.recordRefusal(guard, verdict.Total, c.now)
		c.intake.finishRow(r, dcb.AppendResult{}, translate.ExplainFailedLimit(&r.commit, verdict, index-int(r.conditionCount), r.ownTotals, c.history.getToken()))
	case r.commit.Generation != 0 && r.commit.Generation != c.locks.generation:
		// The position of the handoff may never have committed.
		c.intake.finishRow(r, dcb.AppendResult{}, translate.NewDependencyFailedError())
	default:
		r.ranges[index].lastMatch = max(r.ranges[index].lastMatch, verdict.Position)
		c.contended.refuseConflict(r, index)
	}
}

func (c *committer) handleFence(r *row, verdict *protocol.Verdict) {
	if r.keyFence != nil {
		c.intake.finishRow(r, dcb.AppendResult{}, r.keyFence.refusal)
		return
	}
	if r.commit.IsFence {
		c.intake.acknowledgeRow(r, verdict.Position+1, false)
		return
	}
	failure := dcb.NewFencedError(dcb.FenceToken{Position: verdict.Position, LogIndex: verdict.LogIndex}, verdict.FenceAge)
	failure.IsFenceAssumed, failure.HasEqualCallID = verdict.IsFenceAssumed, verdict.HasEqualCallID
	if !r.fence.RecordFailure(failure, c.intake.getCallAge(r)) {
		c.intake.finishRow(r, dcb.AppendResult{}, r.fence.ConvertFailure(failure))
		return
	}
	r.commit.FenceToken = r.fence.Token
	c.intake.retryRow(r)
}
