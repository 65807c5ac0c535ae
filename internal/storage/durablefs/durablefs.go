// Package durablefs makes changes to directories survive a power loss.
package durablefs

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrSyncFailed reports a failed fsync, which may also have discarded other
// unsynced changes. Unlike a failed write, it must not be retried.
var ErrSyncFailed = errors.New("fsync failed")

// SyncFile syncs an open file or directory. Its error wraps ErrSyncFailed.
func SyncFile(file vfs.File) error {
	if err := file.Sync(); err != nil {
		return fmt.Errorf("%w: %w", ErrSyncFailed, err)
	}
	return nil
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(SyncFile(directory), directory.Close())
}

// SyncParentDirectory makes the creation, renaming or removal of path durable.
func SyncParentDirectory(fs vfs.FS, path string) error { return SyncDirectory(fs, fs.PathDir(path)) }

// CreateDirectory durably creates path and its missing ancestors.
func CreateDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != path {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o750); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}
