// Package ports keeps a loopback port for a server that stops and starts again.
package ports

import (
	"fmt"
	"io"
	"net/netip"
)

// AnyAddress lets the operating system choose the port.
const AnyAddress = "127.0.0.1:0"

// Reserve returns the bound address. Until the reservation is closed, the operating system
// gives its port only to a socket that names it. A port may have several reservations.
func Reserve(address string) (string, io.Closer, error) {
	requested, err := netip.ParseAddrPort(address)
	if err != nil {
		return "", nil, err
	}
	bound, reservation, err := reservePort(requested)
	if err != nil {
		return "", nil, fmt.Errorf("address %s is not available: %w", address, err)
	}
	return bound.String(), reservation, nil
}

// Test is the part of testing.TB that ReserveForTest uses.
type Test interface {
	Cleanup(func())
	Fatal(arguments ...any)
}

// ReserveForTest sets each of addresses to a free one, which stays reserved until t ends.
func ReserveForTest(t Test, addresses ...*string) {
	for _, address := range addresses {
		bound, reservation, err := Reserve(AnyAddress)
		if err != nil {
			t.Fatal(err)
		}
		*address = bound
		t.Cleanup(func() { _ = reservation.Close() }) // The socket has no data.
	}
}
