package blockstore

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

// readSections answers a read without tags from the sections that cover it. Those of different partitions may overlap in their positions.
func (r *rangeReader) readSections(sections []section, request *protocol.EventRequest) (*protocol.EventReply, error) {
	types := entryindex.NewTypeSet(request.Types)
	if len(sections) == 1 {
		r.directoryState = sections[0].directoryState
		return r.readHomeEvents(request, types, getMaxAppendBytes(request))
	}
	sortSections(sections, request.IsBackward)
	merged, limit := &protocol.EventReply{ID: request.ID, Covered: request.Through}, newReplyLimit(request)
	// Each section that ends early shortens the range of all.
	after, through := request.After, request.Through
	for _, next := range sections {
		if isFull := limit.isReached(merged); isFull && request.IsBackward && next.through < through {
			after = max(after, next.through)
		} else if isFull && !request.IsBackward && next.after > after {
			through = min(through, next.after)
		}
		part := *request
		if part.Homes, part.After, part.Through = next.partitions, max(after, next.after), min(through, next.through); part.After >= part.Through {
			continue
		}
		r.directoryState = next.directoryState
		part.MaxEvents, part.MaxBytes = uint32(scaleLimit(limit.maxEvents, part.Homes, request.Homes)), uint32(scaleLimit(limit.maxBytes, part.Homes, request.Homes))
		reply, err := r.readHomeEvents(&part, types, getMaxAppendBytes(request))
		if err != nil {
			return nil, err
		}
		if reply.Status == protocol.LookupPartial && request.IsBackward {
			after, merged.NextEventBytes = reply.Covered-1, reply.NextEventBytes
		} else if reply.Status == protocol.LookupPartial {
			through, merged.NextEventBytes = reply.Covered, reply.NextEventBytes
		}
		for _, event := range reply.Events {
			event.Chunk += uint32(len(merged.Chunks))
			merged.Events = append(merged.Events, event)
		}
		for _, chunk := range reply.Chunks {
			merged.Chunks, limit.byteCount = append(merged.Chunks, chunk), limit.byteCount+len(chunk)
		}
	}
	if after > request.After {
		merged.Status, merged.Covered = protocol.LookupPartial, after+1
	} else if through < request.Through {
		merged.Status, merged.Covered = protocol.LookupPartial, through
	}
	// A header precedes the event with its position.
	slices.SortStableFunc(merged.Events, func(a, b protocol.EventLocation) int { return cmp.Compare(a.Position, b.Position) })
	if request.SelectsAppends {
		through = findAppendsEnd(merged.Events, through)
	}
	merged.Events = slices.DeleteFunc(merged.Events, func(event protocol.EventLocation) bool { return event.Position <= after || event.Position > through })
	if request.IsBackward {
		slices.Reverse(merged.Events)
	}
	dropUnusedChunks(merged)
	return merged, nil
}

// sortSections puts them in the order of a read.
func sortSections(sections []section, isBackward bool) {
	slices.SortStableFunc(sections, func(a, b section) int {
		if isBackward {
			return cmp.Compare(b.through, a.through)
		}
		return cmp.Compare(a.after, b.after)
	})
}

// scaleLimit returns the share of part in a limit for all homes. With the whole limit, a sparse section would be read far beyond the end of a dense one.
func scaleLimit(limit int, part, homes protocol.PartitionSet) int {
	return limit*len(listPartitions(part))/len(listPartitions(homes)) + min(1, len(subtractSets(homes, part)))
}

// findAppendsEnd returns the position before the first header after through. Only a header has the position of the next location.
func findAppendsEnd(locations []protocol.EventLocation, through uint64) uint64 {
	for index := 1; index < len(locations); index++ {
		if position := locations[index].Position; position > through && position == locations[index-1].Position {
			return position - 1
		}
	}
	return maxPosition
}

// dropUnusedChunks also puts the others in the order of their first events.
func dropUnusedChunks(reply *protocol.EventReply) {
	chunks, numbers := reply.Chunks, make([]uint32, len(reply.Chunks))
	reply.Chunks = nil
	for index := range reply.Events {
		event := &reply.Events[index]
		if numbers[event.Chunk] == 0 {
			reply.Chunks = append(reply.Chunks, chunks[event.Chunk])
			numbers[event.Chunk] = uint32(len(reply.Chunks))
		}
		event.Chunk = numbers[event.Chunk] - 1
	}
}
