package tcp

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
)

// maxRecordBytes is the most that one TLS record holds.
const maxRecordBytes = 16 << 10

var recordBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// NewTLSCredentials is credentials.NewTLS, except that each write of gRPC is one system call. TLS alone makes one, and a packet, of each record.
func NewTLSCredentials(config *tls.Config) credentials.TransportCredentials {
	return tlsCredentials{credentials.NewTLS(config)}
}

type tlsCredentials struct {
	credentials.TransportCredentials
}

func (c tlsCredentials) Clone() credentials.TransportCredentials {
	return tlsCredentials{c.TransportCredentials.Clone()}
}

func (c tlsCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return runHandshake(socket, func(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
		return c.TransportCredentials.ClientHandshake(ctx, authority, socket)
	})
}

func (c tlsCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return runHandshake(socket, c.TransportCredentials.ServerHandshake)
}

func runHandshake(socket net.Conn, handshake func(net.Conn) (net.Conn, credentials.AuthInfo, error)) (net.Conn, credentials.AuthInfo, error) {
	records := &recordSocket{Conn: socket}
	connection, info, err := handshake(records)
	if err != nil {
		return nil, nil, err
	}
	return &coalescingConnection{connection, records}, info, nil
}

// recordSocket lies below TLS.
type recordSocket struct {
	net.Conn
	// mutex guards buffer and orders the writes, since TLS also writes while it reads.
	mutex sync.Mutex
	// buffer, unless it is nil, takes the writes.
	buffer *bytes.Buffer
}

func (s *recordSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buffer != nil {
		return s.buffer.Write(data)
	}
	return s.Conn.Write(data)
}

// coalescingConnection lies above TLS. It has one writer.
type coalescingConnection struct {
	net.Conn
	records *recordSocket
}

func (c *coalescingConnection) Write(data []byte) (int, error) {
	if len(data) <= maxRecordBytes {
		return c.Conn.Write(data)
	}
	s, buffer := c.records, recordBuffers.Get().(*bytes.Buffer)
	defer recordBuffers.Put(buffer)
	buffer.Reset()
	s.mutex.Lock()
	s.buffer = buffer
	s.mutex.Unlock()
	byteCount, err := c.Conn.Write(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buffer = nil; err == nil {
		_, err = s.Conn.Write(buffer.Bytes())
	}
	return byteCount, err
}

// Close interrupts a blocked write, as that of a tls.Conn does.
func (c *coalescingConnection) Close() error {
	if !c.records.mutex.TryLock() {
		return c.records.Close()
	}
	c.records.mutex.Unlock()
	return c.Conn.Close()
}
