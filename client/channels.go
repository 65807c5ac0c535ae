package client

// An HTTP/2 proxy limits the streams of a socket, and sends each to another gateway.
// A connection to one therefore has several channels. A connection to a gateway has only its first.

import (
	"context"
	"math"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// exclusiveStreamCount marks a channel that admits no further stream.
const exclusiveStreamCount = math.MaxUint32

// channel is one gRPC connection.
type channel struct {
	*grpc.ClientConn
	peerState
	// streamCount counts the reservations at a proxy. connection.mutex guards it.
	streamCount uint32
}

// waitForPeer returns once isProxy is valid, the attempt to connect has failed, or ctx has ended.
func (c *channel) waitForPeer(ctx context.Context) {
	for c.streamLimit.Load() == 0 {
		c.Connect()
		if state := c.GetState(); state != connectivity.Idle && state != connectivity.Connecting || !c.WaitForStateChange(ctx, state) {
			return
		}
	}
}

// reserveChannel returns a channel that has capacity for a stream. With isExclusive, the
// channel's readCount reflects only the gateway of that stream. release may be called repeatedly.
func (c *connection) reserveChannel(isExclusive bool) (reserved *channel, release func(), err error) {
	if !c.isProxy() {
		return c.channel, func() {}, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	candidates, limit, addedCount := c.channels, c.streamLimit.Load(), uint32(1)
	if isExclusive {
		// The first channel intercepts its streams, and so reserves for them itself.
		candidates, limit, addedCount = candidates[1:], 1, exclusiveStreamCount
	}
	if index := slices.IndexFunc(candidates, func(candidate *channel) bool { return candidate.streamCount < limit }); index >= 0 {
		reserved = candidates[index]
	} else if c.isClosed {
		return c.channel, func() {}, nil // Its streams fail like all others.
	} else if reserved, err = c.addChannel(grpc.WithStreamInterceptor(c.compressStream)); err != nil {
		return nil, nil, err
	}
	reserved.streamCount += addedCount
	return reserved, sync.OnceFunc(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		reserved.streamCount -= addedCount
	}), nil
}

// routeStream moves a stream of the first channel to one on which it does not have to wait.
func (c *connection) routeStream(
	ctx context.Context, description *grpc.StreamDesc, target *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption,
) (stream grpc.ClientStream, err error) {
	c.waitForPeer(ctx)
	reserved, release, err := c.reserveChannel(false)
	if err != nil {
		return nil, err
	}
	options = append(slices.Clip(options), grpc.OnFinish(func(error) { release() }))
	if reserved == c.channel {
		stream, err = c.compressStream(ctx, description, target, method, openStream, options...)
	} else {
		stream, err = reserved.NewStream(ctx, description, method, options...)
	}
	if err != nil {
		release()
	}
	return stream, err
}

// routeCall is routeStream for a unary call.
func (c *connection) routeCall(
	ctx context.Context, method string, request, response any, target *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	c.waitForPeer(ctx)
	reserved, release, err := c.reserveChannel(false)
	if err != nil {
		return err
	}
	defer release()
	if reserved == c.channel {
		return invoke(ctx, method, request, response, target, options...)
	}
	return reserved.Invoke(ctx, method, request, response, options...)
}
