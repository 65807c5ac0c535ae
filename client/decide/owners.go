package decide

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

const (
	// ownerSlotCount is the number of key ranges that are assigned to owners.
	ownerSlotCount = 1 << 12
	// An owner dedicates itself to a key that has dedicationLead more decisions
	// in one heartbeat (10,000/s) than all its other keys together. It stops
	// after maxCoolHeartbeats in a row with under a quarter of that lead.
	dedicationLead    = 1000
	maxCoolHeartbeats = 20
	// In a smaller group the others could not absorb the owner's remaining keys.
	minDedicationGroupSize = 4
)

// dedication finds the route key that dominates the decisions of an owner.
type dedication struct {
	// key is the key that this process is dedicated to, or 0.
	key            uint64
	coolHeartbeats int
	// candidate and lead are a majority vote (Boyer-Moore) over one heartbeat.
	candidate uint64
	lead      int
}

func (d *dedication) recordDecision(key uint64) {
	switch {
	case key == d.candidate:
		d.lead++
	case d.lead == 0:
		d.candidate, d.lead = key, 1
	default:
		d.lead--
	}
}

// updateKey runs once per heartbeat and reports whether key changed.
func (d *dedication) updateKey(groupSize int) bool {
	previous := d.key
	if d.key == 0 && d.lead >= dedicationLead {
		d.key = d.candidate
	}
	if d.coolHeartbeats++; d.candidate == d.key && d.lead >= dedicationLead/4 {
		d.coolHeartbeats = 0
	}
	if d.coolHeartbeats > maxCoolHeartbeats || groupSize < minDedicationGroupSize {
		d.key = 0
	}
	d.lead = 0
	return d.key != previous
}

func (e *engine) announceDedication() {
	if e.dedication.updateKey(e.group.getSize()) {
		for _, s := range e.group.sessions {
			s.editRequest().DedicatedKey = new(e.dedication.key)
		}
	}
}

// findOwner uses rendezvous hashing over process IDs, so every gateway gives
// the same owner, and a process that joins or leaves moves only its own keys.
func (s *session) findOwner(key uint64) *peer {
	slot := key % ownerSlotCount
	if s.owners == nil {
		s.owners = make([]*peer, ownerSlotCount)
	}
	if s.owners[slot] == nil {
		var bestWeight uint64
		for _, p := range s.peers {
			if weight := p.getWeight(slot); weight >= bestWeight {
				s.owners[slot], bestWeight = p, weight
			}
		}
	}
	return s.owners[slot]
}

// getWeight ranks a dedicated peer first for its key's slot, and last for all others.
func (p *peer) getWeight(slot uint64) uint64 {
	var rank uint64
	if p.dedicatedKey == 0 {
		rank = 1
	} else if p.dedicatedKey%ownerSlotCount == slot {
		rank = 2
	}
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:], slot)
	binary.LittleEndian.PutUint64(input[8:], p.processID)
	return rank<<62 | xxhash.Sum64(input[:])>>2
}
