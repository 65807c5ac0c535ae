package credit

import (
	"container/list"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

const (
	// A token may hold at most tokenShareFactor times what is free: 7/8 of the capacity if it is alone.
	tokenShareFactor = 7
	// marginShareFactor replaces it in Account.ChargeWithMargin: 5/6 of the capacity.
	marginShareFactor = 5
	// In Account.ChargeWithAllowance, a token may hold 1/allowanceDivisor of what is free, whatever else it holds.
	allowanceDivisor = 4
	// MaxLightBytes is the credit up to which a connection counts as light. Large calls, which may exceed the capacity, cannot displace it.
	MaxLightBytes = 64 << 10
	// maxBaseLatency keeps a sample from a stall from excusing a long queue.
	maxBaseLatency = 300 * time.Millisecond
)

// Pool grants credit, in bytes of estimated memory. It is safe for concurrent use.
//
// While its window is not full, everybody gets credit. Otherwise only a connection within
// its fair share does: the limit, divided by the active tokens and then by the token's active
// connections. So a light client never waits for a heavy one. Waiting connections are served in rotation.
type Pool struct {
	// ReclaimMemory, if set, runs when a Charge of client fails because other shares use the common memory.
	// Its token holds tokenBytes, the pool lacks missingBytes, and hasMargin is set for ChargeWithMargin.
	// It reports whether it has freed any memory, and the Charge is then repeated.
	ReclaimMemory func(client *Client, tokenBytes, missingBytes int64, hasMargin bool) bool

	share    *memory.Share
	capacity int64
	refusal  *dcb.Error

	// mutex guards the fields below, and those of all tokens, flows and accounts.
	mutex  sync.Mutex
	window Window
	// baseLatency is the latest one that was measured without a backlog.
	baseLatency            time.Duration
	adjustedAt, searchedAt time.Time
	tokens                 map[string]*token
	activeTokenCount       int64
	flows                  map[flowKey]*flow
	// waitingFlows has each *flow that has waiters.
	waitingFlows list.List
	// abortable has the open accounts whose client has an Abort function.
	abortable map[*Account]struct{}
}

type token struct{ used, allowanceBytes, activeFlowCount int64 }

type flowKey struct {
	token      *token
	connection any
}

// flow is the use of a pool by one token on one connection. It is active while it holds credit or waits.
type flow struct {
	flowKey
	used         int64
	accountCount int
	isActive     bool
	// waiters has a *waiter per blocked Account.Acquire. While it has any, element is in Pool.waitingFlows.
	waiters list.List
	element *list.Element
}

type waiter struct {
	account *Account
	cost    int64
	// result receives the outcome when the waiter leaves its list.
	result chan error
}

// NewPool returns a pool for the things that name describes. Its window moves between
// minLimit and maxLimit, and fair shares may exceed it by half of maxLimit.
// Both shrink to what share has available. Only one grant, which finds the window not yet full, can exceed that.
func NewPool(name string, share *memory.Share, minLimit, maxLimit int64) *Pool {
	return &Pool{
		share: share, capacity: maxLimit + maxLimit/2, window: NewWindow(minLimit, maxLimit), refusal: NewRefusal("the caller's %s exceed its share of this node", name),
		tokens: map[string]*token{}, flows: map[flowKey]*flow{}, abortable: map[*Account]struct{}{},
	}
}

// NewFixedPool returns a pool of all of share, with a window that does not follow latencies.
func NewFixedPool(name string, share *memory.Share) *Pool {
	return NewPool(name, share, GetMaxWindow(share), GetMaxWindow(share))
}

// GetMaxWindow returns the largest window of a pool of share.
func GetMaxWindow(share *memory.Share) int64 { return share.MaxBytes - share.MaxBytes/3 }

// getReservedBytes returns what the pool has added to its share. That includes the capacity which tokens
// must leave to each other, since other shares would take it.
func (p *Pool) getReservedBytes() int64 { return p.window.Used + p.window.Used/tokenShareFactor }

// getLimit returns the size of the window. It is positive, so an unused pool grants any cost.
func (p *Pool) getLimit() int64 {
	capacity := p.share.GetLimit(p.getReservedBytes())
	return max(min(p.window.limit, capacity-capacity/3), 1)
}

func (p *Pool) isFull() bool { return p.window.Used >= p.getLimit() }

// RecordLatency takes the least time that some operations held their credit until they succeeded. It ignores 0.
func (p *Pool) RecordLatency(latency time.Duration, now time.Time) {
	if latency == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.window.RecordLatency(latency); now.Sub(p.adjustedAt) < Interval {
		return
	}
	p.adjustedAt, latency = now, p.window.TakeLatency()
	if 2*p.window.Used < p.window.minLimit {
		p.baseLatency = min(latency, maxBaseLatency)
	}
	p.window.AdjustLimit(latency - p.baseLatency)
	p.grantInRotation()
}

// IsMostlyFree reports whether less than half of the window is used.
func (p *Pool) IsMostlyFree() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return 2*p.window.Used < p.getLimit()
}

func (p *Pool) hasCapacity(f *flow, cost int64) bool {
	return f.token.used+cost <= tokenShareFactor*(min(p.capacity, p.share.GetLimit(p.getReservedBytes()))-p.window.Used-cost)
}

// getShare counts f as active.
func (p *Pool) getShare(f *flow) int64 {
	tokenCount, flowCount := p.activeTokenCount, f.token.activeFlowCount
	if flowCount == 0 {
		tokenCount++
	}
	if !f.isActive {
		flowCount++
	}
	return p.getLimit() / tokenCount / flowCount
}

func (p *Pool) hasCredit(f *flow, cost int64) bool {
	return !p.isFull() || f.used+cost <= p.getShare(f) && (f.used+cost <= MaxLightBytes || p.hasCapacity(f, cost))
}

// addCost takes a negative cost for a release, and 0 after a change of the waiters.
func (p *Pool) addCost(a *Account, cost int64) {
	f := a.flow
	previousBytes := p.getReservedBytes()
	a.held, f.used, f.token.used, p.window.Used = a.held+cost, f.used+cost, f.token.used+cost, p.window.Used+cost
	p.share.AddBytes(p.getReservedBytes() - previousBytes)
	if isActive := f.used > 0 || f.element != nil; isActive != f.isActive {
		p.activeTokenCount -= min(f.token.activeFlowCount, 1)
		if f.isActive = isActive; isActive {
			f.token.activeFlowCount++
		} else {
			f.token.activeFlowCount--
		}
		p.activeTokenCount += min(f.token.activeFlowCount, 1)
	}
}

func (p *Pool) addWaiter(w *waiter) *list.Element {
	f := w.account.flow
	if f.element == nil {
		f.element = p.waitingFlows.PushBack(f)
	}
	p.addCost(w.account, 0)
	return f.waiters.PushBack(w)
}

// removeWaiter grants the waiter's cost unless err is set.
func (p *Pool) removeWaiter(f *flow, element *list.Element, err error) {
	w := f.waiters.Remove(element).(*waiter)
	if p.waitingFlows.MoveToBack(f.element); f.waiters.Len() == 0 {
		p.waitingFlows.Remove(f.element)
		f.element = nil
	}
	if err == nil && w.account.isClosed {
		err = p.refusal
	}
	if err != nil {
		w.cost = 0
	}
	p.addCost(w.account, w.cost)
	w.result <- err
}

// grantInRotation restores the invariant that nobody waits unless the window is full.
func (p *Pool) grantInRotation() {
	for !p.isFull() && p.waitingFlows.Len() > 0 {
		f := p.waitingFlows.Front().Value.(*flow)
		p.removeWaiter(f, f.waiters.Front(), nil)
	}
}

func (p *Pool) grantShare(f *flow) {
	for f.waiters.Len() > 0 && p.hasCredit(f, f.waiters.Front().Value.(*waiter).cost) {
		p.removeWaiter(f, f.waiters.Front(), nil)
	}
}

// AbortStalledClients is for a caller that lacks credit, and does not wait for it.
func (p *Pool) AbortStalledClients() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.abortStalledClients()
}

// abortStalledClients runs whenever somebody lacks credit.
func (p *Pool) abortStalledClients() {
	if now := time.Now(); now.Sub(p.searchedAt) >= Interval {
		p.searchedAt = now
		for a := range p.abortable {
			if a.held > 0 {
				a.client.AbortIfStalled(now)
			}
		}
	}
}
