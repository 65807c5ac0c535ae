//go:build !linux

package tcp

import "net"

// UseRawSyscalls returns connection unchanged.
func UseRawSyscalls(connection net.Conn) net.Conn { return connection }
