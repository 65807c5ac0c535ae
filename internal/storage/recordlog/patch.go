package recordlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compressed block cannot be repaired in place: that needs all its entries at
// once, and a peer supplies only committed records. The repaired entries of a
// segment are therefore kept in a second file, which reads prefer:
//
//	entry((offset(4) entry)...)

const (
	patchOffsetBytes = 4
	// These bound the patches of one segment, since each repair rewrites them all and each reader holds them.
	maxPatchCount = 1024
	maxPatchBytes = 16 << 20
)

// patch is an encoded entry at offset from its segment's base.
type patch struct {
	offset uint64
	entry  []byte
}

// readPatches returns none if the file is absent or damaged. The entries are then repaired again.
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

// findNextPatch returns the lowest offset of a patch that ends after offset, or math.MaxUint64.
func (f *segmentFile) findNextPatch(offset uint64) uint64 {
	next := uint64(math.MaxUint64)
	for _, repaired := range f.patches {
		if repaired.offset+uint64(len(repaired.entry)) > offset {
			next = min(next, repaired.offset)
		}
	}
	return next
}

// applyPatches overlays data, which starts at offset from the segment's base.
func (f *segmentFile) applyPatches(data []byte, offset uint64) {
	for _, repaired := range f.patches {
		if start := max(offset, repaired.offset); start < min(offset+uint64(len(data)), repaired.offset+uint64(len(repaired.entry))) {
			copy(data[start-offset:], repaired.entry[start-repaired.offset:])
		}
	}
}

// addPatches durably adds patches to target.
func (s *segmentSet) addPatches(target *segment, reader *segmentFile, added []patch) error {
	defer s.closeReader(target)
	// The new file would hide that reader has found fewer patches than were written.
	s.updateSegment(target.base, func(target *segment) { target.setPatchBytes(min(target.patchBytes, getPatchFileBytes(reader.patches))) })
	patches := slices.DeleteFunc(slices.Clone(reader.patches), func(existing patch) bool {
		return slices.ContainsFunc(added, func(replacement patch) bool { return replacement.offset == existing.offset })
	})
	if patches = append(patches, added...); len(patches) > maxPatchCount {
		return fmt.Errorf("%w: the segment at address %d has more than %d damaged entries", ErrDamaged, target.base, maxPatchCount)
	}
	var encoded []byte
	for _, repaired := range patches {
		encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(repaired.offset)), repaired.entry...)
	}
	if len(encoded) > maxPatchBytes {
		return fmt.Errorf("%w: the segment at address %d has more than %d bytes of damaged entries", ErrDamaged, target.base, maxPatchBytes)
	}
	if err := WriteCheckpoint(s.fs, s.getPath(target.base, patchSuffix), encoded); err != nil {
		return err
	}
	s.updateSegment(target.base, func(target *segment) { target.setPatchBytes(getPatchFileBytes(patches)) })
	return nil
}

func getPatchFileBytes(patches []patch) (fileBytes int64) {
	if len(patches) == 0 {
		return 0
	}
	for _, repaired := range patches {
		fileBytes += int64(patchOffsetBytes + len(repaired.entry))
	}
	return HeaderBytes + fileBytes
}
