package durablefs

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
)

// ReplaceFile durably writes the file at path. After a crash it has the old or the new content.
// An existing file keeps its mode.
func ReplaceFile(path string, content []byte, mode os.FileMode) error {
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncParentDirectory(vfs.Default, path)
}

// CreateFile durably writes a new file, and removes it if that fails. If path exists, the error wraps os.ErrExist.
func CreateFile(path string, content []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, FinishFile(file)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// FinishFile makes the content and the name of a new file durable, and closes it.
func FinishFile(file *os.File) error {
	return errors.Join(file.Sync(), file.Close(), SyncParentDirectory(vfs.Default, file.Name()))
}
