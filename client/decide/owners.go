package decide

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// ownerSlotCount is the number of key ranges that are assigned to owners.
	ownerSlotCount = 1 << 12
	// Each further owner makes every batch smaller, and the queue of a turn longer.
	defaultOwnerCount = 16
	// shedScale is the denominator of Claim.ShedFraction.
	shedScale = 256
)

// ownerTable assigns keys to the members of a group by rendezvous hashing. It
// depends only on their process IDs and claims, so every gateway's member list
// gives the same owners, and a change of one member moves few keys.
type ownerTable struct {
	// owners are the members that own keys. The others only forward.
	owners []*peer
	// slots caches findOwner, as an index in owners plus 1.
	slots []uint16
}

func newOwnerTable(peers map[uint64]*peer) ownerTable {
	ownerCount := uint32(1)
	for _, p := range peers {
		ownerCount = max(ownerCount, p.claim.GetOwnerCount())
	}
	// Members that shed keys come first, so that no joining process takes a hot key.
	members := slices.SortedFunc(maps.Values(peers), func(a, b *peer) int {
		return cmp.Or(cmp.Compare(b.claim.GetShedFraction(), a.claim.GetShedFraction()), cmp.Compare(a.processID, b.processID))
	})
	return ownerTable{owners: members[:min(ownerCount, uint32(len(members)))]}
}

func (t *ownerTable) hasOwner(processID uint64) bool {
	return slices.ContainsFunc(t.owners, func(p *peer) bool { return p.processID == processID })
}

// findOwner requires a group with at least one member.
func (t *ownerTable) findOwner(key uint64) *peer {
	slot := key % ownerSlotCount
	if t.slots == nil {
		t.slots = make([]uint16, ownerSlotCount)
	}
	if t.slots[slot] == 0 {
		var bestWeight uint64
		for i, p := range t.owners {
			if weight := p.getWeight(slot); weight >= bestWeight {
				t.slots[slot], bestWeight = uint16(i+1), weight
			}
		}
	}
	return t.owners[t.slots[slot]-1]
}

// getWeight ranks a peer first for the slot of its kept key, and last for the slots that it sheds.
func (p *peer) getWeight(slot uint64) uint64 {
	hash, shedFraction, rank := hashPair(slot, p.processID), uint64(p.claim.GetShedFraction()), uint64(1)
	if shedFraction > 0 && p.claim.KeptKey%ownerSlotCount == slot {
		rank = 2
	} else if hash%shedScale < shedFraction {
		rank = 0
	}
	return rank<<62 | hash>>2
}

func hashPair(first, second uint64) uint64 {
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:], first)
	binary.LittleEndian.PutUint64(input[8:], second)
	return xxhash.Sum64(input[:])
}
