package entryindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A sealed file is immutable. It is a sequence of units, which each end with a CRC-32C of their other bytes:
//
//	file = content unit... metadata footer
//
// The metadata is a list of 64-bit words. Each checksum but the footer's is seeded with the file's identity
// and the unit's offset, so intact bytes from another offset or file are rejected. Integers are little endian.
const (
	formatVersion = 1
	checksumBytes = 4
	// writeBufferBytes stay in the processor's cache until they are written.
	writeBufferBytes = 256 << 10
	writebackBytes   = 1 << 20
)

// fileType is the magic number and the extension of a file.
type fileType [4]byte

var (
	runFileType     = fileType{'.', 'r', 'u', 'n'}
	routingFileType = fileType{'.', 'm', 'a', 'p'}
)

// fileIdentity is what a file must say about itself.
type fileIdentity struct {
	Owner, After, Through uint64
	Partition             int32
	Type                  fileType
}

// fileFooter keeps its size and its last two fields in all versions.
type fileFooter struct {
	fileIdentity
	Stamp             Stamp
	MetadataOffset    uint64
	Version, Checksum uint32
}

var (
	footerBytes     = binary.Size(fileFooter{})
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// shardDirectory locates the files of one shard. It is immutable.
type shardDirectory struct {
	fs          vfs.FS
	path        string
	owner       uint64
	partition   int
	getStamp    func() Stamp
	descriptors *descriptorCache
}

// sealedFile may be read concurrently.
type sealedFile struct {
	positionRange
	pageWords
	path     string
	identity fileIdentity
	stamp    Stamp
	seed     uint32
	size     int
	// footerChecksum tells this file from another one with the same name.
	footerChecksum uint32
	fs             vfs.FS
	descriptors    *descriptorCache
	descriptor     *descriptor
	// isOversized marks a file that the page cache has no capacity for. The mutex of that cache guards it.
	isOversized bool
}

func (d *shardDirectory) describeFile(positions positionRange, typeName fileType) sealedFile {
	identity := fileIdentity{d.owner, positions.after, positions.through, int32(d.partition), typeName}
	return sealedFile{
		positionRange: positions, path: d.fs.PathJoin(d.path, formatFileName(positions, typeName)),
		identity: identity, seed: crc32.Checksum(encodeFixed(nil, identity), castagnoliTable), descriptors: d.descriptors,
	}
}

func encodeFixed(buffer []byte, value any) []byte {
	buffer, err := binary.Append(buffer, binary.LittleEndian, value)
	if err != nil {
		panic(err) // The type of value has no fixed size.
	}
	return buffer
}

func (f *sealedFile) computeChecksum(content []byte, offset int) uint32 {
	return crc32.Update(f.seed^uint32(offset)^uint32(offset>>32), castagnoliTable, content)
}

func (f *sealedFile) newDamage(format string, arguments ...any) error {
	return newDamageError(int(f.identity.Partition), "%s: %s", f.path, fmt.Sprintf(format, arguments...))
}

// readBytes returns length bytes with loadSlackBytes of spare capacity, reusing buffer.
func (f *sealedFile) readBytes(buffer []byte, offset, length int) ([]byte, error) {
	if offset < 0 || length < checksumBytes || offset > f.size-length {
		return buffer, f.newDamage("%d bytes at offset %d are no unit of a file of %d bytes", length, offset, f.size)
	}
	buffer = slices.Grow(buffer[:0], length+loadSlackBytes)[:length]
	return buffer, f.fillBuffer(buffer, offset)
}

func (f *sealedFile) fillBuffer(buffer []byte, offset int) error {
	file, err := f.descriptors.acquireFile(f.descriptor, f.reopenFile)
	if err != nil {
		return err
	}
	defer f.descriptors.releaseFile(f.descriptor)
	return f.readFileAt(file, buffer, offset)
}

func (f *sealedFile) readFileAt(file vfs.File, buffer []byte, offset int) error {
	if count, err := file.ReadAt(buffer, int64(offset)); count < len(buffer) {
		return classifyReadError(ReadError{int(f.identity.Partition), f.path, offset, len(buffer), err})
	}
	return nil
}

func (f *sealedFile) openPath() (vfs.File, error) {
	file, err := f.fs.Open(f.path)
	if err != nil {
		return nil, classifyReadError(ReadError{Partition: int(f.identity.Partition), path: f.path, cause: err})
	}
	return file, nil
}

// reopenFile rejects a replaced file, whose units can have valid checksums although the metadata in memory does not describe them.
func (f *sealedFile) reopenFile() (vfs.File, error) {
	file, err := f.openPath()
	if err != nil {
		return nil, err
	}
	var checksum [checksumBytes]byte
	if err = f.readFileAt(file, checksum[:], f.size-checksumBytes); err == nil && binary.LittleEndian.Uint32(checksum[:]) != f.footerChecksum {
		err = f.newDamage("the footer has changed since the file was first opened")
	}
	if err != nil {
		closeReadOnlyFile(file)
		return nil, err
	}
	return file, nil
}

// verifyUnit returns unit without its checksum.
func (f *sealedFile) verifyUnit(unit []byte, offset int) ([]byte, error) {
	content := unit[:len(unit)-checksumBytes]
	if binary.LittleEndian.Uint32(unit[len(content):]) != f.computeChecksum(content, offset) {
		return nil, f.newDamage("checksum mismatch in %d bytes at offset %d", len(unit), offset)
	}
	return content, nil
}

// openFile opens f.path, and returns its verified metadata.
func (f *sealedFile) openFile(fs vfs.FS) (metadata []uint64, err error) {
	f.fs, f.descriptor = fs, new(descriptor)
	file, err := f.descriptors.acquireFile(f.descriptor, f.openPath)
	if err != nil {
		return nil, err
	}
	metadata, err = f.readMetadata(file)
	if f.descriptors.releaseFile(f.descriptor); err != nil {
		f.closeFile()
	}
	return metadata, err
}

func (f *sealedFile) readMetadata(file vfs.File) ([]uint64, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, classifyReadError(ReadError{Partition: int(f.identity.Partition), path: f.path, cause: err})
	}
	f.size = int(info.Size())
	data, err := f.readBytes(nil, f.size-footerBytes, footerBytes)
	if err != nil {
		return nil, err
	}
	var footer fileFooter
	switch err := binary.Read(bytes.NewReader(data), binary.LittleEndian, &footer); {
	case err != nil || footer.Checksum != crc32.Checksum(data[:footerBytes-checksumBytes], castagnoliTable):
		return nil, f.newDamage("checksum mismatch in the footer")
	case footer.Version != formatVersion:
		return nil, fmt.Errorf("%s has version %d, but this binary reads version %d", f.path, footer.Version, formatVersion)
	case footer.fileIdentity != f.identity:
		return nil, f.newDamage("the footer has the identity %+v, expected %+v", footer.fileIdentity, f.identity)
	}
	f.stamp, f.footerChecksum = footer.Stamp, footer.Checksum
	offset := int(footer.MetadataOffset)
	if data, err = f.readBytes(data, offset, f.size-footerBytes-offset); err != nil {
		return nil, err
	}
	if data, err = f.verifyUnit(data, offset); err != nil {
		return nil, err
	}
	metadata := make([]uint64, len(data)/8)
	_, err = binary.Decode(data, binary.LittleEndian, metadata)
	return metadata, err
}

func (f *sealedFile) closeFile() { f.descriptors.closeFile(f.descriptor) }

// fileWriter buffers the units of a new file. After a failed write it discards its input, and err stays set.
type fileWriter struct {
	sealedFile
	output io.Writer
	// pause, if set, follows each full buffer.
	pause func()
	// buffer starts at the file offset written. The current unit starts at buffer[unitStart].
	buffer             []byte
	written, unitStart int
	err                error
}

// finishUnit appends the checksum of the current unit, and returns the unit's offset and length.
func (w *fileWriter) finishUnit() (offset, length int) {
	offset = w.written + w.unitStart
	w.buffer = binary.LittleEndian.AppendUint32(w.buffer, w.computeChecksum(w.buffer[w.unitStart:], offset))
	length, w.unitStart = len(w.buffer)-w.unitStart, len(w.buffer)
	if len(w.buffer) >= writeBufferBytes {
		if w.writeBuffer(); w.pause != nil {
			w.pause()
		}
	}
	return offset, length
}

func (w *fileWriter) writeBuffer() {
	if w.err == nil {
		_, w.err = w.output.Write(w.buffer)
	}
	w.written += len(w.buffer)
	w.buffer, w.unitStart = w.buffer[:0], 0
}

func (w *fileWriter) finishFile(metadata []uint64) {
	w.buffer = encodeFixed(w.buffer, metadata)
	offset, _ := w.finishUnit()
	start := len(w.buffer)
	w.buffer = encodeFixed(w.buffer, fileFooter{fileIdentity: w.identity, Stamp: w.stamp, MetadataOffset: uint64(offset), Version: formatVersion})
	end := len(w.buffer) - checksumBytes
	binary.LittleEndian.PutUint32(w.buffer[end:], crc32.Checksum(w.buffer[start:end], castagnoliTable))
	w.writeBuffer()
}

// writeFile creates the file of positions. writeContent writes the content units and returns the metadata.
// The file gets its name only once its content is durable. The caller then syncs the directory.
func (d *shardDirectory) writeFile(positions positionRange, typeName fileType, buffer *[]byte, writeContent func(*fileWriter) ([]uint64, error)) error {
	w := &fileWriter{sealedFile: d.describeFile(positions, typeName), buffer: (*buffer)[:0]}
	if d.getStamp != nil {
		w.stamp = d.getStamp()
	}
	temporaryPath := w.path + temporarySuffix
	err := d.writeTemporaryFile(temporaryPath, w, writeContent)
	*buffer = w.buffer
	if err == nil {
		err = d.fs.Rename(temporaryPath, w.path)
	}
	if err == nil {
		return nil
	}
	_ = d.fs.Remove(temporaryPath) // It is never read, and the next Open removes it.
	if errors.Is(err, os.ErrNotExist) && !isDamage(err) {
		return w.newDamage("its directory or its temporary file was deleted: %v", err)
	}
	return fmt.Errorf("write %s: %w", w.path, err)
}

func (d *shardDirectory) writeTemporaryFile(path string, w *fileWriter, writeContent func(*fileWriter) ([]uint64, error)) (err error) {
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes, NoSyncOnClose: true})
	defer func() { err = errors.Join(err, file.Close()) }()
	w.output = file
	metadata, err := writeContent(w)
	if err != nil {
		return err
	}
	if w.finishFile(metadata); w.err != nil {
		return w.err
	}
	return durablefs.SyncFile(file)
}
