package protocol

import (
	"bytes"
	"encoding/binary"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// The header item of a row is stored in blocks. Its summary answers a repeated key:
//
//	header  = summary key
//	summary = flags:1 [uvarint(event count)] [fixed64(content digest)] [bytes(erased events)] [fixed64(command hash) bytes(result)]
//
// Only the row's home needs the header. Another block stores the summary if it has the key and that has a flag, and otherwise no item.
// An unknown flag marks a later version.

// The flags name the fields that differ from one event, no metadata, and no receipt.
const (
	rowFlagEventCount = 1 << iota
	rowFlagContentDigest
	rowFlagReceipt
	rowFlagErasedReceipt
	rowFlagErasedEvents
	rowFlagLimit
)

// AppendRowSummary takes the digest of the row's events, which is the default content digest.
func AppendRowSummary(buffer []byte, summary *RecordSummary, digest uint64) []byte {
	start := len(buffer)
	buffer = append(buffer, 0)
	if summary.EventCount != 1 {
		buffer[start] |= rowFlagEventCount
		buffer = binary.AppendUvarint(buffer, uint64(summary.EventCount))
	}
	if summary.ContentDigest != digest {
		buffer[start] |= rowFlagContentDigest
		buffer = binary.LittleEndian.AppendUint64(buffer, summary.ContentDigest)
	}
	if len(summary.ErasedEvents) > 0 {
		buffer[start] |= rowFlagErasedEvents
		buffer = appendString(buffer, viewString(summary.ErasedEvents))
	}
	if !summary.Receipt.IsZero() {
		buffer[start] |= rowFlagReceipt
		buffer = appendReceipt(buffer, summary.Receipt)
	} else if summary.Receipt.IsErased {
		buffer[start] |= rowFlagErasedReceipt
	}
	return buffer
}

// DecodeRowHeader takes a header, a summary or nothing. Only key aliases header.
func DecodeRowHeader(header []byte, digest uint64) (summary RecordSummary, key []byte, _ error) {
	summary = RecordSummary{EventCount: 1, ContentDigest: digest}
	if len(header) == 0 {
		return summary, nil, nil
	}
	flags, fields := header[0], fieldReader{data: header, offset: 1}
	if flags&rowFlagEventCount != 0 {
		summary.EventCount = uint32(fields.readUvarint())
	}
	if flags&rowFlagContentDigest != 0 {
		summary.ContentDigest = fields.readFixed64()
	}
	if flags&rowFlagErasedEvents != 0 {
		summary.ErasedEvents = bytes.Clone(fields.readBytes())
	}
	if flags&rowFlagReceipt != 0 {
		summary.Receipt = fields.readReceipt()
		summary.Receipt.Result = bytes.Clone(summary.Receipt.Result)
	}
	summary.Receipt.IsErased = flags&rowFlagErasedReceipt != 0
	if fields.failed || flags >= rowFlagLimit {
		return RecordSummary{}, nil, format.ErrCorrupt
	}
	return summary, fields.getRest(), nil
}

// EraseRowReceipt returns header, or a summary, with a flag in place of its receipt. It returns header if that has none.
// The digests stay. They are keyed, so they confirm no guess without the cluster's secret.
func EraseRowReceipt(header []byte) ([]byte, error) {
	// Any default serves, since the result omits the same one.
	const digest = 0
	summary, key, err := DecodeRowHeader(header, digest)
	if err != nil || summary.Receipt.IsZero() {
		return header, err
	}
	summary.Receipt = dcb.Receipt{IsErased: true}
	return append(AppendRowSummary(nil, &summary, digest), key...), nil
}
