package transport

import (
	"context"
	"net"
	"time"
)

const (
	dialTimeout = 8 * time.Second
	// dialOverlapInterval separates the concurrent attempts of one dial.
	dialOverlapInterval = time.Second
)

// dialWithOverlap returns the first result of repeated calls of dial. An early
// attempt may take until dialTimeout on a slow network, while a later one finds
// a healed network without waiting through TCP's retransmission backoff.
func dialWithOverlap(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	results := make(chan result)
	runAttempt := func() {
		socket, err := dial(ctx)
		select {
		case results <- result{socket, err}:
		case <-ctx.Done():
			if err == nil {
				_ = socket.Close()
			}
		}
	}
	for {
		go runAttempt()
		select {
		case first := <-results:
			return first.socket, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(dialOverlapInterval):
		}
	}
}
