package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// Followers serve fences, but not the map that those name.
func TestReplicaCutOffFromTheLeaderSettlesInDoubtRecords(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		leader, host := s.findLeader(), s.listReplicas(0)[0]
		interceptMessages(s, func(_ protocol.NodeID, batch *protocol.CommitBatch) bool { return batch.Number != 0 })
		s.submitAppend(s.getGateway().lanes[0], s.buildAppendTo(0))
		s.waitForCondition("the record is in doubt", func() bool { return host.process.checkNothingInDoubt() != nil })
		reconnect := s.cutLinks(func(from, to *node) bool { return from == leader && to == host })
		defer reconnect()
		s.killProcess(s.getGateway().node)
		// The registration changes the map.
		s.addNode(protocol.RoleGateway)
		s.advanceTime(inDoubtTimeout)
		s.NoError(host.process.checkNothingInDoubt())
	})
}

func TestVotersBesideAnEmptyOneAwaitALostMemberUntilItIsReplaced(t *testing.T) {
	runScenario(t, listSeparateRoles(4, 3, 1), func(s scenario) {
		leader := s.findLeader()
		for _, n := range s.nodes[:4] {
			s.killProcess(n)
			n.isRetired = !s.isVoter(n)
		}
		s.wipeDisk(leader)
		for _, n := range s.nodes {
			s.startProcess(n)
		}
		s.mayReplaceAwaitedNodes = true
		s.waitUntilReady()
		s.Equal(1, s.counters["awaited node replaced"])
	})
}

func TestOnlyVoterRecoversAfterLosingTheCommitOfARemoval(t *testing.T) {
	runLostRemovalScenarios(t, func(_ *testing.T, s scenario, remaining, learner *node) {
		// The only voter awaits every seed, so the operator removes the lost learner from join.
		learner.isRetired = true
		s.startProcess(remaining)
		learner.isRetired = false
		s.waitForCondition("the remaining voter leads", func() bool { return s.findLeader() == remaining })
	})
}

func TestOnlyVoterRecoversWhileALostLearnerIsItsSeed(t *testing.T) {
	runLostRemovalScenarios(t, func(t *testing.T, s scenario, remaining, learner *node) {
		s.startProcess(remaining)
		s.advanceTime(recoveryTimeout)
		var checkError error
		if s.findLeader() != remaining {
			checkError = fmt.Errorf("the remaining voter does not lead, and awaits %v", remaining.process.sequencer.Status().UnsurveyedNodes)
		}
		knownbug.Expect(t, fmt.Sprintf("awaits [%s]", learner.info.ID), checkError)
	})
}

// runLostRemovalScenarios calls restartVoter once remaining has stopped with a Raft quorum of two, and a roster without the other voter.
func runLostRemovalScenarios(t *testing.T, restartVoter func(t *testing.T, s scenario, remaining, learner *node)) {
	for _, restartsRemovedVoter := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsRemovedVoter=", restartsRemovedVoter), func(t *testing.T) {
			runScenario(t, listSeparateRoles(1, 1, 1), func(s scenario) {
				learner, removed := s.abandonGrowthAtTwoVoters()
				lastMessage := s.crashLeaderAtCommitOfVoterChange()
				if restartsRemovedVoter {
					s.restartAsDormant(removed, lastMessage)
				}
				restartVoter(t, s, s.nodes[0], learner)
			})
		})
	}
}

// abandonGrowthAtTwoVoters adds two nodes to a single voter, and stops the one
// that is still a learner. The leader will remove the other.
func (s scenario) abandonGrowthAtTwoVoters() (learner, voter *node) {
	learner, voter = s.addNode(protocol.RoleSequencer), s.addNode(protocol.RoleSequencer)
	interceptMessages(s, func(to protocol.NodeID, _ *protocol.RaftMessage) bool { return to == learner.info.ID })
	s.waitForCondition("there are two voters", func() bool {
		return slices.ContainsFunc(s.observer.latestMap.Voters, func(member protocol.Voter) bool { return member.Node == voter.info.ID && !member.Learner })
	})
	s.killProcess(learner)
	return learner, voter
}

// crashLeaderAtCommitOfVoterChange stops the leader after it has sent the commit
// index of the next voter change, and before it has stored that index.
func (s scenario) crashLeaderAtCommitOfVoterChange() (lastMessage *protocol.RaftMessage) {
	leader, changeIndex := s.findLeader(), uint64(0)
	interceptMessages(s, func(_ protocol.NodeID, wrapper *protocol.RaftMessage) bool {
		message := decodeRaftMessage(wrapper)
		for _, entry := range message.Entries {
			if entry.GetType() == raftpb.EntryConfChange && entry.GetIndex() > message.GetCommit() {
				changeIndex = entry.GetIndex()
			}
		}
		if changeIndex != 0 && message.GetCommit() >= changeIndex {
			lastMessage = wrapper
			s.killProcess(leader)
		}
		return false
	})
	s.advanceTime(placement.DefaultDeadTimeout)
	s.waitForCondition("the leader stops", func() bool { return leader.process == nil })
	s.network.intercept = nil
	s.advanceTime(time.Second)
	return lastMessage
}

// restartAsDormant restarts removed after it has stored the commit index of
// lastMessage. Any write stores it, and a message with a higher term causes one.
func (s scenario) restartAsDormant(removed *node, lastMessage *protocol.RaftMessage) {
	decoded := decodeRaftMessage(lastMessage)
	payload, err := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: decoded.From, To: decoded.To, Term: new(decoded.GetTerm() + 1),
	})
	s.NoError(err)
	s.deliverMessage(envelope{
		from:    protocol.Address{Node: s.nodes[0].info.ID, Actor: protocol.ActorSequencer},
		to:      protocol.Address{Node: removed.info.ID, Actor: protocol.ActorSequencer},
		message: &protocol.RaftMessage{ClusterID: s.observer.latestMap.ClusterID, Payload: payload, Epochs: lastMessage.Epochs},
	})
	s.advanceTime(time.Second)
	s.killProcess(removed)
	s.startProcess(removed)
	s.advanceTime(time.Second)
	s.Equal(sequencer.PhaseDormant, removed.process.sequencer.Status().Phase)
}
