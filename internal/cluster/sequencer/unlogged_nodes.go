package sequencer

import (
	"maps"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A former voter may lack the roster file: it is damaged, or the directory predates format 5. The node's
// identity then still names nodes that its log lacks, and that may be the current voters. Unless a reporter has
// a leader, the member asks those for their roster before it joins Raft. It reports to the others meanwhile.

// findUnloggedNodes returns the known voters that the loaded roster lacks. Without known voters, it returns the known peers that the loaded map lacks.
func (s *Sequencer) findUnloggedNodes() map[protocol.NodeID]bool {
	nodes := map[protocol.NodeID]bool{}
	for _, node := range s.config.KnownVoters {
		if findMemberID(s.roster.Voters, node) == 0 {
			nodes[node] = false
		}
	}
	for _, node := range s.config.KnownPeers {
		if len(s.config.KnownVoters) == 0 && (s.state.clusterMap == nil || s.state.clusterMap.FindNode(node) == nil) {
			nodes[node] = false
		}
	}
	return nodes
}

// listAwaitedUnloggedNodes omits the nodes that the roster has gained since the start. The only voter has its own survey.
func (s *Sequencer) listAwaitedUnloggedNodes() []protocol.NodeID {
	if s.member != nil || !s.isInRoster() || s.isOnlyVoterOfRoster() {
		return nil
	}
	// After a failed write, as on a full disk, the identity is older than the log and may name drained nodes.
	if known := &s.config.KnownVersion; known.Version != 0 && !known.IsNewerThan(&s.roster) {
		return nil
	}
	for _, report := range s.recovery.reports {
		if report.hasLeader {
			return nil
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.unloggedNodes)), func(node protocol.NodeID) bool {
		return s.unloggedNodes[node] || findMemberID(s.roster.Voters, node) != 0
	})
}

// recordUnloggedNodeAnswer takes the roster of node, and returns true, if that is an unlogged node outside the roster.
func (s *Sequencer) recordUnloggedNodeAnswer(node protocol.NodeID, roster *protocol.Roster) bool {
	if _, isUnlogged := s.unloggedNodes[node]; !isUnlogged || findMemberID(s.roster.Voters, node) != 0 {
		return false
	}
	s.unloggedNodes[node] = true
	s.adoptRoster(*roster)
	return true
}
