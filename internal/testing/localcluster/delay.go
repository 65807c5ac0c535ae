package localcluster

import (
	"io"
	"net"
	"time"
)

const (
	delayedChunkBytes = 64 << 10
	// maxDelayedChunks bounds what one direction of a connection has in flight.
	maxDelayedChunks = 256
	// allNodes is the key in proxyNetwork.roundTrips that applies to every link.
	allNodes = ""
)

// SetRoundTrip delays all traffic between nodes by half of roundTrip in each
// direction. It has no effect without Config.ProxyPeers.
func (c *Cluster) SetRoundTrip(roundTrip time.Duration) { c.network.setRoundTrip(allNodes, roundTrip) }

// DelayNode lengthens the round trips between a node and its peers by delay, which
// replaces the node's previous one. It has no effect without Config.ProxyPeers.
func (c *Cluster) DelayNode(index int, delay time.Duration) {
	c.network.setRoundTrip(c.Nodes()[index].PeerAddress, delay)
}

func (n *proxyNetwork) setRoundTrip(peerAddress string, roundTrip time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.roundTrips[peerAddress] = roundTrip
}

func (n *proxyNetwork) getDelay(direction link) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return (n.roundTrips[allNodes] + n.roundTrips[direction.from] + n.roundTrips[direction.to]) / 2
}

// delayConnection returns socket with both directions delayed.
func (n *proxyNetwork) delayConnection(socket net.Conn, direction link) net.Conn {
	inner, outer := net.Pipe()
	go n.copyDelayed(inner, socket, direction)
	go n.copyDelayed(socket, inner, direction)
	return outer
}

// copyDelayed closes writer once reader has ended and its bytes are written, and reader after a failed write.
func (n *proxyNetwork) copyDelayed(writer io.WriteCloser, reader io.ReadCloser, direction link) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, maxDelayedChunks)
	go func() {
		defer writer.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.dueAt))
			if _, err := writer.Write(next.data); err != nil {
				_ = reader.Close()
			}
		}
	}()
	defer close(chunks)
	for buffer := make([]byte, delayedChunkBytes); ; {
		size, err := reader.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now().Add(n.getDelay(direction))}
	}
}
