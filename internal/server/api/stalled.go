package api

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxQueuedMessageBytes is the largest message that sendEvents leaves in gRPC's queue.
	maxQueuedMessageBytes = 8 << 10
	// gRPC returns a buffer to its pool only from this capacity on.
	minReleasedBufferBytes = 1<<10 + 1
	// responsePartBytes is the step in which sendOnlyResponse observes progress.
	responsePartBytes = maxFrameBytes
	// writeQuotaBytes is how much of a stream gRPC queues before the next SendMsg blocks.
	writeQuotaBytes = 64 << 10
)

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
// onDequeued, unless nil, runs when gRPC has written or compressed the message.
func sendEvents(stream grpc.ServerStream, events []dcb.SequencedEvent, hasMore bool, onDequeued func(), trailer interface{ MarshalVT() ([]byte, error) }) error {
	encodedTrailer, err := trailer.MarshalVT()
	if err != nil {
		return err
	}
	parts := encodeEvents(len(events), hasMore, func(buffer []byte, index int) []byte { return tagstorev1.AppendEventsField(buffer, events, index) })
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
	var trailerBuffer mem.Buffer = mem.SliceBuffer(encodedTrailer)
	if onDequeued != nil {
		trailerBuffer = mem.NewBuffer(new(append(make([]byte, 0, minReleasedBufferBytes), encodedTrailer...)), releaseCallback(onDequeued))
	}
	if err := stream.SendMsg(append(message, trailerBuffer)); err != nil {
		return err
	}
	if unwrittenCount > 0 && isCompressed(stream) {
		// gRPC has freed the parts and queued a compressed copy. A further message,
		// which repeats the position, blocks until at most 64 KiB of that copy remain.
		_ = stream.SendMsg(tagstorev1.EncodedMessage(encodedTrailer)) // The client may have ended the stream after the events.
		return nil
	}
	for range unwrittenCount {
		if err := waitForPart(stream.Context(), written); err != nil {
			return err
		}
	}
	return nil
}

// sendOnlyResponse sends the response of a unary call, and returns when it has been written.
// client counts as stalled only while it accepts no part, so a slow link can finish a large response.
func sendOnlyResponse(stream grpc.ServerStream, client *credit.Client, encoded []byte) error {
	// gRPC would queue a compressed copy, whose progress is not visible.
	if err := grpc.SetSendCompressor(stream.Context(), encoding.Identity); err != nil {
		return err
	}
	written := make(sliceSignal, len(encoded)/responsePartBytes)
	var message mem.BufferSlice
	for part := range slices.Chunk(encoded, responsePartBytes) {
		if len(part) < responsePartBytes {
			message = append(message, mem.SliceBuffer(bytes.Clone(part)))
		} else {
			message = append(message, mem.NewBuffer(&part, written))
		}
	}
	err := stream.SendMsg(message)
	for partCount := 0; err == nil && partCount < cap(written); partCount++ {
		err = client.Send(func() error { return waitForPart(stream.Context(), written) })
	}
	return err
}

func waitForPart(ctx context.Context, written <-chan struct{}) error {
	select {
	case <-written:
	case <-ctx.Done():
		// A client may end the stream as soon as it has the message.
		if len(written) == 0 {
			return ctx.Err()
		}
		<-written
	}
	return nil
}

// releaseCallback is the mem.BufferPool of one buffer. It runs when gRPC frees that.
type releaseCallback func()

func (releaseCallback) Get(length int) *[]byte { return new(make([]byte, length)) }

func (f releaseCallback) Put(*[]byte) { f() }

// sliceSignal is releaseSignal for parts that share one array, and therefore are not reused.
type sliceSignal chan struct{}

func (sliceSignal) Get(length int) *[]byte { return new(make([]byte, length)) }

func (s sliceSignal) Put(*[]byte) { s <- struct{}{} }

// releaseSignal is the mem.BufferPool of one message. It receives a value for each part that gRPC frees.
type releaseSignal chan struct{}

func (releaseSignal) Get(length int) *[]byte { return new(make([]byte, length)) }

func (s releaseSignal) Put(part *[]byte) {
	partBuffers.Put(part)
	s <- struct{}{}
}
