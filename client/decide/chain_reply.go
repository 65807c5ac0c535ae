package decide

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

const (
	// A decision fails after maxFailureCount transient errors, about 15 s of retries.
	maxFailureCount = 36
	minRetryDelay   = 5 * time.Millisecond
	maxRetryDelay   = 500 * time.Millisecond
	// After a duplicate has cut a chain, callers' keys are probed first for probingDuration.
	probingDuration = 10 * time.Second
	// latencySmoothing is the inverse weight of a sample in chain.commitLatency.
	latencySmoothing = 16
)

func (m *member) postReply(positions dcb.AppendResult, err error) {
	m.positions, m.err = positions, err
	m.engine.postStep(m, false)
}

func (m *member) runStep(e *engine) { e.completeMember(m, m.positions, m.err) }

func (e *engine) completeMember(m *member, result dcb.AppendResult, err error) {
	d := m.decision
	if err == nil && !result.Duplicate {
		e.chain.commitLatency += (e.now.Sub(m.sentAt) - e.chain.commitLatency) / latencySmoothing
		e.applyCommit(m, result)
		e.growCapacities(m)
		d.route.conflictCount = 0
		// An owner whose chain never drains makes no read that would reset this.
		d.route.hasOtherWriters = d.route.hasOtherWriters && (!d.isOwned || len(m.dependsOn) == 0)
		a := newCommitAnswer(m.result, result.FirstPosition, result.LastPosition)
		a.encodedResult = m.receipt.Result
		e.finishDecision(d, a, nil)
		return
	}
	hadSuccessors := len(d.route.tentative) > 1
	e.cutMember(m)
	if dcb.GetCode(err) == dcb.CodeDependencyFailed {
		e.routeDecision(d)
		return
	}
	e.invalidateEntries(d)
	if dcb.GetCode(err) == dcb.CodeOverloaded {
		e.halveCapacity(&e.admission, m, minEngineCapacity)
	}
	switch dcb.GetCode(err) {
	case "", dcb.CodeIdempotencyKeyReused:
		// After a lease expiry, a duplicate may be this very append.
		d.keyMayBeUsed, d.needsProbe, d.mayHaveCommitted = true, true, true
		if hadSuccessors {
			e.probesUntil = e.now.Add(probingDuration)
		}
		e.routeDecision(d)
	case dcb.CodeFenced:
		e.raiseMinFenceToken(dcb.ConvertError(err).FenceToken)
		e.routeDecision(d)
	case dcb.CodeConflict:
		e.handleConflict(m, dcb.ConvertError(err).Position)
	case dcb.CodeOutcomeUnknown:
		d.keyMayBeUsed, d.needsProbe, d.mayHaveCommitted = true, true, true
		e.retryAfterError(d, err)
	default:
		e.retryAfterError(d, err)
	}
}

func newCommitAnswer(result any, firstPosition, lastPosition uint64) answer {
	return answer{result: result, decidedAt: firstPosition - 1, eventCount: int(lastPosition-firstPosition) + 1}
}

func (e *engine) handleConflict(m *member, position uint64) {
	if e.options.OnConflict != nil {
		var buffer appendBuffer
		m.fillCondition(&buffer, e.chain.id, false)
		e.options.OnConflict(m.decision.command, &buffer.condition, position)
	}
	if m.decision.conflictCount++; m.decision.conflictCount > 2 {
		e.conflictedAt = e.now
	}
	m.decision.route.conflictCount++
	e.reserveLostItems(m.decision)
	e.halveCapacity(&m.decision.route.admission, m, minRouteCapacity)
	e.recordSharedItem()
	e.routeDecision(m.decision)
}

// retryAfterError runs d again after a growing delay, or fails it with err.
func (e *engine) retryAfterError(d *decision, err error) {
	storeError := dcb.ConvertError(err)
	if d.failureCount++; !storeError.Code.IsTransient() || d.failureCount > maxFailureCount || errors.Is(err, client.ErrClosed) {
		e.failDecision(d, err)
		return
	}
	e.retryDecision(d, max(min(minRetryDelay<<(d.failureCount-1), maxRetryDelay), storeError.RetryAfter))
}

// invalidateEntries forces a read of each entry of d, once its chain has drained.
func (e *engine) invalidateEntries(d *decision) {
	for _, item := range d.entries {
		item.staleAt = e.clock
	}
}

// applyCommit advances the entries of m without a read: the commit proves that
// exactly the events that m saw precede it.
func (e *engine) applyCommit(m *member, result dcb.AppendResult) {
	if m.isCut {
		e.invalidateEntries(m.decision)
		return
	}
	for i, item := range m.decision.entries {
		if result.LastPosition <= item.position {
			continue
		}
		// Replies may be reordered, but m saw every earlier writer, so they all committed.
		item.dropWritesThrough(m.index)
		if next := m.effects[i]; next.eventCount != item.eventCount {
			through := item.position
			if next.eventCount-uint64(next.writeCount) == item.eventCount {
				through = result.FirstPosition - 1
			}
			// Only a decision that has pinned the entry can ask for a position before this commit.
			if item.pinCount > 1 {
				e.history.recordVersion(item, through, next.eventCount)
			}
			item.setVersion(next.version, result.LastPosition)
		}
		item.position, item.loadedAt, item.refreshedAt = result.LastPosition, max(item.loadedAt, m.stamp), max(item.refreshedAt, m.stamp)
		if len(item.tentative) > 0 && item.tentative[0].eventCount <= item.eventCount {
			// It missed a member that was cut for an unknown outcome but has committed.
			e.cutMember(item.tentative[0].member)
		}
		e.storeNarrowVersion(m, i)
		e.notifyWaiters(item)
	}
}

// cutMember removes the tentative writes of failed and of all members that
// depend on it. Each of those runs again when its own reply arrives.
func (e *engine) cutMember(failed *member) {
	for pending := []*member{failed}; len(pending) > 0; pending = pending[1:] {
		m := pending[0]
		if m.isCut {
			continue
		}
		m.isCut = true
		for _, item := range m.decision.entries {
			index, isWriter := slices.BinarySearchFunc(item.tentative, m.index, func(write tentativeWrite, index uint64) int {
				return cmp.Compare(write.index, index)
			})
			if !isWriter {
				continue
			}
			for _, write := range item.tentative[index+1:] {
				pending = append(pending, write.member)
			}
			item.tentative = slices.Delete(item.tentative, index, len(item.tentative))
			e.notifyWaiters(item)
		}
	}
}
