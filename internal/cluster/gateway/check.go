package gateway

import (
	"math"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// maxWindowScan bounds the positions over which the sequencer, rather than a
// partition, matches an item with several tags, which it does event by event.
const maxWindowScan = 1 << 15

// getRecentPosition returns the position that a check must cover. The window may slide by half its
// length before the commit request arrives. A smaller margin turns a delay into retries, which stall whole chains.
func (g *Gateway) getRecentPosition() uint64 { return g.windowStart + (g.head-g.windowStart)/2 }

// startChecks asks partitions for whatever the conflict window cannot tell: the
// history of the key and of each guard up to a recent position. It continues
// from earlier results, so it also serves a recheck.
func (g *Gateway) startChecks(a *appendOperation) {
	recent := g.getRecentPosition()
	if a.isKeyUnused() || a.isRestore && a.restored.KeyAfter >= g.head {
		a.commit.KeyChecked = g.head
	} else if a.commit.KeyChecked = max(a.commit.KeyChecked, a.restored.KeyAfter); a.commit.KeyChecked < recent && !a.isRefusedLocally() {
		g.checkKeyAfter(a, a.commit.Key, a.restored.KeyAfter, recent)
	}
	if !a.isRefusalCertain() {
		for index := range a.commit.Guards {
			g.checkGuard(a, index, max(recent, a.requiredCheckEnd))
		}
	}
	g.scheduleAppend(a)
}

// checkKey searches the history up to at least minApplied for key.
func (g *Gateway) checkKey(owner coordinator, key protocol.Fingerprint, minApplied uint64) {
	g.checkKeyAfter(owner, key, 0, minApplied)
}

// checkKeyAfter is checkKey for the positions beyond after.
func (g *Gateway) checkKeyAfter(owner coordinator, key protocol.Fingerprint, after, minApplied uint64) {
	g.lookups.startLookup(&scan{owner: owner, request: protocol.Lookup{
		Kind: protocol.LookupKey, Key: key, After: after, MinApplied: minApplied,
		Partition: g.topology.clusterMap.Hasher.GetPartition(key),
	}})
}

// isRefusalCertain reports whether only an existing key can still change the outcome.
func (a *appendOperation) isRefusalCertain() bool {
	return a.conflictPosition != 0 || a.hasFailedDependency
}

func (g *Gateway) checkGuard(a *appendOperation, index int, recent uint64) {
	guard := &a.commit.Guards[index]
	if len(guard.Item.Tags) > 1 {
		if translate.IsGuardImplied(guard, a.commit.Guards) {
			guard.Checked = max(guard.Checked, g.head)
		}
		recent = max(recent, g.head-min(g.head, maxWindowScan))
	}
	if guard.Checked >= recent {
		return
	}
	request := protocol.Lookup{Kind: protocol.LookupTotal, Item: guard.Item, After: guard.Checked, MinApplied: recent}
	if !guard.IsLimit && guard.MaxCount < math.MaxUint32 {
		request.MaxEvents = uint32(guard.MaxCount) + 1
	}
	if len(guard.Item.Tags) == 0 {
		// The totals of several partitions add up only at a common position.
		request.Through, request.MinApplied = g.head, g.head
	}
	if !g.shareTotal(a, index, request) {
		g.lookups.startLookup(g.lookups.newItemScan(a, index, request))
	}
}

func (a *appendOperation) handleScanResult(g *Gateway, s *scan, result *protocol.LookupResult) {
	switch {
	case s.request.Summarizes:
		a.handleSummary(g, s, result.Summary)
	case s.request.Kind == protocol.LookupTotal:
		a.addGuardResult(s.index, result)
		if result.Status == protocol.LookupPartial && !a.isRefusalCertain() {
			s.skipCovered(result)
			g.lookups.startLookup(s)
		}
	case result.Position == 0:
		a.commit.KeyChecked = result.Covered
	default:
		g.handleUsedKey(a, result.Position, result.Digest == a.commit.Digest)
	}
	if a.pendingScans == 0 {
		g.scheduleAppend(a)
	}
}

func (a *appendOperation) addGuardResult(index int, result *protocol.LookupResult) {
	guard := &a.commit.Guards[index]
	guard.Base = guard.Base.Add(result.Total)
	guard.Checked = max(guard.Checked, result.Covered)
	if !guard.IsLimit && guard.Base.Count > guard.MaxCount && result.Position > a.conflictPosition {
		a.markConflict(index, result.Position)
	}
}

// markConflict records that the committed event at position fails a guard.
func (a *appendOperation) markConflict(guardIndex int, position uint64) {
	a.conflictGuard, a.conflictPosition, a.skipsWrite = guardIndex, position, true
}
