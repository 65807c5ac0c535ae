package format

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// The tags are the last part of a block. If they are the hashes of the names in its payloads, they only spare a node the hashing, and it does not log them.
const (
	tagChecksumBytes = 4
	// minTagShareDivisor keeps the tags in a block of large events, where they save much decoding for few bytes.
	minTagShareDivisor = 32
)

// appendTagColumn takes encoded fingerprints.
func appendTagColumn(block, tags []byte) []byte {
	if len(tags) == 0 {
		return block
	}
	return binary.LittleEndian.AppendUint32(append(block, tags...), crc32.Checksum(tags, castagnoliTable))
}

func (c *Columns) decodeTagColumn(column []byte) error {
	length := c.tagCount * FingerprintBytes
	switch {
	case length == 0:
		c.Tags = c.Tags[:0]
	case len(column) == 0 && c.HasDerivableTags:
		c.Tags = nil
	case len(column) < length+tagChecksumBytes || binary.LittleEndian.Uint32(column[length:]) != crc32.Checksum(column[:length], castagnoliTable):
		return ErrCorrupt
	default:
		c.Tags = DecodeFingerprints(c.Tags[:0], column[:length])
	}
	return nil
}

// TrimTags returns the part of b that a node logs. c holds the columns of b.
func (b Block) TrimTags(c *Columns) Block {
	if c.HasDerivableTags && c.tagCount*FingerprintBytes*minTagShareDivisor >= c.chunksEnd {
		return b[:c.chunksEnd:c.chunksEnd]
	}
	return b
}

// RestoreTags is the inverse of TrimTags. c holds the columns of b, with their tags.
func (b Block) RestoreTags(c *Columns) Block {
	if len(b) > c.chunksEnd {
		return b
	}
	return appendTagColumn(slices.Clip(b), AppendFingerprints(nil, c.Tags...))
}

// DeriveTags fills c.Tags if b lacks them. c holds the columns of b, and appendTags appends the tags of one payload.
func (b Block) DeriveTags(c *Columns, appendTags func(tags []Fingerprint, payload []byte) ([]Fingerprint, error)) error {
	if len(c.Tags) == c.tagCount {
		return nil
	}
	var items ItemReader
	tags := make([]Fingerprint, 0, min(c.tagCount, len(b)))
	for _, event := range c.Events {
		item, err := items.ReadItem(b, c, event.Payload)
		if err == nil {
			tags, err = appendTags(tags, item.Data)
		}
		if err != nil || len(tags) != int(event.TagEnd) {
			return ErrCorrupt
		}
	}
	c.Tags = tags
	return nil
}
