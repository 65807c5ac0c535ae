package index

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/protocol"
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

// LogReader fills buffer with the log bytes that start at address.
type LogReader func(address uint64, buffer []byte) error

// Lookup executes lookup. The index must hold all of the partition's records
// up to applied, which is at least lookup.Through. Damage is reported as a
// DamageError, with a result whose status is LookupUnavailable.
func (x *Index) Lookup(lookup *protocol.Lookup, applied uint64, read LogReader) (protocol.LookupResult, error) {
	positions := positionRange{after: lookup.After, through: cmp.Or(lookup.Through, applied)}
	result := protocol.LookupResult{ID: lookup.ID, Status: protocol.LookupComplete, Covered: positions.through}
	err := x.readSegments(func() error {
		switch lookup.Kind {
		case protocol.LookupKey:
			result.Position, result.Digest = x.findKey(lookup.Key, positions)
			return nil
		case protocol.LookupTotal, protocol.LookupForward, protocol.LookupBackward:
			return x.lookUpItem(lookup, positions, read, &result)
		default:
			return fmt.Errorf("lookup kind %d is unknown", lookup.Kind)
		}
	})
	if err != nil {
		return protocol.LookupResult{ID: lookup.ID, Status: protocol.LookupUnavailable}, err
	}
	return result, nil
}

// readSegments runs read under catchDamage. A closed index has released its
// runs, and must not answer as if they were empty.
func (x *Index) readSegments(read func() error) error {
	if x.closed.Load() {
		return fmt.Errorf("index %s is closed", x.config.Directory)
	}
	return catchDamage(read)
}

func (x *Index) findKey(key protocol.Fingerprint, positions positionRange) (position, digest uint64) {
	for _, source := range x.findSegments(keyTable, key, positions) {
		if entry, found := source.findKey(key); found && positions.contains(entry[keyPosition]) {
			return entry[keyPosition], entry[keyDigest]
		}
	}
	return 0, 0
}

func (x *Index) lookUpItem(lookup *protocol.Lookup, positions positionRange, read LogReader, result *protocol.LookupResult) error {
	selected := newSelection(&lookup.Item, positions)
	if len(lookup.Item.Tags) > 1 {
		candidates, _ := x.sumPostings(&selected)
		result.PostingCount = candidates.Count
		if candidates.Count == 0 {
			return nil
		}
		if lookup.MaxPostings != 0 && candidates.Count > uint64(lookup.MaxPostings) {
			result.Status = protocol.LookupTooCommon
			return nil
		}
	} else if lookup.Kind == protocol.LookupTotal {
		result.Total, result.Position = x.sumPostings(&selected)
		return nil
	}
	return x.scanEvents(lookup, &selected, read, result)
}

// scanEvents reads the selected events from the log and adds the matches to
// result. The result is partial only if a selected posting remains unread.
func (x *Index) scanEvents(lookup *protocol.Lookup, selected *selection, read LogReader, result *protocol.LookupResult) (err error) {
	scan := eventScan{scratch: &x.scratch, hasher: x.config.Hasher, maxPostings: x.config.MaxScanPostings}
	if len(lookup.Item.Tags) > 1 {
		scan.otherTags = lookup.Item.Tags[1:]
		scan.signature = computeSignature(scan.otherTags)
	}
	x.visitPostings(selected, lookup.Kind == protocol.LookupBackward, func(posting *row) bool {
		if scan.hasReachedBound(lookup) {
			result.Status, result.Covered = protocol.LookupPartial, scan.lastPosition
			return false
		}
		if cause := scan.examineEvent(lookup, posting, read, result); cause != nil {
			location := newRecordLocation(posting)
			err = &DamageError{InLog: true, Position: location.Position, Address: location.Address, Length: location.Length, Cause: cause}
		}
		return err == nil
	})
	return err
}

// eventScan is the progress of one lookup through the log.
type eventScan struct {
	scratch     *lookupScratch
	hasher      protocol.Hasher
	maxPostings int
	// otherTags are the item's tags after the first, and signature is theirs.
	otherTags []protocol.Fingerprint
	signature uint64

	lastPosition           uint64
	skipCount              int
	readCount, readBytes   int
	matchCount, matchBytes int
}

// hasReachedBound is false before the first event, so a lookup always progresses.
func (s *eventScan) hasReachedBound(lookup *protocol.Lookup) bool {
	return s.readCount+s.skipCount/skipsPerRead >= s.maxPostings || s.readBytes >= maxScanBytes ||
		(lookup.MaxEvents != 0 && s.matchCount >= int(lookup.MaxEvents)) ||
		(lookup.MaxBytes != 0 && s.matchBytes >= int(lookup.MaxBytes))
}

// examineEvent reads and verifies the event of posting, and adds it to result if it matches.
func (s *eventScan) examineEvent(lookup *protocol.Lookup, posting *row, read LogReader, result *protocol.LookupResult) error {
	s.lastPosition = posting[postingPosition]
	if s.signature&^posting[postingSignature] != 0 {
		s.skipCount++
		return nil
	}
	length := int(posting[postingLength])
	if posting[postingLength] > maxEventBytes {
		panic(newIndexDamage("posting at position %d has length %d", posting[postingPosition], posting[postingLength]))
	}
	if len(s.scratch.arena) < length {
		s.scratch.arena = make([]byte, max(length, arenaBytes))
	}
	event := protocol.EncodedEvent(s.scratch.arena[:length:length])
	if err := read(posting[postingAddress], event); err != nil {
		return err
	}
	s.readCount++
	s.readBytes += length
	if isMatch, err := s.matchTags(event); !isMatch || err != nil {
		return err
	}
	s.matchCount++
	if lookup.Kind == protocol.LookupTotal {
		result.Total, result.Position = result.Total.Add(protocol.NewTotal(s.scratch.header.Quantity)), s.lastPosition
		return nil
	}
	s.matchBytes += length
	s.scratch.arena = s.scratch.arena[length:]
	result.Events = append(result.Events, protocol.StoredEvent{
		Position: s.lastPosition, Timestamp: int64(posting[postingTimestamp]), Event: event,
	})
	return nil
}

// matchTags verifies event, and reports whether it has all of otherTags.
// If there are any, it leaves the event's header in scratch.
func (s *eventScan) matchTags(event protocol.EncodedEvent) (bool, error) {
	if len(s.otherTags) == 0 {
		return true, event.VerifyChecksum()
	}
	scratch := s.scratch
	if err := event.DecodeHeader(&scratch.header); err != nil {
		return false, err
	}
	scratch.tags = hashTags(scratch.tags, s.hasher, scratch.header.Tags)
	for _, tag := range s.otherTags {
		if !slices.Contains(scratch.tags, tag) {
			return false, nil
		}
	}
	return true, nil
}
