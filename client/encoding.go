package client

import (
	"sync"

	"google.golang.org/grpc/mem"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// smallCallBytes holds an ordinary append.
const smallCallBytes = 640

var smallCallBuffers = sync.Pool{New: func() any { return new([smallCallBytes]byte) }}

// encodeCall returns a PipelineRequest with only message. Concatenated encodings form a batch.
func encodeCall(message *tagstorev1.PipelineCall) (encoded []byte, err error) {
	batch := tagstorev1.PipelineRequest{Calls: []*tagstorev1.PipelineCall{message}}
	if size := batch.SizeVT(); size <= smallCallBytes {
		encoded = smallCallBuffers.Get().(*[smallCallBytes]byte)[:size]
	} else {
		encoded = make([]byte, size)
	}
	_, err = batch.MarshalToSizedBufferVT(encoded)
	return encoded, err
}

// recycleEncoding takes a result of encodeCall.
func recycleEncoding(encoded []byte) {
	if cap(encoded) == smallCallBytes {
		smallCallBuffers.Put((*[smallCallBytes]byte)(encoded[:smallCallBytes]))
	}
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
