package localcluster

import (
	"fmt"
	"net"

	"github.com/wildgate/tagstore/internal/storage/jsonfile"
	"github.com/wildgate/tagstore/internal/testing/ports"
)

const layoutName = "layout.json"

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
	if index == len(c.layout.PeerAddresses) {
		address, err := c.reservePeerAddress(c.getDefaultAddress(index, peerPortOffset))
		if err != nil {
			return err
		}
		c.layout.PeerAddresses = append(c.layout.PeerAddresses, address)
	}
	added.PeerAddress = c.layout.PeerAddresses[index]
	if added.peerListenAddress, err = c.openPeerAddress(added.PeerAddress); err != nil {
		return err
	}
	c.members = append(c.members, added)
	return nil
}

// openPeerAddress returns the address that the node listens on. It differs from
// address, which peers dial, when a proxy is between them.
func (c *Cluster) openPeerAddress(address string) (listenAddress string, err error) {
	if !c.config.ProxyPeers {
		return address, nil
	}
	if listenAddress, err = c.reserveAddress(ports.AnyAddress); err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	c.resources = append(c.resources, listener)
	go c.network.serveListener(listener, listenAddress)
	return listenAddress, nil
}

func (c *Cluster) getDefaultAddress(index, portOffset int) string {
	if c.config.BasePort == 0 {
		return ports.AnyAddress
	}
	return fmt.Sprintf("127.0.0.1:%d", c.config.BasePort+index*portsPerNode+portOffset)
}

// reserveAddress binds address before any node starts, so that the cluster
// never sends a request to a port that another program owns.
func (c *Cluster) reserveAddress(address string) (string, error) {
	bound, reservation, err := ports.Reserve(address)
	if err == nil {
		c.resources = append(c.resources, reservation)
	}
	return bound, err
}

// reservePeerAddress is reserveAddress for a node's ID, which outlives the Cluster.
func (c *Cluster) reservePeerAddress(address string) (string, error) {
	if c.config.KeepReservation == nil {
		return c.reserveAddress(address)
	}
	bound, reservation, err := ports.Reserve(address)
	if err == nil {
		c.config.KeepReservation(reservation)
	}
	return bound, err
}

// reserveKnownPeerAddresses precedes every choice of a free port, which could be one of them.
func (c *Cluster) reserveKnownPeerAddresses() error {
	for _, address := range c.layout.PeerAddresses {
		if _, err := c.reservePeerAddress(address); err != nil {
			return err
		}
	}
	return nil
}
