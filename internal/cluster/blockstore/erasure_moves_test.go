package blockstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// commitEpochs does not wait for any node to apply them.
func (c *testCluster) commitEpochs(count int) {
	for range count {
		c.startEpoch()
		c.runUntil("an epoch has not committed", func() bool { return len(c.epochs) == 0 })
	}
}

// removeReplica takes partition from the first node, and returns its previous replicas.
func (c *faultCluster) removeReplica(partition int) []protocol.NodeID {
	replicas := c.clusterMap.Partitions[partition].Replicas
	c.setReplicas(partition, "", slices.DeleteFunc(slices.Clone(replicas), func(id protocol.NodeID) bool { return id == c.a.id })...)
	c.sendView(0)
	return replicas
}

func TestRepairEndsAlthoughAPartitionLeavesAndReturnsBetweenItsSteps(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	c.appendEpochs(20)
	c.trimFeed()
	c.damageEntry(c.a, listAllReferences(c.a).runs[0].extent)
	c.runUntil("no repair starts", func() bool { return len(c.a.store.fetcher.replacements) > 0 })
	c.setReplicas(2, "", c.removeReplica(2)...)
	c.sendView(0)
	// Only the repair gets pieces, so the partition stays at position 0.
	c.filterMessage = func(next testMessage) bool {
		request, isRequest := next.message.(*protocol.SpanRequest)
		return !isRequest || !areSetsEqual(request.Partitions, protocol.PartitionSet{0b100})
	}
	c.runUntil("the repair does not end", func() bool { return c.probes["blockstore.log_repaired"] > 0 })
	require.Zero(t, c.a.store.getApplied(protocol.PartitionSet{0b100}))
	c.filterMessage = nil
	c.appendTombstones(5)
	c.requireErased()
}

// requireErasedAnswers reads each erased event of partition alone, since one stale locator makes a read refresh all others.
func (c *erasureCluster) requireErasedAnswers(partition uint64) {
	c.expectOnlyAnswers()
	for _, stored := range c.committed {
		for index, event := range stored.events {
			if position := stored.commit.Position + uint64(index); protocol.EncodedEvent(event.payload).IsErased() && event.tags[0].High == partition {
				c.startRead(0, protocol.EventRequest{After: position - 1, Through: position, MinApplied: c.head, Tags: event.tags[:1]})
			}
		}
	}
	c.runUntil("a read has no answer", func() bool { return len(c.expectations) == 0 })
	c.hasOnlyAnswers = false
}

func TestGrownBlockThatALaggingGroupAppliesAfterItsRelocationServesNoErasedEvent(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 3)
	store, lagging := c.a.store, protocol.PartitionSet{0b110}
	c.addNode("e")
	c.addNode("f")
	c.setReplicas(1, "", "a", "e", "f")
	c.setReplicas(2, "", "a", "e", "f")
	c.appendEpochs(2)
	c.requireReplicasAnswer()
	// The lagging partitions get only the blocks through suppliedThrough, and the feed is not trimmed.
	var suppliedThrough uint64
	c.filterMessage = func(next testMessage) bool {
		request, isRequest := next.message.(*protocol.SpanRequest)
		_, isReport := next.message.(*protocol.ProgressReport)
		return !isReport && (!isRequest || next.from.Node != c.a.id || !hasIntersection(request.Partitions, lagging) || request.After < suppliedThrough)
	}
	c.a.isIsolated = true
	c.commitEpochs(2)
	c.network, c.a.isIsolated = nil, false
	c.commitEpochs(40)
	c.runFor(2 * fenceInterval)
	// They retain the blocks of the targets, but not those of the tombstones.
	retainedThrough, stalled := c.head, store.groups[slices.IndexFunc(store.groups, func(g *group) bool { return g.isStalled })]
	store.config.MaxPendingCommits = store.storedRowCount - stalled.progressedRowCount
	c.commitEpochs(2)
	start := len(c.committed)
	c.tombstonePercent = 50
	c.commitEpochs(25)
	c.eraseInModel(c.committed[start:])
	c.runUntil("no purge is requested", func() bool { return len(store.reclaimer.purges) > 0 })
	require.Positive(t, c.probes["blockstore.block_relocated"])
	suppliedThrough = retainedThrough
	c.runUntil("the erasure does not end", store.eraser.isIdle)
	require.Less(t, store.getApplied(lagging), c.committed[start].commit.Position)
	c.requireErasedAnswers(0)
}

func TestLearnerThatLeavesBeforeATombstoneKeepsNoErasedBytes(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	c.addNode("e")
	c.setReplicas(2, "", "b", "c", "e")
	c.sendView(0)
	c.appendEpochs(40)
	c.trimFeed()
	// After a first purge request, the second one drops no piece.
	requestPurge := func() {
		c.changeMap(func(next *protocol.ClusterMap) { next.PurgeVersion = next.Version })
		c.sendView(0)
	}
	requestPurge()
	// The peers read the learner's first piece before the erasure, and it arrives after the node's purge.
	var delayed []testMessage
	isLearnerRequest := map[uint64]bool{}
	c.filterMessage = func(next testMessage) bool {
		switch message := next.message.(type) {
		case *protocol.SpanRequest:
			isLearnerRequest[message.ID] = next.from.Node == c.a.id && message.Partitions.Contains(2)
			return !isLearnerRequest[message.ID] || delayed == nil
		case *protocol.SpanReply:
			if isLearnerRequest[message.ID] && len(message.Blocks) > 0 && delayed == nil {
				delayed = append(delayed, next)
			}
			return !isLearnerRequest[message.ID]
		}
		return true
	}
	c.startMove(2, "e", c.a.id)
	c.runUntil("no piece is sent", func() bool { return delayed != nil })
	start := len(c.committed)
	c.tombstonePercent = 50
	c.commitEpochs(20)
	c.eraseInModel(c.committed[start:])
	requestPurge()
	c.runUntil("the erasure does not end", func() bool {
		return c.a.store.getApplied(protocol.PartitionSet{0b011}) == c.head && c.a.store.eraser.isIdle()
	})
	c.a.store.Step(delayed[0].from, delayed[0].message)
	c.runUntil("the piece is not applied", func() bool { return c.a.store.getApplied(protocol.PartitionSet{0b100}) > 0 })
	c.runRounds(100)
	c.startMove(2, "", "")
	c.sendView(0)
	c.runUntil("the purge does not end", c.a.store.eraser.isIdle)
	require.Subset(t, c.listLiveSecrets(), c.findSecrets(c.a))
}

func TestReplicaThatCatchesUpAppliesATombstoneBehindAnOrdinaryEvent(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	c.addNode("e")
	c.setReplicas(0, "", "b", "c", "e")
	c.sendView(0)
	c.appendEpochs(20)
	// Only their tombstones place these appends in the partitions of the first node.
	addTombstones := c.editAppend
	c.editAppend = func(drawn *modelAppend) {
		addTombstones(drawn)
		drawn.Home, drawn.Key.High = 0, 0
		for index := range drawn.events {
			if drawn.events[index].tags = []format.Fingerprint{c.drawTag(1)}; index == 0 {
				drawn.events[index].eventType = c.drawType()
			}
		}
	}
	c.a.isIsolated = true
	c.appendTombstones(20)
	c.trimFeed()
	c.network, c.a.isIsolated = nil, false
	c.waitUntilCurrent()
	c.requireErasedAnswers(1)
	c.finishErasures()
	require.Subset(t, c.listLiveSecrets(), c.findSecrets(c.a))
}
