package router

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// While two owners append to an item, each conflict cuts a chain. So a new owner holds the commands
// of a slot until the previous one has answered its last, has left, or has taken maxHandoverTicks.

const (
	maxHandoverTicks = 10
	// releaseDelay lets the commands arrive that were sent under the previous table.
	releaseDelay = 4 * tagstorev1.RoutingEpoch
)

type handover struct {
	// runningCounts counts the commands in the executor by slot.
	runningCounts [tagstorev1.SlotCount]int32

	// previousOwners has, for each slot that is held, the member that must release it.
	previousOwners map[uint64]release
	held           []*decide.Command
	// releasedVersions has the latest releases by member, since they may overtake the table.
	releasedVersions map[uint64]uint64

	// lostSlots are released to successors at releaseAt, or later once they are idle. releaseAt is 0 until the next Flush.
	lostSlots, successors []uint64
	releaseAt             time.Duration

	// remainingTicks ends both directions.
	remainingTicks int
}

type release struct{ memberID, tableVersion uint64 }

func getSlot(command *decide.Command) uint64 {
	return command.Items[command.RouteIndex].Key % tagstorev1.SlotCount
}

// startHandover compares the current table with previous. Members skip different versions, so any
// owner may take this one for the previous owner of a slot. Each table is therefore released to all.
func (r *Router) startHandover(previous *tagstorev1.RoutingTable) {
	h := &r.handover
	h.successors = slices.DeleteFunc(slices.Clone(r.table.Owners), func(memberID uint64) bool { return memberID == r.memberID })
	h.releaseAt, h.remainingTicks = 0, maxHandoverTicks
	if !previous.GetIsRouting() || !r.table.IsRouting || len(previous.Slots) == 0 || len(r.table.Slots) == 0 {
		return
	}
	for slot := range uint64(tagstorev1.SlotCount) {
		switch from, to := previous.Owners[previous.Slots[slot]], r.table.Owners[r.table.Slots[slot]]; {
		case from == to:
		case to == r.memberID:
			h.previousOwners[slot] = release{from, r.table.Version}
		case from == r.memberID:
			h.lostSlots = append(h.lostSlots, slot)
		}
	}
}

// executeCommand is the only path to the executor.
func (r *Router) executeCommand(command *decide.Command) {
	h, slot := &r.handover, getSlot(command)
	if _, isHeld := h.previousOwners[slot]; isHeld {
		h.held = append(h.held, command)
		return
	}
	if len(r.snapshots) > 0 {
		r.importSnapshot(command)
	}
	h.runningCounts[slot]++
	r.config.Executor.Submit(command)
	if command.IsOwned {
		r.reporter.lastOwnedItem = command.Items[command.RouteIndex]
	}
}

// finishExecution takes each command of executeCommand that the executor has answered.
func (r *Router) finishExecution(command *decide.Command) {
	r.handover.runningCounts[getSlot(command)]--
	r.timers.Execution.recordDuration(r.now - command.RoutedAt)
}

// resumeReleasedSlots runs after a release, and after a change of the table or the links.
func (r *Router) resumeReleasedSlots() {
	h := &r.handover
	if len(h.previousOwners) == 0 {
		return
	}
	maps.DeleteFunc(h.previousOwners, func(_ uint64, awaited release) bool {
		return h.remainingTicks == 0 || h.releasedVersions[awaited.memberID] >= awaited.tableVersion || r.chooseLink(awaited.memberID) == nil
	})
	held := h.held
	h.held = nil
	for _, command := range held {
		r.executeCommand(command)
	}
}

func (r *Router) expireHandover() {
	h := &r.handover
	if h.remainingTicks = max(h.remainingTicks-1, 0); h.remainingTicks == 0 {
		r.resumeReleasedSlots()
		clear(h.releasedVersions)
		h.lostSlots, h.successors = nil, nil
	}
}

// releaseLostSlots runs in each Flush.
func (r *Router) releaseLostSlots(now time.Duration) {
	h := &r.handover
	if len(h.successors) == 0 {
		return
	}
	if h.releaseAt == 0 {
		h.releaseAt = now + releaseDelay
	}
	if now < h.releaseAt {
		r.output.FlushAt = min(r.output.FlushAt, h.releaseAt)
		return
	}
	if h.lostSlots = slices.DeleteFunc(h.lostSlots, func(slot uint64) bool { return h.runningCounts[slot] == 0 }); len(h.lostSlots) > 0 {
		return
	}
	h.successors = slices.DeleteFunc(h.successors, func(memberID uint64) bool {
		l := r.chooseLink(memberID)
		if l != nil {
			r.encoder.enqueueRelease(l, r.table.Version)
		}
		return l != nil
	})
}
