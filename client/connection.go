package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/runtime/compression"
	"github.com/wildgate/tagstore/internal/runtime/tcp"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// connection has the channels to one address. It embeds the first, which routes its calls among all.
type connection struct {
	*channel
	address string
	*dialSettings
	// isCompressible is the policy for the current socket. isCompressed is set once its gateway has agreed.
	isCompressible, isCompressed atomic.Bool

	mutex    sync.Mutex
	channels []*channel
	isClosed bool
}

// addChannel requires c.mutex once c is shared.
func (c *connection) addChannel(interceptors ...grpc.DialOption) (added *channel, err error) {
	added = new(channel)
	isFirst := len(c.channels) == 0
	options := []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return c.dialSocket(ctx, &added.peerState, isFirst)
		}),
		grpc.WithTransportCredentials(monitoredCredentials{c.transport, &added.peerState}),
	}
	name, _ := splitAddress(c.address)
	if added.ClientConn, err = grpc.NewClient("passthrough:///"+name, slices.Concat(options, interceptors, c.options)...); err != nil {
		return nil, err
	}
	c.channels = append(c.channels, added)
	return added, nil
}

// Close closes all channels.
func (c *connection) Close() (err error) {
	c.mutex.Lock()
	channels := c.channels
	c.isClosed = true
	c.mutex.Unlock()
	for _, open := range channels {
		err = errors.Join(err, open.Close())
	}
	return err
}

// shouldCompress is modified only by tests.
var shouldCompress = compression.ShouldCompress

// negotiateCompression applies the headers of stream, which has received a message, to later streams.
func (c *connection) negotiateCompression(stream grpc.ClientStream) {
	if header, err := stream.Header(); err == nil && c.isCompressible.Load() {
		c.isCompressed.Store(slices.Contains(header.Get(compression.AcceptHeader), compression.Encoding))
	}
}

// compressStream selects the encoding of requests, which the gateway also uses for its responses.
func (c *connection) compressStream(
	ctx context.Context, description *grpc.StreamDesc, target *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if c.isCompressed.Load() {
		options = append(slices.Clip(options), grpc.UseCompressor(compression.Encoding))
	}
	return openStream(ctx, description, target, method, options...)
}

func (c *connection) dialSocket(ctx context.Context, peer *peerState, isFirstChannel bool) (net.Conn, error) {
	_, socketAddress := splitAddress(c.address)
	var dialer net.Dialer
	if c.isTuned {
		dialer = tcp.NewDialer()
	}
	socket, err := dialer.DialContext(ctx, "tcp", socketAddress)
	if err != nil {
		return nil, err
	}
	if raw, err := socket.(*net.TCPConn).SyscallConn(); err == nil { // It fails only for a nil socket.
		peer.socket.Store(&raw)
	}
	if isFirstChannel {
		c.isCompressed.Store(false)
		c.isCompressible.Store(shouldCompress(socket, c.usesTLS))
	}
	if c.isTuned {
		socket = tcp.UseRawSyscalls(socket)
	}
	return socket, nil
}

type dialSettings struct {
	options          []grpc.DialOption
	transport        credentials.TransportCredentials
	usesTLS, isTuned bool
}

// callMetadata implements credentials.PerRPCCredentials. Every call names the
// cluster, because gRPC reconnects by itself to whichever node has the address.
type callMetadata struct {
	token        string
	getClusterID func() string
}

func (m callMetadata) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	headers := map[string]string{dcb.ClusterIDHeader: m.getClusterID()}
	if m.token != "" {
		headers["authorization"] = "Bearer " + m.token
	}
	return headers, nil
}

// RequireTransportSecurity is false because the server decides where it accepts plaintext.
func (callMetadata) RequireTransportSecurity() bool { return false }

// connectionPool holds one lazily established connection per address.
type connectionPool struct {
	settings    dialSettings
	endpoints   []string
	resolveName func(context.Context, string) ([]string, error)

	mutex sync.Mutex
	// fallbacks is indexed like endpoints.
	fallbacks [][]string
	// byAddress is nil after closeAll.
	byAddress map[string]*connection
}

func newConnectionPool(config Config, getClusterID func() string) *connectionPool {
	transport := insecure.NewCredentials()
	if config.TLS != nil {
		transport = tcp.NewTLSCredentials(config.TLS)
	}
	options := []grpc.DialOption{
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(tagstorev1.Codec{}), grpc.MaxCallRecvMsgSize(tagstorev1.MaxResponseBytes)),
		grpc.WithStaticStreamWindowSize(tagstorev1.StreamWindowBytes),
		grpc.WithStaticConnWindowSize(tagstorev1.ConnectionWindowBytes),
		grpc.WithReadBufferSize(tagstorev1.SocketBufferBytes),
		grpc.WithWriteBufferSize(tagstorev1.SocketBufferBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: connectTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: resend.MaxRetryDelay},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithPerRPCCredentials(callMetadata{config.Token, getClusterID}),
	}
	return &connectionPool{
		settings:  dialSettings{options: options, transport: transport, usesTLS: config.TLS != nil, isTuned: !config.DisableSocketTuning},
		byAddress: map[string]*connection{},
		endpoints: config.Endpoints, resolveName: resolveName, fallbacks: make([][]string, len(config.Endpoints)),
	}
}

func (p *connectionPool) getConnection(address string) (*connection, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byAddress == nil {
		return nil, ErrClosed
	}
	if existing := p.byAddress[address]; existing != nil {
		return existing, nil
	}
	created, err := p.createConnection(address)
	if err == nil {
		p.byAddress[address] = created
	}
	return created, err
}

// createConnection returns a connection that is not in the pool.
func (p *connectionPool) createConnection(address string) (*connection, error) {
	created := &connection{address: address, dialSettings: &p.settings}
	var err error
	created.channel, err = created.addChannel(grpc.WithStreamInterceptor(created.routeStream), grpc.WithUnaryInterceptor(created.routeCall))
	return created, err
}

func (p *connectionPool) isProxy(address string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pooled := p.byAddress[address]
	return pooled != nil && pooled.isProxy()
}

// replaceConnection reports false if the pool no longer has previous. The caller closes the one that is not in the pool.
func (p *connectionPool) replaceConnection(previous, replacement *connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byAddress[previous.address] != previous {
		return false
	}
	p.byAddress[previous.address] = replacement
	return true
}

// discardConnection closes a connection whose peer stopped responding, which
// fails all of its streams.
func (p *connectionPool) discardConnection(failed *connection) {
	p.mutex.Lock()
	if p.byAddress[failed.address] == failed {
		delete(p.byAddress, failed.address)
	}
	p.mutex.Unlock()
	_ = failed.Close() // Fails only when it is already closed.
}

func (p *connectionPool) closeAll() (err error) {
	p.mutex.Lock()
	connections := p.byAddress
	p.byAddress = nil
	p.mutex.Unlock()
	for _, open := range connections {
		err = errors.Join(err, open.Close())
	}
	return err
}
