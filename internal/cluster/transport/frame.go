package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A frame has this layout, with little-endian integers:
//
//	frame   = crc32c(rest):uint32 length:uint32 cluster:uint64 version:uint16 message...
//	message = from:uint8 to:uint8 length:uint32 encoding
//
// Every frame repeats the cluster ID, because either end may have learned its
// own after the handshake. With compressedFlag in its length, a frame holds its
// messages as one S2 block.
const (
	frameHeaderBytes   = 18
	messageHeaderBytes = 6
	// targetFrameBytes ends a frame after the message that reaches it.
	targetFrameBytes = 256 << 10
	// maxFrameBytes bounds what a receiver allocates for one frame.
	maxFrameBytes = 128 << 20
	// maxRetainedBufferBytes bounds the encoding buffer that a link keeps.
	maxRetainedBufferBytes = 4 << 20
	compressedFlag         = 1 << 31
	// minCompressedFrameBytes is about four small records. Fewer have little in common.
	minCompressedFrameBytes = 1 << 10
)

var (
	errCorruptFrame = errors.New("frame is malformed or fails its checksum")
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
)

// frameLabel names the cluster of a frame, and the version of its encodings.
type frameLabel struct {
	clusterID uint64
	version   protocol.ClusterVersion
}

// envelope is a message with the actors at its two ends.
type envelope struct {
	from, to protocol.Actor
	message  protocol.Message
	// chargedBytes have been added to Config.ReplyMemory.
	chargedBytes int
}

// encodeFrame overwrites buffer with a frame of the first messageCount of pending.
func encodeFrame(buffer []byte, label frameLabel, pending []envelope) (frame []byte, messageCount int) {
	frame = append(buffer[:0], make([]byte, frameHeaderBytes)...)
	for ; messageCount < len(pending) && len(frame) < targetFrameBytes; messageCount++ {
		next := pending[messageCount]
		// Gradual growth would allocate five times the size of a large reply.
		frame = slices.Grow(frame, next.chargedBytes+next.chargedBytes/16)
		frame = append(frame, byte(next.from), byte(next.to), 0, 0, 0, 0)
		start := len(frame)
		frame = protocol.AppendMessageAt(frame, label.version, next.message)
		binary.LittleEndian.PutUint32(frame[start-4:], uint32(len(frame)-start))
	}
	binary.LittleEndian.PutUint64(frame[8:], label.clusterID)
	binary.LittleEndian.PutUint16(frame[16:], uint16(label.version))
	sealFrame(frame, 0)
	return frame, messageCount
}

// sealFrame writes the length, with flags, and the checksum.
func sealFrame(frame []byte, flags uint32) {
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-frameHeaderBytes)|flags)
	binary.LittleEndian.PutUint32(frame, crc32.Checksum(frame[4:], checksumTable))
}

// compressFrame overwrites frame with its compressed form if that saves an eighth.
func compressFrame(frame []byte, scratch *[]byte) []byte {
	if len(frame) < minCompressedFrameBytes {
		return frame
	}
	body := frame[frameHeaderBytes:]
	if *scratch = s2.Encode(*scratch, body); len(*scratch) > len(body)-len(body)/8 {
		return frame
	}
	frame = append(frame[:frameHeaderBytes], *scratch...)
	sealFrame(frame, compressedFlag)
	return frame
}

func decompressBody(block []byte) ([]byte, error) {
	if length, err := s2.DecodedLen(block); err != nil || length > maxFrameBytes {
		return nil, errCorruptFrame
	}
	return s2.Decode(nil, block)
}

// readFrame reads a header from reader and its body from bodyReader. It allocates each body, because decoded messages alias it.
// frameBytes is the size of the frame as it was sent.
func readFrame(reader, bodyReader io.Reader) (label frameLabel, body []byte, frameBytes int, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return label, nil, 0, err
	}
	flaggedLength := binary.LittleEndian.Uint32(header[4:])
	length := flaggedLength &^ compressedFlag
	if length > maxFrameBytes {
		return label, nil, 0, fmt.Errorf("%w: length %d exceeds %d", errCorruptFrame, length, maxFrameBytes)
	}
	body = make([]byte, length)
	if _, err := io.ReadFull(bodyReader, body); err != nil {
		return label, nil, 0, err
	}
	if crc32.Update(crc32.Checksum(header[4:], checksumTable), checksumTable, body) != binary.LittleEndian.Uint32(header[:]) {
		return label, nil, 0, errCorruptFrame
	}
	if flaggedLength&compressedFlag != 0 {
		body, err = decompressBody(body)
	}
	label = frameLabel{clusterID: binary.LittleEndian.Uint64(header[8:]), version: protocol.ClusterVersion(binary.LittleEndian.Uint16(header[16:]))}
	return label, body, frameHeaderBytes + int(length), err
}

func decodeMessages(body []byte, version protocol.ClusterVersion, deliver func(received envelope, size int) error) error {
	for len(body) > 0 {
		if len(body) < messageHeaderBytes {
			return errCorruptFrame
		}
		end := messageHeaderBytes + uint64(binary.LittleEndian.Uint32(body[2:]))
		if end > uint64(len(body)) {
			return errCorruptFrame
		}
		message, err := protocol.DecodeMessageAt(body[messageHeaderBytes:end:end], version)
		if err == nil {
			err = deliver(envelope{from: protocol.Actor(body[0]), to: protocol.Actor(body[1]), message: message}, int(end))
		}
		if err != nil {
			return err
		}
		body = body[end:]
	}
	return nil
}
