package contention

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file carries locks over a change of leader. The appends in flight were decided under locks of the
// former leader. If the new one granted those locks at once, each such append could conflict and cut its chain.
// So gateways reclaim them, and during a grace period the table grants no lock.

// SetGracePeriod starts or ends the period in which claims only queue.
func (t *Table) SetGracePeriod(isActive bool) {
	t.isInGracePeriod = isActive
	for _, l := range t.watched {
		t.advanceLock(l)
	}
}

// reclaimLock leaves the claim without a note format, because its state may derive from an append that the former leader lost.
func (t *Table) reclaimLock(lease protocol.LeaseID, operation *protocol.LockOperation) {
	t.host.Probe("lock_reclaimed")
	l, chain := t.openLock(operation.Name), chainID{lease, operation.Writer}
	if operation.Sequence != 0 {
		t.startHandoff(l, chain, operation.Sequence)
	} else if l.holder == nil {
		l.holder = &claim{
			kind: ClaimChain, owner: chain, types: slices.Clone(operation.Item.Types), members: []member{{lease: lease, id: operation.ID}},
			chain: chainRequest{awaitsVerdict: operation.AwaitsVerdict, isGranted: true, grantedAt: t.host.Now()},
		}
		t.advanceLock(l)
	}
}
