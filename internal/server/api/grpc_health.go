package api

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// pooledBufferBytes exceeds the capacity up to which gRPC does not return a buffer to its pool.
const pooledBufferBytes = 2 << 10

// registerHealthService reports the readiness of the node for every service name.
// It needs no token, so it never reads a request: gRPC would buffer and decompress
// up to tagstorev1.MaxMessageBytes. Check is therefore a stream, which is the same on the wire.
func (s *Server) registerHealthService() {
	service := grpc_health_v1.Health_ServiceDesc
	service.HandlerType, service.Methods = (*any)(nil), nil
	service.Streams = []grpc.StreamDesc{
		{StreamName: "Check", Handler: func(_ any, stream grpc.ServerStream) error { return sendHealth(stream, s.isReady()) }},
		{StreamName: "Watch", Handler: func(_ any, stream grpc.ServerStream) error { return s.watchHealth(stream) }, ServerStreams: true},
	}
	s.grpcServer.RegisterService(&service, s)
	s.grpcRights[grpc_health_v1.Health_Check_FullMethodName], s.grpcRights[grpc_health_v1.Health_Watch_FullMethodName] = RightNone, RightNone
	s.grpcRights[service.ServiceName] = rightConnect
}

func (s *Server) watchHealth(stream grpc.ServerStream) error {
	hasReported, wasReady := false, false
	for ticks := time.Tick(gatewayInfoMaxAge); stream.Context().Err() == nil && s.lifetime.Err() == nil; <-ticks {
		if isReady := s.isReady(); !hasReported || isReady != wasReady {
			if err := sendHealth(stream, isReady); err != nil {
				return err
			}
			hasReported, wasReady = true, isReady
		}
	}
	return tagstorev1.ToGRPCError(newShutdownError())
}

// sendHealth returns when the response has been written. A stream that ended
// earlier would stay in gRPC's queue without being charged to its connection.
func sendHealth(stream grpc.ServerStream, isReady bool) error {
	response := &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}
	if isReady {
		response.Status = grpc_health_v1.HealthCheckResponse_SERVING
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, pooledBufferBytes), response)
	if err != nil {
		return err
	}
	// A compressed copy would free the buffer before it is written.
	_ = grpc.SetSendCompressor(stream.Context(), encoding.Identity) // Fails only after the first response, when it is set already.
	written := make(writeSignal)
	if err := stream.SendMsg(mem.BufferSlice{mem.NewBuffer(&encoded, written)}); err != nil {
		return err
	}
	select {
	case <-written:
		return nil
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
}

// writeSignal is the mem.BufferPool of one buffer. It is closed when gRPC frees that.
type writeSignal chan struct{}

func (writeSignal) Get(length int) *[]byte { return new(make([]byte, length)) }

func (s writeSignal) Put(*[]byte) { close(s) }
