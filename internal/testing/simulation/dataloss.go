package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// This file holds the faults that destroy durable data. The fault model allows
// them on one node at a time: the next node may lose data as soon as the
// previous one reports that it is ready, or has been replaced.

const maxFlippedBits = 6

// dataLoss records what faults have destroyed on a node.
type dataLoss struct {
	// isRecovering is set from the replacement of the disk until the node is ready.
	isRecovering bool
	replacedAt   time.Duration
	// hasFlippedBits stays set while the node has this disk, because no status
	// tells that all latent damage has been found.
	hasFlippedBits bool
	// isDestroyed marks a permanently dead node.
	isDestroyed bool
}

func (d *dataLoss) mayHaveLostDataSince(start time.Duration) bool {
	return d.hasFlippedBits || d.replacedAt >= start
}

// mayLoseData reports whether the fault model allows target to lose its disk now.
func (c *cluster) mayLoseData(target *node) bool {
	return len(c.settings.nodeRoles) >= placement.ReplicaCount && !target.isRetired && !slices.ContainsFunc(c.nodes, func(other *node) bool {
		if other.isRetired {
			return c.isVoter(other) || c.isHost(other)
		}
		return other != target && (other.isRecovering || other.hasFlippedBits)
	})
}

func (c *cluster) isVoter(n *node) bool {
	return slices.ContainsFunc(c.observer.latestMap.Voters, func(voter protocol.Voter) bool { return voter.Node == n.info.ID })
}

func (c *cluster) isHost(n *node) bool {
	return slices.ContainsFunc(c.observer.latestMap.Partitions, func(partition protocol.Partition) bool {
		return partition.Outgoing == n.info.ID || slices.Contains(partition.Replicas, n.info.ID)
	})
}

func (n *node) isReady() bool { return n.process != nil && n.process.checkReadiness() == nil }

func (c *cluster) markRecovering(n *node) {
	n.isRecovering, n.replacedAt = true, c.now
	c.runWhen(n.isReady, func() { n.isRecovering = false })
}

// replaceDisk stops n and gives it replacement.
func (c *cluster) replaceDisk(n *node, replacement *disk.Disk) {
	c.killProcess(n)
	c.writeTrace("%s has another disk", n.info.ID)
	n.disk, n.hasFlippedBits = replacement, false
	c.markRecovering(n)
}

func (c *cluster) wipeDisk(target *node) {
	if c.mayLoseData(target) {
		c.counters["disk wiped"]++
		c.replaceDisk(target, disk.New(c.random))
		c.restartNode(target, false)
	}
}

// wipeDisksInTurn wipes each of targets as soon as the fault model allows it, until stop is called.
func (c *cluster) wipeDisksInTurn(targets []*node) (stop func()) {
	isStopped := false
	for _, index := range c.random.Perm(len(targets)) {
		c.runWhen(func() bool { return isStopped || c.mayLoseData(targets[index]) }, func() {
			if !isStopped {
				c.wipeDisk(targets[index])
				c.startProcess(targets[index])
			}
		})
	}
	return func() { isStopped = true }
}

// rollBackDisk copies the disk of target now, and restores the copy later.
func (c *cluster) rollBackDisk(target *node) {
	backup, hasFlippedBits := target.disk.Clone(), target.hasFlippedBits
	c.scheduleFaultEnd(func() {
		if c.mayLoseData(target) {
			c.counters["disk rolled back"]++
			c.replaceDisk(target, backup)
			target.hasFlippedBits = hasFlippedBits
			c.restartNode(target, false)
		}
	})
}

func (c *cluster) getStoreDirectory() string {
	return fmt.Sprintf("%s/blocks-%016x-v1/", replicaDirectory, c.observer.latestMap.ClusterID)
}

// flipBits may also remove or truncate a file of the replica. It often restarts target, because most files are read only at a start.
// Until an eviction or a power loss, only the scrubs can see the damage.
func (c *cluster) flipBits(target *node) {
	if !c.mayLoseData(target) {
		return
	}
	target.hasFlippedBits = true
	// The checkpoint is one file among many, so it has a draw of its own.
	store := c.getStoreDirectory()
	for range 1 + c.random.IntN(maxFlippedBits) {
		path := target.disk.FlipBit(drawElement(c.random, sequencerDirectory, store+"checkpoint", replicaDirectory, replicaDirectory, replicaDirectory))
		c.writeTrace("%s has a flipped bit in %q", target.info.ID, path)
	}
	switch c.random.IntN(4) {
	case 0:
		c.writeTrace("%s has lost the file %q", target.info.ID, target.disk.RemoveFile(drawElement(c.random, store, store+"log")))
	case 1:
		c.writeTrace("%s has lost the end of %q", target.info.ID, target.disk.TruncateFile(drawElement(c.random, store, store+"log")))
	}
	if !c.drawOneIn(3) {
		target.disk.EvictPages(100)
	}
	if c.drawOneIn(2) {
		c.restartNode(target, false)
	}
}

// destroyNode stops target for good, and adds a node that can take over its data.
func (c *cluster) destroyNode(target *node) {
	isUnready := func(n *node) bool { return !n.isReady() }
	if !c.mayLoseData(target) || !c.mayAddNode() || slices.ContainsFunc(c.listMembers(), isUnready) {
		return
	}
	c.counters["node destroyed"]++
	c.killProcess(target)
	target.isRetired, target.isDestroyed = true, true
	c.addNode(target.info.Roles)
}

// restoreAwaitedVoters turns the destruction of a voter into an outage if the
// voter stopped stops before it is replaced. A restarted voter must hear from
// both others of three, so that state would require the operator's override.
func (c *cluster) restoreAwaitedVoters(stopped *node) {
	for _, n := range c.nodes {
		if n.isDestroyed && c.isVoter(n) && c.isVoter(stopped) {
			n.isRetired, n.isDestroyed = false, false
			c.scheduleFaultEnd(func() { c.startProcess(n) })
		}
	}
}

// replaceAwaitedNodes follows the advice of status. Voters that have no leader after a loss of data await
// every possible successor, so the operator starts an empty node at the address of a retired one.
// It ends only the waits that `tagstore recover-sequencer --help` lists, so that any other is still a timeout.
func (c *cluster) replaceAwaitedNodes() {
	if !c.mayReplaceAwaitedNodes || c.findLeader() != nil || !slices.ContainsFunc(c.listMembers(), (*node).mayHaveLostRaftLog) {
		return
	}
	for _, p := range c.listProcesses() {
		if p.sequencer == nil {
			continue
		}
		for _, id := range p.sequencer.Status().UnsurveyedNodes {
			if n := c.findNode(id); n != nil && n.isRetired && c.isPossibleSuccessor(n) {
				c.counters["awaited node replaced"]++
				n.isRetired, n.isDestroyed, n.isDrainRequested = false, false, false
				c.replaceDisk(n, disk.New(c.random))
				c.startProcess(n)
			}
		}
	}
}

func (n *node) mayHaveLostRaftLog() bool {
	return n.info.Roles&protocol.RoleSequencer != 0 && (n.isRecovering || n.hasFlippedBits)
}

// isPossibleSuccessor reports whether n has the sequencer role, or is a seed of a running node with that role.
func (c *cluster) isPossibleSuccessor(n *node) bool {
	return n.info.Roles&protocol.RoleSequencer != 0 || slices.ContainsFunc(c.listProcesses(), func(p *process) bool {
		return p.sequencer != nil && slices.Contains(p.seeds, n.info.ID)
	})
}
