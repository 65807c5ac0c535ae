//go:build !linux

package ports

import (
	"io"
	"net"
	"net/netip"
)

// reservePort checks that address is free and releases it again, because only
// Linux lets a node listen on a port that another socket has bound.
func reservePort(address netip.AddrPort) (netip.AddrPort, io.Closer, error) {
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return address, nil, err
	}
	return netip.MustParseAddrPort(listener.Addr().String()), io.NopCloser(nil), listener.Close()
}
