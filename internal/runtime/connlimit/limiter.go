// Package connlimit bounds the descriptors of accepted connections, and the
// memory of those that have not authenticated.
//
// A connection is anonymous until its first authenticated request. Anonymous
// connections share a memory budget, and are charged for an upper estimate of
// what they make a server allocate. When the budget or the descriptors run out,
// the oldest is closed, but only after a grace period. Until then, accepting and
// reading wait, so that a burst of real clients is slowed and not dropped.
// For a connection that has sent nothing, that period includes its wait in the kernel's
// backlog, so any number of those delays a new client by at most one period.
// An anonymous connection never displaces an authenticated one.
package connlimit

import (
	"cmp"
	"container/list"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/runtime/tcp"
)

const (
	// The grace period is the time that a connection has for its handshakes and first request under
	// pressure. It is graceFactor times what real clients have recently needed, within these bounds.
	minGracePeriod = time.Second
	maxGracePeriod = 10 * time.Second
	graceFactor    = 8
	pollInterval   = 10 * time.Millisecond
	// Authenticated connections leave 1/anonymousCountDivisor of Config.MaxCount to new ones and to health probes.
	anonymousCountDivisor = 8
	// minSilence is how long a connection with an open request must have sent nothing before it can be displaced.
	minSilence = 10 * time.Second
	// At the limit, a credential displaces the connections of one that has over maxCountRatio times as many.
	maxCountRatio = 7
	// maxCandidateCount bounds the search for a connection to displace.
	maxCandidateCount = 1024

	// Accepting stops at a part of the budget, and connections that cost more than
	// largeCost stop at a smaller one. The rest lets accepted clients finish their handshakes.
	acceptBudgetDivisor = 2
	largeBudgetDivisor  = 4
	largeCost           = 256 << 10
	// plainCost and tlsCost cover the goroutines and buffers of an idle connection.
	plainCost = 24 << 10
	tlsCost   = 64 << 10
	// costPerByte covers the worst expansion, that of short headers into a map.
	costPerByte = 16
)

// Config configures a Limiter.
type Config struct {
	// MaxCount bounds all connections together.
	MaxCount int
	// AnonymousMemory is the budget of anonymous connections.
	AnonymousMemory *memory.Share
	// AuthenticatedMemory, if set, bounds the authenticated connections by their memory when idle.
	AuthenticatedMemory *memory.Share
	// UsesTLS is set if a TLS server wraps the connections.
	UsesTLS bool
	// UsesRawSyscalls selects tcp.UseRawSyscalls for reads and writes.
	UsesRawSyscalls bool
}

// Statistics is a snapshot of a Limiter.
type Statistics struct {
	AnonymousCount, AuthenticatedCount, MaxAuthenticatedCount int
	// EvictedCount is the number of connections that were closed to keep a limit.
	EvictedCount uint64
}

// Limiter applies one Config to the connections of any number of listeners.
type Limiter struct {
	config                Config
	baseCost              int64
	maxAuthenticatedCount int
	startTime             time.Time
	// getSilence is tcp.GetInitialSilence, except in tests.
	getSilence func(net.Conn) (age time.Duration, isSilent bool)

	// mutex guards the fields below, and the accounting fields of each Connection.
	mutex sync.Mutex
	// anonymous holds *Connection, oldest first. totalCost is the sum of their costs.
	anonymous list.List
	// silent holds those of anonymous that had sent nothing when they were last checked, in the same order.
	silent        list.List
	totalCost     int64
	authenticated map[*Connection]struct{}
	// countsByCredential divides authenticated.
	countsByCredential map[context.Context]int
	evictedCount       uint64
	// extendedGrace replaces minGracePeriod until extensionEnd.
	extendedGrace, extensionEnd time.Duration
}

// New returns a Limiter without listeners; see WrapListener.
func New(config Config) *Limiter {
	l := &Limiter{
		config: config, baseCost: plainCost, startTime: time.Now(), authenticated: map[*Connection]struct{}{}, countsByCredential: map[context.Context]int{},
		maxAuthenticatedCount: config.MaxCount - max(config.MaxCount/anonymousCountDivisor, 1), getSilence: tcp.GetInitialSilence,
	}
	if config.UsesTLS {
		l.baseCost = tlsCost
	}
	if config.AuthenticatedMemory == nil {
		l.config.AuthenticatedMemory = memory.NewFixedShare(int64(config.MaxCount) * l.baseCost)
	}
	return l
}

func (l *Limiter) getMaxAuthenticatedCount() int {
	return min(l.maxAuthenticatedCount, int(l.config.AuthenticatedMemory.GetLimit(int64(len(l.authenticated))*l.baseCost)/l.baseCost))
}

// GetStatistics returns the current counts.
func (l *Limiter) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Statistics{l.anonymous.Len(), len(l.authenticated), l.getMaxAuthenticatedCount(), l.evictedCount}
}

// WrapListener returns a listener whose connections have type *Connection.
func (l *Limiter) WrapListener(inner net.Listener) net.Listener { return listener{inner, l} }

type listener struct {
	net.Listener
	limiter *Limiter
}

// Accept waits for at most one grace period per listener that shares the limiter.
func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &Connection{Conn: socket, stream: socket, limiter: l.limiter, credentials: map[context.Context]func() bool{}}
	if l.limiter.config.UsesRawSyscalls {
		accepted.stream = tcp.UseRawSyscalls(socket)
	}
	for !l.limiter.admitConnection(accepted) {
		time.Sleep(pollInterval)
	}
	return accepted, nil
}

func (l *Limiter) getTime() time.Duration { return time.Since(l.startTime) }

func (l *Limiter) admitConnection(c *Connection) bool {
	var evicted evictions
	defer evicted.closeSockets()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.anonymous.Len()+len(l.authenticated) >= l.config.MaxCount || l.totalCost+l.baseCost > l.config.AnonymousMemory.GetLimit(l.totalCost)/acceptBudgetDivisor {
		if !l.evictOldest(&evicted) {
			return false
		}
	}
	c.acceptTime, c.element = l.getTime(), l.anonymous.PushBack(c)
	c.silentElement = l.silent.PushBack(c)
	l.setCost(c, l.baseCost)
	return true
}

// chargeConnection reports whether c may allocate cost now. It fails once c is closed.
// lifetime is that of a new request, or nil for received bytes.
func (l *Limiter) chargeConnection(c *Connection, cost int64, lifetime context.Context) (bool, error) {
	var evicted evictions
	defer evicted.closeSockets()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if lifetime != nil {
		l.setCost(c, c.cost-c.dropFinishedRequests())
	}
	budget := l.config.AnonymousMemory.GetLimit(l.totalCost)
	if c.cost+cost > largeCost {
		budget = min(budget-budget/largeBudgetDivisor, l.config.AnonymousMemory.MaxBytes/largeBudgetDivisor)
	}
	for c.element != nil && l.totalCost+cost > budget {
		if !l.evictOldest(&evicted) {
			return false, nil
		}
	}
	if c.isClosed {
		return false, net.ErrClosed
	}
	if c.element != nil {
		l.setCost(c, c.cost+cost)
		if lifetime != nil {
			c.requests = append(c.requests, chargedRequest{lifetime: lifetime, cost: cost})
		} else if len(c.requests) > 0 {
			c.requests[len(c.requests)-1].readCost += cost
		}
	}
	return true, nil
}

// authenticateConnection reports whether c has, or got, a share of maxAuthenticatedCount.
func (l *Limiter) authenticateConnection(c *Connection, credential context.Context) bool {
	var evicted evictions
	defer evicted.closeSockets()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.element == nil {
		return true
	}
	if len(l.authenticated) >= l.getMaxAuthenticatedCount() {
		displaced := l.findUnusedConnection()
		if displaced == nil {
			displaced = l.findExcessConnection(l.countsByCredential[credential])
		}
		if displaced == nil {
			return false
		}
		l.evictConnection(displaced, &evicted)
	}
	l.recordAuthentication(c)
	l.authenticated[c], c.firstCredential = struct{}{}, credential
	l.countsByCredential[credential]++
	l.config.AuthenticatedMemory.AddBytes(l.baseCost)
	return true
}

// recordAuthentication ends the anonymous state of c. Handshakes slow down in a
// burst of real clients, and only clients with a credential extend the grace period.
func (l *Limiter) recordAuthentication(c *Connection) {
	now := l.getTime()
	if duration := now - c.acceptTime; duration < maxGracePeriod && graceFactor*duration >= l.getGracePeriod() {
		l.extendedGrace = min(graceFactor*duration, maxGracePeriod)
		l.extensionEnd = now + l.extendedGrace
	}
	l.removeConnection(c)
}

func (l *Limiter) getGracePeriod() time.Duration {
	if l.getTime() < l.extensionEnd {
		return l.extendedGrace
	}
	return minGracePeriod
}

// findUnusedConnection returns the authenticated connection that has been silent
// for longest, or nil. It prefers one without a request. Leaked clients keep
// streams open, so those are candidates too; a live client resumes them.
func (l *Limiter) findUnusedConnection() (found *Connection) {
	var foundIsIdle bool
	var foundSilence time.Duration
	now, remaining := l.getTime(), maxCandidateCount
	for candidate := range l.authenticated {
		isIdle, silence := candidate.requestCount.Load() == 0, now-time.Duration(candidate.lastReadTime.Load())
		if isIdle && !foundIsIdle || isIdle == foundIsIdle && silence > foundSilence && (isIdle || silence >= minSilence) {
			found, foundIsIdle, foundSilence = candidate, isIdle, silence
		}
		if remaining--; remaining == 0 {
			break
		}
	}
	return found
}

// findExcessConnection returns a connection that a credential with ownCount connections may displace, or nil.
func (l *Limiter) findExcessConnection(ownCount int) *Connection {
	remaining := maxCandidateCount
	for candidate := range l.authenticated {
		if l.countsByCredential[candidate.firstCredential] > maxCountRatio*(ownCount+1) {
			return candidate
		}
		if remaining--; remaining == 0 {
			break
		}
	}
	return nil
}

// findIdleConnections returns the longest idle connections that together free byteCount bytes of the common memory.
// If there are too few, it returns none: a client that is refused anyway must not close the connections of others at each attempt.
func (l *Limiter) findIdleConnections(byteCount int64, mustBeSilent bool) (found []*Connection) {
	count, isPossible := l.countConnectionsToFree(byteCount)
	if !isPossible {
		return nil
	}
	now, remaining := l.getTime(), maxCandidateCount+count
	for candidate := range l.authenticated {
		if candidate.requestCount.Load() == 0 && (!mustBeSilent || now-time.Duration(candidate.lastReadTime.Load()) >= minSilence) {
			found = append(found, candidate)
		}
		if remaining--; remaining == 0 {
			break
		}
	}
	if len(found) < count {
		return nil
	}
	slices.SortFunc(found, func(a, b *Connection) int { return cmp.Compare(a.lastReadTime.Load(), b.lastReadTime.Load()) })
	return found[:count]
}

// findExcessIdleConnections returns idle connections of other credentials that together free byteCount bytes of the common memory.
// It returns none unless the remaining ones take over maxCountRatio times as much as the connections and heldBytes of credential.
func (l *Limiter) findExcessIdleConnections(credential context.Context, heldBytes, byteCount int64) (found []*Connection) {
	count, isPossible := l.countConnectionsToFree(byteCount)
	ownCount := l.countsByCredential[credential]
	remaining := count + maxCountRatio*(ownCount+int(heldBytes/l.baseCost)+1)
	if !isPossible || len(l.authenticated)-ownCount < remaining {
		return nil
	}
	for candidate := range l.authenticated {
		if candidate.firstCredential == credential || candidate.requestCount.Load() != 0 {
			continue
		}
		if len(found) < count {
			found = append(found, candidate)
		}
		if remaining--; remaining == 0 {
			return found
		}
	}
	return nil
}

// countConnectionsToFree returns how many connections take byteCount bytes, and whether as many use the common memory.
func (l *Limiter) countConnectionsToFree(byteCount int64) (count int, isPossible bool) {
	return int((byteCount + l.baseCost - 1) / l.baseCost), int64(len(l.authenticated))*l.baseCost-l.config.AuthenticatedMemory.MinBytes >= byteCount
}

// evictions defers closing until the mutex is released, since Close waits for a read in progress.
type evictions []*Connection

func (e *evictions) closeSockets() {
	for _, evicted := range *e {
		_ = evicted.Conn.Close() // Its server reports the next read, and calls Close.
	}
}

// evictOldest reports whether an anonymous connection had exceeded the grace period.
func (l *Limiter) evictOldest(evicted *evictions) bool {
	if silent := l.findExpiredSilentConnection(); silent != nil {
		l.evictConnection(silent, evicted)
		return true
	}
	if oldest := l.anonymous.Front(); oldest != nil && l.getTime()-oldest.Value.(*Connection).acceptTime >= l.getGracePeriod() {
		l.evictConnection(oldest.Value.(*Connection), evicted)
		return true
	}
	return false
}

// findExpiredSilentConnection returns the first connection that has sent nothing if it was established a grace period
// ago, or nil. It asks the kernel, because a busy server may not have read what has arrived.
func (l *Limiter) findExpiredSilentConnection() *Connection {
	for l.silent.Len() > 0 {
		oldest := l.silent.Front().Value.(*Connection)
		switch age, isSilent := l.getSilence(oldest.Conn); {
		case !isSilent:
			l.removeFromSilent(oldest)
		case age >= l.getGracePeriod():
			return oldest
		default:
			return nil
		}
	}
	return nil
}

func (l *Limiter) removeFromSilent(c *Connection) {
	if c.silentElement != nil {
		l.silent.Remove(c.silentElement)
		c.silentElement = nil
	}
}

func (l *Limiter) evictConnection(c *Connection, evicted *evictions) {
	l.removeConnection(c)
	l.evictedCount++
	c.isClosed, *evicted = true, append(*evicted, c)
}

func (l *Limiter) removeConnection(c *Connection) {
	if c.element != nil {
		l.anonymous.Remove(c.element)
		l.removeFromSilent(c)
		l.setCost(c, 0)
		c.element, c.requests = nil, nil
	}
	if _, isAuthenticated := l.authenticated[c]; isAuthenticated {
		delete(l.authenticated, c)
		if l.countsByCredential[c.firstCredential]--; l.countsByCredential[c.firstCredential] == 0 {
			delete(l.countsByCredential, c.firstCredential)
		}
		l.config.AuthenticatedMemory.AddBytes(-l.baseCost)
	}
}

func (l *Limiter) setCost(c *Connection, cost int64) {
	l.config.AnonymousMemory.AddBytes(cost - c.cost)
	l.totalCost += cost - c.cost
	c.cost = cost
}
