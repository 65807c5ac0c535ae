package router

import (
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const noOwner = -1

// environment is what all parts of a router share. Only Router changes it, apart from output and timers.
type environment struct {
	config   Config
	memberID uint64
	// now is the time of the last SetTime or Flush. sharedNow is a copy for the executor's goroutine.
	now       time.Duration
	sharedNow atomic.Int64
	// table is nil until a coordinator has sent one. It is immutable.
	table  *tagstorev1.RoutingTable
	timers Timers
	output Output
}

func (e *environment) answerCommand(command *decide.Command, answer decide.Answer) {
	answer.ExecutionCount += command.Answer.ExecutionCount
	command.Answer = answer
	e.output.Answered = append(e.output.Answered, command)
}

func (e *environment) isOwner(slot uint64) bool { return findOwnerID(e.table, slot) == e.memberID }

func getSlot(command *decide.Command) uint64 {
	return command.Items[command.RouteIndex].Key % tagstorev1.SlotCount
}

// findOwner returns an index in the owners of table, or noOwner if every member runs its own commands. table may be nil.
func findOwner(table *tagstorev1.RoutingTable, slot uint64) int {
	if !table.GetIsRouting() || len(table.Slots) == 0 {
		return noOwner
	}
	return int(table.Slots[slot])
}

// findOwnerID returns 0 instead of noOwner.
func findOwnerID(table *tagstorev1.RoutingTable, slot uint64) uint64 {
	if owner := findOwner(table, slot); owner != noOwner {
		return table.Owners[owner]
	}
	return 0
}

// exportSnapshot returns nil if item has no state that another member can use.
// exportSnapshot returns nil if the state of item is unavailable. isLoaded is false if its events are not all folded.
func (e *environment) exportSnapshot(item decide.Item) (_ *tagstorev1.StateSnapshot, isLoaded bool) {
	snapshot, exists := e.config.Executor.ExportSnapshot(item)
	if !exists {
		return nil, snapshot.Position != 0
	}
	return &tagstorev1.StateSnapshot{Key: item.Key, Position: snapshot.Position, Data: snapshot.Data}, true
}
