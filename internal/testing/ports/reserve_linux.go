package ports

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"syscall"
)

// reservePort binds a socket with SO_REUSEADDR and never listens on it. A node
// can still listen on that port, but while the node is down the kernel refuses
// connections and does not assign the port to another program.
func reservePort(address netip.AddrPort) (netip.AddrPort, io.Closer, error) {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return address, nil, err
	}
	socket := os.NewFile(uintptr(descriptor), address.String())
	optionErr := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	bindErr := syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	name, nameErr := syscall.Getsockname(descriptor)
	if err := errors.Join(optionErr, bindErr, nameErr); err != nil {
		return address, nil, errors.Join(err, socket.Close())
	}
	return netip.AddrPortFrom(address.Addr(), uint16(name.(*syscall.SockaddrInet4).Port)), socket, nil
}
