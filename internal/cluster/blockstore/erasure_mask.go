package blockstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// erasureMask has the erased events whose bytes the log may still hold, as sorted lists. Replies pass through it.
// It is immutable, so a read takes it along, and never sees an old file with a newer mask.
type erasureMask [][]format.Target

// addTargets merges lists of similar lengths, so that their number stays logarithmic.
func (m erasureMask) addTargets(targets []format.Target) erasureMask {
	if len(targets) == 0 {
		return m
	}
	merged := slices.Clone(targets)
	for ; len(m) > 0 && len(m[len(m)-1]) <= 2*len(merged); m = m[:len(m)-1] {
		merged = append(merged, m[len(m)-1]...)
	}
	slices.Sort(merged)
	return append(slices.Clip(m), slices.Compact(merged))
}

func (m erasureMask) listTargets() []format.Target {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(m...))))
}

func (m erasureMask) hasPosition(position uint64, getPosition func(format.Target) uint64) bool {
	return slices.ContainsFunc(m, func(targets []format.Target) bool {
		_, found := slices.BinarySearchFunc(targets, position, func(target format.Target, position uint64) int { return cmp.Compare(getPosition(target), position) })
		return found
	})
}

// itemEraser returns the erased form of an item.
type itemEraser func(data []byte) ([]byte, error)

// findEraser returns nil unless the mask has the event at position, or for a header an event of the append that starts there.
func (m erasureMask) findEraser(position uint64, isHeader bool) itemEraser {
	switch {
	case isHeader && m.hasPosition(position, format.Target.GetAppendPosition):
		return protocol.EraseRowReceipt
	case !isHeader && m.hasPosition(position, format.Target.GetPosition):
		return protocol.EraseEvent
	}
	return nil
}

// visitErasedItems calls visit for each item of row, which starts at position, that the mask changes.
func (m erasureMask) visitErasedItems(block *format.Columns, row *format.Row, position uint64, visit func(format.ItemLocation, itemEraser)) {
	eraseHeader := m.findEraser(position, true)
	if eraseHeader == nil {
		return
	}
	if row.Header != 0 {
		visit(row.Header, eraseHeader)
	}
	for index, event := range block.GetEvents(row) {
		if erase := m.findEraser(position+uint64(index), false); erase != nil && event.Payload != 0 {
			visit(event.Payload, erase)
		}
	}
}

// maskJob takes a job that answers request from a snapshot of the log, which must be no older than m.
func (m erasureMask) maskJob(request *protocol.EventRequest, job readJob) readJob {
	if len(m) == 0 {
		return job
	}
	return func(reader *rangeReader) (*protocol.EventReply, error) {
		reply, err := job(reader)
		if err != nil {
			return nil, err
		}
		return reply, m.maskEvents(request, reply)
	}
}

// maskEvents points the erased items of reply to new chunks.
func (m erasureMask) maskEvents(request *protocol.EventRequest, reply *protocol.EventReply) (err error) {
	var writer format.ChunkWriter
	var items []format.Item
	decodedIndex := -1
	for index := range reply.Events {
		event := &reply.Events[index]
		isHeader := request.Key != nil || request.SelectsAppends && index+1 < len(reply.Events) && reply.Events[index+1].Position == event.Position
		erase := m.findEraser(event.Position, isHeader)
		if erase == nil {
			continue
		}
		if int(event.Chunk) != decodedIndex {
			decodedIndex = int(event.Chunk)
			if _, items, err = reply.Chunks[decodedIndex].Decode(nil, items[:0]); err != nil {
				return err
			}
		}
		if int(event.Item) >= len(items) {
			return fmt.Errorf("event at position %d: %w", event.Position, format.ErrCorrupt)
		}
		item := items[event.Item]
		if item.Data, err = erase(item.Data); err != nil {
			return fmt.Errorf("event at position %d: %w", event.Position, err)
		}
		if writer.IsFull(len(item.Data)) {
			reply.Chunks = append(reply.Chunks, writer.AppendChunk(nil))
		}
		event.Chunk, event.Item = uint32(len(reply.Chunks)), writer.AddItem(item)
	}
	if !writer.IsEmpty() {
		reply.Chunks = append(reply.Chunks, writer.AppendChunk(nil))
	}
	return nil
}

// rebuildSpans replaces the blocks of reply with ones that have only its commits.
func (m erasureMask) rebuildSpans(filter partitionFilter, reply *protocol.SpanReply) error {
	blocks, err := decodeBlocks(reply)
	var parts []peerRow
	if err == nil {
		parts, err = appendRows(nil, reply, blocks, reply.Covered)
	}
	var itemBuffer []byte
	for _, part := range parts {
		m.visitErasedItems(&part.block.Columns, part.row, part.Position, func(location format.ItemLocation, erase itemEraser) {
			if part.block.erasedItems == nil {
				part.block.erasedItems = map[format.ItemLocation][]byte{}
			}
			data, itemError := part.block.readItem(&itemBuffer, location)
			if itemError == nil {
				data, itemError = erase(data)
			}
			part.block.erasedItems[location] = slices.Clone(data)
			err = cmp.Or(err, itemError)
		})
	}
	if err == nil {
		reply.Blocks, err = filter.buildBlocks(parts)
	}
	return err
}
