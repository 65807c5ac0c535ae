package decide

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// A note or snapshot spares another process the events behind a state. It is a sequence of
// records, each with an item's identity, its event count and its state. Only processes with
// the same Config.CodeHash and a StateCodec exchange them, and only for portable folds.

// StateCodec serializes states for processes with the same code.
type StateCodec interface {
	// EncodeState fails unless DecodeState would return an indistinguishable state.
	EncodeState(fold *Fold, state any) ([]byte, error)
	DecodeState(fold *Fold, data []byte) (any, error)
}

// noteCodec writes and reads the records of notes and snapshots.
type noteCodec struct{ *environment }

func appendField(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

// cutField returns no rest if data is malformed.
func cutField(data []byte) (field, rest []byte) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) {
		return nil, nil
	}
	return data[size:][:length], data[size:][length:]
}

// identityBytes is small because every note passes the sequencer twice.
const identityBytes = 12

func (c noteCodec) hashIdentity(item Item) [identityBytes]byte {
	identity := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), item.Fold.CodeHash)
	identity = binary.LittleEndian.AppendUint64(identity, c.config.CodeHash)
	for _, tag := range item.Tags {
		identity = appendField(identity, []byte(tag))
	}
	digest := sha256.Sum256(identity)
	return [identityBytes]byte(digest[:])
}

// appendRecord adds nothing if the state cannot be exchanged.
func (c noteCodec) appendRecord(data []byte, item Item, v version) []byte {
	if !c.exchangesStates(item.Fold) || !hasState(v.state) {
		return data
	}
	state, err := c.config.StateCodec.EncodeState(item.Fold, v.state)
	if err != nil {
		return data
	}
	identity := c.hashIdentity(item)
	return appendField(appendField(data, identity[:]), append(binary.AppendUvarint(nil, v.eventCount), state...))
}

// findRecord returns the version of item in data, with a new ID.
func (c noteCodec) findRecord(data []byte, item Item) (version, bool) {
	if len(data) == 0 || !c.exchangesStates(item.Fold) {
		return version{}, false
	}
	for expected := c.hashIdentity(item); len(data) > 0; {
		var identity, value []byte
		identity, data = cutField(data)
		value, data = cutField(data)
		if eventCount, size := binary.Uvarint(value); size > 0 && bytes.Equal(identity, expected[:]) {
			state, err := c.config.StateCodec.DecodeState(item.Fold, value[size:])
			return version{state, eventCount, c.takeStamp()}, err == nil
		}
	}
	return version{}, false
}

// encodeNote returns the states of the entries of l just after m, whose condition covers them.
func (c noteCodec) encodeNote(l *lock, m *Append) (note []byte) {
	if c.config.StateCodec != nil && len(l.entries) > 0 && !l.entries[0].Fold.IsPortable {
		c.recordProbe(ProbeUnportableFold)
	}
	if l.acquisition.Request.NoteFormat == 0 || m.isCut {
		return nil
	}
	// Encoding a large state at each release would cost more than the decisions.
	if slices.ContainsFunc(l.entries, func(item *entry) bool { return item.committed.eventCount < 2*item.oversizedEventCount }) {
		c.recordProbe(ProbeOversizedNote)
		return nil
	}
	for i := range m.effects {
		if f := &m.effects[i]; slices.Contains(l.entries, f.entry) {
			note = c.appendRecord(note, f.entry.Item, version{state: f.entry.findState(f.next), eventCount: f.next.eventCount})
		}
	}
	if len(note) > dcb.MaxLockNoteBytes {
		l.entries[0].oversizedEventCount = l.entries[0].committed.eventCount + 1
		c.recordProbe(ProbeOversizedNote)
		return nil
	}
	return note
}

// adoptVersion advances item, which has no tentative writes, to a version that is exact at position.
func (s *itemStore) adoptVersion(item *entry, next version, position uint64) {
	if position <= item.position || next.eventCount < item.committed.eventCount {
		return
	}
	if next.eventCount != item.committed.eventCount {
		item.tracking.skipEvents(item.position, position)
		if item.copies != nil {
			item.copies.committed = nil
		}
		if item.Fold.isMutable(next.state) {
			item.openCopies().committed, next.state = &stateCopy{state: next.state}, NoState
		}
		item.replaceVersion(next, position)
		item.erasedThrough = 0
	}
	item.position = position
}

// applyGrant gives item what the holders before l have written, or requests it. item has no read in flight.
func (s *itemStore) applyGrant(item *entry, l *lock) {
	a, grant := l.acquisition, &l.acquisition.Grant
	noted, hasNote := s.notes.findRecord(grant.Note.Data, item.Item)
	hasHandoff := hasNote && grant.Note.HandoffID != 0
	l.wasNoteMissing = l.wasNoteMissing || !hasNote || !hasHandoff && grant.Note.Position < grant.ChangedAt
	isNoteNewer := hasNote && noted.eventCount > item.getLatestVersion().eventCount
	lockedItem := a.Request.GetItem()
	// isPredictive: the grant tells whether the item has changed.
	isPredictive := a.Err == nil && grant.Note.HandoffID == 0 && item.IsSubsetOf(Item{Fold: &Fold{Types: lockedItem.Types}, Tags: lockedItem.Tags})
	isUnchanged := hasHandoff && !isNoteNewer || isPredictive && item.position >= grant.ChangedAt
	if len(item.tentative) > 0 && !isUnchanged && !isNoteNewer && l.chain.canExtend(item) {
		// The changes are probably the chain's own. The next decision looks again.
		return
	}
	if item.grantedAt = l.grantedAt; len(item.tentative) > 0 && (isNoteNewer || !l.chain.canExtend(item)) {
		// Each of them has been decided, and is among the changes, or it will conflict with those.
		s.recordProbe("decide.writes_forgotten")
		item.dropWritesFrom(0)
		s.wakeWaiters(item)
		isUnchanged = false
	}
	if isNoteNewer && item.isLoaded() {
		item.recordForeignWrite(s.now)
	}
	if hasNote && !hasHandoff && !isUnchanged {
		s.adoptVersion(item, noted, grant.Note.Position)
	}
	switch {
	case isUnchanged || isPredictive && item.position >= grant.ChangedAt:
		// The position stays, so the condition checks the lock's claim that nothing has changed.
		// The entry stays stale if a conflict has followed the request.
		item.loadedAt = max(item.loadedAt, a.stamp)
	case hasHandoff && item.tracking == nil && noted.eventCount > item.committed.eventCount:
		s.recordProbe("decide.handoff")
		if item.Fold.isMutable(noted.state) {
			item.openCopies().handoffState, noted.state = noted.state, NoState
		}
		item.tentative, item.handoffID = []tentativeWrite{{version: noted}}, grant.Note.HandoffID
		item.loadedAt = max(item.loadedAt, a.stamp)
	case isPredictive && grant.Missed != nil && item.position >= max(a.Request.After, grant.Note.Position):
		item.staleAt = s.clock
		s.applyPage(item, grant.Missed, s.takeStamp())
	default:
		item.staleAt = s.clock
		// The executor has seen the position of the grant.
		s.requestRead(item, !isPredictive)
	}
}

// dropUnusedHandoff forgets a handoff that no member in flight builds on, since no reply would resolve it.
func (s *itemStore) dropUnusedHandoff(item *entry) {
	if item.handoffID != 0 && len(item.tentative) == 1 {
		item.dropWritesFrom(0)
		item.staleAt = s.clock
		s.wakeWaiters(item)
	}
}

func (s *itemStore) exportSnapshot(item Item) (Snapshot, bool) {
	cached := s.cache.findEntry(item)
	if cached == nil || cached.isStale() {
		return Snapshot{}, false
	}
	return s.encodeSnapshot(cached)
}

func (s *itemStore) encodeSnapshot(item *entry) (Snapshot, bool) {
	committed := item.findCommittedState()
	data := s.notes.appendRecord(nil, item.Item, committed.version)
	return Snapshot{Data: data, Position: committed.position}, len(data) > 0
}

func (s *itemStore) importSnapshot(item Item, snapshot Snapshot) {
	if cached := s.cache.findEntry(item); cached != nil && len(cached.tentative) == 0 {
		cached.staleAt = s.clock
	}
	imported, exists := s.notes.findRecord(snapshot.Data, item)
	if !exists {
		return
	}
	cached := s.cache.pinEntry(item)
	cached.isRoute = true
	if len(cached.tentative) == 0 && snapshot.Position > cached.position {
		s.adoptVersion(cached, imported, snapshot.Position)
		cached.staleAt = s.clock
	}
	s.cache.unpinEntry(cached)
}
