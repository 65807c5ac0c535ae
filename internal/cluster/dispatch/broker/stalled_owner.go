package broker

import (
	"cmp"
	"slices"
	"time"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An owner whose process is often descheduled delays all its commands, long before it has a queue of its own.
// Fewer slots would not help it, so it is dismissed. See journal/stalled-owners.md.

const (
	// In each tick, a member may stall for stallAllowance more than the best quarter of the members. It is dismissed once the
	// excess adds up to stallBudget. A tick counts with at most stallBudget, so a single pause does not suffice.
	stallAllowance, stallBudget = 25 * time.Millisecond, 200 * time.Millisecond
	// For penaltyTicks, a successor has successorBudgetFactor times the budget of its predecessor, since the load may cause the stalls.
	successorBudgetFactor, maxStallBudget = 4, 256 * stallBudget
	// Half of the members may be dismissed, while the others need at most maxOwnerCores each for the decisions, and one always may.
	maxOwnerCores = 2.0 / 3
	// Slots that move lose their caches, so a member returns only after readmissionTicks within its budget. After
	// penaltyTicks it may replace a newly dismissed one, and after recoveryTicks it returns if too many are dismissed.
	recoveryTicks, readmissionTicks = 10, 10 * penaltyTicks
)

// stallMonitor follows the stalls of one member.
type stallMonitor struct {
	// stallTime is that of the current tick.
	stallTime, excess time.Duration
	// raisedBudget replaces stallBudget while remainingRaisedTicks is positive.
	raisedBudget                            time.Duration
	remainingRaisedTicks, ticksWithinBudget int
	isDismissed                             bool
}

func (s *stallMonitor) recordReport(report *tagstorev1.MemberReport) {
	s.stallTime = min(s.stallTime+time.Duration(report.StallMicroseconds)*time.Microsecond, stallBudget)
}

func (s *stallMonitor) getBudget() time.Duration {
	if s.remainingRaisedTicks > 0 {
		return s.raisedBudget
	}
	return stallBudget
}

func (s *stallMonitor) handleTick(referenceStallTime time.Duration) {
	s.remainingRaisedTicks = max(s.remainingRaisedTicks-1, 0)
	s.excess, s.stallTime = min(max(s.excess+s.stallTime-referenceStallTime-stallAllowance, 0), s.getBudget()), 0
	if s.ticksWithinBudget++; s.excess == s.getBudget() {
		s.ticksWithinBudget = 0
	}
}

// dismissStalledMembers runs once per tick. coreCount is the processor time that all members spend on decisions, per second.
func dismissStalledMembers(members []*member, coreCount float64) {
	stallTimes := make([]time.Duration, len(members))
	for i, m := range members {
		stallTimes[i] = m.stalls.stallTime
	}
	slices.Sort(stallTimes)
	var dismissed, candidates []*stallMonitor
	for _, m := range members {
		if m.stalls.handleTick(stallTimes[(len(members)-1)/4]); m.stalls.isDismissed {
			dismissed = append(dismissed, &m.stalls)
		} else if m.stalls.ticksWithinBudget == 0 {
			candidates = append(candidates, &m.stalls)
		}
	}
	slices.SortStableFunc(dismissed, func(a, b *stallMonitor) int { return cmp.Compare(b.ticksWithinBudget, a.ticksWithinBudget) })
	readmitMember := func(minTicksWithinBudget int) bool {
		if len(dismissed) == 0 || dismissed[0].ticksWithinBudget < minTicksWithinBudget {
			return false
		}
		dismissed[0].isDismissed, dismissed = false, dismissed[1:]
		return true
	}
	maxCount := max(min(len(members)/2, int(float64(len(members))-coreCount/maxOwnerCores)), 1)
	for _, s := range candidates {
		if readmitMember(penaltyTicks) || len(dismissed) < maxCount || readmitMember(recoveryTicks) {
			s.isDismissed, dismissed = true, append(dismissed, s)
		}
	}
	if !readmitMember(readmissionTicks) && len(dismissed) > maxCount {
		readmitMember(recoveryTicks)
	}
}

// replaceStalledOwners gives the slots of each dismissed owner to the fastest member with clearly less work, if there is one.
// The dismissed one is left with that member's slots, which chooseOwners and assignSlots then spread.
func replaceStalledOwners(members []*member, owners []uint64, rates []float64) {
	for _, stalled := range members {
		if !stalled.stalls.isDismissed {
			continue
		}
		if successor := exchangeSlots(stalled, members, owners, rates); successor != nil {
			successor.stalls.raisedBudget = min(successorBudgetFactor*stalled.stalls.getBudget(), maxStallBudget)
			successor.stalls.remainingRaisedTicks = penaltyTicks
		}
	}
}
