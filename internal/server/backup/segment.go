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
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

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

func createSegment(path string, after uint64) (*segmentWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	w := &segmentWriter{segment: segment{After: after}, file: file, checksum: sha256.New()}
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
		w.Through = stored.GetLastPosition()
	}
	w.byteCount += int64(len(w.buffer))
	_, err := w.compressor.Write(w.buffer)
	return err
}

// finishFile makes the file durable and closes it.
func (w *segmentWriter) finishFile() error {
	err := errors.Join(w.compressor.Close(), w.file.Sync(), w.file.Close(), durablefs.SyncParentDirectory(vfs.Default, w.file.Name()))
	w.SHA256 = hex.EncodeToString(w.checksum.Sum(nil))
	return err
}

// readSegment verifies the checksum of the file before it passes any append to visit.
func readSegment(path string, expected segment, visit func(*storedAppend) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	checksum := sha256.New()
	size, err := io.Copy(checksum, file)
	if err != nil {
		return err
	}
	if actual := hex.EncodeToString(checksum.Sum(nil)); actual != expected.SHA256 {
		return fmt.Errorf("%s is damaged: its SHA-256 checksum is %s; the manifest has %s", path, actual, expected.SHA256)
	}
	decompressor, err := zstd.NewReader(io.NewSectionReader(file, 0, size))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	input := bufio.NewReader(decompressor)
	var buffer []byte
	for position := expected.After; position != expected.Through; {
		stored, err := decodeAppend(input, &buffer)
		if err == nil {
			err = advancePosition(&position, []*storedAppend{stored})
		}
		if err != nil {
			return fmt.Errorf("%s differs from the manifest after position %d: %w", path, position, err)
		}
		if err := visit(stored); err != nil {
			return err
		}
	}
	return nil
}

func decodeAppend(input *bufio.Reader, buffer *[]byte) (*storedAppend, error) {
	size, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, err
	}
	if size > tagstorev1.MaxMessageBytes {
		return nil, fmt.Errorf("an append has %d bytes; the maximum is %d", size, tagstorev1.MaxMessageBytes)
	}
	*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
	if _, err := io.ReadFull(input, *buffer); err != nil {
		return nil, err
	}
	stored := new(storedAppend)
	return stored, stored.UnmarshalVT(*buffer)
}
