package router

import (
	"slices"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// While two owners append to an item, each conflict cuts a chain. So a new owner holds the commands
// of a slot until the previous one has answered its last, has left, or has answered none for maxHandoverTicks.
// The release carries the final states, so the new owner has no events to read.

const maxHandoverTicks = 10

type handover struct {
	// runningCounts counts the commands in the executor by slot.
	runningCounts [tagstorev1.SlotCount]int32
	// lastItems has the route of the last owned command of each slot, which is probably its hottest item.
	lastItems [tagstorev1.SlotCount]decide.Item

	// The commands of heldSlots are held until each of awaitedMembers has released awaitedVersion.
	heldSlots      map[uint64]bool
	awaitedMembers []uint64
	awaitedVersion uint64
	held           []*decide.Command
	// releasedVersions has the latest releases by member, since they may overtake the table.
	releasedVersions map[uint64]uint64

	// lostSlots are released to successors once they are idle. Later commands for them return to their origins.
	lostSlots, successors []uint64
	// drainingCount is the number of commands in lostSlots at the last tick.
	drainingCount int32

	// remainingTicks ends both directions.
	remainingTicks int
}

func getSlot(command *decide.Command) uint64 {
	return command.Items[command.RouteIndex].Key % tagstorev1.SlotCount
}

// startHandover compares the current table with previous. Members skip different versions, so none
// knows who has last run a slot. Each table is therefore released to all owners, and a new owner waits for all.
func (r *Router) startHandover(previous *tagstorev1.RoutingTable) {
	h := &r.handover
	h.successors = slices.DeleteFunc(slices.Clone(r.table.Owners), func(memberID uint64) bool { return memberID == r.memberID })
	h.remainingTicks = maxHandoverTicks
	hasGained := false
	for slot := range uint64(tagstorev1.SlotCount) {
		switch wasOwner := isOwnerIn(previous, r.memberID, slot); {
		case wasOwner == r.isOwner(slot):
		case wasOwner:
			h.lostSlots = append(h.lostSlots, slot)
			delete(h.heldSlots, slot)
		default:
			h.heldSlots[slot], hasGained = true, true
		}
	}
	if hasGained {
		h.awaitedMembers, h.awaitedVersion = slices.Concat(h.awaitedMembers, h.successors, previous.GetOwners()), r.table.Version
	}
}

// executeCommand is the only path to the executor.
func (r *Router) executeCommand(command *decide.Command) {
	h, slot := &r.handover, getSlot(command)
	if h.heldSlots[slot] {
		h.held = append(h.held, command)
		return
	}
	if len(r.snapshots) > 0 {
		r.importSnapshot(command)
	}
	h.runningCounts[slot]++
	r.reporter.startedCount++
	r.config.Executor.Submit(command)
	if command.IsOwned {
		h.lastItems[slot] = command.Items[command.RouteIndex]
		r.reporter.lastOwnedItem = h.lastItems[slot]
	}
}

// finishExecution takes each command of executeCommand that the executor has answered.
func (r *Router) finishExecution(command *decide.Command) {
	r.handover.runningCounts[getSlot(command)]--
	r.reporter.finishedCount++
	r.timers.Execution.recordDuration(r.now - command.RoutedAt)
}

// resumeReleasedSlots runs after a release, and after a change of the table or the links.
func (r *Router) resumeReleasedSlots() {
	h := &r.handover
	h.awaitedMembers = slices.DeleteFunc(h.awaitedMembers, func(memberID uint64) bool {
		return h.remainingTicks == 0 || h.releasedVersions[memberID] >= h.awaitedVersion || r.chooseLink(memberID) == nil
	})
	if len(h.awaitedMembers) > 0 {
		return
	}
	clear(h.heldSlots)
	held := h.held
	h.held = nil
	for _, command := range held {
		// The slot may have moved again.
		switch {
		case !command.IsOwned || r.isOwner(getSlot(command)) || r.sessions == nil:
			r.executeCommand(command)
		case command.IsForwarded:
			r.submitInbound(command.Call.(*inboundCall))
		default:
			r.routeCommand(command)
		}
	}
}

func (r *Router) handleRelease(sender *link, batch *tagstorev1.CommandBatch) {
	if batch.IsDraining || batch.ReleasedVersion > 0 && r.handover.remainingTicks == 0 {
		r.handover.remainingTicks = maxHandoverTicks
	}
	if batch.ReleasedVersion > 0 {
		r.handover.releasedVersions[sender.memberID] = batch.ReleasedVersion
		r.storeSnapshots(batch.Snapshots)
		r.resumeReleasedSlots()
	}
}

// extendHandover keeps the successors waiting while this member works off a backlog.
func (r *Router) extendHandover() {
	h, count := &r.handover, int32(0)
	for _, slot := range h.lostSlots {
		count += h.runningCounts[slot]
	}
	if 0 < count && count < h.drainingCount {
		h.remainingTicks = maxHandoverTicks
		for _, memberID := range h.successors {
			if l := r.chooseLink(memberID); l != nil {
				r.encoder.enqueueHandover(l, 0, nil)
			}
		}
	}
	h.drainingCount = count
}

func (r *Router) expireHandover() {
	h := &r.handover
	r.extendHandover()
	if h.remainingTicks = max(h.remainingTicks-1, 0); h.remainingTicks == 0 {
		r.resumeReleasedSlots()
		clear(h.releasedVersions)
		h.lostSlots, h.successors = nil, nil
	}
}

// releaseLostSlots runs in each Flush.
func (r *Router) releaseLostSlots() {
	h := &r.handover
	if len(h.successors) == 0 {
		return
	}
	if slices.ContainsFunc(h.lostSlots, func(slot uint64) bool { return h.runningCounts[slot] > 0 && !r.isOwner(slot) }) {
		return
	}
	h.successors = slices.DeleteFunc(h.successors, func(memberID uint64) bool {
		l := r.chooseLink(memberID)
		if l != nil {
			r.encoder.enqueueHandover(l, r.table.Version, r.takeFinalSnapshots(memberID))
		}
		return l != nil
	})
}

// repeatRelease runs when a link to a member has ended, which may have lost the release.
func (h *handover) repeatRelease(memberID uint64) {
	if h.remainingTicks > 0 && !slices.Contains(h.successors, memberID) {
		h.successors = append(h.successors, memberID)
	}
}

// takeFinalSnapshots removes the slots of a successor from lostSlots, and returns their states.
func (r *Router) takeFinalSnapshots(successorID uint64) (snapshots []*tagstorev1.StateSnapshot) {
	h, byteCount := &r.handover, 0
	h.lostSlots = slices.DeleteFunc(h.lostSlots, func(slot uint64) bool {
		if owner := r.findOwner(slot); owner == noOwner || r.table.Owners[owner] != successorID {
			return false
		}
		if item := h.lastItems[slot]; item.Fold != nil && byteCount < tagstorev1.MaxSnapshotBytes {
			snapshot := r.exportSnapshot(item)
			if byteCount += len(snapshot.GetData()); snapshot != nil && len(snapshot.Data) <= tagstorev1.MaxSnapshotBytes {
				snapshots = append(snapshots, snapshot)
			}
		}
		h.lastItems[slot] = decide.Item{}
		return true
	})
	return snapshots
}
