package decide

import "slices"

// A fold may modify a mutable state in place, so a version cannot hold one: its state is
// NoState, and the entry owns two copies instead. Runs use the working copy, which includes
// the tentative events. The committed copy receives each event again after its commit. So a
// decision costs the size of its events. Only a cut, which invalidates the working copy, makes
// the host copy the committed one. A state that it cannot copy is refolded from the log.

// The committed copy of an entry with appends in flight is updated every copyUpdateEventCount events.
const copyUpdateEventCount = 512

// stateCopy is a state that results from folding events into state.
type stateCopy struct {
	state  any
	events []FoldEvent
	// position is one at which state is exact, or 0. It is set only while there are events.
	position uint64
	// isInBatch is set while the host may read or modify state.
	isInBatch bool
	// refold, if not nil, is the private entry that is still reading the events behind state.
	refold *entry
}

// stateCopies holds the mutable states of an entry. A copy is nil if it was lost.
type stateCopies struct {
	committed, working *stateCopy
	// workingID is the version of working, which is valid only while that is the latest.
	workingID uint64
	// handoffState is the state of the entry's handoff, if that is mutable.
	handoffState any
	// updateErr is the error of the last copy update that failed.
	updateErr error
	// lastImmutable is the latest committed version known to have an immutable state, unless that is the initial one. A refold starts there.
	lastImmutable checkpoint
	// isQueued is set while the entry is in runner.unfolded.
	isQueued bool
}

func hasState(state any) bool {
	_, isAbsent := state.(noState)
	return !isAbsent
}

func (f *Fold) isMutable(state any) bool {
	return f.IsMutable != nil && hasState(state) && f.IsMutable(state)
}

// toVersionState returns what a version may hold of state.
func (f *Fold) toVersionState(state any) any {
	if f.isMutable(state) {
		return NoState
	}
	return state
}

func (item *entry) openCopies() *stateCopies {
	if item.copies == nil {
		item.copies = &stateCopies{}
	}
	return item.copies
}

func (item *entry) hasWorkingCopy() bool {
	return item.copies != nil && item.copies.working != nil && item.copies.workingID == item.getLatestVersion().id
}

// traceState returns the nearest copy from which the state after writeCount
// tentative writes follows, or nil, and the tentative events after that copy.
func (item *entry) traceState(writeCount int) (base *stateCopy, events []FoldEvent) {
	start := writeCount
	for start > 0 && !hasState(item.tentative[start-1].state) && item.tentative[start-1].member != nil {
		start--
	}
	for _, write := range item.tentative[start:writeCount] {
		for i := range write.member.request.Events {
			if event := &write.member.request.Events[i]; item.Matches(event) {
				events = append(events, FoldEvent{Event: event})
			}
		}
	}
	switch {
	case start > 0 && hasState(item.tentative[start-1].state):
		return &stateCopy{state: item.tentative[start-1].state}, events
	case start > 0 && !hasState(item.copies.handoffState):
		return nil, nil
	case start > 0:
		return &stateCopy{state: item.copies.handoffState}, events
	case hasState(item.committed.state):
		return &stateCopy{state: item.committed.state}, events
	}
	return item.openCopies().committed, events
}

// commitCopy runs before next, which a commit has proven, becomes the committed version of item.
func (s *itemStore) commitCopy(item *entry, next version) {
	if hasState(next.state) {
		return
	}
	index, isTentative := item.findWrite(next.id)
	if !isTentative {
		item.openCopies().committed = nil
		return
	}
	base, events := item.traceState(index + 1)
	s.addEvents(item, base, events)
	item.copies.committed = base
}

// extendCopies runs before the version with nextID, which adds events from a read, becomes the committed one.
func (s *itemStore) extendCopies(item *entry, events []FoldEvent, nextID uint64) {
	s.addEvents(item, item.openCopies().committed, events)
	if item.hasWorkingCopy() {
		s.addEvents(item, item.copies.working, events)
		item.copies.workingID = nextID
	}
}

func (s *itemStore) addEvents(item *entry, target *stateCopy, events []FoldEvent) {
	copies := item.openCopies()
	if target == nil {
		return
	}
	if len(target.events) == 0 && target == copies.committed {
		target.position = item.position
	}
	if target.events = append(target.events, events...); !copies.isQueued {
		copies.isQueued, s.unfolded = true, append(s.unfolded, item)
	}
}

// addCopySlots adds a slot for each copy with events that no run of the batch needs.
func (r *runner) addCopySlots(s *itemStore) {
	for _, item := range s.unfolded {
		item.copies.isQueued = false
		for _, target := range [...]*stateCopy{item.copies.committed, item.copies.working} {
			if target.isReadable() && len(target.events) > min(len(item.tentative), 1)*copyUpdateEventCount {
				r.addSlot(slotSource{entry: item, source: target, isCopyUpdate: true}, Slot{State: target.state, Events: target.events})
				target.events, target.isInBatch = nil, true
			}
		}
	}
	s.unfolded = truncate(s.unfolded)
}

// addRunSlot adds a slot with the latest state of item, for which loadState has returned nil.
func (r *runner) addRunSlot(item *entry) {
	latest := item.getLatestVersion()
	source, slot := slotSource{entry: item, versionID: latest.id}, Slot{State: latest.state}
	switch {
	case hasState(latest.state):
	case item.hasWorkingCopy():
		slot = Slot{State: item.copies.working.state, Events: item.copies.working.events}
		item.copies.working = nil
	default:
		base, events := item.traceState(len(item.tentative))
		slot = Slot{State: base.state, Events: slices.Concat(base.events, events), PreservesState: item.Fold.isMutable(base.state)}
		if slot.PreservesState {
			source.source, base.isInBatch = base, true
		}
	}
	r.addSlot(source, slot)
	item.slotNumber = int32(len(r.slots))
}

// returnCopies takes the mutable states of an evaluated slot back, after its runs are complete.
func (s *itemStore) returnCopies(source *slotSource, slot *Slot) {
	item, base := source.entry, source.source
	isIntact := slot.Err == nil && hasState(slot.State)
	if latest := item.getLatestVersion(); isIntact && !source.isCopyUpdate && latest.id == source.versionID && !hasState(latest.state) {
		copies := item.openCopies()
		copies.working, copies.workingID = &stateCopy{state: slot.State}, latest.id
	}
	if base == nil {
		return
	}
	switch base.isInBatch = false; {
	case source.isCopyUpdate && isIntact:
		base.state = slot.State
		if found := item.findCommittedState(); hasState(found.state) && !item.Fold.isMutable(found.state) {
			item.copies.lastImmutable = found
		}
	case slot.PreservesState:
		s.addEvents(item, base, nil)
	case base == item.copies.working:
		item.copies.working = nil
	default:
		// base may be a handoff's state, which a commit has made the committed copy meanwhile.
		item.copies.committed, item.copies.handoffState = nil, NoState
	}
	if source.isCopyUpdate && slot.Err != nil && !s.recordFoldFailure(source, slot.Err) {
		item.copies.updateErr = slot.Err
		s.failWaiters(item, slot.Err)
	}
}

// loadState returns nil if a slot can have the latest state of item. Otherwise it returns the entry that refolds it.
func (s *itemStore) loadState(item *entry) *entry {
	if hasState(item.getLatestVersion().state) || item.slotNumber != 0 || item.hasWorkingCopy() {
		return nil
	}
	base, _ := item.traceState(len(item.tentative))
	if base == nil && item.handoffID != 0 {
		// No read returns the events of a handoff before the replies that resolve it.
		return item
	}
	if base == nil {
		start := item.copies.lastImmutable
		if start.eventCount == 0 {
			start.state = item.Fold.Initial
		}
		base = &stateCopy{refold: newPrivateEntry(item.Item, start, item.position+1)}
		if start.eventCount > 0 {
			base.refold.checkpointOwner = item
		}
		item.copies.committed = base
		s.recordProbe(ProbeRefold)
	}
	refold := base.refold
	if refold == nil {
		return nil
	}
	switch folded, _ := refold.traceState(0); {
	case folded == nil:
		item.copies.committed = nil
		return s.loadState(item)
	case refold.isStale():
		s.requestRead(refold, true)
		return refold
	default:
		*base = stateCopy{state: folded.state, events: slices.Concat(folded.events, base.events)}
		folded.events = nil
		return nil
	}
}

// findState returns the state of v, a version of item, or NoState if no copy has exactly that.
func (item *entry) findState(v version) any {
	if hasState(v.state) {
		return v.state
	}
	if c := item.openCopies().working; c.isReadable() && len(c.events) == 0 && item.copies.workingID == v.id {
		return c.state
	}
	if committed := item.findCommittedState(); item.committed.id == v.id && committed.eventCount == v.eventCount {
		return committed.state
	}
	return NoState
}

// findCommittedState returns the latest committed state that needs no folding, or NoState.
func (item *entry) findCommittedState() checkpoint {
	found := checkpoint{item.committed, item.position}
	switch c, _ := item.traceState(0); {
	case !c.isReadable():
	case len(c.events) == 0:
		found.state = c.state
	case c.position != 0:
		found = checkpoint{version{state: c.state, eventCount: found.eventCount - uint64(len(c.events))}, c.position}
	}
	return found
}

func (c *stateCopy) isReadable() bool { return c != nil && !c.isInBatch && c.refold == nil }
