package gateway

import "sync/atomic"

// A call scope makes the IDs of a client's calls unique in the cluster. It consists of the log
// index that granted a lease of the lane, which no other lane has, and a number within that lease.

const callScopeNumberBits = 24

// callScopes is the range of scopes of one lease.
type callScopes struct {
	leaseIndex uint64
	lastNumber atomic.Uint64
}

// IssueCallScope returns a value that it and every other lane of this history returns only once.
// It returns 0 before the first lease, and after the last scope of the latest one. It is safe for concurrent use.
func (g *Gateway) IssueCallScope() uint64 {
	scopes := g.callScopes.Load()
	if scopes == nil || scopes.leaseIndex >= 1<<(64-callScopeNumberBits) {
		return 0
	}
	if number := scopes.lastNumber.Add(1); number < 1<<callScopeNumberBits {
		return scopes.leaseIndex<<callScopeNumberBits | number
	}
	return 0
}
