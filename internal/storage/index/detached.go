package index

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// DetachedScan is the part of a lookup that reads the log. It holds copies of
// its postings, so it may run on any goroutine while the index changes.
type DetachedScan struct {
	// scan has not advanced, and has no scratch.
	scan      eventScan
	postings  []plannedPosting
	readBytes int
	// lastPosition is that of the last posting that was planned or skipped.
	lastPosition uint64
	// result is the answer if none of postings matches.
	result protocol.LookupResult
}

type plannedPosting struct {
	row
	indexInAppend uint16
}

// PlanScan detaches a lookup of any kind but LookupKey. Running the scan gives
// the result that ExecuteLookup would have given.
func (x *Index) PlanScan(lookup *protocol.Lookup, applied uint64) (*DetachedScan, error) {
	positions, result := beginLookup(lookup, applied)
	bounds := x.newEventScan(lookup)
	bounds.scratch = nil
	planned := &DetachedScan{scan: bounds, result: result}
	err := x.readSegments(func() error {
		x.visitCandidates(&bounds, lookup, positions, &planned.result, func(posting *row, indexInAppend uint16) bool {
			planned.postings = append(planned.postings, plannedPosting{*posting, indexInAppend})
			// A posting counts as a match only if it is certain to be one.
			if length := bounds.countRead(posting); !bounds.filtersEvents() {
				bounds.countMatch(length)
			}
			return true
		})
		return nil
	})
	planned.readBytes, planned.lastPosition = bounds.readBytes, bounds.lastPosition
	return planned, err
}

// GetReadBytes returns the most bytes that Run reads from the log.
func (s *DetachedScan) GetReadBytes() int { return s.readBytes }

// GetReadCount returns the most reads that Run makes.
func (s *DetachedScan) GetReadCount() int { return len(s.postings) }

// GetRead returns the location of Run's read with the given index.
func (s *DetachedScan) GetRead(index int) RecordLocation {
	return newRecordLocation(&s.postings[index].row)
}

// Run reads the events. It reports damage as ExecuteLookup does.
func (s *DetachedScan) Run(read LogReader) (protocol.LookupResult, error) {
	scan, result := s.scan, s.result
	scan.scratch = &lookupScratch{arena: make([]byte, min(s.readBytes, maxScanBytes))}
	// PlanScan has verified the lengths, so countRead cannot panic.
	for index := 0; index < len(s.postings) && scan.advanceTo(s.postings[index].row[postingPosition], &result); index++ {
		planned := &s.postings[index]
		if !scan.hasRoomFor(&planned.row, &result) {
			return result, nil
		}
		if err := scan.examineEvent(&planned.row, planned.indexInAppend, read, &result); err != nil {
			return protocol.LookupResult{ID: result.ID, Status: protocol.LookupUnavailable}, err
		}
	}
	if scan.lastPosition != s.lastPosition {
		// At a bound, ExecuteLookup also stops before postings that it would skip.
		scan.advanceTo(s.lastPosition, &result)
	}
	return result, nil
}
