package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/connlimit"
)

// readBufferBytes lets one system call fetch a small frame with its header.
// The rest of a larger frame is read directly into its own allocation.
const readBufferBytes = 16 << 10

func (t *Transport) acceptConnections() {
	for {
		socket, err := t.config.Listener.Accept()
		if err == nil {
			t.goroutines.Go(func() { t.serveConnection(socket) })
			continue
		}
		t.logWarning("cannot accept a peer connection", "", err)
		if !t.sleepUnlessClosed(maxRedialDelay) {
			return
		}
	}
}

func (t *Transport) serveConnection(socket net.Conn) {
	limited := connlimit.Find(socket)
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := socket
	if t.config.TLS != nil {
		connection = tls.Server(socket, t.getTLSConfig(ctx, cancel))
	}
	hello, err := t.exchangeHello(connection)
	if err == nil {
		limited.Exempt()
		reader := notifyingReader{Reader: connection, received: make(chan struct{}, 1)}
		t.goroutines.Go(func() { t.sendKeepalives(connection, reader.received) })
		defer close(reader.received)
		err = t.receiveFrames(bufio.NewReaderSize(reader, readBufferBytes), protocol.NodeID(hello.Node))
	}
	// A peer that stops or restarts is reported by membership, not here.
	if _, isSocketError := errors.AsType[*net.OpError](err); !isSocketError && !errors.Is(err, io.EOF) {
		t.logWarning("closed a connection from a peer", socket.RemoteAddr().String(), err)
	}
}

// notifyingReader signals received after each read.
type notifyingReader struct {
	io.Reader
	received chan struct{}
}

func (r notifyingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	select {
	case r.received <- struct{}{}:
	default:
	}
	return byteCount, err
}

// sendKeepalives answers received data, so an idle connection costs nothing.
// A sender closes an idle link within twice idleTimeout, so one that stays
// silent for longer has vanished or leaked the connection.
func (t *Transport) sendKeepalives(connection net.Conn, received <-chan struct{}) {
	extendDeadline := func() { _ = connection.SetReadDeadline(time.Now().Add(3 * idleTimeout)) } // Read reports a closed socket.
	extendDeadline()
	for range received {
		extendDeadline()
		if _, err := connection.Write([]byte{0}); err != nil || !t.sleepUnlessClosed(keepaliveInterval) {
			return
		}
	}
}

func (t *Transport) receiveFrames(reader io.Reader, peer protocol.NodeID) error {
	deliver := func(received envelope, size int) {
		t.config.Deliver(protocol.Address{Node: peer, Actor: received.from}, received.to, received.message, size)
	}
	for {
		clusterID, body, err := readFrame(reader)
		if err != nil {
			return err
		}
		t.Statistics.ReceivedBytes.Add(uint64(frameHeaderBytes + len(body)))
		if err := t.checkClusterID(clusterID); err != nil {
			return err
		}
		if err := decodeMessages(body, deliver); err != nil {
			return err
		}
	}
}
