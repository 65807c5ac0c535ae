package decide

// Reads and conditions include erasures. So no member commits on a version that precedes a tombstone of
// its item, and no position passes a tombstone unless the version lacks the data that it has erased.

// discardState ends a read that has found a new tombstone, and folds item from the start of the log again.
func (s *itemStore) discardState(item *entry) {
	if item.staleAt = s.clock; len(item.tentative) > 0 {
		// They will conflict with the tombstone, and another read follows.
		s.endFolding(item)
		return
	}
	s.recordProbe("decide.state_erased")
	item.committed, item.changedAt, item.position, item.checkpoints = version{state: item.Fold.Initial}, 0, 0, nil
	if item.copies != nil {
		// The open batch and itemStore.unfolded may refer to the copies.
		*item.copies = stateCopies{isQueued: item.copies.isQueued}
	}
	if set := item.watchSet; set != nil {
		// The watches will get each event again.
		set.after, set.eventCount = 0, 0
		for _, w := range set.watches {
			w.events = nil
		}
	}
	item.isReading, item.isInsidePage = false, false
	s.requestRead(item, true)
}

// recordTombstones runs before the version with nextID, which counts tombstones, becomes the committed one.
func (s *itemStore) recordTombstones(item *entry, tombstones []FoldEvent, nextID uint64) {
	for _, tombstone := range tombstones {
		// The stored versions of narrow items may have the erased data.
		s.filter.addEvent(item, tombstone.Event, nextID)
		if item.copies != nil && item.copies.committed != nil {
			// The unfolded events of the copy no longer give its event count.
			item.copies.committed.position = 0
		}
	}
}
