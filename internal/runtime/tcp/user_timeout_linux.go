package tcp

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// WithUserTimeout sets TCP_USER_TIMEOUT on the connections of listener, which
// then fail once sent data has been unacknowledged for timeout.
func WithUserTimeout(listener net.Listener, timeout time.Duration) net.Listener {
	return userTimeoutListener{listener, timeout}
}

type userTimeoutListener struct {
	net.Listener
	timeout time.Duration
}

func (l userTimeoutListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		// These calls fail only for a closed socket, which its first read reports.
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(l.timeout.Milliseconds()))
			})
		}
	}
	return connection, err
}
