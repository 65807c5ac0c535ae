package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// segment describes one immutable file, which holds the appends in (After, Through]:
//
//	file = zstd((uvarint(length) tagstore.v1.StoredAppend)...)
type segment struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	SHA256  string `json:"sha256"`
	// LastTombstone is the last position of the last append with a tombstone, or 0.
	LastTombstone uint64 `json:"lastTombstone,omitzero"`
	// Revision counts the files that erasures have replaced.
	Revision int `json:"revision,omitzero"`
}

type segmentWriter struct {
	segment
	file       *os.File
	checksum   hash.Hash
	compressor *zstd.Encoder
	buffer     []byte
	// byteCount is the size before compression.
	byteCount int64
}

// createSegment takes the After and the Revision of the new file.
func (d *directory) createSegment(created segment) (*segmentWriter, error) {
	file, err := os.OpenFile(d.getSegmentPath(created), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	w := &segmentWriter{segment: created, file: file, checksum: sha256.New()}
	if w.compressor, err = zstd.NewWriter(io.MultiWriter(file, w.checksum), zstd.WithEncoderLevel(zstd.SpeedFastest)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w, nil
}

func (w *segmentWriter) writeAppends(appends []*storedAppend) error {
	w.buffer = w.buffer[:0]
	for _, stored := range appends {
		size := stored.SizeVT()
		w.buffer = slices.Grow(binary.AppendUvarint(w.buffer, uint64(size)), size)
		w.buffer = w.buffer[:len(w.buffer)+size]
		if _, err := stored.MarshalToSizedBufferVT(w.buffer); err != nil {
			return err
		}
		if w.Through = stored.GetLastPosition(); hasTombstone(stored) {
			w.LastTombstone = w.Through
		}
	}
	w.byteCount += int64(len(w.buffer))
	_, err := w.compressor.Write(w.buffer)
	return err
}

// finishFile makes the file durable and closes it.
func (w *segmentWriter) finishFile() error {
	err := errors.Join(w.compressor.Close(), durablefs.FinishFile(w.file))
	w.SHA256 = hex.EncodeToString(w.checksum.Sum(nil))
	return err
}

// openSegment returns the file if it has the expected checksum. It reads the
// device, because the page cache hides damage until it is too late to repeat the backup.
func openSegment(path string, expected segment) (vfs.File, error) {
	file, err := durablefs.DeviceFS{FS: vfs.Default}.Open(path)
	if err != nil {
		return nil, fmt.Errorf("the segment with positions %d to %d is unreadable: %w", expected.After+1, expected.Through, err)
	}
	checksum := sha256.New()
	_, err = io.Copy(checksum, newFileReader(file))
	if actual := hex.EncodeToString(checksum.Sum(nil)); err == nil && actual != expected.SHA256 {
		err = fmt.Errorf("%s is damaged: its SHA-256 checksum is %s; the manifest has %s", path, actual, expected.SHA256)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func newFileReader(file io.ReaderAt) io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), readBufferBytes)
}

// readSegment verifies the checksum of the file before it passes any append to visit.
func readSegment(path string, expected segment, visit func(*storedAppend) error) error {
	file, err := openSegment(path, expected)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(newFileReader(file))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	input := bufio.NewReader(decompressor)
	var decoder segmentDecoder
	for position := expected.After; position != expected.Through; {
		stored, err := decoder.readAppend(input)
		if err == nil {
			err = transfer.AdvancePosition(&position, []*storedAppend{stored})
		}
		if err != nil {
			return fmt.Errorf("%s differs from the manifest after position %d: %w", path, position, err)
		}
		if err := visit(stored); err != nil {
			return err
		}
	}
	if _, err := input.ReadByte(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s differs from the manifest: it continues after position %d", path, expected.Through)
	}
	return nil
}

// segmentSlabBytes are allocated together for the encodings of appends, which those alias.
const segmentSlabBytes = 256 << 10

type segmentDecoder struct {
	tagstorev1.AppendDecoder
	unused []byte
}

func (d *segmentDecoder) readAppend(input *bufio.Reader) (*storedAppend, error) {
	size, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, err
	}
	if size > tagstorev1.MaxCopyBytes {
		return nil, fmt.Errorf("an append has %d bytes; the maximum is %d", size, tagstorev1.MaxCopyBytes)
	}
	if int(size) > len(d.unused) {
		d.unused = make([]byte, max(size, segmentSlabBytes))
	}
	encoded := d.unused[:size]
	d.unused = d.unused[size:]
	if _, err := io.ReadFull(input, encoded); err != nil {
		return nil, err
	}
	return d.DecodeAppend(encoded)
}
