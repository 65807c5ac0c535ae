package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// addSuccessor registers a new node on the machine of voter. It gets no vote until voter is drained.
func (c *testCluster) addSuccessor(voter *testNode) (successor *testNode) {
	leader, _ := c.waitForLeader()
	successor = c.addNode()
	info := buildNodeInfo(successor.id)
	info.Machine = string(voter.id)
	leader.Step(protocol.Address{Node: successor.id}, &protocol.Register{Info: info, Nonce: 1, MapVersion: leader.roster.Version})
	c.runFor(100 * time.Millisecond)
	return successor
}

func (c *testCluster) drainVoter(voter *testNode) {
	leader, _ := c.waitForLeader()
	leader.Step(clientAddress, &protocol.Drain{Node: voter.id})
}

// replaceVoter drains voter in favor of a new node on the same machine.
func (c *testCluster) replaceVoter(voter *testNode) (successor *testNode) {
	successor = c.addSuccessor(voter)
	c.drainVoter(voter)
	return successor
}

// registerSuccessors adds a successor of each follower to the log of every voter. It returns the equivalent of replaceVoter.
func (c *testCluster) registerSuccessors() (replaceVoter func(*testNode) *testNode) {
	_, followers := c.waitForLeader()
	successors := map[*testNode]*testNode{}
	for _, follower := range followers {
		successors[follower] = c.addSuccessor(follower)
	}
	// The next entry stores the commit index of the registrations.
	c.grantLease()
	c.waitForVoters(c.nodes[:3])
	return func(former *testNode) *testNode {
		c.drainVoter(former)
		return successors[former]
	}
}

func (c *testCluster) waitForRemoval(voter *testNode) {
	c.waitUntil("the voter is removed", func() bool {
		leader, _ := c.waitForLeader()
		return findMemberID(leader.state.clusterMap.Voters, voter.id) == 0
	})
}

// The removed voter has logged its removal, but never learns that it has committed.
func TestRemovedVoterDoesNotConfirmTheRecoveryOfAnEmptiedOne(t *testing.T) {
	c := startCluster(t, 3, Config{})
	emptied, followers := c.waitForLeader()
	lagging, removed := followers[0], followers[1]
	holder := c.replaceVoter(removed)
	c.waitUntil("there are four voters", func() bool { return lagging.state.countVoters() == 4 })
	lagging.cutPower()
	c.isDeliverable = func(_, to *testNode, _ protocol.Message) bool {
		return to != removed || removed.findPendingRoster().Version == 0
	}
	c.waitForRemoval(removed)
	c.commitEvents(5)

	for _, node := range []*testNode{emptied, removed, holder} {
		node.cutPower()
	}
	c.isDeliverable = nil
	c.startNode(emptied, vfs.NewCrashableMem())
	c.startNode(lagging, lagging.fs)
	c.startNode(removed, removed.fs)
	require.True(t, removed.isInRoster())
	c.requireNoLeaderFor(5 * time.Second)
	c.startNode(holder, holder.fs)
	c.requireConvergedHead(5)
}

// restartFormerVoters replaces two of three voters, of which one loses its disk, and calls prepare for each with the current map.
// After a power loss, they start beside an old copy of the third. It returns an error if those three elect a leader.
func restartFormerVoters(t *testing.T, prepare func(former *testNode, clusterMap *protocol.ClusterMap)) error {
	c := startCluster(t, 3, Config{})
	return c.restartReplacedVoters(c.replaceVoter, prepare)
}

// restartReplacedVoters is restartFormerVoters on a running cluster. replaceVoter starts a drain and returns the successor.
func (c *testCluster) restartReplacedVoters(replaceVoter func(*testNode) *testNode, prepare func(former *testNode, clusterMap *protocol.ClusterMap)) error {
	first, others := c.waitForLeader()
	formerVoters := slices.DeleteFunc(others, func(node *testNode) bool { return !node.isInRoster() })
	oldDisk, oldHead := first.copyDisk(), first.state.head
	var successors []*testNode
	var configs []Config
	for index, former := range formerVoters {
		former.cutPower()
		successors = append(successors, replaceVoter(former))
		c.waitForRemoval(former)
		c.startNode(former, []*vfs.MemFS{former.fs, vfs.NewCrashableMem()}[index])
		prepare(former, first.state.clusterMap)
		configs = append(configs, former.config)
		former.cutPower()
	}
	c.commitEvents(5)

	for _, node := range c.nodes {
		node.cutPower()
	}
	c.startNode(first, oldDisk)
	for index, former := range formerVoters {
		c.config = configs[index]
		c.startNode(former, former.fs)
	}
	for end := c.now + 5*time.Second; c.now < end; c.runRound() {
		if slices.ContainsFunc(c.listRunningNodes(), func(node *testNode) bool { return node.leader != nil }) {
			return errors.New("the old roster has elected a leader")
		}
	}
	for _, successor := range successors {
		c.startNode(successor, successor.fs)
	}
	c.requireConvergedHead(oldHead + 5)
	return nil
}

func TestFormerVotersRememberTheirRemoval(t *testing.T) {
	require.NoError(t, restartFormerVoters(t, func(former *testNode, clusterMap *protocol.ClusterMap) {
		former.Step(clientAddress, &protocol.View{Map: clusterMap})
		require.Empty(t, former.Status().Problems)
	}))
}

// The roster file is damaged, or format 4 has written the identity, which then names only peers.
func TestFormerVotersWithoutARosterFileAskTheNodesOfTheirIdentity(t *testing.T) {
	for _, hasKnownVoters := range []bool{false, true} {
		require.NoError(t, restartFormerVoters(t, func(former *testNode, clusterMap *protocol.ClusterMap) {
			if voters := former.listOtherVotersOf(new(clusterMap.GetRoster())); hasKnownVoters {
				former.config.KnownVoters, former.config.KnownVersion = voters, protocol.Roster{Version: clusterMap.Version}
			} else {
				former.config.KnownPeers = voters
			}
		}))
	}
}

func TestFormerVotersThatNeverLearnedOfTheirRemovalElectNoLeader(t *testing.T) {
	for ownerIndex, owner := range []string{"old copy", "drained voter", "empty voter"} {
		for _, seed := range []protocol.NodeID{"node3", "alias"} {
			t.Run(fmt.Sprintf("%s has seed %s", owner, seed), func(t *testing.T) {
				c, seeds := startCluster(t, 3, Config{}), make([][]protocol.NodeID, 3)
				seeds[ownerIndex] = []protocol.NodeID{seed}
				c.config.Seeds = seeds[0]
				c.config.IdentifySeed = func(_ protocol.NodeID, _ protocol.SeedScope, done func([]protocol.NodeID)) {
					done([]protocol.NodeID{"node3"})
				}
				require.NoError(t, c.restartReplacedVoters(c.replaceVoter, func(former *testNode, _ *protocol.ClusterMap) {
					former.config.Seeds, seeds = seeds[1], seeds[1:]
				}))
			})
		}
	}
	t.Run("the log lists the successors", func(t *testing.T) {
		c := startCluster(t, 3, Config{})
		require.NoError(t, c.restartReplacedVoters(c.registerSuccessors(), func(*testNode, *protocol.ClusterMap) {}))
	})
}

// This is the boundary of the fault model, with proof 2 of journal/impossibility-proofs.md. No seed names a successor, and the only other
// member is down. One old copy is then tolerated, but not together with the empty disk of the only other node that logged a change of the voters.
func TestFormerVotersThatKnowNoSuccessorTolerateOneOldDisk(t *testing.T) {
	for name, start := range map[string]func() *testCluster{
		"voters only":    func() *testCluster { return startCluster(t, 3, Config{}) },
		"with a gateway": func() *testCluster { c, _ := startClusterWithGateway(t); return c },
	} {
		t.Run(name, func(t *testing.T) {
			c, ownDisks := start(), map[*testNode]*vfs.MemFS{}
			replaceVoter := func(former *testNode) *testNode {
				ownDisks[former] = former.copyDisk()
				return c.replaceVoter(former)
			}
			require.NoError(t, c.restartReplacedVoters(replaceVoter, func(former *testNode, _ *protocol.ClusterMap) { former.fs = ownDisks[former] }))

			c = start()
			require.EqualError(t, c.restartReplacedVoters(c.replaceVoter, func(*testNode, *protocol.ClusterMap) {}), "the old roster has elected a leader")
		})
	}
}

func TestAbsentNodeOfTheIdentityIsAwaitedOnlyWithoutALeader(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.registerClient()
	c.config.KnownPeers = []protocol.NodeID{"node3"}
	c.startNode(c.nodes[0], c.nodes[0].copyDisk())
	c.waitUntilConverged()

	c.restartAfterPowerLoss()
	c.requireNoLeaderFor(2 * time.Second)
	require.Contains(t, c.nodes[0].Status().Problems[0].Description, "[node3]")
	c.addNode()
	c.requireConvergedHead(0)
}

// restartWithStaleIdentities drains a voter, and restarts the others after setIdentity has received the earlier voters and map version.
func restartWithStaleIdentities(t *testing.T, setIdentity func(config *Config, voters []protocol.NodeID, version uint64)) *testCluster {
	c := startCluster(t, 3, Config{})
	leader, followers := c.waitForLeader()
	drained, version := followers[0], leader.roster.Version
	drained.cutPower()
	c.replaceVoter(drained)
	c.waitForRemoval(drained)
	c.commitEvents(5)

	voters := c.listRunningNodes()
	for _, voter := range voters {
		voter.cutPower()
	}
	setIdentity(&c.config, []protocol.NodeID{leader.id, drained.id, followers[1].id}, version)
	for _, voter := range voters {
		c.startNode(voter, voter.fs)
	}
	return c
}

func TestIdentityThatPredatesADrainDelaysNoRestart(t *testing.T) {
	restartWithStaleIdentities(t, func(config *Config, voters []protocol.NodeID, version uint64) {
		config.KnownVoters, config.KnownVersion = voters, protocol.Roster{Version: version}
	}).requireConvergedHead(5)
}

// An identity of data format 4 has no version. This one names a peer whose drain has removed it from the map.
func TestUnversionedIdentityThatPredatesADrainDelaysNoRestart(t *testing.T) {
	c := restartWithStaleIdentities(t, func(config *Config, voters []protocol.NodeID, _ uint64) {
		config.KnownPeers = slices.Concat(voters, []protocol.NodeID{"removed"})
	})
	c.runFor(5 * time.Second)
	var checkError error
	if !slices.ContainsFunc(c.listRunningNodes(), func(node *testNode) bool { return node.leader != nil }) {
		checkError = errors.New("the voters elect no leader")
	}
	knownbug.Expect(t, "the voters elect no leader", checkError)
}

// As in the previous test, three voters have intact logs, and one unversioned identity names absent nodes that those lack.
func TestUnversionedIdentityThatFollowsAnIntactLogIsAwaited(t *testing.T) {
	c := startCluster(t, 3, Config{})
	_, followers := c.waitForLeader()
	oldDisk := followers[1].copyDisk()
	require.NoError(t, c.restartReplacedVoters(c.replaceVoter, func(former *testNode, clusterMap *protocol.ClusterMap) {
		if former == followers[1] {
			former.fs, former.config.KnownPeers = oldDisk, former.listOtherVotersOf(new(clusterMap.GetRoster()))
		}
	}))
}

func TestRosterOfALaterHistoryReplacesAStoredOneWithAHigherVersion(t *testing.T) {
	c := startCluster(t, 1, Config{})
	lost, current := *c.initialMap, *c.initialMap
	lost.Version, lost.Voters = 900, append(slices.Clone(lost.Voters), protocol.Voter{Node: "lost", MemberID: 2})
	current.Version, current.History.Recoveries = 10, protocol.Recoveries{1}
	node := c.addNode()
	for _, clusterMap := range []*protocol.ClusterMap{&lost, &current} {
		node.Step(clientAddress, &protocol.View{Map: clusterMap})
		c.startNode(node, node.copyDisk())
		require.Equal(t, clusterMap.GetRoster(), node.roster)
	}
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.registerClient()
	c.commitEvents(1)
	node := c.nodes[0]
	_, err := New(node.env, Config{FS: node.copyDisk(), Directory: testDirectory, ClusterID: testClusterID})
	require.NoError(t, err)
	_, err = New(node.env, Config{FS: node.copyDisk(), Directory: testDirectory, ClusterID: testClusterID + 1})
	require.ErrorContains(t, err, "belongs to cluster 000000000000004d")
}

func TestNodeThatCannotStoreTheRosterIsNotReady(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.registerClient()
	node, syncError := c.addNode(), error(syscall.ENOSPC)
	var err error
	node.Sequencer, err = New(node.env, Config{Directory: testDirectory, FS: errorfs.Wrap(node.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			return syncError
		}
		return nil
	}))})
	require.NoError(t, err)
	node.Step(clientAddress, &protocol.View{Map: c.nodes[0].state.clusterMap})
	c.runFor(time.Second)
	require.False(t, node.Status().Ready)
	require.Contains(t, node.Status().Problems[0].Description, syscall.ENOSPC.Error())
	syncError = nil
	c.waitUntil("the node is ready", func() bool { return node.Status().Ready })

	changed := *c.nodes[0].state.clusterMap
	changed.Version, changed.Voters, syncError = changed.Version+1, []protocol.Voter{{Node: "other", MemberID: 2}}, syscall.EIO
	node.Step(clientAddress, &protocol.View{Map: &changed})
	require.ErrorIs(t, node.env.Failure, syscall.EIO, "a failed fsync stops the node")
}

func TestFormerVoterRefusesAForcedRecovery(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader, followers := c.waitForLeader()
	former := followers[0]
	former.cutPower()
	c.replaceVoter(former)
	c.waitForRemoval(former)
	c.startNode(former, former.fs)
	former.Step(clientAddress, &protocol.View{Map: leader.state.clusterMap})
	require.False(t, former.ForceRecovery())
	require.Empty(t, former.pendingRecoveries)
}
