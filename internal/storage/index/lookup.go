package index

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// LogReader fills buffer with the log bytes that start at address. For
// LookupRecords those are a whole record, and the reader must verify it.
type LogReader func(address uint64, buffer []byte) error

// ExecuteLookup executes lookup. The index must hold all of the partition's records
// up to applied, which is at least lookup.Through. Damage is reported as a
// DamageError, with a result whose status is LookupUnavailable.
func (x *Index) ExecuteLookup(lookup *protocol.Lookup, applied uint64, read LogReader) (protocol.LookupResult, error) {
	positions, result := beginLookup(lookup, applied)
	err := x.readSegments(func() error {
		switch lookup.Kind {
		case protocol.LookupKey:
			result.Position, result.Digest = x.findKey(lookup.Key, positions)
			return nil
		case protocol.LookupTotal, protocol.LookupForward, protocol.LookupBackward, protocol.LookupRecords:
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

// beginLookup returns the range of lookup, and its result if nothing matches.
func beginLookup(lookup *protocol.Lookup, applied uint64) (positionRange, protocol.LookupResult) {
	positions := positionRange{after: lookup.After, through: cmp.Or(lookup.Through, applied)}
	return positions, protocol.LookupResult{ID: lookup.ID, Status: protocol.LookupComplete, Covered: positions.through}
}

// readSegments runs read under catchDamage. A closed index has released its
// runs, and must not answer as if they were empty.
func (x *Index) readSegments(read func() error) error {
	if x.closed.Load() {
		return fmt.Errorf("index %s is closed", x.config.Directory)
	}
	err := catchDamage(read)
	if errors.Is(err, errMappingFault) {
		return x.explainMappingFault(err)
	}
	return err
}

func (x *Index) findKey(key protocol.Fingerprint, positions positionRange) (position, digest uint64) {
	for _, source := range x.findSegments(keyTable, key, 0, positions) {
		if entry, found := source.findKey(key); found && positions.containsPosition(entry[keyPosition]) {
			return entry[keyPosition], entry[keyDigest]
		}
	}
	return 0, 0
}

func (x *Index) lookUpItem(lookup *protocol.Lookup, positions positionRange, read LogReader, result *protocol.LookupResult) (err error) {
	scan := x.newEventScan(lookup)
	x.visitCandidates(&scan, lookup, positions, result, func(posting *row, indexInAppend uint16) bool {
		err = scan.examineEvent(posting, indexInAppend, read, result)
		return err == nil
	})
	return err
}

// visitCandidates puts into result what the index alone can tell about the
// item of lookup. It calls visit for each posting whose event has to be read,
// until visit returns false or scan reaches a bound.
func (x *Index) visitCandidates(scan *eventScan, lookup *protocol.Lookup, positions positionRange,
	result *protocol.LookupResult, visit func(posting *row, indexInAppend uint16) bool,
) {
	if lookup.Summarizes {
		x.visitPostings(&selection{positionRange: positions, tag: recordsTag}, true, func(posting *row) bool {
			if scan.advanceTo(posting[postingPosition], result) {
				visit(posting, 0)
			}
			return false
		})
		return
	}
	if lookup.Kind == protocol.LookupRecords {
		x.visitHomeRecords(scan, positions, result, func(posting *row) bool { return visit(posting, 0) })
		return
	}
	selected := newSelection(&lookup.Item, positions)
	if len(scan.otherTags) > 0 {
		candidates := x.sumPostings(&selected).total
		result.PostingCount = candidates.Count
		if candidates.Count == 0 {
			return
		}
		if lookup.MaxPostings != 0 && candidates.Count > uint64(lookup.MaxPostings) {
			result.Status = protocol.LookupTooCommon
			return
		}
	} else if lookup.Kind == protocol.LookupTotal {
		sum := x.sumPostings(&selected)
		result.Total, result.Position = sum.total, sum.latest
		return
	}
	checksSlots := lookup.Group != nil && len(lookup.Item.Tags) == 0
	x.visitPostings(&selected, lookup.Kind == protocol.LookupBackward, func(posting *row) bool {
		if !scan.advanceTo(posting[postingPosition], result) {
			return false
		}
		if signature := posting[postingSignature]; selected.signature&^signature != 0 || checksSlots && groupSlots(signature).excludesMember(lookup.Group) {
			scan.skipCount++
			return true
		}
		if scan.isTotal {
			return scan.hasRoomFor(posting, result) && visit(posting, 0)
		}
		return scan.hasRoomFor(posting, result) && visit(posting, findIndexInAppend(x.scratch.heap.source, posting))
	})
}
