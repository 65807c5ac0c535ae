package decide

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// A note or snapshot spares another process the events behind a state. It is a sequence of
// records, each with an item's identity, its event count and its state. Only processes with
// the same Config.CodeHash exchange them, and only for portable folds.

// StateCodec serializes states for processes with the same code.
type StateCodec interface {
	// EncodeState fails unless DecodeState would return an indistinguishable state.
	EncodeState(fold *Fold, state any) ([]byte, error)
	DecodeState(fold *Fold, data []byte) (any, error)
}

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

func (e *Executor) encodeIdentity(item Item) []byte {
	identity := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), item.Fold.CodeHash)
	identity = binary.LittleEndian.AppendUint64(identity, e.config.CodeHash)
	for _, tag := range item.Tags {
		identity = appendField(identity, []byte(tag))
	}
	return identity
}

// appendRecord adds nothing if the state cannot be exchanged.
func (e *Executor) appendRecord(data []byte, item Item, v version) []byte {
	if !item.Fold.IsPortable || !hasState(v.state) {
		return data
	}
	state, err := e.config.StateCodec.EncodeState(item.Fold, v.state)
	if err != nil {
		return data
	}
	return appendField(appendField(data, e.encodeIdentity(item)), append(binary.AppendUvarint(nil, v.eventCount), state...))
}

// findRecord returns the version of item in data, with a new ID.
func (e *Executor) findRecord(data []byte, item Item) (version, bool) {
	if len(data) == 0 || !item.Fold.IsPortable {
		return version{}, false
	}
	for expected := e.encodeIdentity(item); len(data) > 0; {
		var identity, value []byte
		identity, data = cutField(data)
		value, data = cutField(data)
		if eventCount, size := binary.Uvarint(value); size > 0 && bytes.Equal(identity, expected) {
			state, err := e.config.StateCodec.DecodeState(item.Fold, value[size:])
			return version{state, eventCount, e.takeStamp()}, err == nil
		}
	}
	return version{}, false
}

// encodeNote returns the states of the entries of l just after m, whose condition covers them.
func (e *Executor) encodeNote(l *lock, m *Append) (note []byte) {
	if len(l.entries) > 0 && !l.entries[0].Fold.IsPortable {
		e.recordProbe(ProbeUnportableFold)
	}
	if l.acquisition.Request.NoteFormat == 0 || m.isCut {
		return nil
	}
	// Encoding a large state at each release would cost more than the decisions.
	if slices.ContainsFunc(l.entries, func(item *entry) bool { return item.committed.eventCount < 2*item.oversizedEventCount }) {
		e.recordProbe(ProbeOversizedNote)
		return nil
	}
	for i := range m.effects {
		if f := &m.effects[i]; slices.Contains(l.entries, f.entry) {
			note = e.appendRecord(note, f.entry.Item, version{state: f.entry.findState(f.next), eventCount: f.next.eventCount})
		}
	}
	if len(note) > dcb.MaxLockNoteBytes {
		l.entries[0].oversizedEventCount = l.entries[0].committed.eventCount + 1
		e.recordProbe(ProbeOversizedNote)
		return nil
	}
	return note
}

// adoptVersion advances item, which has no tentative writes, to a version that is exact at position.
func (e *Executor) adoptVersion(item *entry, next version, position uint64) {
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
	}
	item.position = position
}

// applyGrant gives item what the holders before l have written, or requests it. item has no read in flight.
func (e *Executor) applyGrant(item *entry, l *lock) {
	a, grant := l.acquisition, &l.acquisition.Grant
	noted, hasNote := e.findRecord(grant.Note.Data, item.Item)
	hasHandoff := hasNote && grant.Note.HandoffID != 0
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
		e.recordProbe("decide.writes_forgotten")
		item.dropWritesFrom(0)
		e.wakeWaiters(item)
		isUnchanged = false
	}
	if isNoteNewer && item.isLoaded() {
		item.recordForeignWrite(e.now)
	}
	if hasNote && !hasHandoff && !isUnchanged {
		e.adoptVersion(item, noted, grant.Note.Position)
	}
	switch {
	case isUnchanged || isPredictive && item.position >= grant.ChangedAt:
		// The position stays, so the condition checks the lock's claim that nothing has changed.
		// The entry stays stale if a conflict has followed the request.
		item.loadedAt = max(item.loadedAt, a.stamp)
	case hasHandoff && item.tracking == nil && noted.eventCount > item.committed.eventCount:
		e.recordProbe("decide.handoff")
		if item.Fold.isMutable(noted.state) {
			item.openCopies().handoffState, noted.state = noted.state, NoState
		}
		item.tentative, item.handoffID = []tentativeWrite{{version: noted}}, grant.Note.HandoffID
		item.loadedAt = max(item.loadedAt, a.stamp)
	case isPredictive && grant.Missed != nil && item.position >= max(a.Request.After, grant.Note.Position):
		item.staleAt = e.clock
		e.applyPage(item, grant.Missed, e.takeStamp())
	default:
		item.staleAt = e.clock
		// The executor has seen the position of the grant.
		e.requestRead(item, !isPredictive)
	}
}

// dropUnusedHandoff forgets a handoff that no member in flight builds on, since no reply would resolve it.
func (e *Executor) dropUnusedHandoff(item *entry) {
	if item.handoffID != 0 && len(item.tentative) == 1 {
		item.dropWritesFrom(0)
		item.staleAt = e.clock
		e.wakeWaiters(item)
	}
}

// ExportSnapshot returns the committed state of item, if it is cached and can be exchanged.
func (e *Executor) ExportSnapshot(item Item) (Snapshot, bool) {
	cached := e.cache.findEntry(item)
	if cached == nil || cached.isStale() {
		return Snapshot{}, false
	}
	committed := cached.findCommittedState()
	data := e.appendRecord(nil, item, committed.version)
	return Snapshot{Data: data, Position: committed.position}, len(data) > 0
}

// ImportSnapshot advances item to snapshot. It ignores one that is older, or of another item or code.
func (e *Executor) ImportSnapshot(item Item, snapshot Snapshot) {
	imported, exists := e.findRecord(snapshot.Data, item)
	if !exists {
		return
	}
	cached := e.cache.pinEntry(item)
	if len(cached.tentative) == 0 && snapshot.Position > cached.position {
		e.adoptVersion(cached, imported, snapshot.Position)
		cached.staleAt = e.clock
	}
	e.cache.unpinEntry(cached)
}
