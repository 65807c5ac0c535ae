package protocol

import (
	"encoding/binary"
	"errors"
	"sync"
)

// ErrMalformedEncoding reports input that Encode cannot have produced.
var ErrMalformedEncoding = errors.New("encoding is truncated or malformed")

// Codable is a value with a binary encoding.
type Codable interface {
	// Code passes each field to codec, in a fixed order. While encoding it must
	// not write to the value, which other goroutines may be reading.
	Code(codec *Codec)
}

// Codec is a visitor that either encodes or decodes the fields that it is
// given. One method per type serves both directions, so they cannot disagree.
// After a malformed field every later field decodes as zero.
type Codec struct {
	decoding bool
	version  ClusterVersion
	output   []byte
	input    fieldReader
	previous deltaBases
	slabs    slabs
	// fingerprints is a direct-mapped cache that the encoder and the decoder
	// update identically. It is cleared on first use, since most values have
	// no fingerprint.
	fingerprints        [fingerprintSlotCount]Fingerprint
	fingerprintsCleared bool
}

// deltaBases holds the latest value of each delta-coded series.
type deltaBases struct {
	position, id, lease, timestamp uint64
	writer                         Writer
}

// fingerprintSlotCount leaves one byte value to mark a literal fingerprint.
const fingerprintSlotCount = 255

var codecPool = sync.Pool{New: func() any { return new(Codec) }}

// Encode is EncodeAt for FirstClusterVersion, so a later field never enters a stored value that does not state its version.
func Encode(buffer []byte, value Codable) []byte { return EncodeAt(buffer, FirstClusterVersion, value) }

// EncodeAt appends the encoding that value has at version to buffer.
func EncodeAt(buffer []byte, version ClusterVersion, value Codable) []byte {
	codec := codecPool.Get().(*Codec)
	defer codec.releaseCodec()
	codec.output, codec.version = buffer, version
	value.Code(codec)
	return codec.output
}

// Decode fills value, which must be zero, from all of data. Byte slices in
// value alias data; strings are copies.
func Decode(data []byte, value Codable) error { return decodeAt(data, FirstClusterVersion, value) }

func decodeAt(data []byte, version ClusterVersion, value Codable) error {
	codec := codecPool.Get().(*Codec)
	defer codec.releaseCodec()
	codec.decoding, codec.input, codec.version = true, fieldReader{data: data}, version
	value.Code(codec)
	if codec.input.failed || len(codec.input.getRest()) > 0 {
		return ErrMalformedEncoding
	}
	return nil
}

func (c *Codec) releaseCodec() {
	c.decoding, c.output, c.input = false, nil, fieldReader{}
	c.previous, c.slabs, c.fingerprintsCleared = deltaBases{}, slabs{}, false
	codecPool.Put(c)
}

// IsExhausted reports whether a decoder has consumed its input. A stored value
// from an earlier format version ends before the fields that were added later.
func (c *Codec) IsExhausted() bool { return c.decoding && len(c.input.getRest()) == 0 }

// IsDecoding reports whether the codec writes to the fields that it is given.
func (c *Codec) IsDecoding() bool { return c.decoding }

// Require makes Decode fail unless condition holds. Encode ignores it.
func (c *Codec) Require(condition bool) {
	if !condition {
		c.input.markFailed()
	}
}

// appendUvarint appends to c.output in place. Assigning the result of
// binary.AppendUvarint would take a write barrier per field.
func (c *Codec) appendUvarint(value uint64) {
	for ; value >= 0x80; value >>= 7 {
		c.output = append(c.output, byte(value)|0x80)
	}
	c.output = append(c.output, byte(value))
}

func (c *Codec) appendVarint(value int64) { c.appendUvarint(uint64(value<<1 ^ value>>63)) }

func (c *Codec) appendFixed64(value uint64) {
	c.output = append(c.output, 0, 0, 0, 0, 0, 0, 0, 0)
	binary.LittleEndian.PutUint64(c.output[len(c.output)-8:], value)
}

// Uvarint codes value in 1 to 10 bytes.
func (c *Codec) Uvarint(value *uint64) {
	if c.decoding {
		*value = c.input.readUvarint()
	} else {
		c.appendUvarint(*value)
	}
}

// Varint codes value in 1 to 10 bytes, by magnitude.
func (c *Codec) Varint(value *int64) {
	if c.decoding {
		*value = c.input.readVarint()
	} else {
		c.appendVarint(*value)
	}
}

// Fixed64 codes value in 8 bytes, which suits hashes and nonces.
func (c *Codec) Fixed64(value *uint64) {
	if c.decoding {
		*value = c.input.readFixed64()
	} else {
		c.appendFixed64(*value)
	}
}

func (c *Codec) codeByte(value *byte) {
	if c.decoding {
		*value = c.input.readByte()
	} else {
		c.output = append(c.output, *value)
	}
}

// Bool codes up to 8 flags in one byte.
func (c *Codec) Bool(flags ...*bool) {
	var packed byte
	for index, flag := range flags {
		if *flag {
			packed |= 1 << index
		}
	}
	c.codeByte(&packed)
	if c.decoding {
		c.Require(packed>>len(flags) == 0)
		for index, flag := range flags {
			*flag = packed&(1<<index) != 0
		}
	}
}

// Position codes an event position as the difference from the previous one.
func (c *Codec) Position(value *uint64) { CodeDelta(c, value, &c.previous.position) }

// ID codes a request ID or a sequence as the difference from the previous one.
func (c *Codec) ID(value *uint64) { CodeDelta(c, value, &c.previous.id) }

// Timestamp codes a timestamp as the difference from the previous one.
func (c *Codec) Timestamp(value *int64) { CodeDelta(c, value, &c.previous.timestamp) }

// CodeDelta codes value as its signed difference from base, then sets base to value.
func CodeDelta[T ~uint64 | ~int64](c *Codec, value *T, base *uint64) {
	if c.decoding {
		*value = T(*base + uint64(c.input.readVarint()))
	} else {
		c.appendVarint(int64(uint64(*value) - *base))
	}
	*base = uint64(*value)
}

// CodeUint codes an unsigned integer of any width, and rejects overflow.
func CodeUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, value *T) {
	wide := uint64(*value)
	c.Uvarint(&wide)
	if c.decoding {
		*value = T(wide)
		c.Require(uint64(*value) == wide)
	}
}

// CodeString codes a string. The decoded string is a copy, so that a retained
// name does not pin a network frame.
func CodeString[T ~string](c *Codec, value *T) {
	if c.decoding {
		*value = T(c.input.readBytes())
	} else {
		c.output = appendString(c.output, string(*value))
	}
}

// CodeBytes codes a byte slice. The decoded slice aliases the input, or is nil if empty.
func CodeBytes[T ~[]byte](c *Codec, value *T) {
	if !c.decoding {
		c.output = appendString(c.output, viewString(*value))
	} else if decoded := c.input.readBytes(); len(decoded) > 0 {
		*value = decoded
	}
}

// Code takes 1 byte if the fingerprint occurred recently in the same encoding, and otherwise 17.
func (f *Fingerprint) Code(c *Codec) {
	if !c.fingerprintsCleared {
		clear(c.fingerprints[:])
		c.fingerprintsCleared = true
	}
	if c.decoding {
		*f = c.readFingerprint()
	} else {
		c.appendFingerprint(*f)
	}
}

func (c *Codec) appendFingerprint(fingerprint Fingerprint) {
	slot := byte(fingerprint.Low % fingerprintSlotCount)
	if c.fingerprints[slot] == fingerprint {
		c.output = append(c.output, slot)
		return
	}
	c.fingerprints[slot] = fingerprint
	c.output = append(c.output, fingerprintSlotCount)
	c.appendFixed64(fingerprint.High)
	c.appendFixed64(fingerprint.Low)
}

func (c *Codec) readFingerprint() Fingerprint {
	if slot := c.input.readByte(); slot != fingerprintSlotCount {
		return c.fingerprints[slot]
	}
	fingerprint := Fingerprint{High: c.input.readFixed64(), Low: c.input.readFixed64()}
	c.fingerprints[fingerprint.Low%fingerprintSlotCount] = fingerprint
	return fingerprint
}
