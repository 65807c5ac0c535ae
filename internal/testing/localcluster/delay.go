package localcluster

import (
	"io"
	"net"
	"sync/atomic"
	"time"
)

const (
	delayedChunkBytes = 64 << 10
	// maxDelayedChunks bounds what one direction of a connection has in flight.
	maxDelayedChunks = 256
)

// SetRoundTrip delays all traffic between nodes by half of roundTrip in each
// direction. It has no effect without Config.ProxyPeers.
func (c *Cluster) SetRoundTrip(roundTrip time.Duration) { c.linkDelay.Store(int64(roundTrip / 2)) }

// delayingListener delays both directions of its connections.
type delayingListener struct {
	net.Listener
	delay *atomic.Int64
}

func (l delayingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	inner, outer := net.Pipe()
	go l.copyDelayed(inner, socket)
	go l.copyDelayed(socket, inner)
	return outer, nil
}

// copyDelayed closes writer once reader has ended and its bytes are written, and reader after a failed write.
func (l delayingListener) copyDelayed(writer io.WriteCloser, reader io.ReadCloser) {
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
		chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now().Add(time.Duration(l.delay.Load()))}
	}
}
