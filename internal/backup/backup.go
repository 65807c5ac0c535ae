package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/server/transfer"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const lockName = "LOCK"

// WriteBackup extends the backup in path, which it creates if necessary, to the current head.
// It succeeds only if the segments of earlier runs pass verifyEarlierSegments, and the device returns those that it has written.
func (s *Store) WriteBackup(ctx context.Context, path string) (Summary, error) {
	if err := durablefs.CreateRootDirectory(vfs.Default, path); err != nil {
		return Summary{}, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(path, lockName))
	if err != nil {
		return Summary{}, fmt.Errorf("cannot lock %s, which another backup may be using: %w", path, err)
	}
	defer lock.Close()
	d, err := s.beginBackup(ctx, path)
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{EventCount: d.Position - d.getEnd(), SkippedCount: d.getEnd(), Position: d.Position}
	isVerified, earlierEnd := map[segment]bool{}, d.getEnd()
	for _, listed := range d.Segments {
		isVerified[listed] = true
	}
	if err := s.copySegments(ctx, d); err != nil {
		return summary, err
	}
	if err := s.applyErasures(ctx, d, earlierEnd, nil); err != nil {
		return summary, err
	}
	if err := d.verifySegments(ctx, slices.DeleteFunc(slices.Clone(d.Segments), func(listed segment) bool { return isVerified[listed] })); err != nil {
		return summary, fmt.Errorf("%w; back up into an empty directory on another device", err)
	}
	return summary, nil
}

// beginBackup records the current head as the position of the backup in path.
func (s *Store) beginBackup(ctx context.Context, path string) (*directory, error) {
	d, exists, err := loadDirectory(path)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	if !exists && slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasSuffix(entry.Name(), segmentSuffix) }) {
		return nil, fmt.Errorf("%s has segments but no %s; use an empty directory", path, manifestName)
	}
	if err := d.verifyEarlierSegments(ctx, s.MaxReadAge, cmp.Or(s.minRereadBytes, defaultMinRereadBytes)); err != nil {
		return nil, fmt.Errorf("%w; replace that file with an intact copy, or back up into an empty directory", err)
	}
	source, err := s.getSourceState(ctx)
	if err != nil {
		return nil, err
	}
	if source.Head < d.getEnd() {
		return nil, fmt.Errorf("the store ends at position %d, before the backup's %d; use an empty directory", source.Head, d.getEnd())
	}
	isSource := d.ClusterID == source.ClusterId
	erased, err := s.compareHistory(ctx, d, d.getEnd(), isSource, "use an empty directory")
	if err != nil {
		return nil, err
	}
	// A restored store may lack the tombstones of its erased events. This precedes the change of origin, after which no run compares them.
	if d.ClusterVersion = max(d.ClusterVersion, source.ClusterVersion); !isSource && len(erased.onlyInStore) > 0 {
		if err := s.applyErasures(ctx, d, d.getEnd(), erased.onlyInStore); err != nil {
			return nil, err
		}
		if err := d.verifyChecksums(ctx, 0, d.getEnd()); err != nil {
			return nil, fmt.Errorf("%w; back up into an empty directory on another device", err)
		}
	}
	d.Position, d.origin = source.Head, newOrigin(source)
	d.HasCompleteHistories = source.Standby != nil && source.Histories.ToDCB().AcceptsBarePositions()
	return d, d.writeManifest()
}

func (s *Store) copySegments(ctx context.Context, d *directory) error {
	var open *segmentWriter
	err := s.readAppends(ctx, d.getEnd(), d.Position, func(page []*storedAppend) (err error) {
		if open == nil {
			if open, err = d.createSegment(segment{After: d.getEnd()}); err != nil {
				return err
			}
		}
		if err := open.writeAppends(page); err != nil || open.byteCount < s.getCheckpointBytes() && open.Through < d.Position {
			return err
		}
		full := open
		open = nil
		if err := full.finishFile(); err != nil {
			return err
		}
		d.Segments = append(d.Segments, full.segment)
		return d.writeManifest()
	})
	if open != nil {
		return errors.Join(err, open.finishFile(), os.Remove(open.file.Name()))
	}
	return err
}

// compareHistory fails with advice unless the store and the backup hold the same appends through position.
// It compares only the last if hasSameSource states that both come from one cluster. Otherwise one may be an edited copy of the other.
func (s *Store) compareHistory(ctx context.Context, d *directory, position uint64, hasSameSource bool, advice string) (erased erasureDifference, err error) {
	if position == 0 {
		return erased, nil
	}
	var after uint64
	if hasSameSource {
		after = position - 1
	}
	var stored []*storedAppend
	err = d.readAppends(after, position, func(expected *storedAppend) error {
		if len(stored) == 0 {
			page, err := s.readPage(ctx, expected.Position-1, min(position, expected.Position+transfer.MaxRangePositions))
			if err != nil {
				return err
			}
			stored = page.Appends
		}
		if len(stored) == 0 || !proto.Equal(alignErasures(stored[0], expected)) {
			return fmt.Errorf("the store and the backup in %s differ at position %d; %s", d.path, min(position, expected.GetLastPosition()), advice)
		}
		erased.addAppend(stored[0], expected)
		stored = stored[1:]
		return nil
	})
	return erased, err
}
