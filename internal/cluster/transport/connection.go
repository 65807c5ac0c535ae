package transport

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/compression"
)

// readBufferBytes lets one system call fetch a small frame with its header.
// The rest of a larger frame is read directly into its own allocation.
const readBufferBytes = 16 << 10

// connection is a socket to a peer. After the handshake both ends are alike: each reads
// frames, may write frames, and confirms received data with a frame, an empty one if it has no other.
type connection struct {
	// earlierNonces are the processes that the next frame supersedes. After the handshake, only the reader uses it.
	earlierNonces []uint64
	// openedAt and mapAtOpening tell which processes were known before this end's hello.
	openedAt     time.Time
	mapAtOpening *protocol.ClusterMap

	// Conn is socket, or TLS on top of it.
	net.Conn
	socket    *coalescingSocket
	transport *Transport
	peer      protocol.NodeID
	// ctx ends when the connection is dead. Cancelling it closes the socket.
	ctx    context.Context
	cancel context.CancelFunc

	// versions are those that its frames may have.
	versions     protocol.VersionRange
	isCompressed bool
	// received is signalled by the bytes of every frame that has messages.
	received chan struct{}
	// hasWritten is set by each write, and cleared by sendKeepalives. That sets hasReceived, which the link clears.
	hasWritten, hasReceived atomic.Bool
	// isAwaitingPeer is set from a write until the next bytes arrive.
	isAwaitingPeer atomic.Bool

	writeMutex sync.Mutex
}

// newConnection takes ownership of socket.
func (t *Transport) newConnection(socket net.Conn) *connection {
	c := &connection{
		socket: &coalescingSocket{Conn: socket}, transport: t, received: make(chan struct{}, 1),
		isCompressed: compression.ShouldCompress(socket, t.config.TLS != nil),
	}
	c.Conn = c.socket
	t.processes.recordOpening(c)
	c.ctx, c.cancel = context.WithCancel(t.ctx)
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	return c
}

// Close never blocks, unlike that of a TLS connection.
func (c *connection) Close() error {
	c.cancel()
	return nil
}

func (c *connection) isAlive() bool { return c != nil && c.ctx.Err() == nil }

// sendFrame writes a frame with messages. The peer must send something within keepaliveTimeout.
func (c *connection) sendFrame(frame []byte) error {
	if !c.isAwaitingPeer.Swap(true) {
		_ = c.SetReadDeadline(time.Now().Add(keepaliveTimeout)) // Read reports a closed socket.
	}
	return c.writeFrame(frame)
}

func (c *connection) writeFrame(frame []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.hasWritten.Store(true)
	_ = c.SetWriteDeadline(time.Now().Add(writeTimeout)) // Write reports a closed socket.
	return c.socket.writeFrame(c.Conn, frame)
}

// Read extends the read deadline.
func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		_ = c.SetReadDeadline(time.Now().Add(maxQuietDuration)) // Read reports a closed socket.
		c.isAwaitingPeer.Store(false)
	}
	return byteCount, err
}

// receiveFrames delivers messages until the connection fails, and then closes it.
func (c *connection) receiveFrames() error {
	t := c.transport
	defer c.cancel()
	t.goroutines.Go(c.sendKeepalives)
	var label frameLabel
	deliver := func(received envelope, size int) error {
		if err := t.adoptFrameVersion(label, received); err != nil {
			return err
		}
		t.config.Deliver(protocol.Address{Node: c.peer, Actor: received.from}, received.to, received.message, size)
		return nil
	}
	reader := bufio.NewReaderSize(c, readBufferBytes)
	bodyReader := &notifyingReader{Reader: reader, received: c.received}
	for {
		nextLabel, body, frameBytes, err := readFrame(reader, bodyReader)
		if err != nil {
			return err
		}
		t.Statistics.ReceivedBytes.Add(uint64(frameBytes))
		label = nextLabel
		// After a raise, the frames of a peer that cannot follow still have a version of the connection.
		if err := cmp.Or(t.checkClusterID(label.clusterID), c.versions.CheckVersion(max(label.version, t.config.VersionStore.GetVersion()))); err != nil {
			return err
		}
		t.processes.supersedeEarlierProcesses(c)
		// The buffer may still hold frames of a process that has been replaced.
		if !c.isAlive() {
			return io.EOF
		}
		if err := decodeMessages(body, label.version, deliver); err != nil {
			return err
		}
	}
}

// notifyingReader signals received after each read.
type notifyingReader struct {
	io.Reader
	received chan struct{}
}

func (r *notifyingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	select {
	case r.received <- struct{}{}:
	default:
	}
	return byteCount, err
}

// sendKeepalives answers received data unless a frame does, so neither an idle nor a busy connection pays.
func (c *connection) sendKeepalives() {
	for {
		select {
		case <-c.received:
		case <-c.ctx.Done():
			return
		}
		c.hasWritten.Store(false)
		c.hasReceived.Store(true)
		if !c.transport.sleepUnlessClosed(keepaliveInterval) {
			return
		}
		label, err := c.getFrameLabel()
		if frame, _ := encodeFrame(nil, label, nil); err != nil || !c.hasWritten.Load() && c.writeFrame(frame) != nil {
			c.cancel()
		}
	}
}
