package transport

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/wildgate/tagstore/internal/runtime/tcp"
)

const (
	dialTimeout = 8 * time.Second
	// dialOverlapInterval separates the concurrent attempts of one dial.
	dialOverlapInterval = time.Second
)

// dialPeer returns the first connection that completes its handshake. Each
// attempt resolves the name again and tries all of its addresses, since any of
// them may be dead or belong to another node by now.
func (t *Transport) dialPeer(ctx context.Context, key linkKey) (*connection, error) {
	// A slow handshake indicates a busy peer, so later attempts do not add another.
	var addressesInHandshake sync.Map
	dialAddress := func(ctx context.Context, address string) (*connection, error) {
		if _, isInHandshake := addressesInHandshake.Load(address); isInHandshake {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		socket, err := tcp.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if _, isInHandshake := addressesInHandshake.LoadOrStore(address, true); isInHandshake {
			_ = socket.Close()
			<-ctx.Done()
			return nil, ctx.Err()
		}
		defer addressesInHandshake.Delete(address)
		if t.config.UsesRawSyscalls {
			socket = tcp.UseRawSyscalls(socket)
		}
		return t.openConnection(ctx, socket, key)
	}
	return dialWithOverlap(ctx, func(ctx context.Context) (*connection, error) {
		if key.seedAddress != "" {
			return dialAddress(ctx, key.seedAddress)
		}
		addresses, err := t.config.Resolve(ctx, string(key.peer))
		if err != nil {
			return nil, err
		}
		return dialConcurrently(ctx, addresses, dialAddress)
	})
}

type dialResult[Connection io.Closer] struct {
	connection Connection
	err        error
}

// runDial sends the result of dial to results, or closes the connection if ctx ends first.
func runDial[Connection io.Closer](ctx context.Context, results chan<- dialResult[Connection], dial func(context.Context) (Connection, error)) {
	connection, err := dial(ctx)
	select {
	case results <- dialResult[Connection]{connection, err}:
	case <-ctx.Done():
		if err == nil {
			_ = connection.Close()
		}
	}
}

// dialConcurrently returns the first success of dial among addresses, which must not be empty.
func dialConcurrently[Connection io.Closer](
	ctx context.Context, addresses []string, dial func(context.Context, string) (Connection, error),
) (none Connection, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult[Connection])
	for _, address := range addresses {
		go runDial(ctx, results, func(ctx context.Context) (Connection, error) { return dial(ctx, address) })
	}
	for range addresses {
		select {
		case result := <-results:
			if result.err == nil {
				return result.connection, nil
			}
			err = errors.Join(err, result.err)
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
	return none, err
}

// dialWithOverlap returns the first result of repeated calls of dial. An early
// attempt may take until dialTimeout on a slow network, while a later one finds
// a healed network without waiting through TCP's retransmission backoff.
func dialWithOverlap[Connection io.Closer](ctx context.Context, dial func(context.Context) (Connection, error)) (none Connection, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	results := make(chan dialResult[Connection])
	for {
		go runDial(ctx, results, dial)
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return none, ctx.Err()
		case <-time.After(dialOverlapInterval):
		}
	}
}
