package tcp

import (
	"net"

	"golang.org/x/sys/unix"
)

// GetSendProgress returns how many bytes the peer has acknowledged, and how many further ones the socket holds.
// Their sum never exceeds what was written. Both are 0 if they are unknown.
func GetSendProgress(connection net.Conn) (acknowledgedBytes, queuedBytes uint64) {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return 0, 0
	}
	// These calls fail only for a closed socket.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			info, infoError := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			// A kernel that counts no bytes counts no segments either.
			if byteCount, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ); err == nil && infoError == nil && info.Segs_in > 0 {
				acknowledgedBytes, queuedBytes = info.Bytes_acked, uint64(byteCount)
			}
		})
	}
	return acknowledgedBytes, queuedBytes
}
