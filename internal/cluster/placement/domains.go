package placement

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// sharedMachinePenalty exceeds the size of any replica or voter set, so one
// shared machine outweighs any number of shared zones.
const sharedMachinePenalty = 8

// failureDomain holds hashes of a node's zone and machine, for fast comparison.
type failureDomain struct{ zone, machine uint64 }

// getFailureDomain treats a node without a machine name as its own machine.
func getFailureDomain(node *protocol.Node) failureDomain {
	return failureDomain{zone: xxhash.Sum64String(node.Zone), machine: xxhash.Sum64String(cmp.Or(node.Machine, string(node.ID)))}
}

// measureOverlap scores how much d shares with others; 0 means nothing.
func (d failureDomain) measureOverlap(others []failureDomain) int {
	overlap := 0
	for _, other := range others {
		if other.zone == d.zone {
			overlap++
		}
		if other == d {
			overlap += sharedMachinePenalty
		}
	}
	return overlap
}

// isEligible reports whether node may take new work in role.
func isEligible(node *protocol.Node, role protocol.Roles) bool {
	return !node.Down && !isRetiring(node, role)
}

// isRetiring reports whether the operator has withdrawn node from role.
func isRetiring(node *protocol.Node, role protocol.Roles) bool {
	return node.Draining || node.Roles&role == 0
}
