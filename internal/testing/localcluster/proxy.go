package localcluster

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
)

// link is one direction between two peer addresses.
type link struct{ from, to string }

// proxyNetwork forwards peer connections. Each names its dialer in the handshake,
// so one proxy in front of each node can cut either direction of any link.
type proxyNetwork struct {
	mutex       sync.Mutex
	cutLinks    map[link]bool
	connections map[*proxyConnection]struct{}
	// roundTrips holds the added delays by peer address.
	roundTrips map[string]time.Duration
}

// proxyConnection is one direction of a connection.
type proxyConnection struct {
	link
	source net.Conn
	// discarding is never reset: a stream that lost bytes cannot continue.
	discarding atomic.Bool
}

func newProxyNetwork() *proxyNetwork {
	return &proxyNetwork{cutLinks: map[link]bool{}, connections: map[*proxyConnection]struct{}{}, roundTrips: map[string]time.Duration{}}
}

// CutLink silently discards what node from sends to node to. The opposite
// direction is unaffected. It panics without Config.ProxyPeers.
func (c *Cluster) CutLink(from, to int) {
	if !c.config.ProxyPeers {
		panic("localcluster: CutLink requires Config.ProxyPeers")
	}
	nodes := c.Nodes()
	c.network.cutLink(link{from: nodes[from].PeerAddress, to: nodes[to].PeerAddress})
}

func (n *proxyNetwork) cutLink(cut link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cutLinks[cut] = true
	for connection := range n.connections {
		if connection.link == cut {
			connection.discarding.Store(true)
		}
	}
}

// IsolateNode cuts every link from and to a node. Clients still reach it.
func (c *Cluster) IsolateNode(index int) {
	for other := range c.Nodes() {
		c.CutLink(index, other)
		c.CutLink(other, index)
	}
}

// HealLinks restores every link.
func (c *Cluster) HealLinks() { c.network.healLinks() }

func (n *proxyNetwork) healLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.cutLinks)
	for connection := range n.connections {
		if connection.discarding.Load() {
			_ = connection.source.Close()
		}
	}
}

func (n *proxyNetwork) serveListener(listener net.Listener, targetAddress string) {
	for {
		source, err := listener.Accept()
		if err != nil {
			return
		}
		go n.forwardConnection(source, listener.Addr().String(), targetAddress)
	}
}

func (n *proxyNetwork) forwardConnection(source net.Conn, receiver, targetAddress string) {
	defer source.Close()
	var consumed bytes.Buffer
	hello, err := handshake.Read(io.TeeReader(source, &consumed))
	if err != nil {
		return
	}
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	target = n.delayConnection(target, link{from: hello.Node, to: receiver})
	outward := n.addConnection(link{from: hello.Node, to: receiver}, source)
	defer n.removeConnection(outward)
	go func() {
		// Only a cut of the dialer's direction stops the handshake, or one of the other would cut both.
		if outward.discarding.Load() {
			outward.copyBytes(source, target)
		} else if _, err := handshake.Read(io.TeeReader(target, source)); err == nil {
			back := n.addConnection(link{from: receiver, to: hello.Node}, source)
			defer n.removeConnection(back)
			back.copyBytes(source, target)
		}
		_ = source.Close()
	}()
	outward.copyBytes(target, io.MultiReader(&consumed, source))
}

func (n *proxyNetwork) addConnection(direction link, source net.Conn) *proxyConnection {
	connection := &proxyConnection{link: direction, source: source}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	connection.discarding.Store(n.cutLinks[direction])
	n.connections[connection] = struct{}{}
	return connection
}

func (n *proxyNetwork) removeConnection(connection *proxyConnection) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.connections, connection)
}

func (c *proxyConnection) copyBytes(writer io.WriteCloser, reader io.Reader) {
	defer writer.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, err := reader.Read(buffer)
		if err == nil && !c.discarding.Load() {
			_, err = writer.Write(buffer[:size])
		}
		if err != nil {
			return
		}
	}
}
