package index

import "github.com/wildgate/tagstore/internal/protocol"

// DetachedScan is the part of a lookup that reads the log. It holds copies of
// its postings, so it may run on any goroutine while the index changes.
type DetachedScan struct {
	lookup *protocol.Lookup
	// start is the scan before its first posting.
	start eventScan
	// postings omits those that their signature excludes.
	postings  []row
	readBytes int
	// lastPosition is that of the last planned posting, omitted or not.
	lastPosition uint64
	// result is the outcome, without the matches, if all postings are read.
	result protocol.LookupResult
}

func (x *Index) newEventScan(lookup *protocol.Lookup, scratch *lookupScratch) eventScan {
	scan := eventScan{scratch: scratch, hasher: x.config.Hasher, maxPostings: x.config.MaxScanPostings}
	if len(lookup.Item.Tags) > 1 {
		scan.otherTags = lookup.Item.Tags[1:]
		scan.signature = computeSignature(scan.otherTags)
	}
	return scan
}

// PlanScan detaches a lookup for which Lookup called its LogReader. Running the
// scan gives the result that Lookup would have given.
func (x *Index) PlanScan(lookup *protocol.Lookup, applied uint64) (*DetachedScan, error) {
	positions := positionRange{after: lookup.After, through: cmp.Or(lookup.Through, applied)}
	selected, bounds := newSelection(&lookup.Item, positions), x.newEventScan(lookup, nil)
	scan := &DetachedScan{lookup: lookup, start: bounds, result: protocol.LookupResult{ID: lookup.ID, Covered: positions.through}}
	err := x.readSegments(func() error {
		if len(bounds.otherTags) > 0 {
			candidates, _ := x.sumPostings(&selected)
			scan.result.PostingCount = candidates.Count
		}
		x.visitPostings(&selected, lookup.Kind == protocol.LookupBackward, func(posting *row) bool {
			if bounds.hasReachedBound(lookup) {
				scan.result.Status, scan.result.Covered = protocol.LookupPartial, bounds.lastPosition
				return false
			}
			if bounds.countPosting(posting) {
				scan.postings = append(scan.postings, *posting)
			}
			return true
		})
		return nil
	})
	scan.readBytes, scan.lastPosition = bounds.readBytes, bounds.lastPosition
	return scan, err
}

// countPosting advances the scan like examineEvent but without reading, so it
// counts a match only if that is certain.
func (s *eventScan) countPosting(posting *row) (needsRead bool) {
	s.lastPosition = posting[postingPosition]
	if s.signature&^posting[postingSignature] != 0 {
		s.skipCount++
		return false
	}
	s.readCount++
	s.readBytes += int(posting[postingLength])
	if len(s.otherTags) == 0 {
		s.matchCount, s.matchBytes = s.readCount, s.readBytes
	}
	return true
}

// GetReadBytes returns the most bytes that Run reads from the log.
func (s *DetachedScan) GetReadBytes() int { return s.readBytes }

// Run reads the events. It reports damage as Lookup does.
func (s *DetachedScan) Run(read LogReader) (protocol.LookupResult, error) {
	scan, result := s.start, s.result
	scan.scratch = &lookupScratch{arena: make([]byte, min(s.readBytes, maxScanBytes))}
	err := catchDamage(func() error {
		for index := range s.postings {
			if scan.hasReachedBound(s.lookup) {
				break
			}
			if cause := scan.examineEvent(s.lookup, &s.postings[index], read, &result); cause != nil {
				event := newRecordLocation(&s.postings[index])
				return &DamageError{InLog: true, Position: event.Position, Address: event.Address, Length: event.Length, Cause: cause}
			}
		}
		return nil
	})
	if err != nil {
		return protocol.LookupResult{ID: s.lookup.ID, Status: protocol.LookupUnavailable}, err
	}
	if scan.hasReachedBound(s.lookup) && scan.lastPosition != s.lastPosition {
		result.Status, result.Covered = protocol.LookupPartial, scan.lastPosition
	}
	return result, nil
}
