package decide

import tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"

// snapshotEventCount is the number of events between two snapshots of an item.
// It bounds what the next owner of a hot item reads, however long its history.
const snapshotEventCount = 4096

// takeSnapshot returns the committed state of entry i of d, or nil if it cannot be
// sent. The item travels as a command and an index, because folds have no names.
func (e *engine) takeSnapshot(d *decision, i int) *tagstorev1.FoldSnapshot {
	// The caller of an abandoned command may have reused its memory.
	if e.checkAbandoned(d) != nil {
		return nil
	}
	item := d.entries[i]
	command, hasCommand := encodePayload(e.rules.commandCodec, d.command)
	state, hasState := encodePayload(item.fold.codec, item.state)
	if !hasCommand || !hasState {
		return nil
	}
	return &tagstorev1.FoldSnapshot{Command: command, ItemIndex: uint32(i), Position: item.position, EventCount: item.eventCount, State: state}
}

// publishSnapshot sends the state of entry i of d to the group, if it is due.
func (e *engine) publishSnapshot(d *decision, i int) {
	item := d.entries[i]
	if item.eventCount-item.publishedCount < snapshotEventCount || !e.group.hasPeers() || d.isFinished {
		return
	}
	item.publishedCount = item.eventCount
	snapshot := e.takeSnapshot(d, i)
	for _, p := range e.group.home.peers {
		if snapshot != nil && p.processID != e.group.processID {
			p.enqueueBatch(&tagstorev1.PeerBatch{Snapshots: []*tagstorev1.FoldSnapshot{snapshot}})
		}
	}
}

// pinSnapshotEntry returns nil for an undecodable snapshot. It is ignored, since the events can always be read.
func (e *engine) pinSnapshotEntry(snapshot *tagstorev1.FoldSnapshot) *entry {
	_, items := e.decodeCommand(snapshot.Command, snapshot.ItemIndex)
	if items == nil {
		return nil
	}
	return e.cache.pinEntry(items[snapshot.ItemIndex])
}

// installSnapshot reports whether item now includes the events of snapshot.
func (e *engine) installSnapshot(item *entry, snapshot *tagstorev1.FoldSnapshot) bool {
	if snapshot.Position <= item.position {
		return true
	}
	state, err := item.fold.codec.Decode(snapshot.State)
	if err != nil || len(item.tentative) > 0 {
		return false
	}
	e.history.replaceVersion(item, item.position, version{state, snapshot.EventCount}, snapshot.Position)
	item.publishedCount, item.hasOtherWriters, item.filterGeneration = snapshot.EventCount, true, 0
	return true
}

// encodeTurnState returns the states that d has under the turn t, for its next holder.
// Otherwise every process would read every event of a shared item.
func (e *engine) encodeTurnState(t *turn, d *decision) []byte {
	var batch tagstorev1.PeerBatch
	for i, item := range d.entries {
		if item.key != t.key || item.isStale() || len(item.tentative) > 0 || d.executionCount == 0 {
			continue
		}
		if snapshot := e.takeSnapshot(d, i); snapshot != nil {
			batch.Snapshots = append(batch.Snapshots, snapshot)
		}
	}
	if payload, err := batch.MarshalVT(); err == nil && len(payload) <= tagstorev1.MaxTurnStateBytes {
		return payload
	}
	return nil
}

// installTurnState takes over the states that the previous holder of t left.
func (e *engine) installTurnState(t *turn, payload []byte) {
	var batch tagstorev1.PeerBatch
	if batch.UnmarshalVT(payload) != nil {
		return
	}
	t.state = payload
	for _, snapshot := range batch.Snapshots {
		item := e.pinSnapshotEntry(snapshot)
		if item == nil {
			continue
		}
		e.turns.pinnedEntries = append(e.turns.pinnedEntries, item)
		if e.installSnapshot(item, snapshot) && !item.isInvalidated() && e.now.After(e.turns.verifiesUntil) {
			item.loadedAt, t.currentEntries = e.takeStamp(), append(t.currentEntries, item)
		}
	}
}
