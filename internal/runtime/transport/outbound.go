package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
	"time"

	"github.com/wildgate/tagstore/internal/runtime/compression"
)

type outboundConnection struct {
	net.Conn
	// ctx ends when the connection is dead. Cancelling it closes the socket.
	ctx    context.Context
	cancel context.CancelFunc

	isCompressed bool

	mutex sync.Mutex // guards awaitsKeepalive and the read deadline
	// awaitsKeepalive is set from a write until the next keepalive.
	awaitsKeepalive bool
}

// openConnection runs the handshakes on socket until dialContext ends. It closes socket if they fail.
func (t *Transport) openConnection(dialContext context.Context, socket net.Conn, key linkKey) (*outboundConnection, error) {
	ctx, cancel := context.WithCancel(t.ctx)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	defer context.AfterFunc(dialContext, cancel)()
	connection := &outboundConnection{Conn: socket, ctx: ctx, cancel: cancel, isCompressed: compression.ShouldCompress(socket, t.config.TLS != nil)}
	if t.config.TLS != nil {
		config := t.getTLSConfig(ctx, cancel).Clone()
		config.ServerName, _, _ = net.SplitHostPort(string(key.peer)) // Resolve has parsed it.
		if key.class == classSeed {
			AcceptAnyPeer(config, func() *x509.CertPool { return config.RootCAs })
		}
		connection.Conn = tls.Client(socket, config)
	}
	hello, err := t.exchangeHello(connection)
	if err == nil && key.class != classSeed {
		err = hello.CheckNode(key.peer)
	}
	if err != nil {
		cancel()
		if dialContext.Err() == nil {
			t.logWarning("handshake with peer failed", string(key.peer), err)
		}
		return nil, err
	}
	return connection, nil
}

// Close never blocks, unlike that of a TLS connection.
func (c *outboundConnection) Close() error {
	c.cancel()
	return nil
}

func (c *outboundConnection) watchKeepalives() {
	defer c.cancel()
	var buffer [16]byte
	for {
		if _, err := c.Read(buffer[:]); err != nil {
			return
		}
		c.setAwaitsKeepalive(false)
	}
}

func (c *outboundConnection) setAwaitsKeepalive(awaitsKeepalive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.awaitsKeepalive == awaitsKeepalive {
		return
	}
	var deadline time.Time
	if c.awaitsKeepalive = awaitsKeepalive; awaitsKeepalive {
		deadline = time.Now().Add(keepaliveTimeout)
	}
	_ = c.SetReadDeadline(deadline) // Read reports a closed socket.
}
