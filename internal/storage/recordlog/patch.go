package recordlog

import (
	"encoding/binary"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Data formats 2 to 5 kept the repaired entries of a segment in a second file, which reads prefer.
// Only their conversion finds such a file, and nothing writes one:
//
//	entry((offset(4) entry)...)

const patchOffsetBytes = 4

// patch is an encoded entry at offset from its segment's base.
type patch struct {
	offset uint64
	entry  []byte
}

// readPatches returns none if the file is absent or damaged.
// It omits an entry that belongs at another address: data formats 2 to 4 stored offsets modulo 2^32.
func (s *segmentSet) readPatches(fs vfs.FS, base uint64) (patches []patch, err error) {
	encoded, err := ReadCheckpoint(fs, s.getPath(base, patchSuffix))
	if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for len(encoded) > patchOffsetBytes {
		end := patchOffsetBytes + readEntrySize(encoded[patchOffsetBytes:])
		stored := patch{uint64(binary.LittleEndian.Uint32(encoded)), encoded[patchOffsetBytes:end]}
		if _, valid := s.codec.decodeEntry(base+stored.offset, stored.entry); valid {
			patches = append(patches, stored)
		}
		encoded = encoded[end:]
	}
	return patches, nil
}

// readPatched reports whether a patch has filled buffer with the bytes at offset.
func (f *segmentFile) readPatched(buffer []byte, offset uint64) bool {
	for _, repaired := range f.patches {
		if repaired.offset <= offset && offset+uint64(len(buffer)) <= repaired.offset+uint64(len(repaired.entry)) {
			copy(buffer, repaired.entry[offset-repaired.offset:])
			return true
		}
	}
	return false
}

// applyPatches overlays data, which starts at offset from the segment's base.
func (f *segmentFile) applyPatches(data []byte, offset uint64) {
	for _, repaired := range f.patches {
		if start := max(offset, repaired.offset); start < min(offset+uint64(len(data)), repaired.offset+uint64(len(repaired.entry))) {
			copy(data[start-offset:], repaired.entry[start-repaired.offset:])
		}
	}
}
