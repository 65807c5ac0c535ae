package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/contract/resend"
)

const defaultRetryTimeout = 10 * time.Second

// ErrClosed is wrapped by the error of every call that Close interrupts or precedes.
var ErrClosed = resend.ErrClientClosed

// Config configures Connect.
type Config struct {
	// Endpoints are gRPC addresses (HOST:PORT) of any nodes of the cluster.
	// The cluster then assigns the client to a gateway, and reassigns it by load.
	Endpoints []string
	// TLS enables transport security when it is not nil.
	TLS *tls.Config
	// Token is the bearer token, if the cluster requires one.
	Token string
	// ClusterID, when not empty, is the only cluster that the client uses; another one fails with
	// dcb.CodeClusterChanged. It is also the history of every position whose request names none.
	ClusterID string
	// DisableDiscovery restricts the client to Endpoints, tried in order.
	DisableDiscovery bool
	// DisableRetries lets each call execute at most once, and reports its first failure. An append
	// that was only refused for an outdated fence token is still sent with a new one. Subscriptions still resume.
	DisableRetries bool
	// DisableSocketTuning keeps the system's congestion control and Go's system calls. By default, on
	// Linux, Reno replaces BBR, and reads and writes bypass the runtime's accounting. See journal/transport.md.
	DisableSocketTuning bool
	// RetryTimeout bounds the time after which a call is neither sent nor
	// resent. The default is 10 s.
	RetryTimeout time.Duration
	// TracerProvider, if set, gives a span to each call whose context has a sampled one, and passes it to the gateway.
	TracerProvider trace.TracerProvider
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	clusterHistory
	config      Config
	connections *connectionPool
	pageReader  paging.Reader
	tracer      trace.Tracer
	lastCallID  atomic.Uint64
	callIDs     resend.CallIDs
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// mutex guards the fields below and the mutable fields of sessions and calls.
	mutex sync.Mutex
	// current receives new calls. It is nil while no gateway is reachable.
	current *session
	// sessions holds current, and replaced sessions that still await results.
	sessions map[*session]struct{}
	// The queues hold the unsent calls in submission order. priorityQueue has resends and follow-ups, and is sent first.
	priorityQueue, queue []*call

	backlog backlog
	blocked blockedCalls
	batches openBatches
	watch   contextWatch
	// delayed holds the calls that wait for the timer of a resend.
	delayed map[*call]struct{}
	// outstandingBytes is the cost of all unfinished calls.
	outstandingBytes int
	gatewayRanking
	ranges rangeRouter
	// lockWatchers holds the arguments of WatchLocks by chain ID.
	lockWatchers map[uint64]func(dcb.LockName)
	moveWatchers map[MoveWatcher]struct{}
	// readTagPrefixes is that of the latest session, and is read without the mutex.
	readTagPrefixes atomic.Pointer[[]string]
	// connectionError is the reason why current is nil.
	connectionError error
	// connectionRefusal is set while current is nil and an endpoint refuses the
	// client's cluster ID or token. Calls and subscriptions then fail with it.
	connectionRefusal *dcb.Error
}

// Connect returns a client as soon as one endpoint answers, or an error when
// none does. ctx bounds only the connection attempt.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if err := validateEndpoints(config.Endpoints); err != nil {
		return nil, err
	}
	config.Endpoints = slices.Clone(config.Endpoints)
	config.ClusterID = cursor.RemoveSignature(config.ClusterID)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	c := &Client{
		config:   config,
		sessions: map[*session]struct{}{},
		delayed:  map[*call]struct{}{},
		ranges:   rangeRouter{failureTimes: map[string]time.Time{}},
	}
	if config.TracerProvider != nil {
		c.tracer = config.TracerProvider.Tracer("github.com/wildgate/tagstore/client")
	}
	c.configuredClusterID = config.ClusterID
	c.pinClusterID(config.ClusterID)
	c.connections = newConnectionPool(config, c.ClusterID)
	c.gatewayRanking = newGatewayRanking(c.connections, !config.DisableDiscovery)
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	first, err := c.connectToAny(ctx, config.Endpoints, false)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	// Moving before the first call keeps the first calls in order.
	// The first preferred gateway that the client reaches may redirect it.
	second := c.improveGateway(ctx, first)
	if second != first {
		second = c.improveGateway(ctx, second)
	}
	c.mutex.Lock()
	c.assignedGateway = cmp.Or(c.assignedGateway, second.connection.address)
	c.mutex.Unlock()
	go c.superviseSessions(second)
	go c.runTimeouts()
	return c, nil
}

func validateEndpoints(endpoints []string) error {
	if len(endpoints) == 0 {
		return dcb.Errorf(dcb.CodeInvalidArgument, "endpoints is empty; expected at least one gRPC address")
	}
	for _, endpoint := range endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil || strings.Contains(endpoint, "/") {
			return dcb.Errorf(dcb.CodeInvalidArgument, "endpoint %q is not a gRPC address of the form HOST:PORT", endpoint)
		}
	}
	return nil
}

// Close fails all unfinished calls and subscriptions and closes the connections.
func (c *Client) Close() error {
	c.cancel(ErrClosed)
	return c.connections.closeAll()
}

// Gateways returns the sorted gRPC addresses of the live preferred gateways that are
// not slow, or of Config.Endpoints when discovery is disabled or has found none.
func (c *Client) Gateways() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.gateways)
}

// Connection returns a shared connection to address that carries the client's
// credentials. The caller must not close it. The client closes it when that
// gateway stops responding, stays unready or refuses the client's token or cluster ID, so call
// Connection again after an error.
func (c *Client) Connection(address string) (*grpc.ClientConn, error) {
	shared, err := c.connections.getConnection(address)
	if err != nil {
		return nil, err
	}
	return shared.ClientConn, nil
}
