// Package tagstorev1 holds the gRPC schema of tagstore, its codec, and the
// conversions between its messages and package dcb. Conversions share slices
// and maps with their argument.
package tagstorev1

import (
	"math"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// Transport settings that clients and servers share.
const (
	// MaxMessageBytes exceeds the encoding of the largest valid append.
	MaxMessageBytes = 24 << 20
	// MaxCopyBytes exceeds the encoding of any append that passes ValidateCopy.
	MaxCopyBytes = 32 << 20
	// MaxResponseBytes is no limit, because a client that refused a page could never read past its events.
	MaxResponseBytes = math.MaxInt32
	// MaxBatchBytes bounds a Pipeline message that has several calls or results.
	MaxBatchBytes = 1 << 20
	// StreamWindowBytes and ConnectionWindowBytes are the HTTP/2 flow control windows.
	StreamWindowBytes     = 4 << 20
	ConnectionWindowBytes = 16 << 20
	// GatewayStreamLimit is a gateway's SETTINGS_MAX_CONCURRENT_STREAMS. Clients take a peer with
	// any other value for a proxy, so it is no number that an operator would configure.
	GatewayStreamLimit = 1<<16 + 37
	// SocketBufferBytes bounds one read or write system call.
	SocketBufferBytes = 128 << 10
)

// bufferPool has a tier for each power of two. gRPC clears a whole buffer before
// it reuses it, and its default pool has no tier between 32 KiB and 1 MiB.
var bufferPool = mem.NewTieredBufferPool(1<<11, 1<<12, 1<<13, 1<<14, 1<<15, 1<<16, 1<<17, 1<<18, 1<<19, 1<<20, 1<<21)

// NewMessageBuffer returns size bytes for the caller to fill. gRPC recycles them once it has sent them.
func NewMessageBuffer(size int) mem.Buffer {
	if mem.IsBelowBufferPoolingThreshold(size) || size > 2*MaxBatchBytes {
		return make(mem.SliceBuffer, size)
	}
	return mem.NewBuffer(bufferPool.Get(size), bufferPool)
}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// EncodedMessage is a message in wire format, which Codec sends unchanged.
type EncodedMessage []byte

// Codec is a gRPC codec for the standard protobuf wire format. It uses a
// message's generated methods, where it has them, instead of reflection.
type Codec struct{}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(message any) (mem.BufferSlice, error) {
	switch message := message.(type) {
	case mem.BufferSlice:
		return message, nil
	case mem.Buffer:
		return mem.BufferSlice{message}, nil
	case EncodedMessage:
		return mem.BufferSlice{mem.SliceBuffer(message)}, nil
	case marshaler:
		buffer := NewMessageBuffer(message.SizeVT())
		_, err := message.MarshalToSizedBufferVT(buffer.ReadOnlyData())
		return mem.BufferSlice{buffer}, err
	default:
		return encoding.GetCodecV2(proto.Name).Marshal(message)
	}
}

// Unmarshal implements encoding.CodecV2. A *mem.Buffer receives the undecoded
// message, which the caller must free.
func (Codec) Unmarshal(data mem.BufferSlice, message any) error {
	switch message := message.(type) {
	case *mem.Buffer:
		*message = data.MaterializeToBuffer(bufferPool)
		return nil
	case *ReadAppendsResponse:
		return decodeAppends(data.Materialize(), message, &message.Appends)
	case *AppendBatch:
		return decodeAppends(data.Materialize(), message, &message.Appends)
	case unmarshaler:
		buffer := data.MaterializeToBuffer(bufferPool)
		defer buffer.Free()
		return decodeMessage(buffer.ReadOnlyData(), message)
	default:
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, message)
	}
}
