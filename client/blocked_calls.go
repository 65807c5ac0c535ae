package client

import "github.com/wildgate/tagstore/internal/contract/resend"

// A call is blocked while its latest failure names a partition that is down. A gateway refuses it at once, so an outage
// would multiply each such call by 40 resends. They share a budget instead, and have no priority over other calls.

const (
	blockedResendsPerTick = 256
	// Each blocked call that gets another answer allows unblockedResendCount further resends, so a recovery takes a few round trips.
	unblockedResendCount = 8
)

// blockedCalls wait for a resend, in the order in which their delays have ended.
type blockedCalls struct {
	calls        []*call
	resendCredit int
}

func (b *blockedCalls) recordTick() { b.resendCredit = blockedResendsPerTick }

// HasDownPartition reports whether the client's gateway knows that some partitions, but not all, have lost their quorum.
func (c *Client) HasDownPartition() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current != nil && c.current.info.GetHasDownPartition()
}

func (k *call) setBlocked(isBlocked bool) {
	if k.isBlocked == isBlocked {
		return
	}
	if k.isBlocked = isBlocked; isBlocked {
		resend.AddBlockedCount(k.ctx, 1)
	} else {
		resend.AddBlockedCount(k.ctx, -1)
	}
}

// resendBlockedCalls queues as many as the credit allows.
func (c *Client) resendBlockedCalls() {
	for b := &c.blocked; len(b.calls) > 0 && b.resendCredit > 0; b.resendCredit-- {
		c.enqueueCall(b.calls[0])
		b.calls[0], b.calls = nil, b.calls[1:]
	}
}
