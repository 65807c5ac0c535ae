package translate

import (
	"sync/atomic"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A call scope makes the IDs of a client's calls unique in the cluster. It consists of the log
// index that granted a lease of the lane, which no other lane has, and a number within that lease.

const callScopeNumberBits = 24

// CallScopes issues the scopes of one lane. It is safe for concurrent use.
type CallScopes struct{ latest atomic.Pointer[leaseScopes] }

// leaseScopes is the range of scopes of one lease.
type leaseScopes struct {
	leaseIndex uint64
	lastNumber atomic.Uint64
}

// RecordLease takes a lease that the history of clusterMap has granted.
func (c *CallScopes) RecordLease(lease protocol.LeaseID, clusterMap *protocol.ClusterMap) {
	c.latest.Store(&leaseScopes{leaseIndex: uint64(lease) - clusterMap.History.LeaseOffset})
}

// IssueCallScope returns a value that it and every other lane of this history returns only once.
// It returns 0 before the first lease, and after the last scope of the latest one.
func (c *CallScopes) IssueCallScope() uint64 {
	scopes := c.latest.Load()
	if scopes == nil || scopes.leaseIndex >= 1<<(64-callScopeNumberBits) {
		return 0
	}
	if number := scopes.lastNumber.Add(1); number < 1<<callScopeNumberBits {
		return scopes.leaseIndex<<callScopeNumberBits | number
	}
	return 0
}
