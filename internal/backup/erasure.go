package backup

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A run copies tombstones like other events, and then copies the segments again whose events they name. So it erases only what the store has erased.

var segmentNamePattern = regexp.MustCompile(`^\d{20}(\.\d+)?` + regexp.QuoteMeta(segmentSuffix) + `$`)

func hasTombstone(stored *storedAppend) bool {
	return slices.ContainsFunc(stored.Events, func(event *tagstorev1.Event) bool {
		return event.Type == dcb.ErasureType && new(event.ToDCB()).IsTombstone()
	})
}

func hasErasedEvent(stored *storedAppend) bool {
	return slices.ContainsFunc(stored.Events, (*tagstorev1.Event).GetErased)
}

// eraseEvents does to stored what an erasure does in the store.
func eraseEvents(stored *storedAppend, isErased func(index int) bool) {
	for index, event := range stored.Events {
		if isErased(index) && !event.Erased {
			event.Data, event.Metadata, event.Erased = nil, nil, true
			stored.Result, stored.CommandHash = nil, 0
		}
	}
}

func hasPosition(sorted []uint64, position uint64) bool {
	_, found := slices.BinarySearch(sorted, position)
	return found
}

// erasePositions is eraseEvents for the sorted positions.
func erasePositions(stored *storedAppend, positions []uint64) {
	eraseEvents(stored, func(index int) bool { return hasPosition(positions, stored.Position+uint64(index)) })
}

// alignErasures returns two copies of one append, without the events that are erased in either, and without the marks of ordinary events.
func alignErasures(first, second *storedAppend) (_, _ *storedAppend) {
	if len(first.Events) != len(second.Events) || !hasErasedEvent(first) && !hasErasedEvent(second) && !hasOrdinaryEvent(first) && !hasOrdinaryEvent(second) {
		return first, second
	}
	first, second = proto.CloneOf(first), proto.CloneOf(second)
	eraseEvents(first, func(index int) bool { return second.Events[index].Erased })
	eraseEvents(second, func(index int) bool { return first.Events[index].Erased })
	for index := range first.Events {
		first.Events[index].Ordinary, second.Events[index].Ordinary = false, false
	}
	return first, second
}

// erasureDifference has the sorted positions of the compared events that only one side has erased.
type erasureDifference struct{ onlyInStore, onlyInBackup []uint64 }

// addAppend requires two copies of one append.
func (e *erasureDifference) addAppend(inStore, inBackup *storedAppend) {
	for index, event := range inStore.Events {
		switch position := inStore.Position + uint64(index); {
		case event.Erased == inBackup.Events[index].Erased:
		case event.Erased:
			e.onlyInStore = append(e.onlyInStore, position)
		default:
			e.onlyInBackup = append(e.onlyInBackup, position)
		}
	}
}

// visitTombstones visits all tombstones of the segments that have one beyond after. position is that of the erased event.
func (d *directory) visitTombstones(after uint64, visit func(tombstoneAppend *storedAppend, position uint64)) (err error) {
	for _, listed := range d.Segments {
		if listed.LastTombstone <= after || err != nil {
			continue
		}
		err = readSegment(d.getSegmentPath(listed), listed, func(stored *storedAppend) error {
			for _, event := range stored.Events {
				if erasure, isTombstone := getErasure(event); isTombstone {
					visit(stored, erasure.Position)
				}
			}
			return nil
		})
	}
	return err
}

// listUnappliedErasures returns the sorted positions that the tombstones after ErasedThrough name.
func (d *directory) listUnappliedErasures() (positions []uint64, err error) {
	err = d.visitTombstones(d.ErasedThrough, func(_ *storedAppend, position uint64) { positions = append(positions, position) })
	slices.Sort(positions)
	return positions, err
}

// applyErasures leaves no file with erased bytes. A later run completes an interrupted one. It copies each segment again that has one of
// positions, a doubtful erasure, an unconfirmed tombstone or its event.
// It omits those beyond copiedAfter, which this run has read after all listed tombstones.
func (s *Store) applyErasures(ctx context.Context, d *directory, copiedAfter uint64, positions []uint64) error {
	doubtful, err := d.listDoubtfulErasures(ctx)
	if err != nil {
		return err
	}
	positions = slices.Concat(positions, doubtful)
	var tombstoneAppends []uint64
	check := &erasureCheck{store: s, tombstoneAppends: map[uint64][]uint64{}}
	err = d.visitTombstones(d.ConfirmedThrough, func(tombstoneAppend *storedAppend, position uint64) {
		positions, tombstoneAppends = append(positions, position), append(tombstoneAppends, tombstoneAppend.Position)
		check.tombstoneAppends[position] = append(check.tombstoneAppends[position], tombstoneAppend.Position)
	})
	slices.Sort(positions)
	for index := 0; err == nil && index < len(d.Segments) && d.Segments[index].Through <= copiedAfter; index++ {
		if listed := d.Segments[index]; listed.hasAnyPosition(positions) || listed.hasAnyPosition(tombstoneAppends) {
			err = s.replaceSegment(ctx, d, index, positions, check)
		}
	}
	if err == nil && (len(tombstoneAppends) > 0 || d.hasUnconfirmedRevision()) {
		// A gateway of the sixth release drops the mark, so a later run asks again.
		if d.ErasedThrough = d.getEnd(); !check.hasUnappliedTombstone || d.ClusterVersion >= ordinaryClusterVersion {
			d.ConfirmedThrough = d.getEnd()
		}
		err = d.writeManifest()
	}
	if err != nil {
		return err
	}
	return errors.Join(d.removeUnlistedVerifications(), d.removeUnlistedSegments())
}

func (s segment) hasAnyPosition(sorted []uint64) bool {
	first, _ := slices.BinarySearch(sorted, s.After+1)
	return first < len(sorted) && sorted[first] <= s.Through
}

// listErasedPositions returns the sorted positions of the erased events of a segment.
func (d *directory) listErasedPositions(listed segment) (positions []uint64, err error) {
	err = readSegment(d.getSegmentPath(listed), listed, func(stored *storedAppend) error {
		for index, event := range stored.Events {
			if event.Erased {
				positions = append(positions, stored.Position+uint64(index))
			}
		}
		return nil
	})
	return positions, err
}

// erasureCheck decides about the events that only the backup has erased. The sixth release imported tombstones that its store did not apply.
type erasureCheck struct {
	store *Store
	// tombstoneAppends has, by position, the appends that name it in the backup.
	tombstoneAppends map[uint64][]uint64
	// hasUnappliedTombstone is set once hasTombstoneInStore has reported one.
	hasUnappliedTombstone bool
}

func (c *erasureCheck) hasTombstoneInStore(ctx context.Context, position uint64) (bool, error) {
	for _, appendPosition := range c.tombstoneAppends[position] {
		stored, err := c.store.readAppendAt(ctx, appendPosition)
		if err != nil {
			return false, err
		}
		for _, event := range stored.Events {
			if erasure, isTombstone := getErasure(event); isTombstone && erasure.Position == position {
				c.hasUnappliedTombstone = true
				return true, nil
			}
		}
	}
	return false, nil
}

// replaceSegment takes the events at the sorted positions as the store has them, unless it has their tombstone. Any other erased event stays erased.
func (s *Store) replaceSegment(ctx context.Context, d *directory, index int, positions []uint64, check *erasureCheck) error {
	listed := d.Segments[index]
	erased, err := d.listErasedPositions(listed)
	if err != nil {
		return err
	}
	writer, err := d.createSegment(segment{After: listed.After, Revision: listed.Revision + 1})
	if err != nil {
		return err
	}
	err = s.readAppends(ctx, listed.After, listed.Through, func(page []*storedAppend) error {
		for _, stored := range page {
			var checkError error
			eraseEvents(stored, func(index int) bool {
				position := stored.Position + uint64(index)
				if stored.Events[index].Erased || !hasPosition(erased, position) {
					return false
				} else if !hasPosition(positions, position) {
					return true
				}
				hasTombstone, err := check.hasTombstoneInStore(ctx, position)
				checkError = cmp.Or(checkError, err)
				return hasTombstone
			})
			if checkError != nil {
				return checkError
			}
		}
		return writer.writeAppends(page)
	})
	if err = errors.Join(err, writer.finishFile()); err != nil {
		return errors.Join(err, os.Remove(writer.file.Name()))
	}
	d.Segments[index] = writer.segment
	if err := d.writeManifest(); err != nil {
		return err
	}
	return os.Remove(d.getSegmentPath(listed))
}

// removeUnlistedSegments deletes what interrupted runs have left, and makes all removals durable.
func (d *directory) removeUnlistedSegments() error {
	isListed := map[string]bool{}
	for _, listed := range d.Segments {
		isListed[d.getSegmentPath(listed)] = true
	}
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if path := filepath.Join(d.path, entry.Name()); segmentNamePattern.MatchString(entry.Name()) && !isListed[path] {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return errors.Join(err, durablefs.SyncParentDirectory(vfs.Default, d.getManifestPath()))
}
