package connlimit

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// anonymousReadBytes bounds one read of an anonymous connection, so that a
// request authenticates before much of its body has been charged.
const anonymousReadBytes = 2 << 10

// ErrTooManyConnections reports that every authenticated connection is in use, and that no further one is allowed.
var ErrTooManyConnections = errors.New("this node has reached its limit of client connections")

// Connection is an accepted socket. Find returns nil for a socket without a
// Limiter, so the methods that are not part of net.Conn accept a nil receiver.
type Connection struct {
	net.Conn
	// stream reads and writes Conn.
	stream  net.Conn
	limiter *Limiter
	// isTrusted is set once reads are no longer charged.
	isTrusted    atomic.Bool
	requestCount atomic.Int32
	lastReadTime atomic.Int64
	// lastCredential saves the mutex for all requests but the first.
	lastCredential atomic.Pointer[context.Context]

	// Limiter.mutex guards the remaining fields. element is nil unless the connection is anonymous.
	element *list.Element
	// silentElement is set while the connection is in Limiter.silent.
	silentElement *list.Element
	acceptTime    time.Duration
	cost          int64
	// requests holds the charged requests of an anonymous connection, oldest first.
	requests []chargedRequest
	isClosed bool
	// firstCredential is the one for which the connection counts.
	firstCredential context.Context
	// credentials holds the functions that stop watching each credential.
	credentials map[context.Context]func() bool
}

// chargedRequest is the part of Connection.cost that belongs to one request.
type chargedRequest struct {
	lifetime context.Context
	cost     int64
	// readCost is that of the bytes read between this request and the next. They may belong to any earlier request too.
	readCost int64
}

// Find returns the Connection that socket is or that it secures, or nil.
func Find(socket net.Conn) *Connection {
	if secured, isSecured := socket.(*tls.Conn); isSecured {
		socket = secured.NetConn()
	}
	found, _ := socket.(*Connection)
	return found
}

func (c *Connection) Read(buffer []byte) (int, error) {
	if !c.isTrusted.Load() {
		buffer = buffer[:min(len(buffer), anonymousReadBytes)]
	}
	byteCount, err := c.stream.Read(buffer)
	c.recordRead()
	// The server sees the bytes only after they are charged.
	for byteCount > 0 && !c.isTrusted.Load() {
		isCharged, err := c.limiter.chargeConnection(c, costPerByte*int64(byteCount), nil)
		if err != nil {
			return 0, &net.OpError{Op: "read", Net: "tcp", Addr: c.RemoteAddr(), Err: err}
		}
		if isCharged {
			break
		}
		time.Sleep(pollInterval)
	}
	return byteCount, err
}

func (c *Connection) recordRead() { c.lastReadTime.Store(int64(c.limiter.getTime())) }

func (c *Connection) Write(buffer []byte) (int, error) { return c.stream.Write(buffer) }

// CloseWrite lets package http deliver a refusal while the client is still sending.
func (c *Connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

// Close closes the socket and frees its share of the limits.
func (c *Connection) Close() error {
	c.limiter.mutex.Lock()
	c.limiter.removeConnection(c)
	for _, stopWatching := range c.credentials {
		stopWatching()
	}
	c.isClosed, c.credentials = true, nil
	c.limiter.mutex.Unlock()
	return c.Conn.Close()
}

// Exempt removes an authenticated connection from all limits.
func (c *Connection) Exempt() {
	if c != nil {
		c.limiter.mutex.Lock()
		defer c.limiter.mutex.Unlock()
		c.limiter.recordAuthentication(c)
		c.isTrusted.Store(true)
	}
}

// DisplaceIdleConnections frees missingBytes of the common memory for a request of c. Like a new connection,
// it displaces the idle ones of any credential, and with mustBeSilent only after minSilence. It reports whether it has closed any.
func (c *Connection) DisplaceIdleConnections(missingBytes int64, mustBeSilent bool) bool {
	return c.displaceConnections(func(l *Limiter) []*Connection { return l.findIdleConnections(missingBytes, mustBeSilent) })
}

// DisplaceExcessConnections frees missingBytes for the credential of c, which holds heldBytes besides its connections.
// It displaces idle connections of other credentials, however recently used, while those take over maxCountRatio times as much.
func (c *Connection) DisplaceExcessConnections(heldBytes, missingBytes int64) bool {
	return c.displaceConnections(func(l *Limiter) []*Connection {
		return l.findExcessIdleConnections(c.firstCredential, heldBytes, missingBytes)
	})
}

func (c *Connection) displaceConnections(findConnections func(*Limiter) []*Connection) bool {
	if c == nil {
		return false
	}
	l := c.limiter
	var evicted evictions
	defer evicted.closeSockets()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, displaced := range findConnections(l) {
		l.evictConnection(displaced, &evicted)
	}
	return len(evicted) > 0
}

// BeginRequest counts a request until EndRequest, which the caller must call.
func (c *Connection) BeginRequest() {
	if c != nil {
		c.requestCount.Add(1)
	}
}

// EndRequest undoes BeginRequest.
func (c *Connection) EndRequest() {
	if c != nil {
		c.requestCount.Add(-1)
	}
}

// RefundCharges resets the cost of an anonymous connection without open requests.
// The caller guarantees that the server has written their responses.
func (c *Connection) RefundCharges() {
	if c == nil || c.requestCount.Load() > 0 || c.isTrusted.Load() {
		return
	}
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if c.element != nil {
		c.requests = nil
		c.limiter.setCost(c, c.limiter.baseCost)
	}
}

// ChargeRequest accounts for a request without a credential, until lifetime ends or RefundCharges
// resets the cost. If cost exceeds the budget, it closes the connection and returns false. It cannot
// wait as Read does, because the request already holds its memory.
func (c *Connection) ChargeRequest(lifetime context.Context, cost int64) bool {
	if c == nil || c.isTrusted.Load() {
		return true
	}
	isCharged, _ := c.limiter.chargeConnection(c, cost, lifetime) // An error leaves isCharged false.
	if !isCharged {
		_ = c.Close() // Fails only if it is closed already.
	}
	return isCharged
}

// dropFinishedRequests returns the cost that it has released. The caller holds Limiter.mutex.
func (c *Connection) dropFinishedRequests() (releasedCost int64) {
	open := c.requests[:0]
	for _, request := range c.requests {
		switch {
		case request.lifetime.Err() == nil:
			open = append(open, request)
		case len(open) == 0:
			releasedCost += request.cost + request.readCost
		default:
			releasedCost += request.cost
			open[len(open)-1].readCost += request.readCost
		}
	}
	clear(c.requests[len(open):])
	c.requests = open
	return releasedCost
}

// Authenticate records a request with a valid credential. The connection is
// closed when credential ends, which also ends streams that are blocked.
func (c *Connection) Authenticate(credential context.Context) error {
	if c == nil {
		return nil
	}
	if last := c.lastCredential.Load(); last != nil && *last == credential {
		return nil
	}
	if !c.limiter.authenticateConnection(c, credential) {
		return ErrTooManyConnections
	}
	c.isTrusted.Store(true)
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if !c.isClosed && c.credentials[credential] == nil {
		c.credentials[credential] = context.AfterFunc(credential, func() { _ = c.Close() })
	}
	c.lastCredential.Store(new(credential))
	return nil
}
