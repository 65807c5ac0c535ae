package decide

import "github.com/wildgate/tagstore/dcb"

// This file takes a decision from its run to the reply to its member.

// startAppend sends the member for run, unless its events need a lock or a lookup that d lacks.
func (e *Executor) startAppend(d *decision, run *Run) {
	m := e.freeMembers.take()
	m.decision, m.chain, m.result, m.refusalError, m.stamp = d, d.chain, run.Result, run.Err, e.takeStamp()
	m.effects, m.dependsOn = m.inlineEffects[:0], m.inlineDependsOn[:0]
	lacksLock := false
	for i := range d.inputs {
		in := &d.inputs[i]
		m.addEffect(in.entry, run.Inputs[i].State, run.Events)
		f := &m.effects[i]
		if in.isNarrow {
			known, isKnown := e.items.filter.findVersion(d.route, in.entry)
			f.isImplied = isKnown && known.eventCount == in.entry.getLatestVersion().eventCount && len(in.entry.tentative) == 0
		}
		if len(run.Events) > 0 {
			in.entry.isReadOnly = !f.isWrite()
		}
		lacksLock = lacksLock || in.lock == nil && f.isWrite() && e.needsLockToWrite(d, in)
	}
	if lacksLock {
		e.recordProbe("decide.unexpected_write")
		d.lockPolicy = lockAll
	}
	if e.precheck.requireTagLookups(d, run.Events, e.now); lacksLock || d.needsLookup {
		e.runner.discardRun(run)
		e.restartDecision(d)
		return
	}
	if len(run.Events) > 0 {
		m.request = dcb.AppendRequest{Events: run.Events, Limits: run.Limits, Receipt: d.command.RecordRun(run).Receipt, FenceToken: d.fenceToken}
	} else {
		m.request.Limits = run.CheckGuards
	}
	m.request.IsProvisional = d.command.HasGuards
	if m.isProbe = run.probe != nil; m.isProbe {
		m.request = *run.probe
	} else if len(run.Events) > 0 || d.command.needsFence(run.Err) {
		m.request.IdempotencyKey, m.request.CallScope, m.request.CallID = d.command.Key, d.command.CallScope, d.command.CallID
	}
	e.foreignWriters.observeAppend(d, run.Events, e.now)
	d.chain.lastIndex++
	m.index = d.chain.lastIndex
	if d.chain == &e.chains[0] {
		if m.follows, d.route.lastCheckIndex = d.route.lastCheckIndex, 0; m.isCheck() {
			d.route.lastCheckIndex = m.index
		}
	}
	for i := range m.effects {
		if f := &m.effects[i]; f.isImplied && f.isWrite() {
			key := &f.entry.narrowKey
			key.knownAt, key.knownEventCount, key.hasWriteFailed = m.stamp, f.entry.committed.eventCount, false
		}
		if f := &m.effects[i]; !f.isWrite() && len(run.Events) > 0 {
			if last := f.entry.getLastWriter(); last != nil {
				last.readers = append(last.readers, memberReference{m, m.stamp})
			}
		}
		// A query may name an item twice.
		if f := &m.effects[i]; f.isWrite() && f.entry.getLastWriter() != m {
			e.items.addTentativeWrite(m, f)
			e.runner.slots[run.Inputs[i].SlotIndex].versionID = m.stamp
		}
	}
	for _, l := range d.locks {
		l.lastMember, m.hasLocks = m, true
	}
	e.leaveLocks(d)
	e.sendAppend(m)
}

func (e *Executor) sendAppend(m *Append) {
	if m.decision.state = stateAppending; m.isCheck() {
		m.decision.state = stateConfirming
	}
	if command := m.decision.command; command != nil {
		m.Span = command.Span
	}
	e.requestCount++
	e.appendCount++
	e.sendRequest(m)
}

func (m *Append) applyReply(e *Executor) { e.answeredMembers = append(e.answeredMembers, m) }

func (e *Executor) completeMembers() {
	for _, m := range e.answeredMembers {
		e.completeMember(m)
	}
	e.answeredMembers = truncate(e.answeredMembers)
}

func (e *Executor) completeMember(m *Append) {
	d := m.decision
	assert(!m.isAnswered, "an append was completed twice")
	m.isAnswered = true
	e.requestCount--
	e.appendCount--
	e.ObservePosition(m.Result.LastPosition)
	hadSuccessors := len(d.route.tentative) > 1
	switch {
	case m.chain == nil:
	case m.hasCommitted():
		e.scheduler.window.recordSuccess()
		e.items.applyCommit(m)
	default:
		e.items.cutMember(m)
		m.markFailedWrites()
	}
	if d.state == stateFinished {
		e.releaseDecision(d)
		return
	}
	d.state = stateQueued
	switch {
	case m.chain == nil:
		e.completeReplayAppend(d, m)
	case m.hasCommitted() && m.isCheck():
		e.finishDecision(d, Answer{Verdict: Refused, Result: m.result, Err: m.refusalError, DecidedAt: m.Result.LastPosition})
	case m.hasCommitted():
		answer := NewCommitAnswer(Committed, m.Result.FirstPosition, m.Result.LastPosition)
		answer.Result, answer.EncodedResult = m.result, m.request.Receipt.Result
		for i := range m.effects {
			if !m.effects[i].isWrite() {
				answer.UnwrittenItems |= 1 << i
			}
		}
		e.finishDecision(d, answer)
	default:
		e.handleFailure(m, hadSuccessors)
	}
	// A decision that was waiting for this reply is in no queue.
	if m.chain != nil && m.hasCommitted() {
		if m.decision = nil; !m.hasLocks && d.executionCount == 1 {
			e.items.cache.recycleEntries(m)
		}
		if e.freeDecisions.put(d); !m.hasLocks {
			e.freeMembers.put(m)
		}
	}
}

// markFailedWrites tells the narrow items of m if its failure is definite.
func (m *Append) markFailedWrites() {
	if code := dcb.GetCode(m.Err); code != dcb.CodeDependencyFailed && code != dcb.CodeConflict && code != dcb.CodeOverloaded {
		return
	}
	for i := range m.effects {
		if key := &m.effects[i].entry.narrowKey; key.knownAt == m.stamp {
			key.hasWriteFailed = true
		}
	}
}

func (e *Executor) handleFailure(m *Append, hadSuccessors bool) {
	d := m.decision
	if m.isCheck() && dcb.GetCode(m.Err) == dcb.CodeOutcomeUnknown {
		e.retryAfterError(d, dcb.Errorf(dcb.CodeUnavailable, "the refusal was not confirmed: %s", dcb.ConvertError(m.Err).Message))
		return
	}
	if m.isInconclusiveProbe() {
		e.restartAfterProbe(m)
		return
	}
	switch code := dcb.GetCode(m.Err); code {
	case dcb.CodeDependencyFailed:
		d.recordCut()
		e.awaitsVerdictsUntil = e.now + dcb.LockYieldTimeout
		e.restartDecision(d)
	case dcb.CodeConflict:
		e.recordProbe(ProbeConflict)
		if e.config.OnConflict != nil {
			e.config.OnConflict(d.command.Value, m.buildCondition(&AppendBuffer{}, false), dcb.ConvertError(m.Err).Position)
		}
		if in := m.findConflictingInput(); m.isCheck() && len(in.entry.tentative) > 0 && d.executionCount == 1 {
			// Either a member has overtaken the check, or the members in flight will conflict too.
			e.restartDecision(d)
		} else {
			e.restartAfterConflict(d, in)
		}
	case dcb.CodeFenced:
		e.handleFencedAppend(d, dcb.ConvertError(m.Err))
	case dcb.CodeLimitExceeded:
		if d.command.HasGuards {
			e.finishDecision(d, Answer{Verdict: Returned, Err: m.Err})
			return
		}
		if hadSuccessors && d.cutCount > 0 && !m.isProbe {
			e.precheck.limitsUntil = e.now + limitPrecheckDuration
		}
		e.runner.batch.totals.recordRefusal(m, dcb.ConvertError(m.Err))
		e.refuseDecision(d, Answer{Verdict: Refused, Err: m.Err})
	case "", dcb.CodeIdempotencyKeyReused, dcb.CodeOutcomeUnknown:
		// After a lease expiry, a duplicate may be this very append.
		d.command.KeyMayBeUsed, d.command.MayHaveCommitted, d.needsLookup = true, true, true
		d.lastRun = &RecordedRun{m.request.Receipt, m.result}
		for _, in := range d.inputs {
			in.entry.staleAt = e.clock
		}
		if code == dcb.CodeOutcomeUnknown {
			e.retryAfterError(d, m.Err)
			return
		}
		if hadSuccessors {
			e.precheck.keysUntil = e.now + keyPrecheckDuration
		}
		e.restartDecision(d)
	default:
		if code == dcb.CodePermissionDenied && !m.isCheck() && d.failureCount < maxFailureCount {
			e.restartAfterDeniedAppend(m)
			return
		}
		e.precheck.recordFailure(m.Err, e.now)
		d.requiredTags = nil
		e.precheck.requireTagLookups(d, m.request.Events, e.now)
		e.retryAfterError(d, m.Err)
	}
}

// findConflictingInput returns the input that the conflict of m names. The request has omitted the implied ones.
func (m *Append) findConflictingInput() *input {
	index := dcb.ConvertError(m.Err).ItemIndex
	for i := range m.effects {
		if m.effects[i].isImplied {
			continue
		}
		if index--; index < 0 {
			return &m.decision.inputs[i]
		}
	}
	return &m.decision.inputs[m.decision.command.RouteIndex]
}
