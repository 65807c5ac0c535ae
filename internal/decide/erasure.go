package decide

// Reads and conditions include erasures. So no member commits on a version that precedes a tombstone of
// its item, and no position passes a tombstone unless the version lacks the data that it has erased.

// discardState folds item, which has no tentative writes, from the start of the log again.
func (s *itemStore) discardState(item *entry) {
	s.recordProbe("decide.state_erased")
	item.committed, item.changedAt, item.position, item.checkpoints = version{state: item.Fold.Initial}, 0, 0, nil
	if item.copies != nil {
		// The open batch and itemStore.unfolded may refer to the copies.
		*item.copies = stateCopies{isQueued: item.copies.isQueued}
	}
	item.isReading, item.isInsidePage, item.staleAt = false, false, s.clock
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
