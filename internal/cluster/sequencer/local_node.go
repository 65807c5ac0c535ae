package sequencer

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

// localNode is what the node knows of itself and of its cluster, with or without a Raft instance. The parts of a Sequencer share it.
type localNode struct {
	env    machine.Environment
	config Config
	log    *raftlog.Log
	state  *state
	// roster is the newest membership known from any source. It may be ahead of state.
	roster protocol.Roster
	// memberID is 0 while the node is dormant.
	memberID uint64
	epochs   protocol.ProcessEpochs
	// isReplaced is set from abandonEpoch until the member joins Raft again.
	isReplaced bool
	// startNonce identifies this process start to an initialization, and in its epochs.
	startNonce uint64
	// hasStoredInitialMap is set if this process has created the log, which then cannot be an old copy.
	hasStoredInitialMap bool
	// isFirstStart is set if it has done so before the first election, as far as the sender of the map knew.
	isFirstStart bool
	// unloggedNodes is the result of findUnloggedNodes.
	unloggedNodes []protocol.NodeID
}

// isLogIntact is false if the log is known to be incomplete. Joining Raft
// stores a term, so term 0 marks an empty disk.
func (n *localNode) isLogIntact() bool { return n.log.GetHardState().Term > 0 && !n.log.IsDamaged() }

// isClusterFormed also takes the evidence of the node's identity, which names a cluster only after a registration.
func (n *localNode) isClusterFormed() bool { return hasFormed(&n.roster) || n.config.ClusterID != 0 }

// isInRoster is false for a removed member. That member still answers Raft
// messages, because voters that have not applied its removal may need its vote.
func (n *localNode) isInRoster() bool {
	return findMemberID(n.roster.Voters, n.env.Address().Node) != 0
}

func (n *localNode) listOtherVoters() []protocol.NodeID { return n.listOtherVotersOf(&n.roster) }

func (n *localNode) listOtherVotersOf(roster *protocol.Roster) []protocol.NodeID {
	var nodes []protocol.NodeID
	for _, voter := range roster.Voters {
		if !voter.Learner && voter.Node != n.env.Address().Node {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

func (n *localNode) isOnlyVoterOfRoster() bool {
	return n.isInRoster() && len(n.listOtherVoters()) == 0
}

// isBehindRoster reports whether the log lacks the entry that made the roster, or the term in which
// that was committed, as when the log file is missing. The only voter has stored both.
func (n *localNode) isBehindRoster() bool {
	return n.roster.Version > n.log.GetLastEntryID().Index || n.isClusterFormed() && !n.isLogIntact()
}

// findPendingRoster returns the roster after the voter changes that are logged and not applied. Without any, its version is 0.
func (n *localNode) findPendingRoster() (pending protocol.Roster) {
	// The only possible error is ErrUnavailable, for a log without entries.
	entries, _ := n.log.Entries(n.state.applied.Index+1, n.log.GetLastEntryID().Index+1, math.MaxUint64)
	clusterMap := n.state.clusterMap
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange || clusterMap == nil {
			continue
		}
		// An undecodable change stops the node when it is applied.
		if change := new(raftpb.ConfChange); proto.Unmarshal(entry.GetData(), change) == nil {
			clusterMap = applyVoterChange(clusterMap, change, entry.GetIndex())
			pending = clusterMap.GetRoster()
		}
	}
	return pending
}

// findMapNode returns id in the applied map, or nil.
func (n *localNode) findMapNode(id protocol.NodeID) *protocol.Node {
	if n.state.clusterMap == nil {
		return nil
	}
	return n.state.clusterMap.FindNode(id)
}

func (n *localNode) lacksSequencerRole(id protocol.NodeID) bool {
	node := n.findMapNode(id)
	return node != nil && node.Roles&protocol.RoleSequencer == 0
}

// isUnlikelyVoter reports whether the map has declared id dead, or lists it without the sequencer role. Either may have changed since.
func (n *localNode) isUnlikelyVoter(id protocol.NodeID) bool {
	node := n.findMapNode(id)
	return node != nil && node.Dead || n.lacksSequencerRole(id)
}

// listKnownNodes returns the nodes that the disk names.
func (n *localNode) listKnownNodes() []protocol.NodeID {
	nodes := slices.Clone(n.config.KnownPeers)
	if clusterMap := n.state.clusterMap; clusterMap != nil {
		for index := range clusterMap.Nodes {
			nodes = append(nodes, clusterMap.Nodes[index].ID)
		}
	}
	return nodes
}

func (n *localNode) listSeedsAndKnownVoters() []protocol.NodeID {
	return slices.Concat(n.config.Seeds, n.config.KnownVoters)
}

func (n *localNode) listOtherSeeds() []protocol.NodeID {
	return slices.DeleteFunc(slices.Clone(n.config.Seeds), func(seed protocol.NodeID) bool { return seed == n.env.Address().Node })
}
