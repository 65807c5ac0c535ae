package bench

import (
	"context"
	"io"
	"net"
)

// StartLoadBalancer forwards each TCP connection to the next of backends, until
// ctx ends. It returns its loopback address.
func StartLoadBalancer(ctx context.Context, backends []string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for index := 0; ; index++ {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(ctx, connection, backends[index%len(backends)])
		}
	}()
	return listener.Addr().String(), nil
}

// forwardConnection closes both sides when either ends or fails. The client reports the failure.
func forwardConnection(ctx context.Context, connection net.Conn, backend string) {
	defer connection.Close()
	upstream, err := new(net.Dialer).DialContext(ctx, "tcp", backend)
	if err != nil {
		return
	}
	defer upstream.Close()
	ctx, cancel := context.WithCancel(ctx)
	copyBytes := func(destination, source net.Conn) {
		defer cancel()
		_, _ = io.Copy(destination, source)
	}
	go copyBytes(upstream, connection)
	go copyBytes(connection, upstream)
	<-ctx.Done()
}
