package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// This file keeps one saturated partition or contended item from taking all credit of the node, which would pause the
// streams of all clients. Each has its own window, which counts operations. Its queue delay is how much longer
// its fastest operation takes than the lane's. If all are slow, no window shrinks, and pausing the streams is right.

const (
	minAppendWindow = 64
	maxAppendWindow = 1 << 15
	// An append counts once more for each windowUnitBytes of its events. So the smallest
	// window holds more than the largest append, but less than the lane's credit.
	windowUnitBytes = 192 << 10
	// Items with equal hashes share a window.
	itemWindowCount = 251
)

// resource is a partition or an item.
type resource struct {
	credit.Window
	// progressedAt is the latest time at which an operation finished, or none was unfinished.
	progressedAt time.Duration
}

func (r *resource) startOperation(weight int64, now time.Duration) {
	if r.Used += weight; r.Used == weight {
		r.progressedAt = now
	}
}

// finishOperation takes the latency 0 for an operation that has skipped a part of the work.
func (r *resource) finishOperation(weight int64, now, latency time.Duration) {
	if r.Used, r.progressedAt = r.Used-weight, now; latency != 0 {
		r.RecordLatency(latency)
	}
}

type resourceTable []resource

func newResourceTable(count int) resourceTable {
	table := make(resourceTable, count)
	for index := range table {
		table[index].Window = credit.NewWindow(minAppendWindow, maxAppendWindow)
	}
	return table
}

func (t resourceTable) adjustLimits(now, baseLatency time.Duration) {
	for index := range t {
		r := &t[index]
		latency := r.TakeLatency()
		if latency == 0 && r.Used > 0 {
			latency = now - r.progressedAt
		}
		r.AdjustLimit(latency - baseLatency)
	}
}

// admission holds the windows of one lane.
type admission struct {
	partitions, contendedItems resourceTable
	commits                    credit.LeastLatency
}

func newAdmission() admission {
	return admission{partitions: newResourceTable(protocol.MaxPartitionCount), contendedItems: newResourceTable(itemWindowCount)}
}

// adjustLimits runs every credit.Interval.
func (m *admission) adjustLimits(now time.Duration) {
	if latency := m.commits.TakeLatency(); latency != 0 {
		m.partitions.adjustLimits(now, latency)
		m.contendedItems.adjustLimits(now, latency)
	}
}

var errItemOverloaded = credit.NewRefusal("too many appends already contend for an item of this request")

// admitAppend returns false if it refused a. It admits every append of a light caller, and every chain
// member: a refusal would fail all members behind it, and the writer has its own window.
func (g *Gateway) admitAppend(a *appendOperation) bool {
	if a.getChainLink() != nil {
		return true
	}
	for _, partition := range a.participants {
		if !a.call.IsLight && g.admission.partitions[partition].IsFull() {
			g.env.Probe("gateway.partition_overloaded")
			a.failOperation(g, translate.ErrPartitionOverloaded)
			return false
		}
	}
	eventBytes := 0
	for index := range a.call.Request.Events {
		eventBytes += a.call.Request.Events[index].GetSize()
	}
	a.admittedWeight = int64(1 + eventBytes/windowUnitBytes)
	if g.joinContendedItem(a); a.admittedBy != nil {
		item := &g.admission.contendedItems[getContentionKey(&a.commit.Guards[a.admittedGuard]).Low%itemWindowCount]
		if !a.call.IsLight && item.IsFull() {
			g.env.Probe("gateway.item_overloaded")
			a.failOperation(g, errItemOverloaded)
			return false
		}
		item.startOperation(a.admittedWeight, g.now)
		a.admittedItem = item
	}
	for _, partition := range a.participants {
		g.admission.partitions[partition].startOperation(a.admittedWeight, g.now)
	}
	a.admittedPartitions = a.participants
	return true
}

func (m *admission) leaveWindows(a *appendOperation, now time.Duration) {
	latency := now - a.startedAt
	if a.admittedItem != nil {
		a.admittedItem.finishOperation(a.admittedWeight, now, latency)
	}
	if a.skipsWrite {
		latency = 0
	}
	for _, partition := range a.admittedPartitions {
		m.partitions[partition].finishOperation(a.admittedWeight, now, latency)
	}
}
