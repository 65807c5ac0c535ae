package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// All files consist of frames, with little-endian integers:
//
//	frame = magic(4) crc32c(rest)(4) version(4) len(payload)(8) payload
//
// The snapshot file is one frame with a Snapshot. The log file has one frame
// with a record per fsync, so a crash can tear only its last frame. Zeros may
// follow in both. The end file, if present, is one frame with an EntryID.
const (
	frameMagic     = "TSRL"
	formatVersion  = 1
	checksumOffset = 4
	versionOffset  = 8
	lengthOffset   = 12
	headerBytes    = 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Snapshot is the encoded state after applying the entry with Index and Term.
type Snapshot struct {
	Index uint64
	Term  uint64
	Data  []byte
}

// Code implements protocol.Codable.
func (s *Snapshot) Code(c *protocol.Codec) {
	c.Uvarint(&s.Index)
	c.Uvarint(&s.Term)
	protocol.CodeBytes(c, &s.Data)
}

// HardState is Raft's persistent state apart from the entries.
type HardState struct{ Term, Vote, Commit uint64 }

// record replaces the hard state. Each of its entries in turn replaces the log
// from its index, since a new leader may overwrite entries between two writes.
type record struct {
	hardState HardState
	entries   []*raftpb.Entry
}

func (r *record) Code(c *protocol.Codec) {
	c.Uvarint(&r.hardState.Term)
	c.Uvarint(&r.hardState.Vote)
	c.Uvarint(&r.hardState.Commit)
	protocol.CodeSlice(c, &r.entries, codeEntry)
}

func codeEntry(entry **raftpb.Entry, c *protocol.Codec) {
	index, term, entryType, data := (*entry).GetIndex(), (*entry).GetTerm(), uint8((*entry).GetType()), (*entry).GetData()
	c.Uvarint(&index)
	c.Uvarint(&term)
	protocol.CodeUint(c, &entryType)
	protocol.CodeBytes(c, &data)
	if c.IsDecoding() {
		*entry = &raftpb.Entry{Index: new(index), Term: new(term), Type: raftpb.EntryType(entryType).Enum(), Data: data}
	}
}

// encodeFrame returns the frame of value, reusing the memory of buffer.
func encodeFrame(buffer []byte, value protocol.Codable) []byte {
	frame := protocol.Encode(append(buffer[:0], make([]byte, headerBytes)...), value)
	copy(frame, frameMagic)
	binary.LittleEndian.PutUint32(frame[versionOffset:], formatVersion)
	binary.LittleEndian.PutUint64(frame[lengthOffset:], uint64(len(frame)-headerBytes))
	binary.LittleEndian.PutUint32(frame[checksumOffset:], crc32.Checksum(frame[versionOffset:], castagnoliTable))
	return frame
}

// measureFrame returns the size of the frame at the start of data, or 0 if no
// intact frame starts there.
func measureFrame(data []byte) int {
	if len(data) < headerBytes || string(data[:checksumOffset]) != frameMagic {
		return 0
	}
	length := binary.LittleEndian.Uint64(data[lengthOffset:])
	if length > uint64(len(data)-headerBytes) {
		return 0
	}
	size := headerBytes + int(length)
	if binary.LittleEndian.Uint32(data[checksumOffset:]) != crc32.Checksum(data[versionOffset:size], castagnoliTable) {
		return 0
	}
	return size
}

// decodeFrame decodes a frame that measureFrame has accepted.
func decodeFrame(frame []byte, value protocol.Codable) error {
	if version := binary.LittleEndian.Uint32(frame[versionOffset:]); version != formatVersion {
		return fmt.Errorf("format version is %d, but this binary reads version %d", version, formatVersion)
	}
	return protocol.Decode(frame[headerBytes:], value)
}

// containsFrame reports whether an intact frame starts anywhere in data.
func containsFrame(data []byte) bool {
	for {
		offset := bytes.Index(data, []byte(frameMagic))
		if offset < 0 {
			return false
		}
		if measureFrame(data[offset:]) > 0 {
			return true
		}
		data = data[offset+1:]
	}
}

// isPaddedFrame reports whether data is one intact frame, and any number of zeros.
func isPaddedFrame(data []byte) bool {
	size := measureFrame(data)
	return size > 0 && len(bytes.TrimLeft(data[size:], "\x00")) == 0
}

// isSingleFrame reports whether data is exactly one intact frame.
func isSingleFrame(data []byte) bool { return len(data) > 0 && measureFrame(data) == len(data) }
