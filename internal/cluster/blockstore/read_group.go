package blockstore

import (
	"fmt"
	"sync"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// groupFilter repacks the events of one group member. All members read the same chunks, so
// shipping those as they are would cost the gateways the whole log once for each member.
type groupFilter struct {
	// items and decoded are those of chunk.
	chunk   format.Chunk
	items   []format.Item
	decoded []byte
	header  protocol.EventHeader
	writer  format.ChunkWriter
}

var groupFilters = sync.Pool{New: func() any { return new(groupFilter) }}

// addIfIncluded adds event, whose Item is an ordinal in chunk, to reply if group includes it. It returns the added bytes.
func (f *groupFilter) addIfIncluded(reply *protocol.EventReply, group *dcb.Group, chunk format.Chunk, event protocol.EventLocation) (byteCount int, err error) {
	if f.chunk == nil || &f.chunk[0] != &chunk[0] {
		f.decoded, f.items, err = chunk.Decode(f.decoded[:0], f.items[:0])
		f.chunk = chunk
	}
	if err == nil && int(event.Item) >= len(f.items) {
		err = format.ErrCorrupt
	}
	if err == nil {
		err = protocol.EncodedEvent(f.items[event.Item].Data).DecodeHeader(&f.header)
	}
	if err != nil {
		return 0, fmt.Errorf("event at position %d: %w", event.Position, err)
	}
	item := f.items[event.Item]
	if !group.Includes(f.header.Tags) {
		return 0, nil
	}
	if f.writer.IsFull(len(item.Data)) {
		f.finishChunk(reply)
	}
	event.Chunk, event.Item = uint32(len(reply.Chunks)), f.writer.AddItem(item)
	reply.Events = append(reply.Events, event)
	return len(item.Data), nil
}

func (f *groupFilter) finishChunk(reply *protocol.EventReply) {
	if !f.writer.IsEmpty() {
		reply.Chunks = append(reply.Chunks, f.writer.AppendChunk(nil, false))
	}
}

// finishReply ends the use of f.
func (f *groupFilter) finishReply(reply *protocol.EventReply) {
	f.finishChunk(reply)
	f.chunk = nil
	groupFilters.Put(f)
}
