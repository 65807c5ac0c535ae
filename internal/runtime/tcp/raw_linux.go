package tcp

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// UseRawSyscalls returns connection with reads and writes that bypass Go's
// accounting of blocking system calls, which a nonblocking socket does not need.
// In a process that is often idle, that accounting restarts the runtime's
// monitor thread, which then polls every 20 µs. See journal/decide.md.
func UseRawSyscalls(connection net.Conn) net.Conn {
	if socket, ok := connection.(*net.TCPConn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			return &rawSocket{Conn: connection, raw: raw}
		}
	}
	return connection
}

type rawSocket struct {
	net.Conn
	raw syscall.RawConn
}

func (s *rawSocket) Read(buffer []byte) (byteCount int, err error) {
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) bool {
		byteCount, errno = transferBytes(unix.SYS_READ, descriptor, buffer)
		return errno != unix.EAGAIN
	})
	if err == nil && errno == 0 && byteCount == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return byteCount, cmp.Or(err, convertErrno("read", errno))
}

func (s *rawSocket) Write(buffer []byte) (byteCount int, err error) {
	var errno syscall.Errno
	err = s.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && byteCount < len(buffer); {
			var writtenCount int
			writtenCount, errno = transferBytes(unix.SYS_WRITE, descriptor, buffer[byteCount:])
			byteCount += writtenCount
		}
		return errno != unix.EAGAIN
	})
	return byteCount, cmp.Or(err, convertErrno("write", errno))
}

func transferBytes(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		byteCount, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(byteCount), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func convertErrno(syscallName string, errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return &net.OpError{Op: syscallName, Net: "tcp", Err: os.NewSyscallError(syscallName, errno)}
}
