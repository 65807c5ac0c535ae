package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"unicode/utf16"
	"unicode/utf8"
)

const (
	// readBufferBytes is the size of one read of the input.
	readBufferBytes = 256 << 10
	// invalidByte occurs in no UTF-8 text.
	invalidByte = 0xff
)

// newTextReader converts input to UTF-8 if it starts with a UTF-16 byte order mark.
func newTextReader(input io.Reader) io.Reader {
	buffered := bufio.NewReaderSize(input, readBufferBytes)
	// A read error recurs at the next read.
	switch mark, _ := buffered.Peek(2); string(mark) {
	case "\xff\xfe":
		return &utf16Reader{input: buffered, order: binary.LittleEndian}
	case "\xfe\xff":
		return &utf16Reader{input: buffered, order: binary.BigEndian}
	}
	return buffered
}

// utf16Reader turns an unpaired surrogate or an incomplete code unit into
// invalidByte. The decoder of golang.org/x/text substitutes U+FFFD, which the
// caller could not tell from a U+FFFD in the input.
type utf16Reader struct {
	input *bufio.Reader
	order binary.ByteOrder
	// pending is the part of the latest character that has not been read.
	pending []byte
	buffer  [utf8.UTFMax]byte
}

func (r *utf16Reader) Read(output []byte) (count int, err error) {
	for count < len(output) {
		if len(r.pending) == 0 {
			if r.pending, err = r.decodeCharacter(); err != nil {
				return count, err
			}
		}
		copiedCount := copy(output[count:], r.pending)
		count, r.pending = count+copiedCount, r.pending[copiedCount:]
	}
	return count, nil
}

func (r *utf16Reader) decodeCharacter() ([]byte, error) {
	units, err := r.input.Peek(4)
	if len(units) == 0 || err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	encoded, size := append(r.buffer[:0], invalidByte), min(2, len(units))
	if size == 2 {
		if first := rune(r.order.Uint16(units)); !utf16.IsSurrogate(first) {
			encoded = utf8.AppendRune(r.buffer[:0], first)
		} else if len(units) == 4 {
			if character := utf16.DecodeRune(first, rune(r.order.Uint16(units[2:]))); character != utf8.RuneError {
				encoded, size = utf8.AppendRune(r.buffer[:0], character), 4
			}
		}
	}
	_, err = r.input.Discard(size)
	return encoded, err
}
