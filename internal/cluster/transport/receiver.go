package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/connlimit"
)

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
	c := t.newConnection(socket)
	defer c.cancel()
	if t.config.TLS != nil {
		c.Conn = tls.Server(c.socket, t.getTLSConfig(c.ctx, c.cancel))
	}
	hello, err := t.exchangeHello(c, "", false)
	if c.peer = protocol.NodeID(hello.Node); err == nil {
		t.reportLaterRegistration(&hello)
		err = t.processes.addConnection(c, hello.Process)
	}
	if err == nil {
		connlimit.Find(socket).Exempt()
		_ = c.SetReadDeadline(time.Now().Add(maxQuietDuration)) // Read reports a closed socket.
		if hello.IsShared {
			defer t.shareConnection(c)()
		}
		err = c.receiveFrames()
	}
	// A peer that stops or restarts is reported by membership, not here.
	if _, isSocketError := errors.AsType[*net.OpError](err); !isSocketError && !errors.Is(err, io.EOF) {
		t.logWarning("closed a connection from a peer", socket.RemoteAddr().String(), err)
	}
}

// shareConnection offers c to the control link to its peer, until the returned function is called.
func (t *Transport) shareConnection(c *connection) (withdraw func()) {
	t.accepted.Store(c.peer, c)
	return func() { t.accepted.CompareAndDelete(c.peer, c) }
}
