package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// checkHead returns an error unless the leader answers with the expected head.
func (c *testCluster) checkHead(expected uint64) error {
	if head := c.readHead(); head != expected {
		return fmt.Errorf("the leader serves head %d, expected %d", head, expected)
	}
	return nil
}

// restartWithUnlikelySeeds copies the only voter's disk at head 2, while its map lists two seeds as dead or else as gateways. They become
// voters, and the head reaches 5. The copy then starts while they are down, beside a storage node that has the old or the current map.
func restartWithUnlikelySeeds(t *testing.T, areSeedsDead, hasCurrentMap bool) error {
	c := startCluster(t, 1, Config{})
	first, seeds, storage := c.nodes[0], []*testNode{c.addNode(), c.addNode()}, c.addNode()
	registerNode := func(node *testNode, roles protocol.Roles) {
		info := buildNodeInfo(node.id)
		info.Roles = roles
		first.Step(protocol.Address{Node: node.id}, &protocol.Register{Info: info, Nonce: c.random.Uint64(), MapVersion: first.roster.Version})
		c.runFor(100 * time.Millisecond)
	}
	registerNode(storage, protocol.RoleStorage)
	for _, seed := range seeds {
		seed.isolated = true
		if areSeedsDead {
			registerNode(seed, protocol.RoleSequencer)
			change := protocol.NodeChange{Kind: protocol.NodeDead, Node: seed.id, Incarnation: first.state.clusterMap.FindNode(seed.id).Incarnation}
			first.leader.proposeMapChange(protocol.MapChange{Nodes: []protocol.NodeChange{change}})
		} else {
			registerNode(seed, protocol.RoleGateway)
		}
	}
	c.runFor(time.Second)
	c.commitEvents(2)
	require.Len(t, first.roster.Voters, 1)
	oldDisk, storageMap := first.copyDisk(), first.state.clusterMap
	for _, seed := range seeds {
		require.Equal(t, areSeedsDead, storageMap.FindNode(seed.id).Dead)
		seed.isolated = false
		registerNode(seed, protocol.RoleSequencer)
	}
	c.waitForVoters(c.nodes[:3])
	c.commitEvents(3)
	if hasCurrentMap {
		storageMap = first.state.clusterMap
	}
	// The test cluster has no membership agents, so a sequencer outside the roster answers for the storage node.
	storage.Step(clientAddress, &protocol.View{Map: storageMap})

	c.config.Seeds = []protocol.NodeID{storage.id}
	for _, seed := range seeds {
		seed.cutPower()
		c.config.Seeds = append(c.config.Seeds, seed.id)
	}
	c.startNode(first, oldDisk)
	c.runFor(3 * time.Second)
	if first.leader == nil {
		for _, seed := range seeds {
			c.startNode(seed, seed.fs)
		}
	}
	return c.checkHead(5)
}

func TestOnlyVoterAwaitsEverySeedAfterAStaleConfirmation(t *testing.T) {
	for name, areSeedsDead := range map[string]bool{"dead": true, "no sequencer role": false} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, restartWithUnlikelySeeds(t, areSeedsDead, true))
			require.NoError(t, restartWithUnlikelySeeds(t, areSeedsDead, false))
		})
	}
}

// restartAfterPromotion commits position 2 on the leader and on the third voter, which stores it while its promotion is uncommitted.
// All three then restart, the leader on an empty or old disk. isPromotionApplied is whether the third has stored the promotion's commit.
// With isDeliveryBatched, it receives the promotion and position 2 without a flush between them.
func restartAfterPromotion(t *testing.T, isDiskEmpty, isPromotionApplied, isDeliveryBatched bool) error {
	c := startCluster(t, 1, Config{})
	first, second, learner := c.nodes[0], c.addNode(), c.addNode()
	learner.isolated = true
	c.registerNodes()
	c.waitUntil("there are two voters and a learner", func() bool { return first.state.countVoters() == 2 && len(first.roster.Voters) == 3 })
	c.commitEvents(1)
	lease, disk := c.grantLease(), first.copyDisk()
	if isDiskEmpty {
		disk = vfs.NewCrashableMem()
	}

	// The second voter's log ends with the promotion, whose fsync completes after the learner has stored the batch.
	learner.isolated = false
	var delayed []protocol.Message
	delayMessage := func(from, to *testNode, message protocol.Message) (isDelayed bool) {
		if isDelayed = isDeliveryBatched && from == first && to == learner && first.findPendingRoster().Version != 0; isDelayed {
			delayed = append(delayed, message)
		}
		return isDelayed
	}
	c.isDeliverable = func(from, to *testNode, message protocol.Message) bool { return !delayMessage(from, to, message) }
	c.waitUntil("the second voter has received the promotion", func() bool { return second.findPendingRoster().Version != 0 })
	second.diskStalled = true
	c.isDeliverable = func(from, to *testNode, message protocol.Message) bool {
		return to == first || to == learner && !delayMessage(from, to, message) && (isPromotionApplied || first.state.countVoters() == 2)
	}
	batch := buildBatch(lease, 1, 1)
	batch.MapVersion = first.state.clusterMap.Version
	first.Step(clientAddress, batch)
	c.runFor(10 * roundDuration)
	for _, message := range delayed {
		learner.Step(first.env.Address(), message)
	}
	second.diskStalled = false
	c.runFor(200 * time.Millisecond)
	require.Equal(t, 3, first.state.countVoters())
	replies := takeReplies[*protocol.VerdictBatch](c)
	if len(replies) == 0 && !isPromotionApplied {
		// The leader reaches no voter, so it need not acknowledge the batch.
		return nil
	}
	require.Len(t, replies, 1)
	require.Equal(t, protocol.ListVerdicts(protocol.Verdict{Position: 2}), replies[0].Verdicts)
	if isPromotionApplied {
		// A commit index is stored only with the next entry.
		c.grantLease()
	}

	c.isDeliverable, first.fs = nil, disk
	c.restartAfterPowerLoss()
	c.waitUntilConverged()
	return c.checkHead(2)
}

func TestCommitOnALearnerWithAPendingPromotionSurvivesALostDisk(t *testing.T) {
	for name, isDiskEmpty := range map[string]bool{"empty disk": true, "old disk": false} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, restartAfterPromotion(t, isDiskEmpty, true, false))
			require.NoError(t, restartAfterPromotion(t, isDiskEmpty, false, false))
			require.NoError(t, restartAfterPromotion(t, isDiskEmpty, false, true))
		})
	}
}

// Data format 4 has no roster file, and its identity does not distinguish voters from other peers.
func TestUpgradedFormerVotersAwaitSuccessorsThatTheirLogLists(t *testing.T) {
	for _, hasKnownVoters := range []bool{true, false} {
		for _, isDiskEmpty := range []bool{true, false} {
			t.Run(fmt.Sprintf("hasKnownVoters=%t,isDiskEmpty=%t", hasKnownVoters, isDiskEmpty), func(t *testing.T) {
				c := startCluster(t, 3, Config{})
				replaceVoter, oldDisks := c.registerSuccessors(), map[*testNode]*vfs.MemFS{}
				for _, node := range c.nodes {
					oldDisks[node] = node.copyDisk()
				}
				require.NoError(t, c.restartReplacedVoters(replaceVoter, func(former *testNode, clusterMap *protocol.ClusterMap) {
					voters := former.listOtherVotersOf(new(clusterMap.GetRoster()))
					former.config.KnownPeers, former.config.Seeds = voters, voters
					if hasKnownVoters {
						former.config.KnownVoters, former.config.KnownVersion = voters, protocol.Roster{Version: clusterMap.Version}
					}
					if !isDiskEmpty {
						former.fs = oldDisks[former]
					}
				}))
			})
		}
	}
}
