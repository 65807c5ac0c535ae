package localcluster

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/wildgate/tagstore/internal/storage/jsonfile"
)

const (
	layoutName  = "layout.json"
	freeAddress = "127.0.0.1:0"
)

// The offsets of a node's ports from its first.
const (
	httpPortOffset = iota
	grpcPortOffset
	peerPortOffset
	portsPerNode
)

// layout is the state that a later run on the same directory needs.
type layout struct {
	// PeerAddresses are the node IDs, so they never change.
	PeerAddresses []string `json:"peerAddresses"`
	Initialized   bool     `json:"initialized"`
}

func (c *Cluster) writeLayout() error { return jsonfile.Write(c.getPath(layoutName), c.layout) }

// addMember allocates the addresses of the next node.
func (c *Cluster) addMember() (err error) {
	index := len(c.members)
	name := fmt.Sprintf("node%d", index)
	added := &member{Node: Node{DataDirectory: c.getPath(name), LogPath: c.getPath(name + ".log")}}
	if added.HTTPAddress, err = c.reserveAddress(c.getDefaultAddress(index, httpPortOffset)); err != nil {
		return err
	}
	if added.GRPCAddress, err = c.reserveAddress(c.getDefaultAddress(index, grpcPortOffset)); err != nil {
		return err
	}
	isKnown := index < len(c.layout.PeerAddresses)
	peerAddress := c.getDefaultAddress(index, peerPortOffset)
	if isKnown {
		peerAddress = c.layout.PeerAddresses[index]
	}
	if added.PeerAddress, added.peerListenAddress, err = c.openPeerAddress(peerAddress); err != nil {
		return err
	}
	if !isKnown {
		c.layout.PeerAddresses = append(c.layout.PeerAddresses, added.PeerAddress)
	}
	c.members = append(c.members, added)
	return nil
}

// openPeerAddress returns the address that peers dial and the one that the
// node listens on. They differ when a proxy is between them.
func (c *Cluster) openPeerAddress(address string) (advertised, listenAddress string, err error) {
	if !c.config.ProxyPeers {
		advertised, err = c.reserveAddress(address)
		return advertised, advertised, err
	}
	if listenAddress, err = c.reserveAddress(freeAddress); err != nil {
		return "", "", err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", "", err
	}
	c.resources = append(c.resources, listener)
	go c.network.serveListener(listener, listenAddress)
	return listener.Addr().String(), listenAddress, nil
}

func (c *Cluster) getDefaultAddress(index, portOffset int) string {
	if c.config.BasePort == 0 {
		return freeAddress
	}
	return fmt.Sprintf("127.0.0.1:%d", c.config.BasePort+index*portsPerNode+portOffset)
}

// reserveAddress binds address before any node starts, so that the cluster
// never sends a request to a port that another program owns.
func (c *Cluster) reserveAddress(address string) (string, error) {
	requested, err := netip.ParseAddrPort(address)
	if err != nil {
		return "", err
	}
	bound, reservation, err := reservePort(requested)
	if err != nil {
		return "", fmt.Errorf("address %s is not available: %w", address, err)
	}
	c.resources = append(c.resources, reservation)
	return bound.String(), nil
}
