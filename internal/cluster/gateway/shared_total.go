package gateway

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// totalRange is an item, as translate.SumNames, and the position after which its events count.
type totalRange struct {
	item  protocol.Fingerprint
	after uint64
}

// sharedTotal is one scan for the limits and chain members of one epoch that need the same total. Without it, one
// replica would sum a hot tag once for each of that tag's appends: always for limits, and for a chain after a change of leader.
type sharedTotal struct {
	operation
	waiters []totalWaiter
}

type totalWaiter struct {
	append     *appendOperation
	guardIndex int
}

// shareTotal reports whether the guard of a at guardIndex receives the result of a shared scan.
// The first request of an epoch for an item is not shared, since most items have no second.
func (g *Gateway) shareTotal(a *appendOperation, guardIndex int, request protocol.Lookup) bool {
	// The scan of a plain condition ends at its first match.
	if guard := &a.commit.Guards[guardIndex]; !guard.IsLimit && guard.MaxCount == 0 || len(request.Item.Tags) != 1 || a.requiredCheckEnd != 0 {
		return false
	}
	name := totalRange{translate.SumNames(request.Item), request.After}
	shared, isRepeated := g.lookups.sharedTotals[name]
	if !isRepeated {
		g.lookups.sharedTotals[name] = nil
		return false
	}
	if shared == nil {
		g.env.Probe("gateway.total_shared")
		shared, request.MaxEvents = &sharedTotal{}, 0
		g.lookups.sharedTotals[name] = shared
		g.lookups.startLookup(g.lookups.newItemScan(shared, 0, request))
	}
	shared.waiters = append(shared.waiters, totalWaiter{a, guardIndex})
	a.pendingScans++
	return true
}

func (t *sharedTotal) handleScanResult(g *Gateway, s *scan, result *protocol.LookupResult) {
	isPartial, hasWaiter := result.Status == protocol.LookupPartial, false
	for _, waiter := range t.waiters {
		a := waiter.append
		if a.finished {
			continue
		}
		hasWaiter, a.answeredAt = true, g.now
		a.addGuardResult(waiter.guardIndex, result)
		if !isPartial {
			a.pendingScans--
			g.scheduleAppend(a)
		}
	}
	if isPartial && hasWaiter {
		s.skipCovered(result)
		g.lookups.startLookup(s)
	}
}

func (t *sharedTotal) failOperation(g *Gateway, err *dcb.Error) {
	for _, waiter := range t.waiters {
		if !waiter.append.finished {
			waiter.append.failOperation(g, err)
		}
	}
}
