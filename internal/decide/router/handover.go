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
	// finalSnapshots are the states of released slots that have not been sent.
	finalSnapshots []decide.RouteSnapshot

	// remainingTicks ends both directions.
	remainingTicks int
}

// startHandover compares the current table with previous. Members skip different versions, so none
// knows who has last run a slot. Each table is therefore released to all owners, and a new owner waits for all.
func (h *handover) startHandover(previous *tagstorev1.RoutingTable, snapshots []*tagstorev1.StateSnapshot) {
	h.storeSnapshots(snapshots)
	for _, key := range slices.Sorted(maps.Keys(h.snapshots)) {
		if !h.isOwner(key % tagstorev1.SlotCount) {
			// No command has needed the state here, so the executor does not have it.
			h.finalSnapshots = append(h.finalSnapshots, decide.RouteSnapshot{Key: key, Snapshot: h.snapshots[key]})
			delete(h.snapshots, key)
		}
	}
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
		h.reporter.lastOwnedItem = command.Items[command.RouteIndex]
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
		h.lostSlots, h.successors, h.finalSnapshots = nil, nil, nil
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
	if len(h.lostSlots) > 0 {
		h.collectFinalSnapshots()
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

// collectFinalSnapshots empties lostSlots, which are idle.
func (h *handover) collectFinalSnapshots() {
	var isLost [tagstorev1.SlotCount]bool
	for _, slot := range h.lostSlots {
		isLost[slot] = !h.isOwner(slot)
	}
	h.lostSlots = nil
	h.finalSnapshots = append(h.config.Executor.ReleaseRoutes(func(key uint64) bool { return isLost[key%tagstorev1.SlotCount] }), h.finalSnapshots...)
}

// takeFinalSnapshots removes the states of a successor from finalSnapshots, and returns those that fit into a release.
func (h *handover) takeFinalSnapshots(successorID uint64) (snapshots []*tagstorev1.StateSnapshot) {
	byteCount := 0
	h.finalSnapshots = slices.DeleteFunc(h.finalSnapshots, func(snapshot decide.RouteSnapshot) bool {
		if findOwnerID(h.table, snapshot.Key%tagstorev1.SlotCount) != successorID {
			return false
		}
		if byteCount < tagstorev1.MaxSnapshotBytes && len(snapshot.Data) <= tagstorev1.MaxSnapshotBytes {
			message := &tagstorev1.StateSnapshot{Key: snapshot.Key, Position: snapshot.Position, Data: snapshot.Data}
			snapshots, byteCount = append(snapshots, message), byteCount+message.SizeVT()
		}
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
