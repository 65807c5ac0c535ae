package index

import (
	"cmp"

	"github.com/wildgate/tagstore/internal/protocol"
)

// DetachedScan is the part of a lookup that reads the log. It holds copies of
// its postings, so it may run on any goroutine while the index changes.
type DetachedScan struct {
	lookup   *protocol.Lookup
	hasher   protocol.Hasher
	postings []row
	// isTruncated is set if the lookup selects more than postings.
	isTruncated bool
	readBytes   int
	result      protocol.LookupResult
}

// PlanScan detaches a lookup for which Lookup called its LogReader. Running the
// scan gives the result that Lookup would have given.
func (x *Index) PlanScan(lookup *protocol.Lookup, applied uint64) (*DetachedScan, error) {
	positions := positionRange{after: lookup.After, through: cmp.Or(lookup.Through, applied)}
	selected := newSelection(&lookup.Item, positions)
	scan := &DetachedScan{lookup: lookup, hasher: x.config.Hasher, result: protocol.LookupResult{ID: lookup.ID, Covered: positions.through}}
	// bounds counts a posting as a match only if it is certain to be one.
	bounds, hasOtherTags := eventScan{maxPostings: x.config.MaxScanPostings}, len(lookup.Item.Tags) > 1
	err := x.readSegments(func() error {
		if hasOtherTags {
			candidates, _ := x.sumPostings(&selected)
			scan.result.PostingCount = candidates.Count
		}
		x.visitPostings(&selected, lookup.Kind == protocol.LookupBackward, func(posting *row) bool {
			if scan.isTruncated = bounds.hasReachedBound(lookup); scan.isTruncated {
				return false
			}
			scan.postings = append(scan.postings, *posting)
			bounds.readCount++
			bounds.readBytes += int(posting[postingLength])
			if !hasOtherTags {
				bounds.matchCount, bounds.matchBytes = bounds.readCount, bounds.readBytes
			}
			return true
		})
		return nil
	})
	scan.readBytes = bounds.readBytes
	return scan, err
}

// GetReadBytes returns the most bytes that Run reads from the log.
func (s *DetachedScan) GetReadBytes() int { return s.readBytes }

// Run reads the events. It reports damage as Lookup does.
func (s *DetachedScan) Run(read LogReader) (protocol.LookupResult, error) {
	scratch := lookupScratch{arena: make([]byte, min(s.readBytes, maxScanBytes))}
	scan, result := eventScan{scratch: &scratch, hasher: s.hasher, maxPostings: len(s.postings)}, s.result
	err := catchDamage(func() error {
		for !scan.hasReachedBound(s.lookup) {
			posting := &s.postings[scan.readCount]
			if cause := scan.examineEvent(s.lookup, posting, read, &result); cause != nil {
				event := newRecordLocation(posting)
				return &DamageError{InLog: true, Position: event.Position, Address: event.Address, Length: event.Length, Cause: cause}
			}
		}
		return nil
	})
	if err != nil {
		return protocol.LookupResult{ID: s.lookup.ID, Status: protocol.LookupUnavailable}, err
	}
	if s.isTruncated || scan.readCount < len(s.postings) {
		result.Status, result.Covered = protocol.LookupPartial, scan.lastPosition
	}
	return result, nil
}
