package broker

import (
	"cmp"
	"slices"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// idleSlotRate is added to the rate of every slot, so that idle owners get equally many.
	idleSlotRate = 2
	// An owner is overloaded if it exceeds the target by the fraction loadTolerance, and by minExcessRate.
	// It is underloaded if it lacks that fraction, which matters only when the owners change.
	loadTolerance = 0.5
	minExcessRate = 1000
	// An owner that gets a heavy slot gives up its others in the next pass.
	maxPassCount = 3
	unassigned   = -1
)

// assignment is a routing table under construction. A slot that moves loses its cached states, so few
// do, and never an owner's heaviest: a hot item stays where it is, and its owner gives up the rest.
type assignment struct {
	// owners has an index in rates, or unassigned, for each slot.
	owners [tagstorev1.SlotCount]int
	load   *routeLoad
	rates  []float64
}

// newAssignment leaves the slots of table unassigned whose owner is not among owners. load may be nil.
func newAssignment(table *tagstorev1.RoutingTable, owners []uint64, load *routeLoad) *assignment {
	a := &assignment{load: load, rates: make([]float64, len(owners))}
	indexes := make([]int, len(table.Owners))
	for i, id := range table.Owners {
		indexes[i] = slices.Index(owners, id)
	}
	for slot := range a.owners {
		if a.owners[slot] = unassigned; len(table.Slots) > 0 && indexes[table.Slots[slot]] != unassigned {
			a.moveSlot(slot, indexes[table.Slots[slot]])
		}
	}
	return a
}

// assignSlots returns the slots for owners. It moves assigned slots only to link them, or if the owners are imbalanced.
func assignSlots(table *tagstorev1.RoutingTable, owners []uint64, load *routeLoad) []uint32 {
	if len(owners) == 0 {
		return nil
	}
	a := newAssignment(table, owners, load)
	order := make([]int, tagstorev1.SlotCount)
	for slot := range order {
		order[slot] = slot
	}
	slices.SortStableFunc(order, func(first, second int) int { return cmp.Compare(a.getRate(second), a.getRate(first)) })
	linkedOwner := unassigned
	for _, slot := range order {
		if a.isLinked(slot) && linkedOwner != unassigned {
			a.moveSlot(slot, linkedOwner)
		} else if a.owners[slot] == unassigned {
			a.moveSlot(slot, a.findLeastLoaded())
		}
		if a.isLinked(slot) {
			linkedOwner = a.owners[slot]
		}
	}
	if isOverloaded, isUnderloaded := a.classifyOwners(); isOverloaded || isUnderloaded {
		for range maxPassCount {
			a.balanceSlots(order, isUnderloaded)
		}
	}
	slots := make([]uint32, tagstorev1.SlotCount)
	for slot, owner := range a.owners {
		slots[slot] = uint32(owner)
	}
	return slots
}

func (a *assignment) getRate(slot int) float64 {
	if a.load == nil {
		return idleSlotRate
	}
	return a.load.slots[slot].rate*a.load.commandWeight + idleSlotRate
}

func (a *assignment) isLinked(slot int) bool {
	return a.load != nil && a.load.links.isActive && a.load.slots[slot].isLinked
}

func (a *assignment) moveSlot(slot, owner int) {
	if previous := a.owners[slot]; previous != unassigned {
		a.rates[previous] -= a.getRate(slot)
	}
	a.owners[slot] = owner
	a.rates[owner] += a.getRate(slot)
}

// findLeastLoaded prefers the newest owner in a tie.
func (a *assignment) findLeastLoaded() (owner int) {
	for i, rate := range a.rates {
		if rate <= a.rates[owner] {
			owner = i
		}
	}
	return owner
}

// findFixedSlots requires that all slots are assigned. It returns those that must not move, and their rate by owner.
func (a *assignment) findFixedSlots() (isFixed [tagstorev1.SlotCount]bool, fixedRates []float64) {
	heaviest := slices.Repeat([]int{unassigned}, len(a.rates))
	for slot, owner := range a.owners {
		if heaviest[owner] == unassigned || a.getRate(slot) > a.getRate(heaviest[owner]) {
			heaviest[owner] = slot
		}
	}
	fixedRates = make([]float64, len(a.rates))
	for slot, owner := range a.owners {
		if isFixed[slot] = slot == heaviest[owner] || a.isLinked(slot); isFixed[slot] {
			fixedRates[owner] += a.getRate(slot)
		}
	}
	return isFixed, fixedRates
}

// getTargetRate returns the mean rate of the owners whose fixed slots alone do not exceed that mean.
func (a *assignment) getTargetRate(fixedRates []float64) float64 {
	total, count := 0.0, float64(len(a.rates))
	for _, rate := range a.rates {
		total += rate
	}
	for _, rate := range slices.Backward(slices.Sorted(slices.Values(fixedRates))) {
		if count == 1 || rate <= total/count {
			break
		}
		total, count = total-rate, count-1
	}
	return total / count
}

func (a *assignment) splitsLinkedSlots() bool {
	linkedOwner := unassigned
	for slot, owner := range a.owners {
		if a.isLinked(slot) {
			if linkedOwner != unassigned && owner != linkedOwner {
				return true
			}
			linkedOwner = owner
		}
	}
	return false
}

// classifyOwners reports whether any owner is overloaded, and whether any is underloaded.
func (a *assignment) classifyOwners() (isOverloaded, isUnderloaded bool) {
	_, fixedRates := a.findFixedSlots()
	target := a.getTargetRate(fixedRates)
	for owner, rate := range a.rates {
		isOverloaded = isOverloaded || rate-max(target, fixedRates[owner]) > max(loadTolerance*target, minExcessRate)
		isUnderloaded = isUnderloaded || target-rate > loadTolerance*target
	}
	return isOverloaded, isUnderloaded
}

// balanceSlots takes the slots by descending rate. Unless an owner is underloaded, those near the target keep theirs.
func (a *assignment) balanceSlots(order []int, isUnderloaded bool) {
	isFixed, fixedRates := a.findFixedSlots()
	target := a.getTargetRate(fixedRates)
	previousRates := slices.Clone(a.rates)
	for _, slot := range order {
		owner, rate := a.owners[slot], a.getRate(slot)
		if isFixed[slot] || a.rates[owner]-target <= rate/2 || !isUnderloaded && previousRates[owner] < target*(1+loadTolerance/2) {
			continue
		}
		if recipient := a.findLeastLoaded(); a.rates[recipient]+rate < a.rates[owner] || rate > target && recipient != owner {
			a.moveSlot(slot, recipient)
		}
	}
}
