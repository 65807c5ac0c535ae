package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Data formats 1 to 5 admitted events that look like tombstones. The store marks them as dcb.Event.Ordinary, but the backups and
// exports of the sixth release and earlier ones lack that mark. It follows from the named event, which a tombstone would have erased.

// ordinaryClusterVersion is the first at which no gateway drops the mark.
const ordinaryClusterVersion = 7

func hasOrdinaryEvent(stored *storedAppend) bool {
	return slices.ContainsFunc(stored.Events, (*tagstorev1.Event).GetOrdinary)
}

// checkOrdinaryEvents refuses an append in which a store at clusterVersion could take an ordinary event for a tombstone.
func checkOrdinaryEvents(stored *storedAppend, clusterVersion uint32) error {
	if clusterVersion >= ordinaryClusterVersion || !hasOrdinaryEvent(stored) {
		return nil
	}
	return fmt.Errorf("an event of the type %s is no tombstone, which needs cluster version %d, but the store has %d: upgrade the store, and run `tagstore raise-version %[2]d`",
		dcb.ErasureType, ordinaryClusterVersion, clusterVersion)
}

// hasUnconfirmedRevision reports whether the sixth release may have erased an event of d by itself.
func (d *directory) hasUnconfirmedRevision() bool {
	return d.ConfirmedThrough == 0 && slices.ContainsFunc(d.Segments, func(listed segment) bool { return listed.Revision > 0 })
}

// listDoubtfulErasures returns the positions that the sixth release may have erased for an ordinary event which no longer names them.
// That event is erased itself, or an interrupted run has copied it with its mark.
func (d *directory) listDoubtfulErasures(ctx context.Context) (positions []uint64, err error) {
	if !d.hasUnconfirmedRevision() {
		return nil, nil
	}
	hasOrdinary := false
	for _, listed := range d.Segments {
		if listed.Revision == 0 {
			continue
		}
		if err := readSegment(d.getSegmentPath(listed), listed, func(stored *storedAppend) error {
			for index, event := range stored.Events {
				if hasOrdinary = hasOrdinary || event.Type == dcb.ErasureType && (event.Erased || event.Ordinary); event.Erased {
					positions = append(positions, stored.Position+uint64(index))
				}
			}
			return ctx.Err()
		}); err != nil {
			return nil, err
		}
	}
	if !hasOrdinary {
		return nil, nil
	}
	return positions, nil
}

// markMalformedTombstone marks the only event of request as ordinary if no store can have written it as a tombstone, since it names no valid type.
func markMalformedTombstone(request *dcb.AppendRequest) {
	if event := &request.Events[0]; event.IsTombstone() && request.ValidateCopy() != nil {
		event.Ordinary = true
	}
}

// restoredErasures prepares the appends of a backup that follow head, in their order.
type restoredErasures struct {
	*directory
	head uint64
	// unapplied is the result of listUnappliedErasures, and erased has the erased events that follow head.
	unapplied, erased []uint64
	// earlier has the results of listErasedPositions for the segments through head.
	earlier map[segment][]uint64
}

// prepareAppend applies the unapplied tombstones to stored, and marks its ordinary events.
func (r *restoredErasures) prepareAppend(stored *storedAppend) error {
	erasePositions(stored, r.unapplied)
	for index, event := range stored.Events {
		if event.Erased {
			r.erased = append(r.erased, stored.Position+uint64(index))
		} else if erasure, isTombstone := getErasure(event); isTombstone {
			isErased, err := r.isErased(erasure.Position)
			if err != nil {
				return err
			}
			// The segments of the fifth release and earlier ones list no tombstone.
			event.Ordinary = !isErased || r.findSegment(stored.Position).LastTombstone < stored.Position
		}
	}
	return nil
}

// findSegment requires a position of the backup.
func (d *directory) findSegment(position uint64) segment {
	index, _ := slices.BinarySearchFunc(d.Segments, position, func(listed segment, position uint64) int { return cmp.Compare(listed.Through, position) })
	return d.Segments[index]
}

func (r *restoredErasures) isErased(position uint64) (_ bool, err error) {
	if isUnapplied := hasPosition(r.unapplied, position); isUnapplied || position > r.head {
		return isUnapplied || hasPosition(r.erased, position), nil
	}
	listed := r.findSegment(position)
	if _, isRead := r.earlier[listed]; !isRead {
		r.earlier[listed], err = r.listErasedPositions(listed)
	}
	return hasPosition(r.earlier[listed], position), err
}

// lineOrigin tells when the source has served a line of a file.
type lineOrigin struct {
	// mayPredateErasures is set for the output of the fifth release or an earlier one, and for an edited line without `export` and `historyId`.
	mayPredateErasures bool
	// exportHead is that of an export when it read the line. firstLineNumber identifies one output of `tagstore read`, with those that continue it after an interruption.
	exportHead      uint64
	firstLineNumber int
}

// advanceToLine takes the line of o as previous.
func (o *lineOrigin) advanceToLine(lineNumber int, line, previous *eventLine) {
	switch exported := &line.Export; {
	case !exported.isSet():
		o.mayPredateErasures = line.Position != 0 && line.HistoryID == ""
	case exported.Version == 0 || line.Position == exported.After+1 || !previous.Export.isSet() || exported.After != previous.Export.After:
		// The fifth release has the current version, and hashes in the first line of an export.
		o.mayPredateErasures = exported.Version == 0 || exported.FirstHash != ""
	}
	if o.exportHead = line.Export.Through; previous.NextPosition == 0 {
		o.firstLineNumber = lineNumber
	}
}

// namedEvent is an event of a file that a line of dcb.ErasureType names.
type namedEvent struct {
	lineOrigin
	isErased bool
}

// isOrdinary reports whether the unmarked line of o with position, which names target, is no tombstone. target is zero if the file lacks it.
// isKnown is false if both a tombstone and an ordinary event can result in this file.
func (o lineOrigin) isOrdinary(position uint64, erasure dcb.Erasure, target namedEvent) (isOrdinary, isKnown bool) {
	switch {
	case erasure.Position >= position || o.mayPredateErasures && o.exportHead != 0:
		return true, true
	case target.isErased:
		return false, true
	case target.exportHead >= position:
		return true, true
	}
	return false, !o.mayPredateErasures && target.firstLineNumber != o.firstLineNumber
}
