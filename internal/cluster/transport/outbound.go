package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// openConnection runs the handshakes on socket until dialContext ends. It closes socket if they fail.
func (t *Transport) openConnection(dialContext context.Context, socket net.Conn, key linkKey) (*connection, error) {
	c := t.newConnection(socket)
	defer context.AfterFunc(dialContext, c.cancel)()
	if t.config.TLS != nil {
		config := t.getTLSConfig(c.ctx, c.cancel).Clone()
		config.ServerName, _, _ = net.SplitHostPort(string(key.peer)) // Resolve has parsed it.
		if key.class == classSeed {
			AcceptAnyPeer(config, func() *x509.CertPool { return config.RootCAs })
		}
		c.Conn = tls.Client(c.socket, config)
	}
	hello, err := t.exchangeHello(c, key.peer, key.class == classControl)
	if err == nil && key.class != classSeed {
		err = hello.CheckNode(key.peer)
	}
	if c.peer = protocol.NodeID(hello.Node); err == nil {
		err = t.processes.addConnection(c, hello.Process)
	}
	if err != nil {
		c.cancel()
		if dialContext.Err() == nil {
			t.logWarning("handshake with peer failed", string(key.peer), err)
		}
		return nil, err
	}
	return c, nil
}
