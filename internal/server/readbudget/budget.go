// Package readbudget bounds the memory of the pages that one node is reading
// or has not sent yet.
//
// The size of a page is unknown until it has been read. Reserving a full page
// for each read would allow only a few dozen at once, although most return a
// few events. So on a busy node a read first reserves a small page. If that
// overflows, the read is repeated with a full page if one is free; otherwise the
// small page is the result, and its reader continues as after any page. A read
// waits for a full page only if its small page made no progress.
//
// Stalled clients can thus make other clients' pages smaller, but not stop
// them: once a read waits or is refused, the clients that hold pages and have
// not accepted one for stallTimeout are disconnected.
package readbudget

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/paging"
)

const (
	// All small pages get 1/smallPageMemoryDivisor of the node's memory, up to maxSmallBytes. Further reads are refused as overloaded.
	smallPageMemoryDivisor = 12
	maxSmallBytes          = 160 << 20
	// A small page has smallPageBytes, plus lookupBytes for each lookup that shares it.
	smallPageBytes = 8 << 10
	lookupBytes    = 2 << 10
	// untaggedLookupCount is assumed for a query that reads every partition.
	untaggedLookupCount = 64

	// maxFullPages bounds the full pages, of 2 to 5 MiB each. Pages that are read
	// ahead cannot hold all of them while they wait for an earlier page.
	maxFullPages = paging.MaxPagesAhead
	// maxAccountFullPages is the share of one client stream.
	maxAccountFullPages = paging.MaxDepth + 8
	// While fewer than maxSpeculativePages full pages are reserved, a read starts with one.
	maxSpeculativePages = maxFullPages / 2

	stallTimeout       = 2 * time.Second
	stallCheckInterval = 100 * time.Millisecond
	// fullPageTimeout bounds the wait for a full page. The read is then refused as overloaded.
	fullPageTimeout = 2 * stallTimeout
)

// Budget is the read memory of one node. It is safe for concurrent use.
type Budget struct {
	maxSmallBytes int64
	smallBytes    atomic.Int64
	fullPages     slots
	pageReader    paging.Reader

	// mutex guards the fields below. It is taken before Account.mutex.
	mutex          sync.Mutex
	accounts       map[*Account]struct{}
	stallCheckTime time.Time
}

// New returns an unused budget for a node with memoryBytes.
func New(memoryBytes int64) *Budget {
	return &Budget{maxSmallBytes: min(memoryBytes/smallPageMemoryDivisor, maxSmallBytes), fullPages: make(slots, maxFullPages), accounts: map[*Account]struct{}{}}
}

// GetSmallPageBytes returns the size of a small page of query.
func GetSmallPageBytes(query dcb.Query) int {
	lookupCount, isUntagged := len(query.Items), len(query.Items) == 0
	for _, item := range query.Items {
		isUntagged = isUntagged || len(item.Tags) == 0
	}
	if isUntagged {
		lookupCount += untaggedLookupCount
	}
	return smallPageBytes + lookupBytes*lookupCount
}

func (b *Budget) disconnectStalledClients() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.stallCheckTime) < stallCheckInterval {
		return
	}
	b.stallCheckTime = time.Now()
	for account := range b.accounts {
		account.disconnectIfStalled()
	}
}

func newOverloadedError() error {
	return &dcb.Error{Code: dcb.CodeOverloaded, Message: "this node has no free memory for reads", RetryAfter: stallCheckInterval}
}

// slots is a counting semaphore.
type slots chan struct{}

func (s slots) tryAcquire() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s slots) releaseSlot() { <-s }
