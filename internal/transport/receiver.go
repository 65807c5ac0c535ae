package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"

	"github.com/wildgate/tagstore/internal/protocol"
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
		if !t.sleep(maxRedialDelay) {
			return
		}
	}
}

func (t *Transport) serveConnection(socket net.Conn) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := socket
	if t.config.TLS != nil {
		connection = tls.Server(socket, t.config.TLS)
	}
	peer, err := t.exchangeHello(connection)
	if err == nil {
		t.goroutines.Go(func() { t.sendKeepalives(connection) })
		err = t.receiveFrames(bufio.NewReaderSize(connection, readBufferBytes), peer)
	}
	// A peer that stops or restarts is reported by membership, not here.
	if _, isSocketError := errors.AsType[*net.OpError](err); !isSocketError && !errors.Is(err, io.EOF) {
		t.logWarning("closed a connection from a peer", socket.RemoteAddr().String(), err)
	}
}

// sendKeepalives also makes TCP detect a sender that vanished, which ends receiveFrames.
func (t *Transport) sendKeepalives(connection net.Conn) {
	for t.sleep(keepaliveInterval) {
		if _, err := connection.Write([]byte{0}); err != nil {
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
