//go:build unix

package tcp

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// IsReadable reports whether a read of socket would return at once. It neither reads nor waits for a concurrent read.
func IsReadable(socket syscall.RawConn) (isReadable bool) {
	// Control fails only for a closed socket.
	_ = socket.Control(func(descriptor uintptr) {
		readyCount, err := 0, error(unix.EINTR)
		for err == unix.EINTR { //nolint:errorlint // Poll returns a plain Errno.
			readyCount, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		}
		isReadable = readyCount > 0
	})
	return isReadable
}
