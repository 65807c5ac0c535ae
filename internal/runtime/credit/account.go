package credit

import (
	"context"
	"sync/atomic"
	"time"
)

// StallTimeout is how long a client may hold credit that others need, without sending or receiving.
const StallTimeout = 2 * time.Second

// origin is the zero of Client.stallDeadline.
var origin = time.Now()

// Client is one call or stream. It may have an account in each pool.
type Client struct {
	Token string
	// Connection is any comparable value. The clients with equal tokens and connections have one share.
	Connection any
	// Abort, if set, ends a stalled client without blocking. It runs at most once, and only while an account is open.
	Abort func()

	// stallDeadline is 0 while the node does not wait for the client.
	stallDeadline atomic.Int64
	isAborted     atomic.Bool
}

// SetStallDeadline makes the client count as stalled from deadline on. The zero time means never.
func (c *Client) SetStallDeadline(deadline time.Time) {
	if deadline.IsZero() {
		deadline = origin
	}
	c.stallDeadline.Store(int64(deadline.Sub(origin)))
}

// Send runs send, which writes to the client, with a stall deadline. Calls must not overlap.
func (c *Client) Send(send func() error) error {
	c.SetStallDeadline(time.Now().Add(StallTimeout))
	defer c.SetStallDeadline(time.Time{})
	return send()
}

// IsAborted reports whether a pool has called Abort.
func (c *Client) IsAborted() bool { return c.isAborted.Load() }

// AbortIfStalled calls Abort, which must be set, if the stall deadline has passed at now.
func (c *Client) AbortIfStalled(now time.Time) {
	if deadline := time.Duration(c.stallDeadline.Load()); deadline != 0 && now.Sub(origin) >= deadline && !c.isAborted.Swap(true) {
		c.Abort()
	}
}

// Account is the credit that one client holds in one pool. It is safe for
// concurrent use. All its errors are a shared *dcb.Error with dcb.CodeOverloaded.
type Account struct {
	pool   *Pool
	client *Client
	flow   *flow
	held   int64
	// allowanceBytes is the part of held from ChargeWithAllowance.
	allowanceBytes int64
	isClosed       bool
}

// OpenAccount returns an empty account, which the caller must close.
func (p *Pool) OpenAccount(client *Client) *Account {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tokens[client.Token] == nil {
		p.tokens[client.Token] = new(token)
	}
	key := flowKey{p.tokens[client.Token], client.Connection}
	a := &Account{pool: p, client: client, flow: p.flows[key]}
	if a.flow == nil {
		a.flow = &flow{flowKey: key}
		p.flows[key] = a.flow
	}
	if a.flow.accountCount++; client.Abort != nil {
		p.abortable[a] = struct{}{}
	}
	return a
}

// Close releases all credit, and refuses further requests.
func (a *Account) Close() {
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if a.isClosed {
		return
	}
	a.isClosed = true
	a.flow.token.allowanceBytes -= a.allowanceBytes
	a.releaseCost(a.held)
	delete(p.abortable, a)
	if a.flow.accountCount--; a.flow.accountCount == 0 {
		delete(p.flows, a.flow.flowKey)
	}
}

// Charge takes cost from the pool's capacity regardless of its window, or refuses.
func (a *Account) Charge(cost int64) error { return a.chargeWithinShare(cost, ordinaryCharge) }

// ChargeWithMargin takes any cost while the window is not full. Beyond that it refuses earlier than Charge,
// so the token can still charge its other uses, and the common memory has room for their connections.
func (a *Account) ChargeWithMargin(cost int64) error { return a.chargeWithinShare(cost, marginCharge) }

// ChargeWithAllowance is Charge, but also succeeds while the token's charges of this kind are a small part of what is free.
// Other tokens can reduce a token's share below what it holds, and must not thereby stop all of these. The cost stays until Close.
func (a *Account) ChargeWithAllowance(cost int64) error {
	return a.chargeWithinShare(cost, allowanceCharge)
}

// chargeKind names Charge, ChargeWithMargin or ChargeWithAllowance.
type chargeKind uint8

const (
	ordinaryCharge chargeKind = iota
	marginCharge
	allowanceCharge
)

func (a *Account) chargeWithinShare(cost int64, kind chargeKind) error {
	for {
		missingBytes, err := a.tryCharge(cost, kind)
		if missingBytes == 0 || !a.pool.ReclaimMemory(a.client, a.getTokenBytes(), missingBytes, kind == marginCharge) {
			return err
		}
	}
}

func (a *Account) getTokenBytes() int64 {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	return a.flow.token.used
}

// tryCharge is one attempt of Charge. missingBytes is 0 unless Pool.ReclaimMemory can help.
func (a *Account) tryCharge(cost int64, kind chargeKind) (missingBytes int64, err error) {
	p, token := a.pool, a.flow.token
	p.mutex.Lock()
	defer p.mutex.Unlock()
	shareFactor := int64(tokenShareFactor)
	if kind == marginCharge {
		shareFactor = marginShareFactor
	}
	// minFreeBytes must remain free after the charge.
	minFreeBytes := (token.used + cost + shareFactor - 1) / shareFactor
	if kind == allowanceCharge {
		minFreeBytes = min(minFreeBytes, allowanceDivisor*(token.allowanceBytes+cost))
	}
	requiredBytes := p.window.Used + cost + minFreeBytes
	missingBytes = requiredBytes - min(p.capacity, p.share.GetLimit(p.getReservedBytes()))
	if !a.isClosed && (missingBytes <= 0 || kind == marginCharge && !p.isFull()) {
		if p.addCost(a, cost); kind == allowanceCharge {
			a.allowanceBytes, token.allowanceBytes = a.allowanceBytes+cost, token.allowanceBytes+cost
		}
		return 0, nil
	}
	p.abortStalledClients()
	if p.ReclaimMemory == nil || a.isClosed || requiredBytes > p.capacity {
		return 0, p.refusal
	}
	return missingBytes, p.refusal
}

// ChargeAllocated takes cost for memory that exists already, also beyond the capacity. It does nothing after Close.
func (a *Account) ChargeAllocated(cost int64) {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	if !a.isClosed {
		a.pool.addCost(a, cost)
	}
}

// TryAcquire is Acquire without waiting.
func (a *Account) TryAcquire(cost int64) bool {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	return a.takeCredit(cost)
}

func (a *Account) takeCredit(cost int64) bool {
	hasCredit := !a.isClosed && a.pool.hasCredit(a.flow, cost)
	if hasCredit {
		a.pool.addCost(a, cost)
	}
	return hasCredit
}

// Acquire waits for credit until ctx ends, or for timeout unless that is 0.
func (a *Account) Acquire(ctx context.Context, cost int64, timeout time.Duration) error {
	p := a.pool
	p.mutex.Lock()
	if a.takeCredit(cost) {
		p.mutex.Unlock()
		return nil
	}
	w := &waiter{a, cost, make(chan error, 1)}
	element := p.addWaiter(w)
	for start, ticks := time.Now(), time.Tick(Interval); ; {
		if p.abortStalledClients(); len(w.result) == 0 && (ctx.Err() != nil || a.isClosed || timeout != 0 && time.Since(start) >= timeout) {
			p.removeWaiter(a.flow, element, p.refusal)
		}
		p.mutex.Unlock()
		select {
		case err := <-w.result:
			return err
		case <-ticks:
		case <-ctx.Done():
		}
		p.mutex.Lock()
		// Other pools do not report the memory that they release.
		p.grantInRotation()
	}
}

// Release returns a part of the credit. It does nothing after Close.
func (a *Account) Release(cost int64) {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	if !a.isClosed {
		a.releaseCost(cost)
	}
}

func (a *Account) releaseCost(cost int64) {
	a.pool.addCost(a, -cost)
	a.pool.grantInRotation()
	a.pool.grantShare(a.flow)
}

// GetAllowance returns the credit up to which the account could now acquire without waiting.
func (a *Account) GetAllowance() int64 {
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return a.held + max(p.getLimit()-p.window.Used, p.getShare(a.flow)-a.flow.used)
}

// GetConnectionCredit returns what all accounts of the client's connection hold.
func (a *Account) GetConnectionCredit() int64 {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	return a.flow.used
}
