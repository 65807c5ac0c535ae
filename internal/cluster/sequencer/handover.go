package sequencer

// StartHandover starts to transfer leadership before a shutdown, which saves
// the cluster an election timeout. It returns false if this node does not lead
// or no other voter has caught up. It must be called as a step of the machine.
func (s *Sequencer) StartHandover() bool { return s.leader != nil && s.leader.transferLeadership() }
