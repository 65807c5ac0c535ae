package sequencer

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// StartHandover starts to transfer leadership before a shutdown, which saves
// the cluster an election timeout. It returns false if this node does not lead
// or no other voter has caught up. It must be called as a step of the machine.
func (s *Sequencer) StartHandover() bool { return s.leader != nil && s.leader.transferLeadership() }

// StartHandoverTo is StartHandover to the first of successors that has caught up.
func (s *Sequencer) StartHandoverTo(successors []protocol.NodeID) bool {
	return s.leader != nil && s.leader.transferLeadershipTo(successors)
}
