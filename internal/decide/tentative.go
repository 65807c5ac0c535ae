package decide

import "slices"

// This file applies the sends, commits and failures of members to their entries.

func (s *itemStore) addTentativeWrite(m *Append, f *effect) {
	if f.entry.tentative == nil {
		f.entry.tentative = f.entry.inlineWrite[:0]
	}
	f.entry.tentative = append(f.entry.tentative, tentativeWrite{m, f.next})
	if f.entry.tracking == nil {
		return
	}
	for i := range m.request.Events {
		if event := &m.request.Events[i]; f.entry.Matches(event) {
			s.filter.addEvent(f.entry, event, m.stamp)
		}
	}
}

// applyCommit advances the entries of m without a read: the commit proves that
// exactly the events that m saw precede it. That also holds if m was cut.
func (s *itemStore) applyCommit(m *Append) {
	if m.isCut {
		s.recordProbe("decide.cut_member_committed")
	}
	for i := range m.effects {
		f := &m.effects[i]
		item := f.entry
		if m.Result.LastPosition <= item.position {
			continue
		}
		// Replies may be reordered, but m saw every earlier writer, so they all committed.
		if f.next.eventCount != item.committed.eventCount {
			s.commitCopy(item, f.next)
		}
		item.dropWritesThrough(f.next.id)
		if f.next.eventCount != item.committed.eventCount {
			item.watchCommit(m, f.next)
			item.replaceVersion(f.next, m.Result.LastPosition)
			item.erasedThrough = 0
		}
		item.position, item.loadedAt = m.Result.LastPosition, max(item.loadedAt, m.stamp)
		// A handoff after a member that has not written the item has that member's event count.
		isHandoffCurrent := item.handoffID != 0 && item.tentative[0].eventCount == item.committed.eventCount
		if len(item.tentative) > 0 && item.tentative[0].eventCount <= item.committed.eventCount && !isHandoffCurrent {
			// It missed a member that was cut for an unknown outcome but has committed.
			s.recordProbe("decide.commit_missed")
			s.cutWrites(item, 0)
		}
		if m.decision.inputs[i].isNarrow && f.isWrite() {
			s.filter.storeVersion(m.decision.route, item, m.stamp)
		}
		if len(item.tentative) == 0 || !item.isStale() {
			s.wakeWaiters(item)
		}
	}
}

// cutMember removes the tentative writes of failed and of all members that
// depend on it. Each of those runs again when its own reply arrives.
func (s *itemStore) cutMember(failed *Append) {
	for pending := []*Append{failed}; len(pending) > 0; pending = pending[1:] {
		m := pending[0]
		if m.isCut {
			continue
		}
		m.isCut = true
		for _, reader := range m.readers {
			if reader.member.stamp == reader.stamp && !reader.member.isAnswered {
				pending = append(pending, reader.member)
			}
		}
		for i := range m.effects {
			item := m.effects[i].entry
			index, isWriter := item.findWrite(m.stamp)
			if isWriter {
				for _, write := range item.tentative[index+1:] {
					pending = append(pending, write.member)
				}
				item.dropWritesFrom(index)
				s.wakeWaiters(item)
			}
			s.dropUnusedHandoff(item)
		}
	}
}

// cutWrites removes the tentative writes of item from index on, and those that depend on them.
func (s *itemStore) cutWrites(item *entry, index int) {
	writes := slices.Clone(item.tentative[index:])
	item.dropWritesFrom(index)
	for _, write := range writes {
		if write.member != nil {
			s.cutMember(write.member)
		}
	}
}
