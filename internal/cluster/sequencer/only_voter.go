package sequencer

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A roster with one voter may come from a copy of the disk that predates the growth of the
// cluster. That voter committed the growth alone, so the roster names nobody who must know of it.
// Before it joins Raft, it therefore asks every node that may have become a voter for its roster:
// the nodes that its disk names, its seeds, and any leader that contacts it. A newer roster turns
// this into an ordinary recovery.
//
// One of the seeds knows of the growth; see growth.go. If the seeds are old too, which is outside the fault model,
// and no later voter reaches it in time, the start is indistinguishable from that of a one-node cluster.
// The member then leads, and stops as divergent at the first contact, before it can affect the others.

// contactTimeouts, in election timeouts, is how long the only voter listens for a leader. It exceeds
// the transport's longest redial delay plus the interval of heartbeats.
const contactTimeouts = 2

// rosterSurvey is the search for a newer roster outside the known one. For several voters, see unlogged_nodes.go.
type rosterSurvey struct {
	// hasAnswered has a key for each node that has answered, has sent a leader's message, or is a voter according to an answer.
	hasAnswered map[protocol.NodeID]bool
	// isUnreachable marks the nodes for which dialOtherMembers has failed.
	isUnreachable map[protocol.NodeID]bool
	// seedNodes holds the latest result of Config.IdentifySeed for seedScope, and pendingSeeds the unfinished calls.
	seedNodes    map[protocol.NodeID][]protocol.NodeID
	pendingSeeds map[protocol.NodeID]bool
	seedScope    protocol.SeedScope
}

func newRosterSurvey() rosterSurvey {
	return rosterSurvey{
		hasAnswered: map[protocol.NodeID]bool{}, isUnreachable: map[protocol.NodeID]bool{},
		seedNodes: map[protocol.NodeID][]protocol.NodeID{}, pendingSeeds: map[protocol.NodeID]bool{},
	}
}

func (s *Sequencer) isOnlyVoterOfRoster() bool {
	return s.isInRoster() && len(s.listOtherVoters()) == 0
}

// needsSurvey reports whether the member is the only voter, has not joined Raft, and may have an old disk.
func (s *Sequencer) needsSurvey() bool {
	return s.member == nil && !s.hasStoredInitialMap && s.isOnlyVoterOfRoster()
}

// isBehindRoster reports whether the log lacks the entry that made the roster, or the term in which
// that was committed, as when the log file is missing. The only voter has stored both.
func (s *Sequencer) isBehindRoster() bool {
	return s.roster.Version > s.log.GetLastEntryID().Index || s.isClusterFormed() && !s.isLogIntact()
}

// findMapNode returns id in the applied map, or nil.
func (s *Sequencer) findMapNode(id protocol.NodeID) *protocol.Node {
	if s.state.clusterMap == nil {
		return nil
	}
	return s.state.clusterMap.FindNode(id)
}

func (s *Sequencer) lacksSequencerRole(id protocol.NodeID) bool {
	node := s.findMapNode(id)
	return node != nil && node.Roles&protocol.RoleSequencer == 0
}

// isUnlikelyVoter reports whether the map has declared id dead, or lists it without the sequencer role. Either may have changed since.
func (s *Sequencer) isUnlikelyVoter(id protocol.NodeID) bool {
	node := s.findMapNode(id)
	return node != nil && node.Dead || s.lacksSequencerRole(id)
}

// isUnsurveyed reports whether the answer of node is still needed. The voters send reports instead.
func (s *Sequencer) isUnsurveyed(node protocol.NodeID) bool {
	return node != s.env.Address().Node && !s.recovery.survey.hasAnswered[node] && !s.recovery.round.hasVoter(node)
}

// listKnownNodes returns the nodes that the disk names.
func (s *Sequencer) listKnownNodes() []protocol.NodeID {
	nodes := slices.Clone(s.config.KnownPeers)
	if clusterMap := s.state.clusterMap; clusterMap != nil {
		for index := range clusterMap.Nodes {
			nodes = append(nodes, clusterMap.Nodes[index].ID)
		}
	}
	return nodes
}

func (s *Sequencer) listSeedsAndKnownVoters() []protocol.NodeID {
	return slices.Concat(s.config.Seeds, s.config.KnownVoters)
}

// listSurveyTargets includes those that have answered.
func (s *Sequencer) listSurveyTargets() (nodes, seeds []protocol.NodeID) {
	if s.needsSurvey() {
		return slices.DeleteFunc(s.listKnownNodes(), s.isUnlikelyVoter), s.listSeedsAndKnownVoters()
	}
	return s.listPossibleSuccessors()
}

// listUnsurveyedNodes returns the nodes and seeds whose answer the member awaits.
func (s *Sequencer) listUnsurveyedNodes() []protocol.NodeID {
	nodes, seeds := s.listSurveyTargets()
	if len(nodes)+len(seeds) == 0 && !s.needsSurvey() {
		return nil
	}
	nodes = slices.AppendSeq(nodes, maps.Keys(s.recovery.survey.hasAnswered))
	for _, seed := range seeds {
		if identified := s.recovery.survey.seedNodes[seed]; len(identified) > 0 {
			nodes = append(nodes, identified...)
		} else {
			nodes = append(nodes, seed)
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node protocol.NodeID) bool { return !s.isUnsurveyed(node) })
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (s *Sequencer) isSurveyComplete() bool {
	return len(s.listUnsurveyedNodes()) == 0 && len(s.listUnsurveyedOtherMembers()) == 0 &&
		(!s.needsSurvey() || !s.isBehindRoster() && s.env.Now()-s.recovery.round.startTime >= contactTimeouts*s.config.ElectionTimeout)
}

// mayBeAlias reports whether seed is not known to be the ID of a node.
func (s *Sequencer) mayBeAlias(seed protocol.NodeID) bool {
	return s.config.IdentifySeed != nil && len(s.recovery.survey.seedNodes[seed]) == 0 && !slices.Contains(s.listKnownNodes(), seed)
}

// sendSurveyRequests also asks the membership agents, which answer for nodes without the sequencer role.
// The requests omit the voters, so that no node adopts a roster that may be old.
func (s *Sequencer) sendSurveyRequests() {
	request := &protocol.RecoveryRequest{Nonce: s.recovery.round.nonce, Roster: protocol.Roster{ClusterID: s.roster.ClusterID}}
	if !s.needsSurvey() {
		request.KnownVersion = protocol.Roster{RecoveryCount: s.roster.RecoveryCount, Version: s.roster.Version}
	}
	_, seeds := s.listSurveyTargets()
	otherMembers := s.listUnsurveyedOtherMembers()
	s.dialOtherMembers(otherMembers)
	for _, node := range slices.Concat(s.listUnsurveyedNodes(), otherMembers) {
		if !slices.Contains(seeds, node) || !s.mayBeAlias(node) {
			s.env.Send(getSequencerAddress(node), request)
			s.env.Send(protocol.Address{Node: node, Actor: protocol.ActorMembership}, request)
		}
	}
	if s.config.IdentifySeed == nil {
		return
	}
	survey, scope := s.recovery.survey, protocol.SeedMajority
	if s.needsSurvey() {
		// Any one node of a name may have become the second voter.
		scope = protocol.SeedAll
	}
	if survey.seedScope != scope {
		survey.seedNodes, survey.pendingSeeds, survey.seedScope = map[protocol.NodeID][]protocol.NodeID{}, map[protocol.NodeID]bool{}, scope
		s.recovery.survey = survey
	}
	for _, seed := range seeds {
		nodes := survey.seedNodes[seed]
		if !survey.pendingSeeds[seed] && s.isUnsurveyed(seed) && (len(nodes) == 0 || slices.ContainsFunc(nodes, s.isUnsurveyed)) {
			survey.pendingSeeds[seed] = true
			s.config.IdentifySeed(seed, scope, func(nodes []protocol.NodeID) { survey.seedNodes[seed], survey.pendingSeeds[seed] = nodes, false })
		}
	}
}

// recordSurveyAnswer takes the roster of a node that need not be a voter, nor belong to a cluster. An agent
// without a map names the voters that its node remembers, with version 0.
func (s *Sequencer) recordSurveyAnswer(node protocol.NodeID, roster *protocol.Roster) {
	survey := &s.recovery.survey
	survey.hasAnswered[node] = true
	if !s.adoptRoster(*roster) {
		return
	}
	for _, voter := range s.listOtherVotersOf(roster) {
		if roster.Version == 0 && !survey.hasAnswered[voter] {
			survey.hasAnswered[voter] = false
		}
	}
}

// hasOnlyVote reports whether the member has joined Raft as the only voter, and has logged no change of the voters since.
func (s *Sequencer) hasOnlyVote() bool {
	return s.member != nil && s.state.countVoters() == 1 && s.isOnlyVoterOfRoster() && s.findPendingRoster().Version == 0
}

// admitLeaderMessage handles the evidence in message that the cluster has other voters. It returns false after it has stopped the node.
func (s *Sequencer) admitLeaderMessage(from protocol.NodeID, message *raftpb.Message) bool {
	switch {
	case !isLeaderMessage(message) || message.GetTerm() < s.log.GetHardState().Term:
	case s.hasOnlyVote():
		s.stopOnlyVoter(fmt.Sprintf("%s leads in term %d", from, message.GetTerm()))
		return false
	case s.needsSurvey() && !s.recovery.survey.hasAnswered[from]:
		s.recovery.survey.hasAnswered[from] = false
	}
	return true
}

// deferRoster keeps roster for compareDeferredRoster if it may be the result of an entry that the only voter has logged
// and not applied. A commit index is stored only with the next write, so a restart leaves such entries.
func (s *Sequencer) deferRoster(roster protocol.Roster) (isDeferred bool) {
	isDeferred = s.leader == nil && slices.Equal(roster.Voters, s.roster.Voters) &&
		s.state.applied.Index < roster.Version && roster.Version <= s.log.GetLastEntryID().Index
	if isDeferred && roster.IsNewerThan(&s.deferredRoster) {
		s.deferredRoster = roster
	}
	return isDeferred
}

// compareDeferredRoster stops the only voter if the applied entry has not resulted in that roster. It precedes the creation of a leader.
func (s *Sequencer) compareDeferredRoster() {
	if roster := s.deferredRoster; roster.Version != 0 && roster.Version <= s.state.applied.Index {
		s.deferredRoster = protocol.Roster{}
		s.adoptRoster(roster)
	}
}

// polledPosition is a position that node has applied.
type polledPosition struct {
	node     protocol.NodeID
	position uint64
}

// stopBehindReplica takes a position beyond the head. Only this voter can have published it, so its disk is old.
func (s *Sequencer) stopBehindReplica(polled polledPosition) {
	s.stopOnlyVoter(fmt.Sprintf("%s has applied position %d", polled.node, polled.position))
}

// RecordLaterRegistration takes a registration of this node that peer knows, and that follows the one of this process.
// The only voter has then registered in a log of its own, or been replaced. Such a peer sends it no other evidence.
func (s *Sequencer) RecordLaterRegistration(peer protocol.NodeID, incarnation uint64) {
	if s.hasOnlyVote() {
		s.stopOnlyVoter(fmt.Sprintf("%s knows a later process of this node, with incarnation %d", peer, incarnation))
	}
}

// stopOnlyVoter ends a member that has led on an old disk. Its entries may have the IDs of
// others in the true log, so it cannot catch up, and it must answer nothing more.
func (s *Sequencer) stopOnlyVoter(evidence string) {
	s.member, s.leader, s.polls, s.isStopped = nil, nil, feedPolls{}, true
	s.env.Fail(s.log.RecordDivergence(fmt.Errorf("%w: this node has led as the only voter up to position %d, but %s", errDivergentHistory, s.state.head, evidence)))
}
