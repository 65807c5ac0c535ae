package index

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// visitHomeRecords is visitCandidates for LookupRecords. The partition is a
// record's home if and only if the record's first event has a home posting, so
// the two lists are intersected without reading the log.
func (x *Index) visitHomeRecords(scan *eventScan, positions positionRange, result *protocol.LookupResult, visit func(posting *row) bool) {
	var records []row
	x.visitPostings(&selection{positionRange: positions, tag: recordsTag}, false, func(posting *row) bool {
		records = append(records, *posting)
		return len(records) < scan.maxReadCount
	})
	if len(records) == 0 {
		return
	}
	lastPosition := records[len(records)-1][postingPosition]
	if len(records) == scan.maxReadCount && lastPosition < positions.through {
		result.Status, result.Covered = protocol.LookupPartial, lastPosition
	}
	positions.through = lastPosition
	x.visitPostings(&selection{positionRange: positions, tag: homeTag}, false, func(event *row) bool {
		position := event[postingPosition]
		for records[0][postingPosition] < position {
			records = records[1:]
		}
		return records[0][postingPosition] != position || scan.advanceTo(position, result) && scan.hasRoomFor(&records[0], result) && visit(&records[0])
	})
}
