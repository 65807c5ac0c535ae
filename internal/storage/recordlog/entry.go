package recordlog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// An entry is encoded, little endian, as
//
//	checksum(4) length(4) kind(1) payload(length)
//
// The checksum covers the rest of the entry and is seeded with the entry's
// address and the log's salt. Neither a misdirected write nor a payload that
// imitates an entry can therefore pass as one.
const (
	checksumBytes = 4
	kindOffset    = 8
	// HeaderBytes is the distance from an entry's address to its payload.
	HeaderBytes = 9
	// blockBytes aligns every write, so no write touches a synced block.
	blockBytes = durablefs.BlockBytes
)

// ErrDamaged reports log bytes that are missing or fail their checksum.
var ErrDamaged = errors.New("record log is damaged")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Kind is the caller's type of an entry. 0 is reserved for padding.
type Kind uint8

// Entry is one verified entry. Payload is immutable and may be retained.
type Entry struct {
	Address uint64
	Kind    Kind
	Payload []byte
}

// entryCodec encodes and verifies the entries of one log.
type entryCodec struct{ salt uint32 }

func (c entryCodec) computeChecksum(address uint64, encoded []byte) uint32 {
	return crc32.Update(c.salt^uint32(address)^uint32(address>>32), castagnoliTable, encoded[checksumBytes:])
}

// appendEntry appends the entry whose payload is prefix followed by body.
func (c entryCodec) appendEntry(buffer []byte, address uint64, kind Kind, prefix, body []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(len(prefix)+len(body))<<32)
	buffer = append(append(append(buffer, byte(kind)), prefix...), body...)
	binary.LittleEndian.PutUint32(buffer[start:], c.computeChecksum(address, buffer[start:]))
	return buffer
}

// readEntrySize returns the unverified size of the entry at the start of data,
// or 0 if data cannot start with an entry.
func readEntrySize(data []byte) int { return parseEntrySize(data, uint64(len(data))) }

// parseEntrySize is readEntrySize for the first bytes of availableBytes.
func parseEntrySize(header []byte, availableBytes uint64) int {
	if len(header) < HeaderBytes || header[kindOffset] == 0 {
		return 0
	}
	size := HeaderBytes + uint64(binary.LittleEndian.Uint32(header[checksumBytes:]))
	if size > availableBytes {
		return 0
	}
	return int(size)
}

func (c entryCodec) decodeEntry(address uint64, data []byte) (Entry, bool) {
	size := readEntrySize(data)
	if size == 0 || binary.LittleEndian.Uint32(data) != c.computeChecksum(address, data[:size]) {
		return Entry{}, false
	}
	return Entry{Address: address, Kind: Kind(data[kindOffset]), Payload: data[HeaderBytes:size:size]}, true
}

// scanEntries yields the intact entries of data, which starts at address base. knownAddresses is that of scanAddresses.
func (c entryCodec) scanEntries(base uint64, data []byte, knownAddresses []uint64) iter.Seq[Entry] {
	return scanAddresses(base, base+uint64(len(data)), knownAddresses, func(address uint64) (Entry, int, bool) {
		entry, valid := c.decodeEntry(address, data[address-base:])
		return entry, readEntrySize(data[address-base:]), valid
	})
}

// scanAddresses yields the entries in [start, end) that decode accepts. size is that of readEntrySize.
//
// Where it finds no entry, the next one may start at a block, as every write does, or
// where the damaged entry's length points. That length is unverified: padding shorter
// than a header yields an arbitrary one. The scan therefore tries all candidates in
// ascending order, and never passes a block boundary outside a valid entry.
//
// The entries between damage and the end of its write are found only from one of knownAddresses, which is sorted.
// Trying every address instead would give a payload of n bytes up to n chances to match a 32-bit checksum.
func scanAddresses(start, end uint64, knownAddresses []uint64, decode func(address uint64) (entry Entry, size int, valid bool)) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		// candidates holds addresses in ascending order.
		var candidates []uint64
		for address := start; address < end; {
			entry, size, valid := decode(address)
			if valid {
				if !yield(entry) {
					return
				}
				address, candidates = address+uint64(size), candidates[:0]
				continue
			}
			boundary := alignToBlock(address + 1)
			if index, _ := slices.BinarySearch(knownAddresses, address+1); index < len(knownAddresses) {
				boundary = min(boundary, knownAddresses[index])
			}
			for _, candidate := range []uint64{address + uint64(size), boundary} {
				if index, found := slices.BinarySearch(candidates, candidate); !found && candidate > address {
					candidates = slices.Insert(candidates, index, candidate)
				}
			}
			address, candidates = candidates[0], candidates[1:]
		}
	}
}

func alignToBlock[T int | uint64](size T) T { return (size + blockBytes - 1) / blockBytes * blockBytes }
