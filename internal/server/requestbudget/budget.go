// Package requestbudget bounds the memory that clients' requests take in one node.
//
// Each kind of use has its own pool, so none can starve another:
//
//   - A message above SmallMessageBytes reserves its size before it is read (message.go), in the
//     medium or the large pool. These pools count bytes on the wire, and are a small part of
//     the memory, because decoding and replication multiply a message about tenfold.
//   - Calls, Streams and Subscriptions count estimated memory. They cover small messages too.
package requestbudget

import (
	"fmt"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// Each pool gets the node's memory divided by its divisor.
const (
	messageMemoryDivisor      = 32
	callMemoryDivisor         = 8
	streamMemoryDivisor       = 4
	subscriptionMemoryDivisor = 4
)

const (
	// A token may hold at most tokenShareFactor times what is free: 7/8 of a pool if it is alone.
	tokenShareFactor = 7
	retryDelay       = 100 * time.Millisecond
)

// Budget is the request memory of one node. It is safe for concurrent use.
type Budget struct {
	// Calls has the unanswered requests, and Streams the calls on which a client sends many messages.
	Calls, Streams, Subscriptions Pool
	// CallClass serves all requests that consist of one message.
	CallClass *Class
}

// New returns the budget of a node with memoryBytes in total, whose messages have at most maxMessageBytes.
func New(memoryBytes, maxMessageBytes int64) *Budget {
	return &Budget{
		Calls:         Pool{name: "unanswered requests", freeBytes: memoryBytes / callMemoryDivisor, usedBytes: map[string]int64{}},
		Streams:       Pool{name: "streams", freeBytes: memoryBytes / streamMemoryDivisor, usedBytes: map[string]int64{}},
		Subscriptions: Pool{name: "subscriptions", freeBytes: memoryBytes / subscriptionMemoryDivisor, usedBytes: map[string]int64{}},
		CallClass: &Class{
			medium: newMessagePool(memoryBytes/messageMemoryDivisor, mediumMessageBytes),
			large:  newMessagePool(memoryBytes/messageMemoryDivisor, maxMessageBytes),
		},
	}
}

// NewStreamClass returns a class with its own medium pool. Its messages wait
// without a timeout, since a stream cannot refuse one of them.
func (b *Budget) NewStreamClass() *Class {
	return &Class{medium: newMessagePool(b.CallClass.medium.capacity, mediumMessageBytes), large: b.CallClass.large, isStream: true}
}

// Pool refuses what it cannot hold, and keeps a part free for other tokens.
type Pool struct {
	name string

	// mutex guards the fields below.
	mutex     sync.Mutex
	freeBytes int64
	// usedBytes is keyed by token name.
	usedBytes map[string]int64
}

// Account is the memory of one call in a Pool. One goroutine uses it at a time.
type Account struct {
	pool         *Pool
	tokenName    string
	chargedBytes int64
}

// NewAccount returns an empty account. The caller must Close it.
func (p *Pool) NewAccount(tokenName string) *Account { return &Account{pool: p, tokenName: tokenName} }

// Charge takes byteCount from the pool, or refuses.
func (a *Account) Charge(byteCount int) error {
	p, size := a.pool, int64(byteCount)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	usedBytes := p.usedBytes[a.tokenName] + size
	if usedBytes > tokenShareFactor*(p.freeBytes-size) {
		return newOverloadedError("this token's %s would take %d bytes, which exceeds their share of this node's memory", p.name, usedBytes)
	}
	p.usedBytes[a.tokenName], p.freeBytes, a.chargedBytes = usedBytes, p.freeBytes-size, a.chargedBytes+size
	return nil
}

// Close returns all charges to the pool.
func (a *Account) Close() {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	a.pool.freeBytes += a.chargedBytes
	a.pool.usedBytes[a.tokenName] -= a.chargedBytes
}

// IsRefusal reports whether err comes from this package, if its only other source is a reader.
func IsRefusal(err error) bool { return dcb.GetCode(err) == dcb.CodeOverloaded }

func newOverloadedError(format string, arguments ...any) error {
	return &dcb.Error{Code: dcb.CodeOverloaded, Message: fmt.Sprintf(format, arguments...), RetryAfter: retryDelay}
}
