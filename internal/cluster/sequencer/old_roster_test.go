package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// growToThreeVoters commits 2 events on one voter, and 3 more on three. It returns each
// state of the first voter's disk with another map, from before the growth until its end.
func growToThreeVoters(t *testing.T) (c *testCluster, oldDisks []*vfs.MemFS) {
	c = startCluster(t, 1, Config{})
	first, copiedVersion := c.nodes[0], uint64(0)
	c.commitEvents(2)
	runUntilCopied := func(condition func() bool) {
		c.waitUntil("the map has changed", func() bool {
			if first.state.clusterMap.Version != copiedVersion {
				oldDisks, copiedVersion = append(oldDisks, first.copyDisk()), first.state.clusterMap.Version
			}
			return condition()
		})
	}
	for range 2 {
		runUntilCopied(func() bool { return true })
		added := c.addNode()
		first.Step(protocol.Address{Node: added.id}, &protocol.Register{Info: buildNodeInfo(added.id), Nonce: 1, MapVersion: first.roster.Version})
		runUntilCopied(func() bool { return first.state.clusterMap.FindNode(added.id) != nil })
		c.commitEvents(0)
	}
	runUntilCopied(func() bool { return first.state.countVoters() == 3 })
	c.commitEvents(3)
	c.waitUntilConverged()
	return c, oldDisks
}

// restartDuringSuspension starts the first node on disk while the others are suspended, and returns the function that resumes them.
func (c *testCluster) restartDuringSuspension(disk *vfs.MemFS) (resume func()) {
	c.nodes[0].cutPower()
	c.waitForLeader()
	c.nodes[1].suspended, c.nodes[2].suspended = true, true
	c.startNode(c.nodes[0], disk)
	return func() { c.nodes[1].suspended, c.nodes[2].suspended = false, false }
}

func TestVoterWithAnyRosterOfItsGrowthWaitsForTheOthers(t *testing.T) {
	for name, configure := range map[string]func(*Config){
		"seeds":       func(config *Config) { config.Seeds = []protocol.NodeID{"node0", "node2"} },
		"known peers": func(config *Config) { config.KnownPeers = []protocol.NodeID{"node0", "node1", "node2"} },
		"seed name": func(config *Config) {
			config.Seeds = []protocol.NodeID{"service"}
			config.IdentifySeed = func(_ protocol.NodeID, _ protocol.SeedScope, done func([]protocol.NodeID)) {
				done([]protocol.NodeID{"node0", "node1"})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, oldDisks := growToThreeVoters(t)
			configure(&c.config)
			for _, disk := range oldDisks {
				resume := c.restartDuringSuspension(disk)
				c.requireNoLeaderFor(3 * time.Second)
				require.False(t, c.nodes[0].Status().Ready)
				require.Regexp(t, "node[12]", c.nodes[0].Status().Problems[0].Description)
				resume()
				c.requireConvergedHead(5)
			}
		})
	}
}

func TestOnlyVoterWithoutSeedsAsksTheNodesOfItsMap(t *testing.T) {
	c, oldDisks := growToThreeVoters(t)
	resume := c.restartDuringSuspension(oldDisks[2])
	require.Len(t, c.nodes[0].roster.Voters, 1)
	c.requireNoLeaderFor(3 * time.Second)
	resume()
	c.requireConvergedHead(5)
}

func TestOnlyVoterWithoutSeedsFollowsTheLeaderThatContactsIt(t *testing.T) {
	c, oldDisks := growToThreeVoters(t)
	c.restartDuringSuspension(oldDisks[0])()
	c.waitUntil("the first voter has caught up", func() bool {
		require.False(t, c.nodes[0].leader != nil && c.nodes[0].state.head < 5, "it leads on its old log")
		return c.nodes[0].state.head == 5
	})
}

func TestOnlyVoterThatLedOnAnOldDiskStopsAtTheFirstContact(t *testing.T) {
	for name, buildMessage := range map[string]func(c *testCluster, leader *testNode) protocol.Message{
		"roster": func(_ *testCluster, leader *testNode) protocol.Message {
			return &protocol.RecoveryRequest{Roster: leader.roster}
		},
		"heartbeat": func(c *testCluster, leader *testNode) protocol.Message {
			payload, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leader.memberID, To: &c.nodes[0].memberID, Term: new(leader.Status().Term)})
			require.NoError(t, err)
			return &protocol.RaftMessage{ClusterID: testClusterID, Payload: payload}
		},
		"feed request": func(_ *testCluster, leader *testNode) protocol.Message {
			return &protocol.FeedRequest{Reached: protocol.HistoryPoint{Position: leader.state.head, Timestamp: leader.state.timestamp}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, oldDisks := growToThreeVoters(t)
			resume, first := c.restartDuringSuspension(oldDisks[0]), c.nodes[0]
			leader := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.leader != nil })]
			leader.isolated = true
			c.commitEvents(10)
			first.Step(leader.env.Address(), buildMessage(c, leader))
			requireStaysStopped(t, first)
			first.Step(clientAddress, &protocol.HeadRequest{})
			first.Flush()
			require.Empty(t, first.env.Sent)

			first.cutPower()
			leader.isolated = false
			resume()
			c.requireConvergedHead(5)
		})
	}
}

func TestOnlyVoterDoesNotLeadIfAnotherNodeHasSeenALaterEntry(t *testing.T) {
	c := startCluster(t, 1, Config{})
	voter := c.nodes[0]
	c.commitEvents(2)
	oldDisk := voter.copyDisk()
	c.commitEvents(3)
	other := c.addNode()
	c.registerNodes()
	other.Step(clientAddress, &protocol.View{Map: voter.state.clusterMap})

	c.config.Seeds = []protocol.NodeID{other.id}
	c.startNode(voter, oldDisk)
	c.requireNoLeaderFor(3 * time.Second)
	require.Contains(t, voter.Status().Problems[0].Description, "is old or missing")
}

func TestOnlyVoterLeadsOnceItsSeedsKnowOfNoOtherVoter(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.commitEvents(2)
	c.config.Seeds = []protocol.NodeID{c.nodes[0].id, c.addNode().id}
	c.startNode(c.nodes[0], c.nodes[0].copyDisk())
	c.requireConvergedHead(2)
}

// The second voter stores the promotion of the third, but is cut off before it learns that it has committed.
func TestVoterAwaitsTheVotersOfAPendingRoster(t *testing.T) {
	c := startCluster(t, 1, Config{})
	first := c.nodes[0]
	c.addNode()
	c.addNode()
	c.isDeliverable = func(_, to *testNode, _ protocol.Message) bool { return to != c.nodes[2] }
	c.registerNodes()
	c.waitUntil("there are two voters and a learner", func() bool { return first.state.countVoters() == 2 && len(first.roster.Voters) == 3 })
	c.commitEvents(1)
	second, third, oldDisk := c.nodes[1], c.nodes[2], first.copyDisk()
	promotionIndex := first.log.GetLastEntryID().Index + 1
	c.isDeliverable = func(_, to *testNode, _ protocol.Message) bool {
		return to != second || second.log.GetLastEntryID().Index < promotionIndex
	}
	c.waitUntil("there are three voters", func() bool { return third.state.countVoters() == 3 })
	require.Equal(t, 2, second.state.countVoters())
	c.commitEvents(4)

	third.isolated, c.isDeliverable = true, nil
	c.startNode(first, oldDisk)
	c.requireNoLeaderFor(5 * time.Second)
	third.isolated = false
	c.requireConvergedHead(5)
}

func TestOnlyVoterAnswersNothingOnceAReplicaHasPolledBeyondItsLog(t *testing.T) {
	c := startCluster(t, 1, Config{})
	voter := c.nodes[0]
	c.commitEvents(2)
	oldDisk := voter.copyDisk()
	c.commitEvents(3)
	c.startNode(voter, oldDisk)
	callNode[*protocol.NotLeader](c, voter, buildFeedRequest(5))
	for end := c.now + 2*time.Second; c.now < end && voter.env.Failure == nil; {
		c.runRound()
		voter.Step(clientAddress, &protocol.HeadRequest{})
		voter.env.CompleteTasks()
		voter.Flush()
	}
	require.Empty(t, takeReplies[*protocol.HeadReply](c))
	requireStaysStopped(t, voter)
}

func TestOnlyVoterAwaitsASeedThatHadNoSequencerRole(t *testing.T) {
	c := startCluster(t, 1, Config{})
	first := c.nodes[0]
	for range 2 {
		info := protocol.NodeInfo{ID: c.addNode().id, Roles: protocol.RoleGateway, Versions: protocol.SupportedVersions}
		first.Step(protocol.Address{Node: info.ID}, &protocol.Register{Info: info, Nonce: 2, MapVersion: first.roster.Version})
	}
	c.runFor(time.Second)
	c.commitEvents(2)
	oldDisk := first.copyDisk()
	c.registerNodes()
	c.waitForVoters(c.nodes)
	c.commitEvents(3)

	c.config.Seeds = []protocol.NodeID{c.nodes[1].id, c.nodes[2].id}
	resume := c.restartDuringSuspension(oldDisk)
	c.requireNoLeaderFor(3 * time.Second)
	resume()
	c.requireConvergedHead(5)
}

func TestRestartedStorageNodeConfirmsOrRefutesTheOnlyVoter(t *testing.T) {
	for _, otherVoters := range [][]protocol.Voter{nil, {{Node: "absent"}}} {
		c := startCluster(t, 1, Config{})
		voter, members := c.nodes[0], []protocol.NodeID{"absent", "restarted"}
		for _, id := range members {
			voter.Step(protocol.Address{Node: id}, &protocol.Register{Info: protocol.NodeInfo{ID: id, Roles: protocol.RoleStorage, Versions: protocol.SupportedVersions}, Nonce: 1, MapVersion: 1})
		}
		c.runFor(time.Second)
		c.commitEvents(1)
		restartWithSeeds := func(seeds []protocol.NodeID) {
			c.config.Seeds = seeds
			c.startNode(voter, voter.copyDisk())
			c.requireNoLeaderFor(2 * time.Second)
			voter.Step(protocol.Address{Node: "restarted", Actor: protocol.ActorMembership}, &protocol.RecoveryReply{
				Nonce: voter.recovery.round.nonce, Roster: protocol.Roster{ClusterID: testClusterID, Voters: append(otherVoters, protocol.Voter{Node: voter.id})},
			})
			c.runFor(2 * time.Second)
		}
		restartWithSeeds(members)
		require.Nil(t, voter.leader)
		require.Contains(t, voter.Status().Problems[0].Description, "[absent]")
		require.Contains(t, voter.Status().Problems[0].Action, "remove it from join")

		restartWithSeeds(members[1:])
		require.Equal(t, otherVoters == nil, voter.leader != nil)
	}
}

// restartWithUnappliedMap restarts the only voter after a change of the map whose commit index is not stored. It returns
// that map's roster once the voter has joined Raft.
func restartWithUnappliedMap(t *testing.T) (*testCluster, protocol.Roster) {
	c := startCluster(t, 1, Config{})
	voter := c.nodes[0]
	c.commitEvents(2)
	c.registerClient()
	roster := voter.roster
	voter.cutPower()
	c.startNode(voter, voter.fs)
	c.waitUntil("the voter has joined Raft", func() bool { return voter.member != nil })
	require.Less(t, voter.state.applied.Index, roster.Version)
	return c, roster
}

func TestOnlyVoterAcceptsItsOwnRosterBeforeItHasAppliedIt(t *testing.T) {
	c, roster := restartWithUnappliedMap(t)
	c.nodes[0].Step(protocol.GetSequencerAddress("seed"), &protocol.RecoveryReply{Roster: roster})
	c.requireConvergedHead(2)
}

func TestOnlyVoterStopsBeforeItLeadsIfItsLogDoesNotYieldARoster(t *testing.T) {
	for name, changeRoster := range map[string]func(*protocol.Roster){
		"later version": func(roster *protocol.Roster) { roster.Version += 10 },
		"later history": func(roster *protocol.Roster) { roster.RecoveryCount++ },
		"other voters":  func(roster *protocol.Roster) { roster.Voters = []protocol.Voter{{Node: "seed", MemberID: 9}} },
	} {
		t.Run(name, func(t *testing.T) {
			c, roster := restartWithUnappliedMap(t)
			voter := c.nodes[0]
			changeRoster(&roster)
			voter.Step(protocol.GetSequencerAddress("seed"), &protocol.RecoveryReply{Roster: roster})
			for range 1000 {
				voter.env.Time += roundDuration
				voter.env.CompleteTasks()
				voter.Flush()
				require.Nil(t, voter.leader)
			}
			requireStaysStopped(t, voter)
		})
	}
}
