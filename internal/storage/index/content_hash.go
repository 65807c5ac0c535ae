package index

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The checksums of the log prove that bytes are intact, but not that they are those of a
// given position: a record is logged before it has one. Each posting therefore holds a
// hash of the event or record that it was made for.

const (
	// contentHashShift is the position of the hash in postingSignature.
	contentHashShift = 32
	contentHashMask  = 1<<(maxPackedWidth-contentHashShift) - 1
)

var errOtherContent = errors.New("the bytes differ from those that were indexed at this position")

// ContentHash is 0 only in postings from runs before format version 3, and then matches any content.
type ContentHash uint32

func newContentHash(bits uint32) ContentHash { return ContentHash(max(bits&contentHashMask, 1)) }

// HashRecord returns the RecordLocation.Hash of record.
func HashRecord(record protocol.Record) ContentHash {
	return newContentHash(uint32(xxhash.Sum64(record)))
}

// hashEvent uses the checksum with which event starts, so the caller must also verify that.
func hashEvent(event protocol.EncodedEvent) ContentHash {
	if len(event) < checksumBytes {
		return 1
	}
	return newContentHash(binary.LittleEndian.Uint32(event))
}

// VerifyRecord returns an error unless h is the hash of record.
func (h ContentHash) VerifyRecord(record protocol.Record) error {
	if h != 0 && h != HashRecord(record) {
		return errOtherContent
	}
	return nil
}

func (h ContentHash) verifyEvent(event protocol.EncodedEvent) error {
	if h != 0 && h != hashEvent(event) {
		return errOtherContent
	}
	return nil
}
