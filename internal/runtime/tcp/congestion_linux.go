package tcp

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// replaceBBR selects Reno, the one algorithm that every kernel has and by
// default allows without privileges. A refusal costs only latency.
func replaceBBR(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if strings.HasPrefix(name, "bbr") {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}
