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

// installSnapshot returns the entry of snapshot if it now includes the snapshot's
// events. One that is undecodable is ignored, since the events can always be read.
func (e *engine) installSnapshot(snapshot *tagstorev1.FoldSnapshot) *entry {
	_, items := e.decodeCommand(snapshot.Command, snapshot.ItemIndex)
	if items == nil {
		return nil
	}
	item := e.cache.pinEntry(items[snapshot.ItemIndex])
	defer e.cache.unpinEntry(item)
	if snapshot.Position <= item.position {
		return item
	}
	state, err := item.fold.codec.Decode(snapshot.State)
	if err != nil || len(item.tentative) > 0 {
		return nil
	}
	e.history.replaceVersion(item, item.position, version{state, snapshot.EventCount}, snapshot.Position)
	item.publishedCount, item.hasOtherWriters, item.filterGeneration = snapshot.EventCount, true, 0
	return item
}

// leaveTurnState passes the states that d has under the turn t to its next holder.
// Otherwise every process would read every event of a shared item.
func (e *engine) leaveTurnState(t *turn, d *decision) {
	var batch tagstorev1.PeerBatch
	for i, item := range d.entries {
		if item.key != t.key || item.isStale() || len(item.tentative) > 0 || d.executionCount == 0 {
			continue
		}
		if snapshot := e.takeSnapshot(d, i); snapshot != nil {
			batch.Snapshots = append(batch.Snapshots, snapshot)
		}
	}
	if payload, err := batch.MarshalVT(); err == nil && len(payload) > 0 && len(payload) <= tagstorev1.MaxTurnStateBytes {
		request := t.session.editRequest()
		request.TurnStates = append(request.TurnStates, &tagstorev1.TurnState{Key: t.key, Payload: payload})
	}
}

// receiveTurnState runs just before the grant that state accompanies.
func (e *engine) receiveTurnState(state *tagstorev1.TurnState) {
	var batch tagstorev1.PeerBatch
	t := e.turns.byKey[state.Key]
	if t == nil || batch.UnmarshalVT(state.Payload) != nil {
		return
	}
	for _, snapshot := range batch.Snapshots {
		item := e.installSnapshot(snapshot)
		if item != nil && !item.isInvalidated() && e.now.After(e.turns.verifiesUntil) {
			item.loadedAt, t.currentEntries = e.takeStamp(), append(t.currentEntries, item)
		}
	}
}
