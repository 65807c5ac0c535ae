package membership

// Groups of nodes that cannot reach each other must not both create a cluster. Their settings
// show that they belong together only through their seeds. So an initialization needs a majority of the
// seeds of every node that it found, and two groups with a list in common then share a node. That
// node stores the earlier initializer and names it to the later one, which needs its answer too.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// seedQuorumTimeout is how long a call that has found the expected nodes waits for missing seeds.
const seedQuorumTimeout = 5 * time.Second

// seedIdentity is the state of Config.IdentifySeed for one seed.
type seedIdentity struct {
	isPending bool
	nodes     []protocol.NodeID
}

func (call *initialization) isMissing(id protocol.NodeID) bool { return call.replies[id] == nil }

func (call *initialization) hasFoundSeed(seed protocol.NodeID) bool {
	nodes := call.seedIdentities[seed].nodes
	return !call.isMissing(seed) || len(nodes) > 0 && !slices.ContainsFunc(nodes, call.isMissing)
}

func (call *initialization) hasFoundAllSeeds() bool {
	for seed := range call.seedIdentities {
		if !call.hasFoundSeed(seed) {
			return false
		}
	}
	return true
}

// checkSeedQuorums fails if nodes that the call has not found could create a cluster too, or have created one.
func (call *initialization) checkSeedQuorums() error {
	for _, id := range slices.Sorted(maps.Keys(call.replies)) {
		reply := call.replies[id]
		missing := slices.DeleteFunc(slices.Clone(reply.Seeds), call.hasFoundSeed)
		if len(missing) > 0 && 2*len(missing) >= len(reply.Seeds) {
			return fmt.Errorf("found no majority of the %d seeds of node %s, so %v could form a second cluster: "+
				"start or reconnect them, or remove them from join", len(reply.Seeds), id, missing)
		}
		if index := slices.IndexFunc(reply.Initializers, call.isMissing); index >= 0 {
			return fmt.Errorf("node %s began an initialization and does not answer, so it may have created a cluster: "+
				"start or reconnect it, or restart all other nodes on empty directories if it is permanently lost", reply.Initializers[index])
		}
	}
	return nil
}

// identifySeed finds the nodes behind a seed, which may be an alias or a name for several.
func (call *initialization) identifySeed(seed protocol.NodeID) {
	a := call.agent
	if a.config.IdentifySeed == nil {
		a.addPeer(seed)
		return
	}
	if call.hasFoundSeed(seed) || call.seedIdentities[seed].isPending {
		return
	}
	call.seedIdentities[seed] = seedIdentity{isPending: true, nodes: call.seedIdentities[seed].nodes}
	a.config.IdentifySeed(seed, func(nodes []protocol.NodeID) {
		call.seedIdentities[seed] = seedIdentity{nodes: nodes}
		for _, id := range nodes {
			a.addPeer(id)
		}
	})
}
