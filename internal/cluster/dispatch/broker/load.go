package broker

import tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"

const (
	typicalCommandSeconds = 50e-6
	// Linking starts when linkRatio of the commands with two written items, and minWaitRate per second, wait for their locks.
	// A slot is then linked once linkRatio of its commands have such an item, and until that falls to half.
	linkRatio   = 1.0 / 16
	minWaitRate = 20
	// One owner has one core for its decisions. Linking starts only while the linked slots need less than startLinkingCores.
	startLinkingCores, stopLinkingCores = 0.6, 0.8

	// recentKeyCount is the number of samples among which sharing is detected.
	recentKeyCount = 1 << 14
	// Routing starts when one sample in sharingDivisor has a key that another member has
	// used. It stops at half of that, but only after sharingSampleCount samples.
	sharingDivisor     = 32
	sharingSampleCount = 2048
)

// routeLoad estimates the group's commands from the members' samples.
type routeLoad struct {
	slots   [tagstorev1.SlotCount]slotLoad
	sharing sharingEstimator
	links   linkPolicy
	// commandWeight is the cost of a command in units of typicalCommandSeconds, and at least 1. Slow rules thus get balanced at low rates.
	commandWeight float64
}

type slotLoad struct {
	rate, linkRate float64
	// isLinked is set if commands often need this slot and another one. With linkPolicy, all such slots have
	// one owner, which keeps their locks: between two owners, each command would wait for a handover.
	isLinked bool
}

func (l *routeLoad) recordSamples(rank uint32, report *tagstorev1.MemberReport, hasPeers bool) {
	for _, sample := range report.Samples {
		weight := float64(report.CommandCount) / float64(len(report.Samples))
		slot := &l.slots[sample.Key%tagstorev1.SlotCount]
		slot.rate += weight
		if sample.LinkedKey != nil {
			l.links.commandRate += weight
			slot.linkRate += weight
			l.slots[*sample.LinkedKey%tagstorev1.SlotCount].linkRate += weight
		}
		if hasPeers {
			l.sharing.recordKey(sample.Key, rank)
		}
	}
}

// handleTick reports whether slots should move between the owners of table.
func (l *routeLoad) handleTick(table *tagstorev1.RoutingTable) bool {
	var totalRate, linkedRate float64
	for i := range l.slots {
		slot := &l.slots[i]
		threshold := (slot.rate + idleSlotRate) * linkRatio
		slot.isLinked = slot.linkRate > threshold || slot.isLinked && slot.linkRate > threshold/2
		if totalRate += slot.rate; slot.isLinked {
			linkedRate += slot.rate
		}
		slot.rate, slot.linkRate = slot.rate*rateDecay, slot.linkRate*rateDecay
	}
	l.commandWeight = max(l.links.coreCount/max(totalRate, 1)/typicalCommandSeconds, 1)
	l.links.handleTick(linkedRate / max(totalRate, 1))
	if len(table.Owners) < 2 {
		return false
	}
	current := newAssignment(table, table.Owners, l)
	isOverloaded, _ := current.classifyOwners()
	return isOverloaded || current.splitsLinkedSlots()
}

// sumOwnerRates returns the rate of each owner of table. l may be nil.
func (l *routeLoad) sumOwnerRates(table *tagstorev1.RoutingTable) []float64 {
	rates := make([]float64, len(table.Owners))
	if l != nil && table.IsRouting {
		for slot, owner := range table.Slots {
			rates[owner] += l.slots[slot].rate
		}
	}
	return rates
}

// linkPolicy tells whether linked slots get one owner. That ends their lock waits, so only a lack of processor time reverses it.
type linkPolicy struct {
	isActive bool
	// commandRate is that of the commands with two written items, and waitRate that of the waits for several locks.
	commandRate, waitRate float64
	// coreCount is the processor time that all members spend on decisions, per second.
	coreCount float64
}

func (p *linkPolicy) handleTick(linkedFraction float64) {
	if neededCores := p.coreCount * linkedFraction; p.isActive {
		p.isActive = neededCores < stopLinkingCores
	} else {
		p.isActive = neededCores < startLinkingCores && p.waitRate > max(p.commandRate*linkRatio, minWaitRate)
	}
	p.commandRate, p.waitRate, p.coreCount = p.commandRate*rateDecay, p.waitRate*rateDecay, p.coreCount*rateDecay
}

// sharingEstimator tells whether routing pays. If no other member uses a command's
// route item, an owner has no state to offer, and forwarding only adds four hops.
type sharingEstimator struct {
	recent                   [recentKeyCount]recentKey
	sampleCount, sharedCount int
}

type recentKey struct {
	fingerprint uint16
	// rank is that of the last member, modulo 256. The key counts as shared for credit more
	// samples, since those of one member arrive together.
	rank, credit uint8
}

func (e *sharingEstimator) recordKey(key uint64, rank uint32) {
	entry, fingerprint := &e.recent[key%recentKeyCount], uint16(key>>48)|1
	if entry.fingerprint != fingerprint {
		*entry = recentKey{fingerprint: fingerprint, rank: uint8(rank)}
	} else if entry.rank != uint8(rank) {
		entry.rank, entry.credit = uint8(rank), tagstorev1.MaxRouteSampleCount
	}
	if entry.credit > 0 {
		entry.credit--
		e.sharedCount++
	}
	if e.sampleCount++; e.sampleCount == 2*sharingSampleCount {
		e.sampleCount, e.sharedCount = sharingSampleCount, e.sharedCount/2
	}
}

func (e *sharingEstimator) shouldRoute(isRouting bool) bool {
	if isRouting {
		return e.sampleCount < sharingSampleCount || 2*e.sharedCount*sharingDivisor >= e.sampleCount
	}
	return e.sharedCount*sharingDivisor > e.sampleCount
}
