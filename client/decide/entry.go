package decide

// entry is the cached state of one item.
type entry struct {
	Item
	inlineTags [2]string

	// version is the fold of all committed matching events, and is exact at
	// every position from changedAt through position.
	version
	changedAt, position uint64
	// lastRecord is the history record of the state before changedAt.
	lastRecord, lastMilestone uint64
	checkpoints               []checkpoint
	// tentative has the in-flight appends that write to the item, in chain
	// order. Each depends on the one before it, and can commit only after
	// position: reads are ignored while any exists, so no event is both folded
	// into version and counted as seen.
	tentative []tentativeWrite

	// loadedAt is the stamp of the newest request that advanced position, and
	// refreshedAt of the newest that advanced it to the head. The entry is
	// unusable until loadedAt exceeds staleAt.
	loadedAt, refreshedAt, staleAt uint64
	waiters                        []*decision
	lastOrigin                     *peer
	admission

	// trackingID is 0 unless the tag filter has been given every event of the item.
	trackingID uint64
	// conflictCount counts the conflicts of the commands that the entry routed, since their last commit.
	conflictCount int32
	// pinCount counts the decisions that use the entry. isKept: it is in cache.kept.
	pinCount                                      int32
	isKept, isRecentlyUsed, isReading, isNotified bool
	// isInsideRoute: the last decision had the item beside a route with a subset of its tags.
	isInsideRoute bool
	// readsAlone keeps a long or failing read from delaying those of other entries.
	readsAlone bool
	// hasOtherWriters: the last refresh found events that this process did not append.
	hasOtherWriters bool
	// isReadOnly: the last accepted command did not write to the item, so it needs no turn.
	isReadOnly bool
	// wasRefused: the last command that the entry routed was refused, so the next one will likely need a fresh head.
	wasRefused bool
}

// version is a state and the number of events folded into it.
type version struct {
	state      any
	eventCount uint64
}

type tentativeWrite struct {
	member *member
	// index repeats member.index, which is rarely in the CPU's cache.
	index uint64
	version
}

func (item *entry) isStale() bool { return item.loadedAt <= item.staleAt }

// isInvalidated is isStale for an entry that is not merely new.
func (item *entry) isInvalidated() bool { return item.staleAt > 0 && item.isStale() }

// getLatestVersion includes the tentative events.
func (item *entry) getLatestVersion() version {
	if count := len(item.tentative); count > 0 {
		return item.tentative[count-1].version
	}
	return item.version
}

func (item *entry) getLastWrite() *tentativeWrite { return &item.tentative[len(item.tentative)-1] }

func (item *entry) takeWaiters() []*decision {
	waiters := item.waiters
	item.waiters = nil
	return waiters
}

// dropWritesThrough removes the tentative writes of the members up to index.
func (item *entry) dropWritesThrough(index uint64) {
	for len(item.tentative) > 0 && item.tentative[0].index <= index {
		item.tentative[0] = tentativeWrite{}
		item.tentative = item.tentative[1:]
	}
	if len(item.tentative) == 0 {
		item.tentative = nil
	}
}

// takeAdvancingWaiters leaves the refusals that still need a request in flight, or a
// later one, to refresh the entry. They are the newest waiters, and often most of them.
func (item *entry) takeAdvancingWaiters() []*decision {
	count := len(item.waiters)
	for ; count > 0 && (item.isReading || len(item.tentative) > 0); count-- {
		if d := item.waiters[count-1]; d.refusal == nil || item.refreshedAt > d.freshAfter {
			break
		}
	}
	waiters := item.takeWaiters()
	item.waiters = append(item.waiters, waiters[count:]...)
	return waiters[:count]
}
