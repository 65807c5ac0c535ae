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
	// isPlain is set for a plain condition, whose scan may end at its first match.
	isPlain bool
}

// sharedTotal is one scan for the guards of one epoch that need the same total. Without it, one replica would sum a hot tag once
// for each of that tag's appends: always for limits and for a fold that rarely changes, and for a chain after a change of leader.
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
	guard := &a.commit.Guards[guardIndex]
	// A limit with several tags usually belongs to one customer.
	isPlain := !guard.IsLimit && guard.MaxCount == 0
	if len(request.Item.Tags) > 1 && !isPlain || a.requiredCheckEnd != 0 {
		return false
	}
	name := totalRange{translate.SumNames(request.Item), request.After, isPlain}
	shared, isRepeated := g.lookups.sharedTotals[name]
	if !isRepeated {
		g.lookups.sharedTotals[name] = nil
		return false
	}
	if shared == nil {
		g.env.Probe("gateway.total_shared")
		if shared = new(sharedTotal); !isPlain {
			request.MaxEvents = 0
		}
		g.lookups.sharedTotals[name] = shared
		g.lookups.startLookup(g.lookups.newItemScan(shared, 0, request))
	}
	shared.waiters = append(shared.waiters, totalWaiter{a, guardIndex})
	a.pendingScans++
	return true
}

// handleScanResult runs for each part of each partition's scan.
func (t *sharedTotal) handleScanResult(g *Gateway, s *scan, result *protocol.LookupResult) {
	isNeeded := false
	for _, waiter := range t.waiters {
		if a := waiter.append; !a.finished {
			a.addGuardResult(waiter.guardIndex, result)
			isNeeded, a.answeredAt = isNeeded || !a.isRefusalCertain(), g.now
		}
	}
	if result.Status == protocol.LookupPartial && isNeeded {
		s.skipCovered(result)
		g.lookups.startLookup(s)
	}
	if t.pendingScans > 0 {
		return
	}
	for _, waiter := range t.waiters {
		if a := waiter.append; !a.finished {
			a.pendingScans--
			g.scheduleAppend(a)
		}
	}
}

func (t *sharedTotal) failOperation(g *Gateway, err *dcb.Error) {
	for _, waiter := range t.waiters {
		if !waiter.append.finished {
			waiter.append.failOperation(g, err)
		}
	}
}
