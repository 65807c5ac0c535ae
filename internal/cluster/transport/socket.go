package transport

import (
	"net"
	"sync"
)

// coalescingSocket lies below TLS, which would make a system call and a packet of every 16 KiB of a frame.
type coalescingSocket struct {
	net.Conn
	mutex       sync.Mutex // guards the fields below, since TLS also writes while it reads
	isBuffering bool
	buffer      []byte
}

func (s *coalescingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isBuffering {
		return s.Conn.Write(data)
	}
	s.buffer = append(s.buffer, data...)
	return len(data), nil
}

// writeFrame passes frame through connection, which must write to s, with one write to the network.
// A very large frame is not copied.
func (s *coalescingSocket) writeFrame(connection net.Conn, frame []byte) error {
	s.mutex.Lock()
	s.isBuffering = len(frame) <= 2*targetFrameBytes
	s.mutex.Unlock()
	_, err := connection.Write(frame)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && len(s.buffer) > 0 {
		_, err = s.Conn.Write(s.buffer)
	}
	s.isBuffering, s.buffer = false, s.buffer[:0]
	return err
}
