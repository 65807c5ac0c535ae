package recordlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/durablefs"
)

// leadingEntryKind is the kind of the entry that starts a checkpoint or a
// compacted segment. It doubles as the format version of those files.
const leadingEntryKind Kind = 1

// WriteCheckpoint atomically and durably replaces the file at path with a
// checksummed payload. The error wraps ErrDiskFull if space ran out.
func WriteCheckpoint(fs vfs.FS, path string, payload []byte) error {
	return replaceFile(fs, path, payload, nil)
}

// ReadCheckpoint returns the payload at path. The error wraps ErrDamaged if
// the file is malformed.
func ReadCheckpoint(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	payload, err := readLeadingEntry(file)
	return payload, errors.Join(err, file.Close())
}

// replaceFile writes an entry with payload, followed by trailer, to path.
func replaceFile(fs vfs.FS, path string, payload, trailer []byte) error {
	temporaryPath := path + "." + temporarySuffix
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return classifyWriteError(err)
	}
	_, err = file.Write(append(entryCodec{}.appendEntry(nil, 0, leadingEntryKind, payload, nil), trailer...))
	if err = classifyWriteError(err); err == nil {
		err = durablefs.SyncFile(file)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = classifyWriteError(fs.Rename(temporaryPath, path))
	}
	if err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	return durablefs.SyncParentDirectory(fs, path)
}

func readLeadingEntry(file vfs.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, HeaderBytes)
	if err = readFull(file, data, 0); err == nil {
		data = make([]byte, min(info.Size(), HeaderBytes+int64(binary.LittleEndian.Uint32(data[checksumBytes:]))))
		err = readFull(file, data, 0)
	}
	entry, valid := entryCodec{}.decodeEntry(0, data)
	if err != nil || !valid || entry.Kind != leadingEntryKind {
		return nil, errors.Join(fmt.Errorf("%w: %s fails its checksum", ErrDamaged, info.Name()), err)
	}
	return entry.Payload, nil
}
