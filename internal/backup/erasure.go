package backup

import (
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

// A run copies tombstones like other events, and then replaces the segments whose events they name.

var segmentNamePattern = regexp.MustCompile(`^\d{20}(\.\d+)?` + regexp.QuoteMeta(segmentSuffix) + `$`)

func hasTombstone(stored *storedAppend) bool {
	return slices.ContainsFunc(stored.Events, func(event *tagstorev1.Event) bool {
		return event.Type == dcb.ErasureType && new(event.ToDCB()).IsTombstone()
	})
}

func hasErasedEvent(stored *storedAppend) bool {
	return slices.ContainsFunc(stored.Events, (*tagstorev1.Event).GetErased)
}

// eraseEvents does to stored what an erasure does in the store, and reports whether that has changed it.
func eraseEvents(stored *storedAppend, isErased func(index int) bool) (isChanged bool) {
	for index, event := range stored.Events {
		if isErased(index) && !event.Erased {
			event.Data, event.Metadata, event.Erased = nil, nil, true
			stored.Result, stored.CommandHash, isChanged = nil, 0, true
		}
	}
	return isChanged
}

// erasePositions is eraseEvents for the sorted positions.
func erasePositions(stored *storedAppend, positions []uint64) (isChanged bool) {
	return eraseEvents(stored, func(index int) bool {
		_, isListed := slices.BinarySearch(positions, stored.Position+uint64(index))
		return isListed
	})
}

// alignErasures returns two copies of one append, without the events that are erased in either.
func alignErasures(first, second *storedAppend) (_, _ *storedAppend) {
	if len(first.Events) != len(second.Events) || !hasErasedEvent(first) && !hasErasedEvent(second) {
		return first, second
	}
	first, second = proto.CloneOf(first), proto.CloneOf(second)
	eraseEvents(first, func(index int) bool { return second.Events[index].Erased })
	eraseEvents(second, func(index int) bool { return first.Events[index].Erased })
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

// eraseInSegments replaces the segments that have one of the sorted positions.
func (d *directory) eraseInSegments(ctx context.Context, positions []uint64) (err error) {
	for index := 0; err == nil && index < len(d.Segments); index++ {
		listed := d.Segments[index]
		if first, _ := slices.BinarySearch(positions, listed.After+1); first < len(positions) && positions[first] <= listed.Through {
			err = d.replaceSegment(ctx, index, positions)
		}
	}
	return err
}

// applyErasures leaves no file with erased bytes. A later run completes an interrupted one.
func (d *directory) applyErasures(ctx context.Context) error {
	positions, err := d.listUnappliedErasures()
	if err == nil {
		err = d.eraseInSegments(ctx, positions)
	}
	if err == nil && len(positions) > 0 {
		d.ErasedThrough = d.getEnd()
		err = d.writeManifest()
	}
	if err != nil {
		return err
	}
	return errors.Join(d.removeUnlistedVerifications(), d.removeUnlistedSegments())
}

func (d *directory) replaceSegment(ctx context.Context, index int, positions []uint64) error {
	listed, isChanged := d.Segments[index], false
	writer, err := d.createSegment(segment{After: listed.After, Revision: listed.Revision + 1})
	if err != nil {
		return err
	}
	err = readSegment(d.getSegmentPath(listed), listed, func(stored *storedAppend) error {
		isChanged = erasePositions(stored, positions) || isChanged
		return errors.Join(ctx.Err(), writer.writeAppends([]*storedAppend{stored}))
	})
	if err = errors.Join(err, writer.finishFile()); err != nil || !isChanged {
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
