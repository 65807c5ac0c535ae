package decide

import tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"

// snapshotEventCount is the number of events between two snapshots of an item.
// It bounds what the next owner of a hot item reads, however long its history.
const snapshotEventCount = 4096

// publishSnapshot sends the committed state of entry i of d to the group, if it is due.
// The item travels as a command and an index, because folds have no names.
func (e *engine) publishSnapshot(d *decision, i int) {
	item := d.entries[i]
	if item.eventCount-item.publishedCount < snapshotEventCount || !e.group.hasPeers() || d.isFinished {
		return
	}
	item.publishedCount = item.eventCount
	command, hasCommand := encodePayload(e.rules.commandCodec, d.command)
	state, hasState := encodePayload(item.fold.codec, item.state)
	if !hasCommand || !hasState {
		return
	}
	snapshot := &tagstorev1.FoldSnapshot{Command: command, ItemIndex: uint32(i), Position: item.position, EventCount: item.eventCount, State: state}
	for _, p := range e.group.home.peers {
		if p.processID != e.group.processID {
			p.enqueueBatch(&tagstorev1.PeerBatch{Snapshots: []*tagstorev1.FoldSnapshot{snapshot}})
		}
	}
}

// installSnapshot ignores a snapshot that is outdated or undecodable: the events can always be read.
func (e *engine) installSnapshot(snapshot *tagstorev1.FoldSnapshot) {
	_, items := e.decodeCommand(snapshot.Command, snapshot.ItemIndex)
	if items == nil {
		return
	}
	item := e.cache.pinEntry(items[snapshot.ItemIndex])
	defer e.cache.unpinEntry(item)
	if len(item.tentative) > 0 || snapshot.Position <= item.position {
		return
	}
	if state, err := item.fold.codec.Decode(snapshot.State); err == nil {
		e.history.replaceVersion(item, item.position, version{state, snapshot.EventCount}, snapshot.Position)
		item.publishedCount, item.hasOtherWriters, item.filterGeneration = snapshot.EventCount, true, 0
	}
}
