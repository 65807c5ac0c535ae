package raftlog

import (
	"errors"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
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

func (d directory) createDirectory() error { return durablefs.CreateRootDirectory(d.fs, d.path) }

// readFile returns the content of the file called name, or nil if it does not exist.
func (d directory) readFile(name string) ([]byte, error) {
	content, err := durablefs.ReadFile(d.fs, d.fs.PathJoin(d.path, name), math.MaxInt)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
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
	r := newReplacement(d, parent, name)
	file, staleBytes, err := r.openTemporaryFile()
	if err != nil {
		return nil, err
	}
	// Zeros may follow the frames of the log and of the snapshot. The end file has a fixed size.
	content = append(content, make([]byte, max(0, staleBytes-len(content)))...)
	if err = writeAndSync(file, content, 0); err == nil {
		err = r.commitTemporaryFile()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d directory) writeSnapshot(snapshot *Snapshot) error {
	return d.writeFrame(snapshotFileName, snapshot)
}

// writeFrame replaces the file called name with the frame of value.
func (d directory) writeFrame(name string, value protocol.Codable) error {
	file, err := d.replaceFile(name, encodeFrame(nil, value))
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
