package localcluster

import (
	"net"
	"time"
)

// RemoteLink forwards connections to some addresses, as the network between two regions would. It is safe for concurrent use.
type RemoteLink struct {
	// Addresses is parallel to the targets.
	Addresses []string
	network   *proxyNetwork
	listeners []net.Listener
}

// StartRemoteLink listens on free loopback ports.
func StartRemoteLink(targets []string, roundTrip time.Duration) (*RemoteLink, error) {
	l := &RemoteLink{network: newProxyNetwork()}
	l.network.setRoundTrip(allNodes, roundTrip)
	for _, target := range targets {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			l.Close()
			return nil, err
		}
		l.listeners, l.Addresses = append(l.listeners, listener), append(l.Addresses, listener.Addr().String())
		go func() {
			for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
				go l.forwardConnection(source, target)
			}
		}()
	}
	return l, nil
}

// remoteDirection stands for both directions of every connection of a RemoteLink.
var remoteDirection = link{from: "local", to: "remote"}

func (l *RemoteLink) forwardConnection(source net.Conn, targetAddress string) {
	defer source.Close()
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	connection := l.network.addConnection(remoteDirection, source)
	defer l.network.removeConnection(connection)
	target = l.network.delayConnection(target, remoteDirection)
	go connection.copyBytes(source, target)
	connection.copyBytes(target, source)
}

// Cut silently discards all traffic until Heal.
func (l *RemoteLink) Cut() { l.network.cutLink(remoteDirection) }

// Heal closes the connections that have lost bytes.
func (l *RemoteLink) Heal() { l.network.healLinks() }

// Close stops the listeners, and closes the connections.
func (l *RemoteLink) Close() {
	for _, listener := range l.listeners {
		_ = listener.Close() // It fails only if it is closed already.
	}
	l.Cut()
	l.Heal()
}
