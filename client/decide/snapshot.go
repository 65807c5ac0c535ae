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
	message := e.takeSnapshot(d, i)
	for _, p := range e.group.home.peers {
		if message != nil && p.processID != e.group.processID {
			p.enqueueBatch(&tagstorev1.PeerBatch{Snapshots: []*tagstorev1.FoldSnapshot{message}})
		}
	}
}

// snapshot is a decoded FoldSnapshot.
type snapshot struct {
	item Item
	version
	position uint64
}

// decodeSnapshots may run on any goroutine. It drops what it cannot decode, since the events can always be read.
func (e *engine) decodeSnapshots(messages []*tagstorev1.FoldSnapshot) (snapshots []snapshot) {
	for _, message := range messages {
		_, items := e.decodeCommand(message.Command, message.ItemIndex)
		if items == nil {
			continue
		}
		item := items[message.ItemIndex]
		if state, err := item.fold.codec.Decode(message.State); err == nil {
			snapshots = append(snapshots, snapshot{item, version{state, message.EventCount}, message.Position})
		}
	}
	return snapshots
}

// installSnapshot returns the pinned entry of received, and whether it now includes the snapshot's events.
func (e *engine) installSnapshot(received *snapshot) (item *entry, isInstalled bool) {
	item = e.cache.pinEntry(received.item)
	if received.position > item.position && len(item.tentative) == 0 {
		e.history.replaceVersion(item, item.position, received.version, received.position)
		item.publishedCount, item.hasOtherWriters, item.trackingID = received.eventCount, true, 0
	}
	return item, received.position <= item.position
}

// encodeTurnState returns the states that d has under the turn t, for its next holder.
// Otherwise every process would read every event of a shared item.
func (e *engine) encodeTurnState(t *turn, d *decision) []byte {
	var batch tagstorev1.PeerBatch
	for i, item := range d.entries {
		if item.key != t.key || item.isStale() || len(item.tentative) > 0 || d.executionCount == 0 {
			continue
		}
		if message := e.takeSnapshot(d, i); message != nil {
			batch.Snapshots = append(batch.Snapshots, message)
		}
	}
	if payload, err := batch.MarshalVT(); err == nil && len(payload) <= tagstorev1.MaxTurnStateBytes {
		return payload
	}
	return nil
}

// turnState is a decoded TurnState.
type turnState struct {
	key       uint64
	payload   []byte
	snapshots []snapshot
}

func (e *engine) decodeTurnStates(messages []*tagstorev1.TurnState) []turnState {
	states := make([]turnState, 0, len(messages))
	for _, message := range messages {
		var batch tagstorev1.PeerBatch
		if batch.UnmarshalVT(message.Payload) == nil {
			states = append(states, turnState{message.Key, message.Payload, e.decodeSnapshots(batch.Snapshots)})
		}
	}
	return states
}

// installTurnState takes over the states that the previous holder of t left.
func (e *engine) installTurnState(t *turn, state *turnState) {
	t.state = state.payload
	for i := range state.snapshots {
		item, isInstalled := e.installSnapshot(&state.snapshots[i])
		e.turns.pinnedEntries = append(e.turns.pinnedEntries, item)
		if isInstalled && !item.isInvalidated() && e.now.After(e.turns.verifiesUntil) {
			item.loadedAt, t.currentEntries = e.takeStamp(), append(t.currentEntries, item)
		}
	}
}
