package backup

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/transfer"
	"github.com/wildgate/tagstore/internal/storage/jsonfile"
)

const (
	// formatVersion identifies the layout of the manifest and the segments.
	formatVersion = 1
	// The later versions have the same layout. They keep a release that would drop one of their fields from reading the manifest.
	sharedPositionFormatVersion = 2
	historiesFormatVersion      = 3
	erasuresFormatVersion       = 4
	manifestName                = "manifest.json"
	segmentSuffix               = ".appends.zst"
	// checksumWorkerCount is the number of segments that are read concurrently.
	checksumWorkerCount = 4
)

// directory is a backup directory with its manifest. A segment file belongs to
// the backup only once the manifest lists it, and is durable before that.
type directory struct {
	path string

	FormatVersion int `json:"formatVersion"`
	// ClusterVersion is the highest of any source. It selects the encoding of new segments, so each release that may run in the source reads them.
	ClusterVersion uint32 `json:"clusterVersion,omitempty"`
	// Position is the head that the latest backup set out to reach. The backup
	// is complete when Segments reach it.
	Position uint64 `json:"position"`
	// origin is that of the latest source, which has all events of the backup.
	origin
	// HasCompleteHistories is set if that source is a standby which accepts bare positions. Histories cannot state that,
	// since a standby's forks exceed its head. Earlier releases ignore it, and then refuse those positions.
	HasCompleteHistories bool `json:"hasCompleteHistories,omitzero"`
	// ErasedThrough is the position through which the segments lack what their tombstones have erased.
	ErasedThrough uint64 `json:"erasedThrough,omitzero"`
	// ConfirmedThrough is the position through which the source has confirmed those erasures. The sixth release drops it, and took ordinary events for tombstones.
	ConfirmedThrough uint64 `json:"confirmedThrough,omitzero"`
	// Segments cover the positions from 1 without a gap.
	Segments []segment `json:"segments"`
}

// loadDirectory returns an empty backup if path has no manifest.
func loadDirectory(path string) (d *directory, exists bool, err error) {
	d = &directory{path: path}
	if exists, err = jsonfile.Read(d.getManifestPath(), d); err != nil || !exists {
		return &directory{path: path, FormatVersion: formatVersion}, false, err
	}
	if err := checkClusterVersion(path, d.ClusterVersion); err != nil {
		return nil, true, err
	}
	if d.FormatVersion != d.selectFormatVersion() {
		return nil, true, fmt.Errorf("%s has format version %d, but this binary reads version 1, version 2 with a sharedPosition, and version 3 with histories or 4 with tombstones", path, d.FormatVersion)
	}
	var position uint64
	for index, listed := range d.Segments {
		if listed.After != position || listed.Through <= position {
			return nil, true, fmt.Errorf("%s: segments[%d] does not continue from position %d", d.getManifestPath(), index, position)
		}
		position = listed.Through
	}
	if d.Position < position {
		return nil, true, fmt.Errorf("%s: position is %d, but the segments reach position %d", d.getManifestPath(), d.Position, position)
	}
	return d, true, nil
}

// checkClusterVersion refuses a source whose appends may have fields that this binary would drop.
func checkClusterVersion(source string, version uint32) error {
	if version > uint32(protocol.SupportedVersions.Max) {
		return fmt.Errorf("%s has cluster version %d, but this binary supports %s: use a release that supports version %[2]d", source, version, protocol.SupportedVersions)
	}
	return nil
}

// openBackup loads a backup that reaches through, or a complete one if through is 0.
func openBackup(path string, through uint64) (*directory, error) {
	switch d, exists, err := loadDirectory(path); {
	case err != nil:
		return nil, err
	case !exists:
		return nil, fmt.Errorf("%s is not a backup directory: it has no %s", path, manifestName)
	case through > d.getEnd():
		return nil, fmt.Errorf("--through is %d, but the backup ends at position %d", through, d.getEnd())
	case d.getEnd() == 0 && d.Position > 0:
		return nil, fmt.Errorf("the backup was interrupted at position 0 of %d; repeat it", d.Position)
	case through == 0 && d.getEnd() != d.Position:
		return nil, fmt.Errorf("the backup was interrupted at position %d of %d; repeat it, or restore that part with --through %[1]d", d.getEnd(), d.Position)
	default:
		return d, nil
	}
}

func (d *directory) getManifestPath() string { return filepath.Join(d.path, manifestName) }

// getSegmentPath names a segment by its first position, so a resumed backup
// overwrites the unlisted file that an interruption left.
func (d *directory) getSegmentPath(listed segment) string {
	if listed.Revision > 0 {
		return filepath.Join(d.path, fmt.Sprintf("%020d.%d%s", listed.After+1, listed.Revision, segmentSuffix))
	}
	return filepath.Join(d.path, fmt.Sprintf("%020d%s", listed.After+1, segmentSuffix))
}

// getEnd returns the last position that the segments hold.
func (d *directory) getEnd() uint64 {
	if len(d.Segments) == 0 {
		return 0
	}
	return d.Segments[len(d.Segments)-1].Through
}

func (d *directory) selectFormatVersion() int {
	switch {
	case slices.ContainsFunc(d.Segments, func(listed segment) bool { return listed.LastTombstone != 0 }):
		return erasuresFormatVersion
	case len(d.Histories) > 0:
		return historiesFormatVersion
	case d.SharedPosition != nil:
		return sharedPositionFormatVersion
	}
	return formatVersion
}

func (d *directory) writeManifest() error {
	d.FormatVersion = d.selectFormatVersion()
	return jsonfile.Write(d.getManifestPath(), d)
}

// selectSegments returns the segments that have an event in (after, through].
func (d *directory) selectSegments(after, through uint64) []segment {
	return slices.DeleteFunc(slices.Clone(d.Segments), func(listed segment) bool { return listed.Through <= after || listed.After >= through })
}

// verifyChecksums checks each segment that has an event in (after, through], without decoding it.
func (d *directory) verifyChecksums(ctx context.Context, after, through uint64) error {
	return d.verifySegments(ctx, d.selectSegments(after, through))
}

func (d *directory) verifySegments(ctx context.Context, segments []segment) error {
	var group errgroup.Group
	group.SetLimit(checksumWorkerCount)
	for _, listed := range segments {
		group.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			file, err := openSegment(d.getSegmentPath(listed), listed)
			if err != nil {
				return err
			}
			return file.Close()
		})
	}
	return group.Wait()
}

// readAppends passes to visit each append that has an event in (after, through].
func (d *directory) readAppends(after, through uint64, visit func(*storedAppend) error) error {
	for _, listed := range d.selectSegments(after, through) {
		err := readSegment(d.getSegmentPath(listed), listed, func(stored *storedAppend) error {
			if stored.GetLastPosition() <= after || stored.Position > through {
				return nil
			}
			return visit(stored)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// VerifyDirectory checks that the backup in path is complete and intact, and that a restore accepts each of its appends.
func VerifyDirectory(ctx context.Context, path string, onProgress func(doneCount, totalCount uint64)) (Summary, error) {
	d, err := openBackup(path, 0)
	if err != nil {
		return Summary{}, err
	}
	for _, listed := range d.Segments {
		err := readSegment(d.getSegmentPath(listed), listed, func(stored *storedAppend) error {
			if _, err := transfer.ConvertAppends([]*storedAppend{stored}, 0); err != nil {
				return fmt.Errorf("a restore would refuse the append at position %d: %w", stored.Position, err)
			}
			return ctx.Err()
		})
		if err != nil {
			return Summary{}, err
		}
		onProgress(listed.Through, d.Position)
	}
	return Summary{EventCount: d.Position, Position: d.Position}, nil
}
