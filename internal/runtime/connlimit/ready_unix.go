//go:build unix

package connlimit

import (
	"cmp"
	"errors"
	"io"
	"os"
	"syscall"

	"google.golang.org/grpc/mem"
)

// ReadOnReady takes a buffer from pool only once data has arrived. gRPC does so
// by itself for a *net.TCPConn. For any other type without this method, it
// keeps a buffer for each idle connection.
func (c *Connection) ReadOnReady(bufferBytes int, pool mem.BufferPool) (buffer *[]byte, byteCount int, err error) {
	socket, isSocket := c.Conn.(syscall.Conn)
	if !isSocket || !c.isTrusted.Load() {
		var received [anonymousReadBytes]byte
		if byteCount, err = c.Read(received[:min(len(received), bufferBytes)]); err != nil {
			return nil, 0, err
		}
		buffer = pool.Get(bufferBytes)
		return buffer, copy(*buffer, received[:byteCount]), nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, 0, err
	}
	var readError error
	err = raw.Read(func(descriptor uintptr) bool {
		buffer = pool.Get(bufferBytes)
		for readError = syscall.EINTR; errors.Is(readError, syscall.EINTR); {
			byteCount, readError = syscall.Read(int(descriptor), *buffer)
		}
		if byteCount <= 0 {
			pool.Put(buffer)
		}
		return !errors.Is(readError, syscall.EAGAIN)
	})
	if byteCount <= 0 {
		return nil, 0, cmp.Or(err, os.NewSyscallError("read", readError), io.EOF)
	}
	c.recordRead()
	return buffer, byteCount, nil
}
