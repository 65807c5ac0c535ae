package router

import (
	"slices"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// While two owners append to an item, each conflict cuts a chain. So a new owner holds the commands
// of a slot until the previous one has answered its last, has left, or has taken maxHandoverTicks. The previous
// owner completes only the appends in flight, and passes its backlog on. Its release carries the final states.

const maxHandoverTicks = 10

type handover struct {
	// runningCounts counts the owned commands in the executor by slot.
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
	r.withdrawLostCommands()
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
	r.reporter.startedCount++
	r.config.Executor.Submit(command)
	if command.IsOwned {
		h.runningCounts[slot]++
		h.lastItems[slot] = command.Items[command.RouteIndex]
		r.reporter.lastOwnedItem = h.lastItems[slot]
	}
}

// finishExecution takes each command of executeCommand that the executor has answered.
func (r *Router) finishExecution(command *decide.Command) {
	if command.IsOwned {
		r.handover.runningCounts[getSlot(command)]--
	}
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
		case !command.IsOwned || r.isOwner(getSlot(command)):
			r.executeCommand(command)
		case command.IsForwarded:
			r.submitInbound(command.Call.(*inboundCall))
		default:
			r.routeCommand(command)
		}
	}
}

func (r *Router) handleRelease(sender *link, batch *tagstorev1.CommandBatch) {
	if batch.ReleasedVersion > 0 && r.handover.remainingTicks == 0 {
		// The release has overtaken its table.
		r.handover.remainingTicks = maxHandoverTicks
	}
	if batch.ReleasedVersion > 0 {
		r.handover.releasedVersions[sender.memberID] = batch.ReleasedVersion
		r.storeSnapshots(batch.Snapshots)
		r.resumeReleasedSlots()
	}
}

func (r *Router) hasCommandsInLostSlots() bool {
	return slices.ContainsFunc(r.handover.lostSlots, func(slot uint64) bool { return r.handover.runningCounts[slot] > 0 && !r.isOwner(slot) })
}

func (r *Router) withdrawLostCommands() {
	if r.hasCommandsInLostSlots() {
		r.config.Executor.Withdraw(func(command *decide.Command) bool {
			return command.IsOwned && !r.isOwner(getSlot(command)) && r.findOwner(getSlot(command)) != noOwner
		})
	}
}

func (r *Router) expireHandover() {
	h := &r.handover
	r.withdrawLostCommands()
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
	if r.hasCommandsInLostSlots() {
		return
	}
	h.successors = slices.DeleteFunc(h.successors, func(memberID uint64) bool {
		l := r.chooseLink(memberID)
		if l != nil {
			r.encoder.enqueueRelease(l, r.table.Version, r.takeFinalSnapshots(memberID))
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
