package decide

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// chain is a pipeline of appends, and the holder of locks.
type chain struct {
	id, lastIndex uint64
	locker        *locker
}

// Append is a member of a chain or, for a replay, a resend with a used key.
type Append struct {
	// Result and Err are the reply.
	Result dcb.AppendResult
	Err    error

	// The fields up to decision do not change after the request is output.
	request dcb.AppendRequest
	// chain is nil for a replay.
	chain *chain
	index uint64
	// effects has one element per item.
	effects         []effect
	dependsOn       []uint64
	follows         uint64
	inlineEffects   [3]effect
	inlineDependsOn [1]uint64

	decision *decision
	// result and refusalError are those of the run.
	result       any
	refusalError error
	// stamp is also the ID of the versions that the member creates.
	stamp uint64
	// isCut is set once the member's writes have been removed from its entries.
	isCut, isAnswered bool
}

// effect is a member's condition on one item, and the item's version after the member.
type effect struct {
	entry                       *entry
	after, seenCount, handoffID uint64
	// seenID is the ID of the version that the decision saw.
	seenID uint64
	next   version
	// isImplied is set for a narrow item whose events are exactly the matching ones that the member saw on the route.
	// Any event that fails its condition then also fails the route's.
	isImplied bool
}

func (f *effect) isWrite() bool { return f.next.id != f.seenID }

// AppendBuffer is the reusable memory of an append's request.
type AppendBuffer struct {
	request   dcb.AppendRequest
	condition dcb.AppendCondition
	link      dcb.ChainLink
}

// BuildRequest returns the request, which is valid until buffer is used again.
func (m *Append) BuildRequest(buffer *AppendBuffer) *dcb.AppendRequest {
	if buffer.request = m.request; m.chain != nil {
		buffer.request.Condition = m.buildCondition(buffer, true)
	}
	return &buffer.request
}

func (m *Append) buildCondition(buffer *AppendBuffer, omitsImplied bool) *dcb.AppendCondition {
	condition, link := &buffer.condition, &buffer.link
	query := &condition.FailIfEventsMatch
	query.Items, condition.ItemAfter, condition.Chain = query.Items[:0], condition.ItemAfter[:0], link
	*link = dcb.ChainLink{ID: m.chain.id, Index: m.index, DependsOn: m.dependsOn, Follows: m.follows, SeenCounts: link.SeenCounts[:0], HandoffIDs: link.HandoffIDs[:0]}
	hasHandoff := false
	for i := range m.effects {
		if f := &m.effects[i]; !omitsImplied || !f.isImplied {
			query.Items, condition.ItemAfter = append(query.Items, f.entry.toQueryItem()), append(condition.ItemAfter, f.after)
			link.SeenCounts, link.HandoffIDs = append(link.SeenCounts, f.seenCount), append(link.HandoffIDs, f.handoffID)
			hasHandoff = hasHandoff || f.handoffID != 0
		}
	}
	if !hasHandoff {
		link.HandoffIDs = link.HandoffIDs[:0]
	}
	return condition
}

// canExtend reports whether the next member of c may depend on the tentative writes of item.
func (c *chain) canExtend(item *entry) bool {
	last := item.getLastWriter()
	return last == nil || last.chain == c && c.lastIndex+1-last.index < dcb.MaxChainDistance
}

func countMatches(item *Item, events []dcb.Event) (count uint64) {
	for i := range events {
		if item.Matches(&events[i]) {
			count++
		}
	}
	return count
}

// startAppend sends the member for run, unless its events need a lock or a lookup that d lacks.
func (e *Executor) startAppend(d *decision, run *Run) {
	m := &Append{decision: d, chain: d.chain, result: run.Result, refusalError: run.Err, stamp: e.takeStamp()}
	m.effects, m.dependsOn = m.inlineEffects[:0], m.inlineDependsOn[:0]
	lacksLock := false
	for i := range d.inputs {
		in := &d.inputs[i]
		m.addEffect(in.entry, run.Inputs[i].State, run.Events)
		f := &m.effects[i]
		if in.isNarrow {
			known, isKnown := e.filter.findVersion(d.route, in.entry)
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
	if e.screening.screenTags(d, run.Events, e.now); lacksLock || d.needsLookup {
		e.discardRun(run)
		e.restartDecision(d)
		return
	}
	if len(run.Events) > 0 {
		m.request = dcb.AppendRequest{Events: run.Events, Limits: run.Limits, Receipt: e.buildReceipt(d, run), FenceToken: d.fenceToken}
	}
	if len(run.Events) > 0 || d.command.needsFence(run.Err) {
		m.request.IdempotencyKey, m.request.KeyCreatedAfter = d.command.Key, d.command.KeyCreatedAfter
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
		// A query may name an item twice.
		if f := &m.effects[i]; f.isWrite() && f.entry.getLastWriter() != m {
			e.addTentativeWrite(m, f)
			e.runner.slots[run.Inputs[i].SlotIndex].versionID = m.stamp
		}
	}
	for _, l := range d.locks {
		l.lastMember = m
	}
	e.leaveLocks(d)
	e.sendAppend(m)
}

func (e *Executor) sendAppend(m *Append) {
	if m.decision.state = stateAppending; m.isCheck() {
		m.decision.state = stateConfirming
	}
	e.scheduler.requestCount++
	e.sendRequest(m)
}

// addEffect takes the state of item after events.
func (m *Append) addEffect(item *entry, state any, events []dcb.Event) {
	seen := item.getLatestVersion()
	f := effect{entry: item, after: item.position, seenCount: seen.eventCount - item.committed.eventCount, seenID: seen.id, next: seen}
	if item.handoffID != 0 {
		f.after, f.seenCount, f.handoffID = 0, seen.eventCount-item.tentative[0].eventCount, item.handoffID
	}
	if count := countMatches(&item.Item, events); count > 0 {
		f.next = version{item.Fold.toVersionState(state), seen.eventCount + count, m.stamp}
	}
	if last := item.getLastWriter(); last != nil && !slices.Contains(m.dependsOn, last.index) {
		m.dependsOn = append(m.dependsOn, last.index)
	}
	m.effects = append(m.effects, f)
}

func (e *Executor) addTentativeWrite(m *Append, f *effect) {
	if f.entry.tentative == nil {
		f.entry.tentative = f.entry.inlineWrite[:0]
	}
	f.entry.tentative = append(f.entry.tentative, tentativeWrite{m, f.next})
	if f.entry.tracking == nil {
		return
	}
	for i := range m.request.Events {
		if event := &m.request.Events[i]; f.entry.Matches(event) {
			e.filter.addEvent(f.entry, event, m.stamp)
		}
	}
}

func (m *Append) applyReply(e *Executor) {
	d := m.decision
	assert(!m.isAnswered, "an append was completed twice")
	m.isAnswered = true
	e.scheduler.requestCount--
	e.ObservePosition(m.Result.LastPosition)
	hadSuccessors := len(d.route.tentative) > 1
	switch {
	case m.chain == nil:
	case m.hasCommitted():
		e.scheduler.window.recordSuccess()
		e.applyCommit(m)
	default:
		e.cutMember(m)
	}
	if d.state == stateFinished {
		e.unpinInputs(d)
		return
	}
	d.state = stateQueued
	switch {
	case m.chain == nil:
		e.finishReplay(d, m)
	case m.hasCommitted() && m.isCheck():
		e.finishDecision(d, Answer{Verdict: Refused, Result: m.result, Err: m.refusalError, DecidedAt: m.Result.LastPosition})
	case m.hasCommitted():
		answer := newCommitAnswer(Committed, m.Result.FirstPosition, m.Result.LastPosition)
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
}

func (m *Append) hasCommitted() bool { return m.isAnswered && m.Err == nil && !m.Result.Duplicate }

func (e *Executor) handleFailure(m *Append, hadSuccessors bool) {
	d := m.decision
	if m.isCheck() && dcb.GetCode(m.Err) == dcb.CodeOutcomeUnknown {
		e.retryAfterError(d, dcb.Errorf(dcb.CodeUnavailable, "the refusal was not confirmed: %s", dcb.ConvertError(m.Err).Message))
		return
	}
	switch code := dcb.GetCode(m.Err); code {
	case dcb.CodeDependencyFailed:
		e.declinesHandoffsUntil = e.now + dcb.LockYieldTimeout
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
		e.refuseDecision(d, Answer{Verdict: Refused, Err: m.Err})
	case "", dcb.CodeIdempotencyKeyReused, dcb.CodeOutcomeUnknown:
		// After a lease expiry, a duplicate may be this very append.
		d.command.KeyMayBeUsed, d.command.MayHaveCommitted, d.needsLookup = true, true, true
		for _, in := range d.inputs {
			in.entry.staleAt = e.clock
		}
		if code == dcb.CodeOutcomeUnknown {
			e.retryAfterError(d, m.Err)
			return
		}
		if hadSuccessors {
			e.screening.keysUntil = e.now + keyScreeningDuration
		}
		e.restartDecision(d)
	default:
		e.screening.recordFailure(m.Err, e.now)
		d.requiredTags = nil
		e.screening.screenTags(d, m.request.Events, e.now)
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

// applyCommit advances the entries of m without a read: the commit proves that
// exactly the events that m saw precede it. That also holds if m was cut.
func (e *Executor) applyCommit(m *Append) {
	if m.isCut {
		e.recordProbe("decide.cut_member_committed")
	}
	for i := range m.effects {
		f := &m.effects[i]
		item := f.entry
		if m.Result.LastPosition <= item.position {
			continue
		}
		// Replies may be reordered, but m saw every earlier writer, so they all committed.
		if f.next.eventCount != item.committed.eventCount {
			e.runner.commitCopy(item, f.next)
		}
		item.dropWritesThrough(f.next.id)
		if f.next.eventCount != item.committed.eventCount {
			item.replaceVersion(f.next, m.Result.LastPosition)
		}
		item.position, item.loadedAt = m.Result.LastPosition, max(item.loadedAt, m.stamp)
		if len(item.tentative) > 0 && item.tentative[0].eventCount <= item.committed.eventCount {
			// It missed a member that was cut for an unknown outcome but has committed.
			e.recordProbe("decide.commit_missed")
			e.cutWrites(item, 0)
		}
		if m.decision.inputs[i].isNarrow && f.isWrite() {
			e.filter.storeVersion(m.decision.route, item)
		}
		if len(item.tentative) == 0 || !item.isStale() {
			e.wakeWaiters(item)
		}
	}
}

// cutMember removes the tentative writes of failed and of all members that
// depend on it. Each of those runs again when its own reply arrives.
func (e *Executor) cutMember(failed *Append) {
	for pending := []*Append{failed}; len(pending) > 0; pending = pending[1:] {
		m := pending[0]
		if m.isCut {
			continue
		}
		m.isCut = true
		for i := range m.effects {
			item := m.effects[i].entry
			index, isWriter := item.findWrite(m.stamp)
			if isWriter {
				for _, write := range item.tentative[index+1:] {
					pending = append(pending, write.member)
				}
				item.dropWritesFrom(index)
				e.wakeWaiters(item)
			}
			e.dropUnusedHandoff(item)
		}
	}
}

// cutWrites removes the tentative writes of item from index on, and those that depend on them.
func (e *Executor) cutWrites(item *entry, index int) {
	writes := slices.Clone(item.tentative[index:])
	item.dropWritesFrom(index)
	for _, write := range writes {
		if write.member != nil {
			e.cutMember(write.member)
		}
	}
}
