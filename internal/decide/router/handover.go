package router

import (
	"maps"
	"slices"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// While two owners append to an item, each conflict cuts a chain. So a new owner holds the commands
// of a slot until the previous one has answered its last, has left, or has taken maxHandoverTicks. The previous
// owner completes only the appends in flight, and passes its backlog on. Its release carries the final states.

const maxHandoverTicks = 10

// handover passes commands to the executor, once no other member runs their slots.
type handover struct {
	*environment
	network  *network
	reporter *reporter
	// returnCommand takes a held command whose slot has moved again.
	returnCommand func(*decide.Command)
	// snapshots are the states that earlier owners left, by key, until a command needs them.
	snapshots map[uint64]decide.Snapshot

	// runningCounts counts the owned commands in the executor by slot.
	runningCounts [tagstorev1.SlotCount]int32
	// lastItems has the route of the last owned command of each slot, which is probably its hottest item.
	lastItems [tagstorev1.SlotCount]decide.Item

	// isGained is set for a slot from its move to this member until its first command.
	isGained [tagstorev1.SlotCount]bool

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

// startHandover compares the current table with previous. Members skip different versions, so none
// knows who has last run a slot. Each table is therefore released to all owners, and a new owner waits for all.
func (h *handover) startHandover(previous *tagstorev1.RoutingTable, snapshots []*tagstorev1.StateSnapshot) {
	h.storeSnapshots(snapshots)
	maps.DeleteFunc(h.snapshots, func(key uint64, _ decide.Snapshot) bool { return !h.isOwner(key % tagstorev1.SlotCount) })
	h.successors = slices.DeleteFunc(slices.Clone(h.table.Owners), func(memberID uint64) bool { return memberID == h.memberID })
	h.remainingTicks = maxHandoverTicks
	hasGained := false
	for slot := range uint64(tagstorev1.SlotCount) {
		switch wasOwner := findOwnerID(previous, slot) == h.memberID; {
		case wasOwner == h.isOwner(slot):
		case wasOwner:
			h.lostSlots = append(h.lostSlots, slot)
			delete(h.heldSlots, slot)
		default:
			h.heldSlots[slot], h.isGained[slot], hasGained = true, previous != nil, true
		}
	}
	h.withdrawLostCommands()
	if hasGained {
		h.awaitedMembers, h.awaitedVersion = slices.Concat(h.awaitedMembers, h.successors, previous.GetOwners()), h.table.Version
	}
}

// executeCommand is the only path to the executor.
func (h *handover) executeCommand(command *decide.Command) {
	slot := getSlot(command)
	if h.heldSlots[slot] {
		h.held = append(h.held, command)
		return
	}
	if len(h.snapshots) > 0 || h.isGained[slot] {
		h.importSnapshot(command)
	}
	h.reporter.startedCount++
	h.config.Executor.Submit(command)
	if command.IsOwned {
		h.runningCounts[slot]++
		h.lastItems[slot] = command.Items[command.RouteIndex]
		h.reporter.lastOwnedItem = h.lastItems[slot]
	}
}

// finishExecution takes each command of executeCommand that the executor has answered.
func (h *handover) finishExecution(command *decide.Command) {
	if command.IsOwned {
		h.runningCounts[getSlot(command)]--
	}
	h.reporter.finishedCount++
	h.timers.Execution.recordDuration(h.now - command.RoutedAt)
}

// resumeReleasedSlots runs after a release, and after a change of the table or the links.
func (h *handover) resumeReleasedSlots() {
	h.awaitedMembers = slices.DeleteFunc(h.awaitedMembers, func(memberID uint64) bool {
		return h.remainingTicks == 0 || h.releasedVersions[memberID] >= h.awaitedVersion || h.network.chooseLink(memberID) == nil
	})
	if len(h.awaitedMembers) > 0 {
		return
	}
	clear(h.heldSlots)
	held := h.held
	h.held = nil
	for _, command := range held {
		if !command.IsOwned || h.isOwner(getSlot(command)) {
			h.executeCommand(command)
		} else {
			h.returnCommand(command)
		}
	}
}

func (h *handover) handleRelease(senderID uint64, batch *tagstorev1.CommandBatch) {
	if h.remainingTicks == 0 {
		// The release has overtaken its table.
		h.remainingTicks = maxHandoverTicks
	}
	h.releasedVersions[senderID] = batch.ReleasedVersion
	h.storeSnapshots(batch.Snapshots)
	h.resumeReleasedSlots()
}

func (h *handover) hasCommandsInLostSlots() bool {
	return slices.ContainsFunc(h.lostSlots, func(slot uint64) bool { return h.runningCounts[slot] > 0 && !h.isOwner(slot) })
}

func (h *handover) withdrawLostCommands() {
	if h.hasCommandsInLostSlots() {
		table := h.table
		h.config.Executor.Withdraw(func(command *decide.Command) bool {
			return command.IsOwned && !slices.Contains([]uint64{0, h.memberID}, findOwnerID(table, getSlot(command)))
		})
	}
}

func (h *handover) handleTick() {
	h.withdrawLostCommands()
	if h.remainingTicks = max(h.remainingTicks-1, 0); h.remainingTicks == 0 {
		h.resumeReleasedSlots()
		clear(h.releasedVersions)
		h.lostSlots, h.successors = nil, nil
	}
}

// releaseLostSlots runs in each Flush.
func (h *handover) releaseLostSlots() {
	if len(h.successors) == 0 {
		return
	}
	if h.hasCommandsInLostSlots() {
		return
	}
	h.successors = slices.DeleteFunc(h.successors, func(memberID uint64) bool {
		l := h.network.chooseLink(memberID)
		if l != nil {
			l.enqueueMessage(0, &tagstorev1.CommandBatch{ReleasedVersion: h.table.Version, Snapshots: h.takeFinalSnapshots(memberID)})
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
func (h *handover) takeFinalSnapshots(successorID uint64) (snapshots []*tagstorev1.StateSnapshot) {
	byteCount := 0
	h.lostSlots = slices.DeleteFunc(h.lostSlots, func(slot uint64) bool {
		if findOwnerID(h.table, slot) != successorID {
			return false
		}
		if item := h.lastItems[slot]; item.Fold != nil && byteCount < tagstorev1.MaxSnapshotBytes {
			snapshot, _ := h.exportSnapshot(item)
			if byteCount += len(snapshot.GetData()); snapshot != nil && len(snapshot.Data) <= tagstorev1.MaxSnapshotBytes {
				snapshots = append(snapshots, snapshot)
			}
		}
		h.lastItems[slot] = decide.Item{}
		return true
	})
	return snapshots
}

func (h *handover) storeSnapshots(snapshots []*tagstorev1.StateSnapshot) {
	for _, snapshot := range snapshots {
		if snapshot.Position >= h.snapshots[snapshot.Key].Position {
			h.snapshots[snapshot.Key] = decide.Snapshot{Data: snapshot.Data, Position: snapshot.Position}
		}
	}
}

// importSnapshot imports an empty snapshot if the slot has come without one. The executor may have a state from an earlier ownership.
func (h *handover) importSnapshot(command *decide.Command) {
	item, slot := command.Items[command.RouteIndex], getSlot(command)
	if snapshot, exists := h.snapshots[item.Key]; exists || h.isGained[slot] {
		h.config.Executor.ImportSnapshot(item, snapshot)
		delete(h.snapshots, item.Key)
	}
	h.isGained[slot] = false
}
