// Package durablefs holds what the storage code assumes of the operating system:
// when names are durable, how to read past the page cache, and what errors mean.
//
// A file's pages are lost to a failed writeback, but a directory's entries are not. The
// journaling file systems refuse all further changes after a failed journal write.
// A successful fsync of a directory therefore covers all of its visible entries.
package durablefs

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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

// CreateRootDirectory is CreateDirectory for a path whose ancestors a killed process
// may have created without syncing them. It also syncs the entries of path.
func CreateRootDirectory(fs vfs.FS, path string) error {
	if err := fs.MkdirAll(path, 0o750); err != nil {
		return err
	}
	if err := SyncDirectory(fs, path); err != nil {
		return err
	}
	for ; fs.PathDir(path) != path; path = fs.PathDir(path) {
		// This process has created nothing in a directory that it cannot read, or on a
		// read-only file system such as squashfs, for which fsync(2) returns EINVAL or EROFS.
		err := SyncParentDirectory(fs, path)
		if err != nil && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}
