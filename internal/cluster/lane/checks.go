package lane

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// This file asks partitions for whatever the conflict window cannot tell: the history of each key and
// guard up to a recent position. A row continues from its earlier results, so this also serves a retry.

const (
	// maxWindowScan bounds the positions over which the sequencer, rather than a
	// partition, matches an item with several tags, which it does event by event.
	maxWindowScan = 1 << 15
	// sharedTotalSlots sizes a direct-mapped cache. A collision only costs a lookup more.
	sharedTotalSlots = 1 << 10
)

// setChecks is the lookups of one epoch in one replica set.
type setChecks struct {
	request protocol.EpochRequest
	// keyRows is parallel to request.Keys, and has the indexes that addRow has received.
	keyRows []int32
	waiters []totalWaiter
}

// totalWaiter is a guard that receives the result of request.Totals[totalIndex].
type totalWaiter struct{ rowIndex, guardIndex, totalIndex int32 }

// sharedTotal is a lookup of the epoch with number. Without sharing, one replica would sum a hot tag once for each of its appends.
type sharedTotal struct {
	item                 protocol.Fingerprint
	after, number        uint64
	setIndex, totalIndex int32
}

// checkWriter builds the checks of one epoch at a time.
type checkWriter struct {
	topology       *topology
	history        *knownHistory
	number         uint64
	hasSharedTotal bool
	// sets is parallel to topology.sets.
	sets        []setChecks
	shared      [sharedTotalSlots]sharedTotal
	frequencies *tagFrequencies
}

func (w *checkWriter) startChecks(t *topology, history *knownHistory) {
	w.topology, w.history, w.sets = t, history, resizeSlice(w.sets, len(t.sets))
	w.number, w.hasSharedTotal = w.number+1, false
}

// takeChecks returns a copy of the checks of a set, or nil if there are none.
func (w *checkWriter) takeChecks(setIndex int) *setChecks {
	open := &w.sets[setIndex]
	request := &open.request
	if len(request.Keys)+len(request.Totals) == 0 {
		return nil
	}
	taken := &setChecks{
		request: protocol.EpochRequest{MinApplied: request.MinApplied, Keys: takeElements(&request.Keys), Totals: takeElements(&request.Totals), Names: takeElements(&request.Names)},
		keyRows: takeElements(&open.keyRows), waiters: takeElements(&open.waiters),
	}
	request.MinApplied = 0
	return taken
}

// takeElements returns a copy of buffer, and empties it for reuse.
func takeElements[T any](buffer *[]T) []T {
	elements := slices.Clone(*buffer)
	*buffer = (*buffer)[:0]
	return elements
}

func (w *checkWriter) addRow(a attempt, rowIndex int32, longChecks *longChecker) {
	r := a.getRow()
	head, recent := w.history.head, w.history.getRecentPosition()
	r.pendingCheckCount = 0
	if r.hasGeneratedKey && !r.isUncertain {
		r.commit.KeyChecked = head // No attempt with this key can have committed.
	} else if r.commit.KeyChecked < recent && (r.keyFence == nil || r.commit.KeyChecked < w.history.windowStart) {
		checks := &w.sets[w.topology.locations[r.keyPartition].set.index]
		checks.request.Keys, checks.keyRows = append(checks.request.Keys, format.Fingerprint(r.commit.Key)), append(checks.keyRows, rowIndex)
		checks.request.MinApplied = max(checks.request.MinApplied, recent)
		r.pendingCheckCount++
	}
	for index := 0; index < len(r.commit.Guards) && !r.isRefusalCertain(); index++ {
		guard, required := &r.commit.Guards[index], max(recent, r.requiredCheckEnd)
		if len(guard.Item.Tags) > 1 {
			if !guard.IsLimit && translate.IsGuardImplied(guard, r.commit.Guards) {
				guard.Checked = max(guard.Checked, head)
			}
			required = max(required, head-min(head, maxWindowScan))
		}
		if guard.Checked < required && len(guard.Item.Tags) == 0 {
			longChecks.addGuard(a, int32(index))
		} else if guard.Checked < required {
			total := w.findOrAddTotal(guard)
			checks := &w.sets[total.setIndex]
			checks.waiters = append(checks.waiters, totalWaiter{rowIndex, int32(index), total.totalIndex})
			checks.request.MinApplied = max(checks.request.MinApplied, required)
			r.pendingCheckCount++
		}
	}
}

func (w *checkWriter) findOrAddTotal(guard *protocol.Guard) *sharedTotal {
	item := translate.SumNames(guard.Item)
	total := &w.shared[(item.Low+guard.Checked)%sharedTotalSlots]
	if total.number != w.number || total.item != item || total.after != guard.Checked {
		rarest := w.frequencies.findRarestTag(guard.Item.Tags)
		set := w.topology.findSet(guard.Item.Tags[rarest.index])
		request := &w.sets[set.index].request
		*total = sharedTotal{item: item, after: guard.Checked, number: w.number, setIndex: int32(set.index), totalIndex: int32(len(request.Totals))}
		addTotalLookup(request, &guard.Item, rarest, guard.Checked)
	} else {
		w.hasSharedTotal = true
	}
	return total
}
