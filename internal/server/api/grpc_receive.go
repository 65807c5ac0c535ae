package api

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/internal/runtime/credit"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// gRPC's RecvMsg buffers and decompresses a whole message before any hook learns its size. This file
// reads messages from the transport instead, and reserves memory between the length prefix and the content.

// readChunkBytes is the step in which the progress of an upload is recorded.
const readChunkBytes = 128 << 10

// maxReflectionBytes fits any name of a symbol. The response repeats the request, and holds no credit until it is read.
const maxReflectionBytes = 4 << 10

// transportStream is the part of gRPC's server stream that RecvMsg uses. Every gRPC test fails if an upgrade changes it.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	RecvCompress() string
}

// receiver reads the messages of one call.
type receiver struct {
	ctx       context.Context
	transport transportStream
	// pool is charged for up to windowBytes of a message, which gRPC buffers while the call waits.
	// It is nil for a client stream, which has upload.chargeWait instead.
	pool        *credit.Pool
	windowBytes int64
	// maxBytes bounds a message, also after decompression.
	maxBytes int64

	// mutex guards the fields below, since a stream may still be receiving when it ends.
	mutex sync.Mutex
	// message has the latest message until the next one is requested.
	message *upload
	header  [5]byte
	size    int
}

func (s *Server) newReceiver(ctx context.Context, pool *credit.Pool) *receiver {
	return &receiver{
		ctx: ctx, transport: grpc.ServerTransportStreamFromContext(ctx).(transportStream),
		message: s.newUpload(ctx, func() { closeGRPCConnection(ctx) }), pool: pool, windowBytes: s.config.Memory.StreamWindowBytes,
		maxBytes: tagstorev1.MaxMessageBytes,
	}
}

func (r *receiver) releaseMessage() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.message.releaseCredit()
}

func (r *receiver) receiveMessage(message any) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.message.releaseCredit()
	var data mem.BufferSlice
	defer func() { data.Free() }()
	if err := r.readMessage(&data); err != nil {
		r.message.releaseCredit()
		return err
	}
	r.size = data.Len()
	r.message.finishUpload(r.size)
	// A batch of a restore has more entries than decodeMessage admits, and only an administrator can send one.
	_, isBatch := message.(*tagstorev1.AppendBatch)
	if generated, isGenerated := message.(generatedMessage); isGenerated && !isBatch {
		message = decoderFunc(func(encoded []byte) error { return decodeMessage(encoded, generated, r.message.reserveMaps) })
	}
	return tagstorev1.ToGRPCError(tagstorev1.Codec{}.Unmarshal(data, message))
}

// readMessage returns io.EOF or a status error. The caller frees data in any case.
func (r *receiver) readMessage(data *mem.BufferSlice) error {
	if err := r.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	if err := r.transport.ReadMessageHeader(r.header[:]); err != nil {
		return err
	}
	isCompressed, size := r.header[0] != 0, int64(binary.BigEndian.Uint32(r.header[1:]))
	if err := r.checkMessageSize(size); err != nil {
		return err
	}
	if err := r.reserveMemory(size, isCompressed); err != nil {
		return tagstorev1.ToGRPCError(err)
	}
	for remaining := int(size); remaining > 0; remaining -= readChunkBytes {
		chunk, err := r.transport.Read(min(remaining, readChunkBytes))
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return status.Errorf(codes.Internal, "the stream ended within a message of %d bytes", size)
		} else if err != nil {
			return err
		}
		*data = append(*data, chunk...)
		r.message.recordProgress(readChunkBytes)
	}
	if isCompressed {
		return r.decompressMessage(data)
	}
	return nil
}

func (r *receiver) reserveMemory(size int64, isCompressed bool) error {
	if size > smallMessageBytes && r.pool != nil {
		account, err := openAccount(r.ctx, r.pool, int(min(size, r.windowBytes)))
		if err != nil {
			return err
		}
		defer account.Close()
	}
	return r.message.reserveBytes(size, !isCompressed)
}

func (r *receiver) decompressMessage(data *mem.BufferSlice) error {
	compressor := encoding.GetCompressor(r.transport.RecvCompress())
	if compressor == nil {
		return status.Errorf(codes.Internal, "a message is compressed, but grpc-encoding is %q", r.transport.RecvCompress())
	}
	compressed := data.Reader()
	defer compressed.Close()
	source, err := compressor.Decompress(compressed)
	if err == nil {
		if closer, isCloser := source.(io.Closer); isCloser {
			defer closer.Close()
		}
		data.Free()
		*data, err = mem.ReadAll(&uploadReader{upload: r.message, source: io.LimitReader(source, r.maxBytes+1)}, mem.DefaultBufferPool())
	}
	if isRefusal(err) {
		return tagstorev1.ToGRPCError(err)
	} else if err != nil {
		return status.Errorf(codes.Internal, "decompressing a message: %v", err)
	}
	return r.checkMessageSize(int64(data.Len()))
}

func (r *receiver) checkMessageSize(size int64) error {
	if size > r.maxBytes {
		return status.Errorf(codes.ResourceExhausted, "a message exceeds %d bytes", r.maxBytes)
	}
	return nil
}

// decoderFunc receives the bytes of a message from tagstorev1.Codec, and must not retain them.
type decoderFunc func(encoded []byte) error

func (f decoderFunc) UnmarshalVT(encoded []byte) error { return f(encoded) }

type meteredStream struct {
	grpc.ServerStream
	receive func(any) error
}

func (s meteredStream) RecvMsg(message any) error { return s.receive(message) }

// meterService returns a copy of service whose calls are charged to the request budget, and decoded by decodeMessage.
func (s *Server) meterService(service grpc.ServiceDesc, maxStreamedBytes int64) *grpc.ServiceDesc {
	service.Methods, service.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for index, method := range service.Methods {
		service.Methods[index].Handler = s.meterUnaryMethod(method.Handler)
	}
	for index, method := range service.Streams {
		switch {
		case method.ClientStreams:
			service.Streams[index].Handler = s.meterClientStream(method.Handler, maxStreamedBytes)
		case "/"+service.ServiceName+"/"+method.StreamName == tagstorev1.EventStore_Subscribe_FullMethodName:
			service.Streams[index].Handler = s.meterServerStream(method.Handler, s.pools.streams)
		default:
			service.Streams[index].Handler = s.meterServerStream(method.Handler, s.pools.calls)
		}
	}
	return &service
}

func (s *Server) meterUnaryMethod(handle grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (_ any, err error) {
		defer countRefusal(ctx, &err)
		account, err := openAccount(ctx, s.pools.calls, streamCost)
		if err != nil {
			return nil, tagstorev1.ToGRPCError(err)
		}
		defer account.Close()
		r := s.newReceiver(ctx, s.pools.calls)
		defer r.releaseMessage()
		return handle(server, ctx, func(message any) error {
			if err := r.receiveMessage(message); err != nil {
				return err
			}
			return tagstorev1.ToGRPCError(account.Charge(expansionFactor * min(int64(r.size), smallMessageBytes)))
		}, interceptor)
	}
}

// meterServerStream moves the request to pool, because the client decides how long the response takes.
func (s *Server) meterServerStream(handle grpc.StreamHandler, pool *credit.Pool) grpc.StreamHandler {
	return func(server any, stream grpc.ServerStream) (err error) {
		defer countRefusal(stream.Context(), &err)
		account, err := openAccount(stream.Context(), pool, responseStreamCost)
		if err != nil {
			return tagstorev1.ToGRPCError(err)
		}
		defer account.Close()
		return handle(server, meteredStream{stream, func(message any) error {
			r := s.newReceiver(stream.Context(), pool)
			defer r.releaseMessage()
			if err := r.receiveMessage(message); err != nil {
				return err
			}
			if err := r.transport.ReadMessageHeader(r.header[:]); !errors.Is(err, io.EOF) {
				return status.Error(codes.Internal, "expected the end of the stream after one request message")
			}
			return tagstorev1.ToGRPCError(account.Charge(expansionFactor * int64(r.size)))
		}})
	}
}

// chargeClientStream uses the allowance, which keeps a token's subscriptions from locking out its writers. The caller must close the account.
func (s *Server) chargeClientStream(ctx context.Context, cost int64) (*credit.Account, error) {
	account := s.pools.streams.OpenAccount(newClient(ctx, nil))
	if err := account.ChargeWithAllowance(cost); err != nil {
		account.Close()
		return nil, err
	}
	return account, nil
}

// meterClientStream gives each method its own pool of medium messages, so that paused pipelines delay no routing frame.
func (s *Server) meterClientStream(handle grpc.StreamHandler, maxBytes int64) grpc.StreamHandler {
	mediumMessages := newMessagePool(s.config.Memory.MediumMessages)
	return func(server any, stream grpc.ServerStream) error {
		account, err := s.chargeClientStream(stream.Context(), clientStreamCost)
		if err != nil {
			return tagstorev1.ToGRPCError(err)
		}
		defer account.Close()
		r := s.newReceiver(stream.Context(), nil)
		// A refusal ends the stream with all its calls, so only a message that waits is charged for gRPC's buffer.
		r.message.chargeWait = func(size int64) (*credit.Account, error) {
			return s.chargeClientStream(stream.Context(), min(size, r.windowBytes))
		}
		r.message.medium, r.message.timeout, r.maxBytes = mediumMessages, 0, maxBytes
		context.AfterFunc(stream.Context(), r.releaseMessage)
		return handle(server, meteredStream{stream, r.receiveMessage})
	}
}
