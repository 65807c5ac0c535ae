package tcp

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// GetInitialSilence reports whether connection has received no byte yet, and if so the time
// since it was established, which includes its wait in the listener's backlog.
func GetInitialSilence(connection net.Conn) (age time.Duration, isSilent bool) {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return 0, false
	}
	// These calls fail only for a closed socket.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			// A kernel that counts no bytes counts no segments either, not even those of the handshake.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Segs_in > 0 {
				age, isSilent = time.Duration(info.Last_data_recv)*time.Millisecond, info.Bytes_received == 0
			}
		})
	}
	return age, isSilent
}
