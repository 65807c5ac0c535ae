package index

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// The directory needs no manifest. A run is named after its position range,
// and gets that name only once its content is durable. The live runs are those
// that no other run contains.
const (
	runNameFormat   = "%016x-%016x.run"
	temporarySuffix = ".tmp"
)

func formatRunName(positions positionRange) string {
	return fmt.Sprintf(runNameFormat, positions.after, positions.through)
}

func parseRunName(name string) (positions positionRange, ok bool) {
	_, err := fmt.Sscanf(name, runNameFormat, &positions.after, &positions.through)
	return positions, err == nil && name == formatRunName(positions)
}

func getRunPath(config *Config, positions positionRange) string {
	return config.FS.PathJoin(config.Directory, formatRunName(positions))
}

// recoverRuns opens the live runs, oldest first, and removes obsolete files.
func recoverRuns(config *Config) (runs []*run, err error) {
	// A process that crashed may have renamed a run without syncing the directory.
	if err := durablefs.SyncDirectory(config.FS, config.Directory); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return nil, err
	}
	live, obsolete, err := classifyFiles(names)
	if err != nil {
		return nil, err
	}
	for _, positions := range live {
		opened, err := openRun(config, positions)
		if err != nil {
			releaseRuns(runs)
			return nil, err
		}
		runs = append(runs, opened)
	}
	for _, name := range obsolete {
		removeObsoleteFile(config.FS, config.FS.PathJoin(config.Directory, name))
	}
	return runs, nil
}

// classifyFiles returns the ranges of the live runs, oldest first, and the
// names of temporary files and of runs that a live run contains.
func classifyFiles(names []string) (live []positionRange, obsolete []string, err error) {
	var candidates []positionRange
	for _, name := range slices.Sorted(slices.Values(names)) {
		if positions, ok := parseRunName(name); ok {
			candidates = append(candidates, positions)
		} else if strings.HasSuffix(name, temporarySuffix) {
			obsolete = append(obsolete, name)
		}
	}
	slices.SortFunc(candidates, func(left, right positionRange) int {
		return cmp.Or(cmp.Compare(left.after, right.after), cmp.Compare(right.through, left.through))
	})
	var covered uint64
	for _, positions := range candidates {
		switch {
		case positions.through <= covered:
			obsolete = append(obsolete, formatRunName(positions))
		case positions.after == covered:
			live, covered = append(live, positions), positions.through
		default:
			return nil, nil, newIndexDamage("run %s does not continue from position %d", formatRunName(positions), covered)
		}
	}
	return live, obsolete, nil
}

// removeObsoleteFile ignores failure: the file is never read, and the next
// Open removes it.
func removeObsoleteFile(fs vfs.FS, path string) { _ = fs.Remove(path) }

// Destroy durably removes the index in directory, if there is one. The index
// must be closed and have no jobs. After a crash during Destroy, Open finds a
// valid prefix of the index or reports damage.
func Destroy(fs vfs.FS, directory string) error {
	// An earlier call may have removed the directory, and then failed before the sync.
	if _, err := fs.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		if err := fs.RemoveAll(directory); err != nil {
			return err
		}
	}
	return durablefs.SyncParentDirectory(fs, directory)
}
