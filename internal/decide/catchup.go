package decide

import "slices"

// minCatchUpEventCount is the number of foreign events between two requests for a lock
// from which reading them after the grant would take longer than the decisions do.
const minCatchUpEventCount = 256

// startCatchUp reports whether the entries of l, which is being requested, are read while it waits.
func (e *Executor) startCatchUp(l *lock) bool {
	eventCount := 0
	for _, item := range l.entries {
		eventCount, item.readEventCount = eventCount+item.readEventCount, 0
	}
	if eventCount >= minCatchUpEventCount && !slices.Contains(e.catchingUp, l) {
		e.catchingUp = append(e.catchingUp, l)
	}
	return eventCount >= minCatchUpEventCount
}

// startLateCatchUps also reads the entries of a long chain that has waited for maintenanceInterval, and will get no note.
// Before its first turn nothing tells how much others write, and the whole queue would wait while it reads that.
func (e *Executor) startLateCatchUps() {
	for _, l := range e.chains[0].locker.locks {
		if l.state == lockRequested && l.interestCount >= minLongChainLength && l.acquisition.Request.NoteFormat == 0 &&
			e.now-l.acquisition.sentAt >= maintenanceInterval && !slices.Contains(e.catchingUp, l) {
			e.catchingUp = append(e.catchingUp, l)
		}
	}
	slices.SortFunc(e.catchingUp, compareLocks)
}

// continueCatchUps keeps one read in flight for each such entry, so that other writers do not wait for that work.
func (e *Executor) continueCatchUps() {
	e.catchingUp = slices.DeleteFunc(e.catchingUp, func(l *lock) bool { return l.state != lockRequested })
	for _, l := range e.catchingUp {
		for _, item := range l.entries {
			e.items.requestRead(item, true)
		}
	}
}
