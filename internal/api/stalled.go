package api

import (
	"context"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/wildgate/tagstore/internal/readbudget"
)

// maxQueuedMessageBytes is the largest message that sendAndWait leaves in gRPC's queue.
const maxQueuedMessageBytes = 8 << 10

// openStreamAccount disconnects a stalled client by closing its connection.
// Ending only the stream would leave its queued messages in memory.
func (s *Server) openStreamAccount(ctx context.Context) *readbudget.Account {
	client, _ := peer.FromContext(ctx)
	connection := client.AuthInfo.(connectionInfo).connection
	return s.readBudget.OpenAccount(func() { _ = connection.Close() }) // Fails only if it is closed already.
}

func (s *Server) openResponseAccount(writer http.ResponseWriter) *readbudget.Account {
	return s.readBudget.OpenAccount(func() {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now()) // Fails only on a closed connection.
	})
}

// connectionCredentials adds the connection to a peer's AuthInfo, since gRPC
// gives handlers no other access to it.
type connectionCredentials struct {
	credentials.TransportCredentials
}

type connectionInfo struct {
	credentials.AuthInfo
	connection net.Conn
}

func (c connectionCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := c.TransportCredentials.ServerHandshake(connection)
	return secured, connectionInfo{info, connection}, err
}

// sendAndWait returns when a large message has been written. SendMsg alone only
// queues it, so each stalled stream would keep one page outside the read budget.
func sendAndWait(stream grpc.ServerStream, message interface{ MarshalVT() ([]byte, error) }) error {
	encoded, err := message.MarshalVT()
	if err != nil {
		return err
	}
	if len(encoded) <= maxQueuedMessageBytes {
		return stream.SendMsg(mem.SliceBuffer(encoded))
	}
	written := make(releaseSignal)
	if err := stream.SendMsg(mem.NewBuffer(&encoded, written)); err != nil {
		return err
	}
	select {
	case <-written:
		return nil
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
}

// releaseSignal is the mem.BufferPool of one buffer. It is closed when gRPC frees that buffer.
type releaseSignal chan struct{}

func (releaseSignal) Get(length int) *[]byte { return new(make([]byte, length)) }
func (s releaseSignal) Put(*[]byte)          { close(s) }
