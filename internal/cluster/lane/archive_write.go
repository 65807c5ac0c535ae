package lane

import (
	"context"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// An append of a restore or an import is a chain member. If it has a position, its commit request gets a match-all guard that is
// checked at the position before. That passes only at the head: a lower head is VerdictBeyondHead, and a higher one a conflict.
// The conflict window alone decides it, so the guard is no part of the row, and needs no partition.

// restoredRow extends the member of such an append.
type restoredRow struct {
	protocol.RestoredAppend
	commandHash, planPosition uint64
	awaitsHead                bool
	// positionGuard is used if Timestamp is not 0.
	positionGuard [1]protocol.Guard
}

// getRestored returns nil unless r belongs to a restore or an import.
func (r *row) getRestored() *restoredRow {
	if r.member == nil {
		return nil
	}
	return r.member.restored
}

func (e entry) PrepareRestores(ctx context.Context, requests []backend.RestoreRequest, sink backend.ResultSink) (submit func(), _ error) {
	var batches []*batch
	restored := make([]restoredRow, len(requests))
	for index := range requests {
		if index%maxCallbackRows == 0 {
			opened := e.openBatch(backend.BatchSource{Context: ctx, Sink: sink, ExpectedBytes: min(len(requests)-index, maxCallbackRows) * minClassBytes})
			if batches = append(batches, opened); opened == nil {
				return nil, translate.NewNotJoinedError()
			}
		}
		b := batches[len(batches)-1]
		b.AddAppend(&requests[index].Append, backend.BatchedCall{Label: backend.CallLabel{ID: uint64(index)}})
		b.rows[len(b.rows)-1].markRestored(&requests[index], &restored[index])
	}
	return func() {
		for _, b := range batches {
			b.Submit(time.Time{}, 0, false)
		}
	}, nil
}

// markRestored stores what request adds to its append in restored.
func (r *row) markRestored(request *backend.RestoreRequest, restored *restoredRow) {
	restored.Version, restored.Timestamp, restored.commandHash = request.RestoreVersion, request.Timestamp, request.Append.Receipt.CommandHash
	restored.planPosition = request.PlanPosition
	if restored.awaitsHead = request.AwaitsHead; request.Position != 0 {
		restored.KeyAfter, restored.positionGuard[0].Checked, r.commit.KeyChecked = request.Position-1, request.Position-1, request.Position-1
	}
	r.batch.addMember(r, &request.Link)
	r.member.restored, r.commitBytes = restored, r.commitBytes+commitEntryBytes
}

// awaitHead reports whether m must wait for another lane's commit of the position before its own.
func (t *chainTable) awaitHead(m *member) bool {
	if m.restored == nil || !m.restored.awaitsHead || t.history.head >= m.restored.KeyAfter {
		return false
	}
	t.awaitingHead = append(t.awaitingHead, m)
	return true
}

// wakeHeadWaiters returns them to the committer, which submits, fails or parks each again.
func (t *chainTable) wakeHeadWaiters() {
	for _, m := range t.awaitingHead {
		t.wakeMember(m)
	}
	t.awaitingHead = nil
}

// ignoresKeyUse reports whether r may take its key although the append at position has it. A history may have a key twice.
func (r *row) ignoresKeyUse(position uint64) bool {
	restored := r.getRestored()
	return restored != nil && position <= restored.KeyAfter
}

// extendRequest adds to request, which will be the next of b.
func (restored *restoredRow) extendRequest(b *commitBatch, request *protocol.CommitRequest) {
	b.restored = append(append(b.restored, make([]protocol.RestoredAppend, len(b.attempts)-len(b.restored))...), restored.RestoredAppend)
	if restored.Version&protocol.PlanIDBit != 0 {
		b.restored[len(b.restored)-1].KeyAfter = restored.planPosition
	}
	if restored.Timestamp != 0 && request.Partitions != nil {
		request.Guards = restored.positionGuard[:]
	}
}

// failRestoredRow reports whether it has ended the attempt a, because its row is restored and verdict excludes that.
func (c *committer) failRestoredRow(a attempt, verdict *protocol.Verdict) bool {
	r := a.getRow()
	if r.getRestored() == nil {
		return false
	}
	// The sequencer tests the key before the dependencies, and the key's position is that of the predecessor.
	isUncommitted := func(m *member) bool { return m.lastPosition == 0 }
	if verdict.Code == protocol.VerdictBeyondHead && (r.member.hasFailedDependency || slices.ContainsFunc(r.member.dependencies, isUncommitted)) {
		verdict.Code = protocol.VerdictDependencyFailed
	}
	err := r.member.restored.explainVerdict(r, verdict, &c.history)
	if err != nil {
		a.endAttempt()
		c.intake.failRow(r, err)
	}
	return err != nil
}

// explainVerdict returns the error for a verdict that concerns the restore or the position of r, and nil for any other.
func (restored *restoredRow) explainVerdict(r *row, verdict *protocol.Verdict, history *knownHistory) *dcb.Error {
	switch code := verdict.Code; {
	case code == protocol.VerdictRestoreMismatch:
		return dcb.Errorf(dcb.CodeFenced, "another command has started, taken over or ended a restore or import on this cluster")
	case restored.Timestamp == 0:
		return nil
	case code == protocol.VerdictBeyondHead:
		return translate.ExplainBeyondHead(&protocol.CommitRequest{Guards: restored.positionGuard[:]}, verdict)
	case code == protocol.VerdictGuardFailed, code == protocol.VerdictRetry && r.commit.KeyChecked > restored.KeyAfter:
		// In the second case the position has committed without the key, and may have left the window.
		return translate.NewConflictError(0, max(verdict.Position, restored.KeyAfter+1), history.getToken())
	}
	return nil
}

// answerUsedKey is the function of that name for a restored row. Its metadata count, and so does its command
// hash unless that is 0: an import tells the equal events of two files apart by it.
func (restored *restoredRow) answerUsedKey(n *intake, keys *reader, r *row, position uint64, hasEqualDigest bool) {
	if hasEqualDigest && restored.commandHash == 0 {
		n.acknowledgeRow(r, position, true)
		return
	}
	keys.findKeyUse(r.commit.Key, position, n.now+replicaTimeout, func(use keyUse, err *dcb.Error) {
		switch {
		case err != nil:
			n.failRow(r, err)
		case hasEqualDigest && use.status.Receipt.CommandHash == restored.commandHash:
			n.acknowledgeRow(r, position, true)
		default:
			n.finishRow(r, dcb.AppendResult{}, dcb.NewKeyReusedError(r.getKey(), use.status.FirstPosition, use.status.LastPosition))
		}
	})
}
