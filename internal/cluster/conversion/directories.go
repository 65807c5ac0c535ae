package conversion

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// The names in the storage directory are the whole state of a conversion. Each step is durable before the next:
//
//  1. The new files are written to "converting". A start removes that directory while the old one has its name.
//  2. The old directory is renamed to "converted", or to "converted-damaged" if it lacked anything. This decides the conversion.
//  3. "converting" gets the name under which the store opens it.
//  4. "converted" is removed at once, and "converted-damaged" when the store has all that it lacked.
//
// A node without peers never gets that. It marks the damaged segments before step 2, and removes the other old files once its disk is full.
const (
	oldNamePrefix = "cluster-"
	oldNameFormat = oldNamePrefix + "%016x-v1"
	oldLogName    = "log"
	newName       = "converting"
	convertedName = "converted"
	damagedName   = "converted-damaged"
	// The names of a segment's files start with its address in segmentNameFormat. An empty file with damageSuffix marks it.
	segmentNameFormat = "%016x."
	damageSuffix      = "has-damage"
)

// storageDirectory is the directory of the store of one cluster.
type storageDirectory struct {
	blockstore.Config
	clusterID uint64
}

func (d storageDirectory) getPath(name string) string { return d.FS.PathJoin(d.Directory, name) }

func (d storageDirectory) getOldName() string { return fmt.Sprintf(oldNameFormat, d.clusterID) }

// resumeSteps completes a decided conversion, and removes the files of an undecided one.
func (d storageDirectory) resumeSteps() (needsConversion, keepsOldFiles bool, _ error) {
	// A killed process may have left a rename unsynced.
	err := durablefs.SyncDirectory(d.FS, d.Directory)
	names, listError := d.FS.List(d.Directory)
	if err = errors.Join(err, listError); err != nil {
		return false, false, err
	}
	hasName := func(name string) bool { return slices.Contains(names, name) }
	storeName := blockstore.GetDirectoryName(d.clusterID)
	if hasName(d.getOldName()) {
		if index := slices.IndexFunc(names, func(name string) bool { return name == storeName || name == convertedName || name == damagedName }); index >= 0 {
			return false, false, fmt.Errorf("%s has the earlier data format, but %s exists too; move away the one that you do not need", d.getOldName(), names[index])
		}
		return true, false, d.removeDirectory(newName)
	}
	if hasName(newName) && (hasName(convertedName) || hasName(damagedName)) {
		err = d.renameDirectory(newName, storeName)
	} else if hasName(newName) {
		err = d.removeDirectory(newName)
	}
	if err == nil && hasName(convertedName) {
		err = d.removeDirectory(convertedName)
	}
	return false, hasName(damagedName), err
}

// markDamagedSegment takes the address of a segment of the old directory.
func (d storageDirectory) markDamagedSegment(base uint64) error {
	path := d.FS.PathJoin(d.getPath(d.getOldName()), fmt.Sprintf(segmentNameFormat, base)+damageSuffix)
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(durablefs.SyncFile(file), file.Close(), durablefs.SyncParentDirectory(d.FS, path))
}

// removeIntactFiles leaves only the marked segments in damagedName, unless there is no mark.
func (d storageDirectory) removeIntactFiles() error {
	path := d.getPath(damagedName)
	names, err := d.FS.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		// The operator has moved the directory away.
		return nil
	}
	var prefixes []string
	for _, name := range names {
		if prefix, isMark := strings.CutSuffix(name, damageSuffix); isMark {
			prefixes = append(prefixes, prefix)
		}
	}
	if err != nil || len(prefixes) == 0 {
		return err
	}
	for _, directory := range []string{path, d.FS.PathJoin(path, oldLogName)} {
		names, listError := d.FS.List(directory)
		for _, name := range slices.Sorted(slices.Values(names)) {
			if name != oldLogName && !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
				err = errors.Join(err, d.FS.RemoveAll(d.FS.PathJoin(directory, name)))
			}
		}
		err = errors.Join(err, listError, durablefs.SyncDirectory(d.FS, directory))
	}
	return err
}

func (d storageDirectory) renameDirectory(from, to string) error {
	if err := d.FS.Rename(d.getPath(from), d.getPath(to)); err != nil {
		return err
	}
	return durablefs.SyncDirectory(d.FS, d.Directory)
}

func (d storageDirectory) removeDirectory(name string) error {
	if err := d.FS.RemoveAll(d.getPath(name)); err != nil {
		return err
	}
	return durablefs.SyncDirectory(d.FS, d.Directory)
}
