package sequencer

import (
	"maps"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// contactTimeouts, in election timeouts, is how long the only voter listens for a leader. It exceeds
// the transport's longest redial delay plus the interval of heartbeats.
const contactTimeouts = 2

// rosterSurvey is the search for a newer roster outside the known one. only_voter.go gives the reason for a roster
// of one voter, and unlogged_nodes.go for several.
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

// needsSurvey reports whether the member is the only voter, has not joined Raft, and may have an old disk.
func (r *recovery) needsSurvey() bool {
	return !r.hasJoinedRaft() && !r.hasStoredInitialMap && r.isOnlyVoterOfRoster()
}

// isUnsurveyed reports whether the answer of node is still needed. The voters send reports instead.
func (r *recovery) isUnsurveyed(node protocol.NodeID) bool {
	return node != r.env.Address().Node && !r.survey.hasAnswered[node] && !r.round.hasVoter(node)
}

// listSurveyTargets includes those that have answered.
func (r *recovery) listSurveyTargets() (nodes, seeds []protocol.NodeID) {
	if r.needsSurvey() {
		return slices.DeleteFunc(r.listKnownNodes(), r.isUnlikelyVoter), r.listSeedsAndKnownVoters()
	}
	return r.listPossibleSuccessors()
}

// listUnsurveyedNodes returns the nodes and seeds whose answer the member awaits.
func (r *recovery) listUnsurveyedNodes() []protocol.NodeID {
	nodes, seeds := r.listSurveyTargets()
	if len(nodes)+len(seeds) == 0 && !r.needsSurvey() {
		return nil
	}
	nodes = slices.AppendSeq(nodes, maps.Keys(r.survey.hasAnswered))
	for _, seed := range seeds {
		if identified := r.survey.seedNodes[seed]; len(identified) > 0 {
			nodes = append(nodes, identified...)
		} else {
			nodes = append(nodes, seed)
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node protocol.NodeID) bool { return !r.isUnsurveyed(node) })
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (r *recovery) isSurveyComplete() bool {
	return len(r.listUnsurveyedNodes()) == 0 && len(r.listUnsurveyedOtherMembers()) == 0 &&
		(!r.needsSurvey() || !r.isBehindRoster() && r.env.Now()-r.round.startTime >= contactTimeouts*r.config.ElectionTimeout)
}

// mayBeAlias reports whether seed is not known to be the ID of a node.
func (r *recovery) mayBeAlias(seed protocol.NodeID) bool {
	return r.config.IdentifySeed != nil && len(r.survey.seedNodes[seed]) == 0 && !slices.Contains(r.listKnownNodes(), seed)
}

// sendSurveyRequests also asks the membership agents, which answer for nodes without the sequencer role.
// The requests omit the voters, so that no node adopts a roster that may be old.
func (r *recovery) sendSurveyRequests() {
	request := &protocol.RecoveryRequest{Nonce: r.round.nonce, Roster: protocol.Roster{ClusterID: r.roster.ClusterID}}
	if !r.needsSurvey() {
		request.KnownVersion = protocol.Roster{RecoveryCount: r.roster.RecoveryCount, Version: r.roster.Version}
	}
	_, seeds := r.listSurveyTargets()
	otherMembers := r.listUnsurveyedOtherMembers()
	r.dialOtherMembers(otherMembers)
	for _, node := range slices.Concat(r.listUnsurveyedNodes(), otherMembers) {
		if !slices.Contains(seeds, node) || !r.mayBeAlias(node) {
			r.env.Send(protocol.GetSequencerAddress(node), request)
			r.env.Send(protocol.GetAgentAddress(node), request)
		}
	}
	if r.config.IdentifySeed == nil {
		return
	}
	survey, scope := r.survey, protocol.SeedMajority
	if r.needsSurvey() {
		// Any one node of a name may have become the second voter.
		scope = protocol.SeedAll
	}
	if survey.seedScope != scope {
		survey.seedNodes, survey.pendingSeeds, survey.seedScope = map[protocol.NodeID][]protocol.NodeID{}, map[protocol.NodeID]bool{}, scope
		r.survey = survey
	}
	for _, seed := range seeds {
		nodes := survey.seedNodes[seed]
		if !survey.pendingSeeds[seed] && r.isUnsurveyed(seed) && (len(nodes) == 0 || slices.ContainsFunc(nodes, r.isUnsurveyed)) {
			survey.pendingSeeds[seed] = true
			r.config.IdentifySeed(seed, scope, func(nodes []protocol.NodeID) { survey.seedNodes[seed], survey.pendingSeeds[seed] = nodes, false })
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
