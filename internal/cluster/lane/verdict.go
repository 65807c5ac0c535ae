package lane

import (
	"fmt"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// conflictRetryDelay and up to as much again are suggested after a conflict.
const conflictRetryDelay = time.Millisecond

// applyVerdict finishes r or queues its next attempt. Its attempt has ended.
func (c *committer) applyVerdict(r *row, verdict *protocol.Verdict) {
	r.isSubmitted = false
	switch verdict.Code {
	case protocol.VerdictCommitted:
		c.intake.acknowledgeRow(r, verdict.Position, false)
	case protocol.VerdictDuplicate, protocol.VerdictKeyReused:
		answerUsedKey(c.intake, c.reader, r, verdict.Position, verdict.Code == protocol.VerdictDuplicate)
	case protocol.VerdictKeyFenced:
		c.handleFence(r, verdict)
	case protocol.VerdictRetry:
		c.env.Probe("gateway.append_retried")
		r.requiredCheckEnd = min(verdict.Position, c.history.head)
		c.intake.retryRow(r)
	case protocol.VerdictWait:
		// Locks are advisory, and this lane takes no part in them.
		r.commit.WaitCount = protocol.MaxWaitCount
		c.intake.retryRow(r)
	case protocol.VerdictGuardFailed:
		c.intake.finishRow(r, dcb.AppendResult{}, c.explainFailedGuard(r, verdict))
	case protocol.VerdictRestoreMismatch:
		c.intake.failRow(r, backend.NewRestoreInProgressError())
	case protocol.VerdictBeyondHead:
		c.intake.finishRow(r, dcb.AppendResult{}, translate.ExplainBeyondHead(&r.commit, verdict))
	default:
		// The watermark never passes a live attempt, and no row has dependencies.
		c.env.Fail(fmt.Errorf("unexpected verdict code %d for an unfinished append", verdict.Code))
	}
}

func (c *committer) explainFailedGuard(r *row, verdict *protocol.Verdict) *dcb.Error {
	index, token := int(verdict.GuardIndex), c.history.getToken()
	if guard := &r.commit.Guards[index]; guard.IsLimit {
		c.preparer.refusals.recordRefusal(guard, verdict.Total, c.now)
		return translate.ExplainFailedLimit(&r.commit, verdict, index-int(r.conditionCount), r.ownTotals, token)
	}
	conflict := translate.NewConflictError(index, max(verdict.Position, r.matches[index]), token)
	conflict.RetryAfter = conflictRetryDelay + time.Duration(c.env.Random().Int64N(int64(conflictRetryDelay)))
	return conflict
}

func (c *committer) handleFence(r *row, verdict *protocol.Verdict) {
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

// answerUsedKey finishes r, whose attempt has ended, and whose key the append at position holds. A digest includes
// the metadata. If it differs, the header of that append tells whether anything else does, and where it ends.
func answerUsedKey(n *intake, keys *reader, r *row, position uint64, hasEqualDigest bool) {
	if hasEqualDigest && len(r.commit.Events) > 0 {
		n.acknowledgeRow(r, position, true)
		return
	}
	keys.findKeyUse(r.commit.Key, position, n.now+replicaTimeout, func(use keyUse, err *dcb.Error) {
		switch {
		case err != nil:
			n.failRow(r, err)
		case use.status.FirstPosition != position:
			n.failRow(r, translate.NewMissingAppendError(r.keyPartition, position))
		case len(r.commit.Events) == 0:
			n.finishRow(r, dcb.AppendResult{}, nil).Key = &use.status
		case r.contentDigest == use.contentDigest:
			n.acknowledgeRow(r, position, true)
		default:
			n.finishRow(r, dcb.AppendResult{}, dcb.NewKeyReusedError(r.getKey(), position, use.status.LastPosition))
		}
	})
}
