//go:build !linux

package tcp

import "net"

// GetSendProgress reports an empty socket.
func GetSendProgress(net.Conn) (acknowledgedBytes, queuedBytes uint64) { return 0, 0 }
