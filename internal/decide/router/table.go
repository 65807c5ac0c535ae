package router

import (
	"maps"
	"slices"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const noOwner = -1

// findOwner returns an index in the owners of the table, or noOwner if every member runs its own commands.
func (r *Router) findOwner(key uint64) int {
	if !r.table.GetIsRouting() || len(r.table.Slots) == 0 {
		return noOwner
	}
	return int(r.table.Slots[key%tagstorev1.SlotCount])
}

// isOwnerIn accepts a nil table.
func isOwnerIn(table *tagstorev1.RoutingTable, memberID, key uint64) bool {
	return table.GetIsRouting() && len(table.Slots) > 0 && table.Owners[table.Slots[key%tagstorev1.SlotCount]] == memberID
}

func (r *Router) isOwner(key uint64) bool { return isOwnerIn(r.table, r.memberID, key) }

func (r *Router) applyTable(frame *tagstorev1.GatewayFrame) {
	r.endIdleness()
	previous := r.table
	r.table, r.rank = frame.Table, frame.Rank
	r.startHandover(previous)
	r.storeSnapshots(frame.Snapshots)
	maps.DeleteFunc(r.snapshots, func(key uint64, _ decide.Snapshot) bool { return !r.isOwner(key) })
	r.maintainSessions()
	r.submitHeldCommands(false)
	r.updateOwnerLinks(nil, previous == nil || previous.IsRouting != r.table.IsRouting ||
		!slices.Equal(previous.Owners, r.table.Owners) || !slices.Equal(previous.Slots, r.table.Slots))
}

// updateOwnerLinks routes lost again, and then the unsent commands whose owner or link may have changed.
func (r *Router) updateOwnerLinks(lost []*decide.Command, hasNewOwners bool) {
	unsent, previous := lost, r.ownerLinks
	r.ownerLinks = make([]*link, len(r.table.GetOwners()))
	isComplete := r.table != nil
	for i, memberID := range r.table.GetOwners() {
		if memberID != r.memberID {
			r.ownerLinks[i] = r.chooseLink(memberID)
			isComplete = isComplete && r.ownerLinks[i] != nil
		}
	}
	if isComplete {
		r.waiting.probeCount = 0
	}
	hasNewLink := hasNewOwners
	for i, l := range previous {
		if l == nil {
			hasNewLink = hasNewLink || r.ownerLinks[i] != nil
		} else if hasNewOwners || l != r.ownerLinks[i] {
			unsent, l.queue = append(unsent, l.queue...), nil
		}
	}
	if hasNewLink {
		unsent, r.waiting.commands = append(unsent, r.waiting.commands...), nil
	}
	r.resumeReleasedSlots()
	r.rerouteCommands(unsent)
}

// chooseLink prefers this member's relay, then the other active ones, then the standby. It may return nil.
func (r *Router) chooseLink(memberID uint64) *link {
	activeCount := r.table.GetActiveRelayCount()
	for i := range uint32(len(r.table.GetRelays())) {
		if i < activeCount {
			i = (i + r.rank) % activeCount
		}
		if s := r.findSession(r.table.Relays[i]); s.isLive() {
			for _, l := range slices.Backward(s.links) {
				if l.memberID == memberID {
					return l
				}
			}
		}
	}
	return nil
}

func (r *Router) storeSnapshots(snapshots []*tagstorev1.StateSnapshot) {
	for _, snapshot := range snapshots {
		if snapshot.Position >= r.snapshots[snapshot.Key].Position {
			r.snapshots[snapshot.Key] = decide.Snapshot{Data: snapshot.Data, Position: snapshot.Position}
		}
	}
}

// exportSnapshot returns nil if item has no state that another member can use.
func (r *Router) exportSnapshot(item decide.Item) *tagstorev1.StateSnapshot {
	if snapshot, exists := r.config.Executor.ExportSnapshot(item); exists {
		return &tagstorev1.StateSnapshot{Key: item.Key, Position: snapshot.Position, Data: snapshot.Data}
	}
	return nil
}

func (r *Router) importSnapshot(command *decide.Command) {
	item := command.Items[command.RouteIndex]
	if snapshot, exists := r.snapshots[item.Key]; exists {
		r.config.Executor.ImportSnapshot(item, snapshot)
		delete(r.snapshots, item.Key)
	}
}
