package index

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const (
	// maxScanBytes stops a lookup after the event with which it has read as
	// many bytes from the log.
	maxScanBytes = 4 << 20
	// maxEventBytes exceeds the encoding of any valid event. It bounds the
	// allocation that a malformed posting can cause.
	maxEventBytes = 8 * dcb.MaxAppendBytes
	// skipsPerRead is the number of postings rejected by their signature that
	// count as one log read towards Config.MaxScanPostings.
	skipsPerRead = 16
	// arenaBytes is the size of one allocation for returned events.
	arenaBytes = 16 << 10
)

// eventScan is the progress of one lookup through the log.
type eventScan struct {
	scratch *lookupScratch
	hasher  protocol.Hasher
	group   *dcb.Group
	// otherTags are the item's tags after the first.
	otherTags                                  []protocol.Fingerprint
	isTotal, readsRecords, summarizes          bool
	isStrict, isBackward                       bool
	maxReadCount, maxMatchCount, maxMatchBytes int

	lastPosition           uint64
	skipCount              int
	readCount, readBytes   int
	matchCount, matchBytes int
}

func (x *Index) newEventScan(lookup *protocol.Lookup) eventScan {
	return eventScan{
		scratch:       &x.scratch,
		hasher:        x.config.Hasher,
		group:         lookup.Group,
		otherTags:     lookup.Item.Tags[min(1, len(lookup.Item.Tags)):],
		isTotal:       lookup.Kind == protocol.LookupTotal,
		readsRecords:  lookup.Kind == protocol.LookupRecords,
		summarizes:    lookup.Summarizes,
		isStrict:      lookup.StrictMaxBytes,
		isBackward:    lookup.Kind == protocol.LookupBackward,
		maxReadCount:  x.config.MaxScanPostings,
		maxMatchCount: cmp.Or(int(lookup.MaxEvents), math.MaxInt),
		maxMatchBytes: cmp.Or(int(lookup.MaxBytes), math.MaxInt),
	}
}

// advanceTo reports whether the scan may go on to position, and otherwise marks
// result as partial. It accepts the first position, so a lookup always progresses.
func (s *eventScan) advanceTo(position uint64, result *protocol.LookupResult) bool {
	if s.readCount+s.skipCount/skipsPerRead >= s.maxReadCount || s.readBytes >= maxScanBytes ||
		s.matchCount >= s.maxMatchCount || s.getChargedBytes() >= s.maxMatchBytes {
		result.Status, result.Covered, result.NextEventBytes = protocol.LookupPartial, s.lastPosition, 0
		return false
	}
	s.lastPosition = position
	return true
}

// getChargedBytes includes the events of other members, so that the lookups of one
// page read no more of the log at a time for a member than for the whole query.
func (s *eventScan) getChargedBytes() int {
	if s.group != nil {
		return s.readBytes
	}
	return s.matchBytes
}

// hasRoomFor reports whether a strict scan may read the event of posting, and
// otherwise ends result just before it.
func (s *eventScan) hasRoomFor(posting *row, result *protocol.LookupResult) bool {
	length := posting[postingLength]
	// countRead reports a length above maxEventBytes as damage.
	if !s.isStrict || length <= uint64(s.maxMatchBytes-s.matchBytes) || length > maxEventBytes {
		return true
	}
	result.Status, result.Covered = protocol.LookupPartial, posting[postingPosition]-1
	result.NextEventBytes = uint32(length)
	if s.isBackward {
		result.Covered = posting[postingPosition] + 1
	}
	return false
}

// countRead accounts for reading the event of posting, and returns its length.
// It must run under catchDamage.
func (s *eventScan) countRead(posting *row) int {
	length := posting[postingLength]
	if length > maxEventBytes {
		panic(newIndexDamage("posting at position %d has length %d", posting[postingPosition], length))
	}
	s.readCount++
	s.readBytes += int(length)
	return int(length)
}

func (s *eventScan) countMatch(length int) {
	s.matchCount++
	if !s.isTotal {
		s.matchBytes += length
	}
}

// examineEvent reads and verifies the event of posting, and adds it to result if it matches.
func (s *eventScan) examineEvent(posting *row, indexInAppend uint16, read LogReader, result *protocol.LookupResult) error {
	length, location := s.countRead(posting), newRecordLocation(posting)
	if len(s.scratch.arena) < length {
		s.scratch.arena = make([]byte, max(length, arenaBytes))
	}
	event := protocol.EncodedEvent(s.scratch.arena[:length:length])
	isMatch, err := false, read(location.Address, event)
	if err == nil {
		err = s.verifyContent(location.Hash, event)
	}
	if err == nil && s.summarizes {
		result.Summary, err = protocol.Record(event).Summarize(s.hasher)
	} else if err == nil {
		isMatch, err = s.matchTags(event)
	}
	switch {
	case errors.Is(err, durablefs.ErrReadFailed):
		return &LogReadError{Position: location.Position, Cause: err}
	case err != nil:
		return &DamageError{InLog: true, Position: location.Position, Address: location.Address, Length: location.Length, Cause: err}
	case !isMatch:
		return nil
	case s.isTotal:
		result.Total, result.Position = result.Total.Add(protocol.NewTotal(s.scratch.header.Quantity)), location.Position
	default:
		s.scratch.arena = s.scratch.arena[length:]
		result.Events = append(result.Events, protocol.StoredEvent{
			Position: location.Position, Timestamp: location.Timestamp, Event: event,
			IndexInAppend: indexInAppend, MayContinueAppend: !s.readsRecords && posting.mayContinueAppend(),
		})
	}
	s.countMatch(length)
	return nil
}

// verifyContent ties content, which is an event or a record, to the position of its posting.
func (s *eventScan) verifyContent(expected ContentHash, content []byte) error {
	if s.readsRecords || s.summarizes {
		return expected.VerifyRecord(content)
	}
	return expected.verifyEvent(content)
}

// filtersEvents reports whether only the event can tell if a posting is a match.
func (s *eventScan) filtersEvents() bool { return len(s.otherTags) > 0 || s.group != nil }

// matchTags verifies event, and reports whether it has all of otherTags and
// belongs to group. If the scan filters events, it leaves the event's header in scratch.
func (s *eventScan) matchTags(event protocol.EncodedEvent) (bool, error) {
	if s.readsRecords {
		return true, nil
	}
	if !s.filtersEvents() {
		return true, event.VerifyChecksum()
	}
	scratch := s.scratch
	if err := event.DecodeHeader(&scratch.header); err != nil {
		return false, err
	}
	if isIncluded := s.group.Includes(scratch.header.Tags); !isIncluded || len(s.otherTags) == 0 {
		return isIncluded, nil
	}
	scratch.tags = hashTags(scratch.tags, s.hasher, scratch.header.Tags)
	for _, tag := range s.otherTags {
		if !slices.Contains(scratch.tags, tag) {
			return false, nil
		}
	}
	return true, nil
}
