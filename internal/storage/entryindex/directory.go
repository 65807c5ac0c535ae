package entryindex

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A shard's directory needs no manifest. A file is named after its positions, and gets that name only once
// it is durable. The inputs of a merge are removed only after that.
const (
	rangeNameFormat = "%016x-%016x"
	temporarySuffix = ".tmp"
	droppedSuffix   = ".dropped"
)

func formatFileName(positions positionRange, typeName fileType) string {
	return fmt.Sprintf(rangeNameFormat+"%s", positions.after, positions.through, typeName[:])
}

// listRanges returns the positions of the files of one type among names, by ascending through and then after.
func listRanges(names []string, typeName fileType) (ranges []positionRange) {
	for _, name := range names {
		var positions positionRange
		_, err := fmt.Sscanf(name, rangeNameFormat, &positions.after, &positions.through)
		if err == nil && name == formatFileName(positions, typeName) && positions.after < positions.through {
			ranges = append(ranges, positions)
		}
	}
	slices.SortFunc(ranges, func(left, right positionRange) int {
		return cmp.Or(cmp.Compare(left.through, right.through), cmp.Compare(left.after, right.after))
	})
	return ranges
}

// findCover returns consecutive ranges that cover (0, through], and prefers the outputs of merges to their inputs.
// Ranges may overlap in part, because a merge that reported a failure can have left its output.
func findCover(ranges []positionRange, through uint64) (cover []positionRange, isFound bool) {
	starts := map[uint64]uint64{0: 0}
	for _, positions := range ranges {
		_, isReachable := starts[positions.after]
		if _, isKnown := starts[positions.through]; isReachable && !isKnown {
			starts[positions.through] = positions.after
		}
	}
	if _, isFound = starts[through]; !isFound {
		return nil, false
	}
	for ; through > 0; through = starts[through] {
		cover = append(cover, positionRange{starts[through], through})
	}
	slices.Reverse(cover)
	return cover, true
}

// recoverFiles opens the live files of s, and durably removes what interrupted jobs have left.
func (s *shard) recoverFiles() error {
	d := s.directory
	// A process that crashed may have renamed a file without syncing the directory.
	if err := durablefs.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	runRanges, tableRanges := listRanges(names, runFileType), listRanges(names, routingFileType)
	var flushed uint64
	if len(runRanges) > 0 && len(tableRanges) > 0 {
		// An interrupted flush can leave either of its two files.
		flushed = min(runRanges[len(runRanges)-1].through, tableRanges[len(tableRanges)-1].through)
	}
	runCover, hasRuns := findCover(runRanges, flushed)
	tableCover, hasTables := findCover(tableRanges, flushed)
	if !hasRuns || !hasTables {
		return newDamageError(d.partition, "a file is missing in %s: its runs or its routing tables do not cover the positions through %d", d.path, flushed)
	}
	for _, positions := range runCover {
		r, err := d.openRun(positions)
		if err != nil {
			return err
		}
		s.runs = append(s.runs, r)
	}
	for _, positions := range tableCover {
		t, err := d.openRoutingTable(positions)
		if err != nil {
			return err
		}
		s.tables = append(s.tables, t)
	}
	s.setMemtables(nil, newMemtable(flushed, 0))
	obsolete := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, temporarySuffix) })
	obsolete = appendObsoleteNames(obsolete, runRanges, runCover, runFileType)
	return d.removeFiles(appendObsoleteNames(obsolete, tableRanges, tableCover, routingFileType))
}

func appendObsoleteNames(names []string, ranges, live []positionRange, typeName fileType) []string {
	for _, positions := range ranges {
		if len(live) > 0 && positions == live[0] {
			live = live[1:]
		} else {
			names = append(names, formatFileName(positions, typeName))
		}
	}
	return names
}

// syncName makes the names of file and of all earlier ones durable. If that fails, it closes file.
func (d *shardDirectory) syncName(file *sealedFile) error {
	err := durablefs.SyncDirectory(d.fs, d.path)
	if err != nil {
		file.closeFile()
	}
	return err
}

func (d *shardDirectory) removeFiles(names []string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if err := d.fs.Remove(d.fs.PathJoin(d.path, name)); err != nil {
			return err
		}
	}
	return durablefs.SyncDirectory(d.fs, d.path)
}

// removeDirectory durably removes all files of the shard. After a crash, Open finds all of them or none.
func (d *shardDirectory) removeDirectory() error {
	if err := d.fs.RemoveAll(d.path + droppedSuffix); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	// An earlier call may have renamed the directory, and then failed before the sync.
	if err := d.fs.Rename(d.path, d.path+droppedSuffix); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := durablefs.SyncParentDirectory(d.fs, d.path); err != nil {
		if errors.Is(err, os.ErrNotExist) {
			return nil
		}
		return err
	}
	return d.fs.RemoveAll(d.path + droppedSuffix)
}
