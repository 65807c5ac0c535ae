package blockstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// maxVisitedBytes of blocks end a read that selects few of their rows.
const maxVisitedBytes = 16 << 20

// homeRead collects the events of a read without tags or a group. It ships the stored chunks as they are.
type homeRead struct {
	request *protocol.EventRequest
	reply   *protocol.EventReply
	limit   replyLimit
	types   entryindex.TypeSet
	// ordinaryType is that of the rangeReader.
	ordinaryType format.Fingerprint
	// chunkNumbers holds, for each chunk of the current block, 1 + its index in the reply, or 0. It is an element of blockChunks.
	chunkNumbers []uint32
	blockChunks  map[logExtent][]uint32
	visitedBytes int
	// maxAppendBytes, unless 0, ends the reply before an append that alone exceeds it.
	maxAppendBytes int
	// lastStart is the first position of the latest append that was visited, or 0.
	lastStart uint64
	err       error
}

// getMaxAppendBytes returns homeRead.maxAppendBytes for all sections of request.
func getMaxAppendBytes(request *protocol.EventRequest) int {
	if !request.IsStrict {
		return 0
	}
	return int(cmp.Or(request.MaxBytes, maxReplyBytes))
}

// readHomeEvents takes the set of request.Types.
func (r *rangeReader) readHomeEvents(request *protocol.EventRequest, types entryindex.TypeSet, maxAppendBytes int) (*protocol.EventReply, error) {
	read := homeRead{request: request, types: types, reply: &protocol.EventReply{ID: request.ID, Covered: request.Through}, limit: newReplyLimit(request), blockChunks: map[logExtent][]uint32{}}
	read.ordinaryType, read.maxAppendBytes = r.ordinaryType, maxAppendBytes
	r.after, r.through, r.isBackward = request.After, request.Through, request.IsBackward
	if err := r.visitRuns(read.visitRun); err != nil {
		return nil, err
	}
	return read.reply, read.err
}

func (h *homeRead) visitRun(block *loadedBlock, timestamp int64, rows []committedRow) bool {
	if h.chunkNumbers = h.blockChunks[block.extent]; h.chunkNumbers == nil {
		h.chunkNumbers, h.visitedBytes = make([]uint32, len(block.Chunks)), h.visitedBytes+len(block.encoded)
		h.blockChunks[block.extent] = h.chunkNumbers
	}
	request := h.request
	h.reply.Events = slices.Grow(h.reply.Events, len(rows))
	for _, committed := range rows {
		row := &block.Rows[committed.index]
		if committed.position > request.Through || committed.position+uint64(max(1, row.EventCount)) <= request.After+1 {
			continue
		}
		if h.lastStart != 0 && (h.limit.isReached(h.reply) || h.visitedBytes > maxVisitedBytes) {
			if h.reply.Status, h.reply.Covered = protocol.LookupPartial, committed.position-1; request.IsBackward {
				h.reply.Covered = h.lastStart
			}
			return false
		}
		if h.lastStart = committed.position; row.EventCount == 0 || !request.Homes.Contains(protocol.PartitionID(row.Home)) {
			continue
		}
		if h.maxAppendBytes != 0 && len(block.encoded) > h.maxAppendBytes {
			if byteCount := h.measureMissingChunks(block, row, committed.position); byteCount > h.maxAppendBytes {
				if h.reply.Status, h.reply.Covered, h.reply.NextEventBytes = protocol.LookupPartial, max(committed.position-1, request.After), uint32(byteCount); request.IsBackward {
					h.reply.Covered = min(committed.position+uint64(row.EventCount), request.Through+1)
				}
				return false
			}
		}
		h.addEvents(block, row, committed.position, timestamp)
	}
	return h.err == nil
}

// measureMissingChunks returns the bytes that addEvents would add to the reply.
func (h *homeRead) measureMissingChunks(block *loadedBlock, row *format.Row, firstPosition uint64) (byteCount int) {
	var counted []int
	countChunk := func(item format.ItemLocation) {
		if index := item.GetChunkIndex(); item != 0 && h.chunkNumbers[index] == 0 {
			if offset, isCounted := slices.BinarySearch(counted, index); !isCounted {
				counted, byteCount = slices.Insert(counted, offset, index), byteCount+len(block.encoded.GetChunk(block.Chunks[index]))
			}
		}
	}
	selectsAppends := h.request.SelectsAppends
	if selectsAppends && firstPosition <= h.request.After {
		return 0
	} else if selectsAppends {
		countChunk(row.Header)
	}
	events := block.GetEvents(row)
	for number := range events {
		if selectsAppends || h.selectsEvent(block, &events[number], firstPosition+uint64(number)) {
			countChunk(events[number].Payload)
		}
	}
	return byteCount
}

func (h *homeRead) selectsEvent(block *loadedBlock, event *format.Event, position uint64) bool {
	return h.request.After < position && position <= h.request.Through && h.types.SelectsType(block.Types[event.TypeIndex])
}

func (h *homeRead) addEvents(block *loadedBlock, row *format.Row, firstPosition uint64, timestamp int64) {
	request, events := h.request, block.GetEvents(row)
	if request.SelectsAppends {
		h.addAppend(block, row, firstPosition, timestamp)
		return
	}
	for number := range events {
		if request.IsBackward {
			number = len(events) - 1 - number
		}
		if event, position := &events[number], firstPosition+uint64(number); h.selectsEvent(block, event, position) {
			h.addEvent(block, event, position, timestamp)
		}
	}
}

// addAppend adds the header and all events of row, unless it starts before the range.
func (h *homeRead) addAppend(block *loadedBlock, row *format.Row, firstPosition uint64, timestamp int64) {
	if firstPosition <= h.request.After {
		return
	}
	h.addItem(block, row.Header, firstPosition, timestamp)
	events := block.GetEvents(row)
	for number := range events {
		h.addEvent(block, &events[number], firstPosition+uint64(number), timestamp)
	}
}

// addEvent gives an event with ordinaryType and the quantity 0 a chunk of its own, with its mark.
func (h *homeRead) addEvent(block *loadedBlock, event *format.Event, position uint64, timestamp int64) {
	if event.Quantity != 0 || block.Types[event.TypeIndex] != h.ordinaryType || event.Payload == 0 {
		h.addItem(block, event.Payload, position, timestamp)
		return
	}
	var items format.ItemReader
	item, err := items.ReadItem(block.encoded, &block.Columns, event.Payload)
	if err == nil {
		item.Data, err = protocol.MarkOrdinaryEvent(item.Data)
	}
	if err != nil {
		h.err = block.extent.wrapError(fmt.Errorf("event at position %d: %w", position, format.ErrCorrupt))
		return
	}
	var writer format.ChunkWriter
	h.reply.Events = append(h.reply.Events, protocol.EventLocation{Position: position, Timestamp: timestamp, Chunk: uint32(len(h.reply.Chunks)), Item: writer.AddItem(item)})
	chunk := writer.AppendChunk(nil)
	h.reply.Chunks, h.limit.byteCount = append(h.reply.Chunks, chunk), h.limit.byteCount+len(chunk)
}

// addItem ships the chunk of item as it is.
func (h *homeRead) addItem(block *loadedBlock, item format.ItemLocation, position uint64, timestamp int64) {
	if item == 0 {
		h.err = fmt.Errorf("home of position %d has no payload: %w", position, format.ErrCorrupt)
		return
	}
	chunkNumber := &h.chunkNumbers[item.GetChunkIndex()]
	if *chunkNumber == 0 {
		chunk := block.encoded.GetChunk(block.Chunks[item.GetChunkIndex()])
		h.reply.Chunks, h.limit.byteCount = append(h.reply.Chunks, chunk), h.limit.byteCount+len(chunk)
		*chunkNumber = uint32(len(h.reply.Chunks))
	}
	h.reply.Events = append(h.reply.Events, protocol.EventLocation{Position: position, Timestamp: timestamp, Chunk: *chunkNumber - 1, Item: item.GetOrdinal()})
}
