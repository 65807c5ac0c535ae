package recordlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const (
	// checkpointVersion is the kind of a checkpoint's only entry.
	checkpointVersion Kind = 1
	// maxUnsyncedFileBytes bounds what a sync of the log can find queued for another file.
	maxUnsyncedFileBytes = 1 << 20
)

// WriteCheckpoint atomically and durably replaces the file at path with a
// checksummed payload. The error wraps ErrDiskFull if space ran out.
func WriteCheckpoint(fs vfs.FS, path string, payload []byte) error {
	return replaceFile(fs, path, nil, encodeLeadingEntry(checkpointVersion, payload))
}

// ReadCheckpoint returns the payload at path. The error wraps ErrDamaged if
// the file is malformed.
func ReadCheckpoint(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	entry, err := readLeadingEntry(file, checkpointVersion)
	return entry.Payload, errors.Join(err, file.Close())
}

func encodeLeadingEntry(version Kind, payload []byte) []byte {
	return entryCodec{}.appendEntry(nil, 0, version, payload, nil)
}

// replaceFile atomically and durably writes header and body to path.
func replaceFile(fs vfs.FS, path string, header, body []byte) error {
	return replaceFileWith(fs, path, func(file vfs.File) error { return writeAndSync(file, header, body) })
}

// replaceFileWith atomically and durably replaces path with a file that write fills and syncs.
func replaceFileWith(fs vfs.FS, path string, write func(vfs.File) error) error {
	temporaryPath := path + "." + temporarySuffix
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return classifyWriteError(err)
	}
	if err = errors.Join(write(file), file.Close()); err == nil {
		err = classifyWriteError(fs.Rename(temporaryPath, path))
	}
	if err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	return durablefs.SyncParentDirectory(fs, path)
}

func writeAndSync(file vfs.File, header, body []byte) error {
	parts := slices.AppendSeq([][]byte{header}, slices.Chunk(body, maxUnsyncedFileBytes))
	for index, part := range parts {
		if _, err := file.Write(part); err != nil {
			return classifyWriteError(err)
		}
		if index > 0 || len(parts) == 1 {
			if err := durablefs.SyncFile(file); err != nil {
				return err
			}
		}
	}
	return nil
}

// visitParts passes the content of file to visit, in parts of maxUnsyncedFileBytes that share a buffer.
func visitParts(file vfs.File, visit func(part []byte, offset int64) error) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	buffer := make([]byte, min(info.Size(), maxUnsyncedFileBytes))
	for offset := int64(0); offset < info.Size() && err == nil; offset += maxUnsyncedFileBytes {
		part := buffer[:min(maxUnsyncedFileBytes, info.Size()-offset)]
		if err = readFull(file, part, offset); err == nil {
			err = visit(part, offset)
		}
	}
	return err
}

// copyAndSync durably writes the content of source to target, which may be the same file.
func copyAndSync(target, source vfs.File) error {
	return visitParts(source, func(part []byte, offset int64) error {
		if _, err := target.WriteAt(part, offset); err != nil {
			return classifyWriteError(err)
		}
		return durablefs.SyncFile(target)
	})
}

// replaceWithCopy atomically and durably gives path the content of source.
func replaceWithCopy(fs vfs.FS, path string, source vfs.File) error {
	return replaceFileWith(fs, path, func(file vfs.File) error { return copyAndSync(file, source) })
}

func readLeadingEntry(file vfs.File, maxVersion Kind) (Entry, error) {
	info, err := file.Stat()
	if err != nil {
		return Entry{}, err
	}
	data := make([]byte, HeaderBytes)
	if err = readFull(file, data, 0); err == nil {
		data = make([]byte, min(info.Size(), HeaderBytes+int64(binary.LittleEndian.Uint32(data[checksumBytes:]))))
		err = readFull(file, data, 0)
	}
	entry, valid := entryCodec{}.decodeEntry(0, data)
	switch {
	case err != nil && !durablefs.IsMissingData(err):
		return Entry{}, err
	case err != nil || !valid:
		return Entry{}, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, info.Name())
	case entry.Kind > maxVersion:
		return Entry{}, fmt.Errorf("%s has format version %d, but this binary reads versions up to %d", info.Name(), entry.Kind, maxVersion)
	}
	return entry, nil
}
