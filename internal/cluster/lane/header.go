package lane

import (
	"bytes"
	"encoding/binary"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// The header item of a row is stored in blocks. Its summary answers a repeated key:
//
//	header  = summary key
//	summary = flags:1 [uvarint(event count)] [fixed64(content digest)] [fixed64(command hash) uvarint(length) result]
//
// A block that has the row only for its key stores the summary, or no item if that has no flag.
// An unknown flag marks a later version.

// The flags name the fields that differ from one event, no metadata, and no receipt.
const (
	flagEventCount = 1 << iota
	flagContentDigest
	flagReceipt
	flagLimit
)

// appendSummary takes the digest of the row's events, which is the default content digest.
func appendSummary(buffer []byte, summary *protocol.RecordSummary, digest uint64) []byte {
	start := len(buffer)
	buffer = append(buffer, 0)
	if summary.EventCount != 1 {
		buffer[start] |= flagEventCount
		buffer = binary.AppendUvarint(buffer, uint64(summary.EventCount))
	}
	if summary.ContentDigest != digest {
		buffer[start] |= flagContentDigest
		buffer = binary.LittleEndian.AppendUint64(buffer, summary.ContentDigest)
	}
	if receipt := &summary.Receipt; !receipt.IsZero() {
		buffer[start] |= flagReceipt
		buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, receipt.CommandHash), uint64(len(receipt.Result)))
		buffer = append(buffer, receipt.Result...)
	}
	return buffer
}

// decodeSummary takes a header, a summary or nothing. The result does not alias header.
func decodeSummary(header []byte, digest uint64) (protocol.RecordSummary, error) {
	summary := protocol.RecordSummary{EventCount: 1, ContentDigest: digest}
	if len(header) == 0 {
		return summary, nil
	}
	flags, fields := header[0], bytes.NewBuffer(header[1:])
	isValid := flags < flagLimit
	readUvarint := func() uint64 {
		value, err := binary.ReadUvarint(fields)
		isValid = isValid && err == nil
		return value
	}
	readFixed64 := func() (value uint64) {
		isValid = binary.Read(fields, binary.LittleEndian, &value) == nil && isValid
		return value
	}
	if flags&flagEventCount != 0 {
		summary.EventCount = uint32(readUvarint())
	}
	if flags&flagContentDigest != 0 {
		summary.ContentDigest = readFixed64()
	}
	if flags&flagReceipt != 0 {
		summary.Receipt = dcb.Receipt{CommandHash: readFixed64()}
		if length := readUvarint(); length > uint64(fields.Len()) {
			isValid = false
		} else if length > 0 {
			summary.Receipt.Result = bytes.Clone(fields.Next(int(length)))
		}
	}
	if !isValid {
		return protocol.RecordSummary{}, format.ErrCorrupt
	}
	return summary, nil
}
