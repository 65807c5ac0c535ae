package raftlog

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const (
	logFileName      = "log"
	snapshotFileName = "snapshot"
	endFileName      = "end"
	temporarySuffix  = ".tmp"
)

// directory performs the blocking file operations of a Log.
type directory struct {
	fs   vfs.FS
	path string
}

// createDirectory makes the directory, its entries and its ancestors durable.
func (d directory) createDirectory() error {
	if err := d.fs.MkdirAll(d.path, 0o750); err != nil {
		return err
	}
	for current := d.path; ; {
		// An ancestor that this process cannot read was not created by it.
		if err := durablefs.SyncDirectory(d.fs, current); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
		parent := d.fs.PathDir(current)
		if parent == current {
			return nil
		}
		current = parent
	}
}

// readFile returns the content of the file called name, or nil if it does not exist.
func (d directory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// replaceFile atomically and durably sets the content of the file called
// name, and returns the file, open for writing. It may modify content.
func (d directory) replaceFile(name string, content []byte) (vfs.File, error) {
	// Linux reports a failed writeback only to descriptors that were open by then,
	// and a write and a compaction may sync the directory concurrently.
	parent, err := d.fs.OpenDir(d.path)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	path := d.fs.PathJoin(d.path, name)
	file, err := d.openTemporaryFile(name)
	if err != nil {
		return nil, err
	}
	if err = writeAndSync(file, content, 0); err == nil {
		if err = d.fs.Rename(path+temporarySuffix, path); err == nil {
			err = parent.Sync()
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	d.renewReserve(name)
	return file, nil
}

func (d directory) writeSnapshot(snapshot *Snapshot) error {
	file, err := d.replaceFile(snapshotFileName, encodeFrame(nil, snapshot))
	if err != nil {
		return err
	}
	return file.Close()
}

func writeAndSync(file vfs.File, content []byte, offset int) error {
	if _, err := file.WriteAt(content, int64(offset)); err != nil {
		return err
	}
	return file.SyncData()
}
