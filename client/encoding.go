package client

import (
	"sync"

	"google.golang.org/grpc/mem"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// smallCallBytes holds an ordinary append.
const smallCallBytes = 640

var smallCallBuffers = sync.Pool{New: func() any { return new([smallCallBytes]byte) }}

// encodeMessage sets k.encoded to a PipelineRequest with only message. Concatenated encodings form a batch.
func (k *call) encodeMessage(message *tagstorev1.PipelineCall) error {
	batch := tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{message}}
	switch size := batch.SizeVT(); {
	case size > smallCallBytes:
		k.encoded = make([]byte, size)
	case k.blocking != nil:
		k.encoded = k.blocking.encoding[:size]
	default:
		k.encoded = smallCallBuffers.Get().(*[smallCallBytes]byte)[:size]
	}
	_, err := batch.MarshalToSizedBufferVT(k.encoded)
	return err
}

func (k *call) releaseEncoding() {
	if k.blocking == nil && cap(k.encoded) == smallCallBytes {
		smallCallBuffers.Put((*[smallCallBytes]byte)(k.encoded[:smallCallBytes]))
	}
	k.encoded = nil
}

// joinEncodings returns the batch of calls, of size bytes. gRPC may read it after the calls have finished, so it shares no recycled memory.
func joinEncodings(calls []*call, size int) mem.Buffer {
	if len(calls) == 1 && size > smallCallBytes {
		return mem.SliceBuffer(calls[0].encoded)
	}
	buffer := tagstorev1.NewMessageBuffer(size)
	rest := buffer.ReadOnlyData()
	for _, next := range calls {
		rest = rest[copy(rest, next.encoded):]
	}
	return buffer
}
