package api

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// maxQueuedMessageBytes is the largest message that sendEvents leaves in gRPC's queue.
const maxQueuedMessageBytes = 8 << 10

// openStreamAccount disconnects a stalled client by closing its connection.
// Ending only the stream would leave its queued messages in memory.
func (s *Server) openStreamAccount(ctx context.Context) *readbudget.Account {
	return s.readBudget.OpenAccount(newClient(ctx, func() { closeGRPCConnection(ctx) }))
}

func closeGRPCConnection(ctx context.Context) {
	_ = getSocket(ctx).Close() // Fails only if it is closed already.
}

func (s *Server) openResponseAccount(ctx context.Context, writer http.ResponseWriter) *readbudget.Account {
	return s.readBudget.OpenAccount(newClient(ctx, func() {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now()) // Fails only on a closed connection.
	}))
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

// sendEvents sends one message that has events and the fields of trailer. It
// returns when a large message has been written. SendMsg alone only queues it,
// so each stalled stream would keep one page outside the read budget.
func sendEvents(stream grpc.ServerStream, events []dcb.SequencedEvent, hasMore bool, trailer interface{ MarshalVT() ([]byte, error) }) error {
	encodedTrailer, err := trailer.MarshalVT()
	if err != nil {
		return err
	}
	parts := encodeEvents(events, hasMore, tagstorev1.AppendEventsField)
	written, unwrittenCount := make(releaseSignal, len(parts)), 0
	var message mem.BufferSlice
	for _, part := range parts {
		if len(*part) <= maxQueuedMessageBytes {
			message = append(message, mem.SliceBuffer(bytes.Clone(*part)))
			partBuffers.Put(part)
		} else {
			message = append(message, mem.NewBuffer(part, written))
			unwrittenCount++
		}
	}
	if err := stream.SendMsg(append(message, mem.SliceBuffer(encodedTrailer))); err != nil {
		return err
	}
	if unwrittenCount > 0 && isCompressed(stream) {
		// gRPC has freed the parts and queued a compressed copy. A further message,
		// which repeats the position, blocks until at most 64 KiB of that copy remain.
		_ = stream.SendMsg(tagstorev1.EncodedMessage(encodedTrailer)) // The client may have ended the stream after the events.
		return nil
	}
	for range unwrittenCount {
		select {
		case <-written:
		case <-stream.Context().Done():
			// A client may end the stream as soon as it has the message.
			if len(written) == 0 {
				return stream.Context().Err()
			}
			<-written
		}
	}
	return nil
}

// releaseSignal is the mem.BufferPool of one message. It receives a value for each part that gRPC frees.
type releaseSignal chan struct{}

func (releaseSignal) Get(length int) *[]byte { return new(make([]byte, length)) }

func (s releaseSignal) Put(part *[]byte) {
	partBuffers.Put(part)
	s <- struct{}{}
}
