// Package tcp opens sockets that suit bursts of requests and replies.
//
// Where BBR is the system's congestion control, it paces each burst at the
// connection's past rate, and every ten seconds it limits the connection to
// four packets in flight for 200 ms. Both appear as tail latency, so these
// sockets use Reno instead. See journal/transport.md.
package tcp

import (
	"context"
	"net"
)

// NewDialer returns the dialer of Dial.
func NewDialer() net.Dialer { return net.Dialer{Control: replaceBBR} }

// Dial connects to address.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := NewDialer()
	return dialer.DialContext(ctx, "tcp", address)
}

// Resolve returns "ip:port" for each IP address of the host in address. It caches nothing.
func Resolve(ctx context.Context, address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	for index, ip := range addresses {
		addresses[index] = net.JoinHostPort(ip, port)
	}
	return addresses, err
}

// Listen binds address. Accepted connections inherit the listener's congestion control.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: replaceBBR}
	return config.Listen(context.Background(), "tcp", address)
}
