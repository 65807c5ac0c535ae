package simulation

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

const (
	maxFaultDuration = 5 * time.Second
	// maxChangesUntilCrash covers the file operations of a start.
	maxChangesUntilCrash = 60
	maxAddedNodes        = 6
)

// faultKinds may overlap freely, except for those of dataloss.go. A fault does
// nothing if its preconditions do not hold.
var faultKinds = map[string]func(c *cluster, target *node){
	"crash":                 func(c *cluster, target *node) { c.restartNode(target, false) },
	"power loss":            func(c *cluster, target *node) { c.restartNode(target, true) },
	"total power loss":      (*cluster).cutAllPower,
	"crash during recovery": (*cluster).crashDuringRecovery,
	"crash during a write":  requireProcess(func(c *cluster, p *process) { p.changesUntilCrash = 1 + c.random.IntN(maxChangesUntilCrash) }),
	"pause":                 requireProcess(func(c *cluster, p *process) { c.scheduleFaultEnd(p.pauseProcess()) }),
	"clock jump":            requireProcess((*cluster).shiftClocks),
	"leader handover":       requireProcess((*cluster).startHandover),

	"failed fsync":     requireProcess((*cluster).failNextSync),
	"evicted pages":    (*cluster).evictPages,
	"transient errors": (*cluster).failReadsAndOpens,
	"full disk":        (*cluster).fillDisk,
	"slow disk": func(c *cluster, target *node) {
		addTemporarily(c, &target.extraSyncLatency, c.drawDuration(20*time.Millisecond, 2*time.Second))
	},
	"empty disk":          (*cluster).wipeDisk,
	"empty disks in turn": func(c *cluster, _ *node) { c.scheduleFaultEnd(c.wipeDisksInTurn(c.listMembers())) },
	"old disk":            (*cluster).rollBackDisk,
	"bit flip":            (*cluster).flipBits,

	"full cut": func(c *cluster, target *node) { c.scheduleFaultEnd(c.isolateNodes(target, c.drawTarget())) },
	"partial cut": func(c *cluster, _ *node) {
		c.scheduleFaultEnd(c.cutLinks(func(_, _ *node) bool { return c.drawOneIn(4) }))
	},
	"one-way cut":    (*cluster).cutOneDirection,
	"delay":          (*cluster).delayLinks,
	"loss":           func(c *cluster, _ *node) { addTemporarily(c, &c.network.lossPercent, 1+c.random.IntN(30)) },
	"selective loss": (*cluster).loseMessageKinds,
	"duplication":    func(c *cluster, _ *node) { addTemporarily(c, &c.network.duplicationPercent, 1+c.random.IntN(50)) },
	"reordering":     func(c *cluster, _ *node) { addTemporarily(c, &c.network.reorderingPercent, 1+c.random.IntN(50)) },

	"address change": (*cluster).changeAddresses,

	"add node": func(c *cluster, target *node) {
		if c.mayAddNode() && len(c.listMembers()) < len(c.settings.nodeRoles)+2 {
			c.addNode(target.info.Roles)
		}
	},
	"drain node": requireProcess(func(c *cluster, p *process) { c.drainNode(p, c.drawTarget()) }),
	"dead node":  (*cluster).destroyNode,
}

// A simulation draws its faults from one of these groups. The faults of the
// smaller groups interact, and would rarely meet in a subset of all.
var (
	allFaults       = slices.Sorted(maps.Keys(faultKinds))
	placementFaults = []string{
		"add node", "drain node", "dead node", "empty disks in turn", "old disk", "full disk", "selective loss", "full cut", "power loss",
	}
	electionFaults = []string{
		"leader handover", "slow disk", "power loss", "partial cut", "one-way cut", "old disk", "empty disk", "pause", "delay", "reordering",
	}
	storageFaults = []string{
		"bit flip", "full disk", "failed fsync", "crash during a write", "crash during recovery", "total power loss", "selective loss", "old disk",
		"evicted pages", "transient errors",
	}
)

// mayAddNode lets overlapping initializations discover different nodes, unless
// each would need only one voter, which overlap_test.go covers.
func (c *cluster) mayAddNode() bool {
	hasOneInitialVoter := len(c.settings.nodeRoles) < placement.ReplicaCount && c.observer.latestMap.Version == 0
	return !hasOneInitialVoter && len(c.nodes) < len(c.settings.nodeRoles)+maxAddedNodes
}

// addNodeDuringInitialization starts a second initialization, which includes a
// new node, at about the time when the first has finished its discovery.
func (c *cluster) addNodeDuringInitialization() {
	c.advanceTime(c.drawDuration(90*time.Millisecond, 120*time.Millisecond))
	if c.mayAddNode() {
		added := c.addNode(c.nodes[0].info.Roles)
		c.initializeCluster(added.process, len(c.nodes))
		faultKinds[drawElement(c.random, "slow disk", "slow disk", "crash during a write", "loss")](c, c.nodes[0])
	}
}

func requireProcess(inject func(*cluster, *process)) func(*cluster, *node) {
	return func(c *cluster, target *node) {
		if target.process != nil {
			inject(c, target.process)
		}
	}
}

// injectFaults injects a random subset of faultKinds for duration. A small
// subset repeats the same few faults, which reaches deeper states than a mix of all.
func (c *cluster) injectFaults(duration time.Duration) {
	c.mayReplaceAwaitedNodes = true
	enabled := slices.Clone(drawElement(c.random, allFaults, allFaults, placementFaults, electionFaults, storageFaults))
	c.random.Shuffle(len(enabled), func(i, j int) { enabled[i], enabled[j] = enabled[j], enabled[i] })
	enabled = enabled[:drawElement(c.random, 2, 4, 6, 8, len(enabled))]
	for end := c.now + duration; c.now < end && c.err == nil; {
		if !c.drawOneIn(4) {
			c.advanceTime(c.addJitter(c.settings.faultInterval))
		}
		c.submitBurst()
		c.advanceTime(c.addJitter(3 * c.getAppendLatency() / 2))
		kind, target := drawElement(c.random, enabled...), c.drawTarget()
		c.writeTrace("fault: %s, target %s", kind, target.info.ID)
		faultKinds[kind](c, target)
	}
}

// drawTarget returns a member, and prefers the leader.
func (c *cluster) drawTarget() *node {
	if leader := c.findLeader(); leader != nil && c.drawOneIn(4) {
		return leader
	}
	return drawElement(c.random, c.listMembers()...)
}

// scheduleFaultEnd calls end once: after a random duration, or in endFaults.
func (c *cluster) scheduleFaultEnd(end func()) {
	endOnce := sync.OnceFunc(func() {
		c.faultEndCount++
		end()
	})
	c.faultEnds = append(c.faultEnds, endOnce)
	c.scheduleAction(c.drawDuration(c.settings.minFaultDuration, maxFaultDuration), endOnce)
}

// endFaults ends every fault except the loss of permanently dead nodes.
func (c *cluster) endFaults() {
	// Ending a fault may start another one.
	for index := 0; index < len(c.faultEnds); index++ {
		c.faultEnds[index]()
	}
	c.faultEnds, c.network.intercept = nil, nil
	for _, n := range c.listMembers() {
		n.startupChangesUntilCrash = 0
		c.startProcess(n)
		n.process.changesUntilCrash, n.process.mount.FailsNextSync = 0, false
	}
}

func addTemporarily[T int | time.Duration](c *cluster, value *T, amount T) {
	*value += amount
	c.scheduleFaultEnd(func() { *value -= amount })
}

func (c *cluster) cutAllPower(*node) {
	for _, n := range c.listMembers() {
		c.restartNode(n, true)
	}
}

func (c *cluster) crashDuringRecovery(target *node) {
	c.restartNode(target, c.drawOneIn(2))
	target.startupChangesUntilCrash = 1 + c.random.IntN(maxChangesUntilCrash)
}

// shiftClocks sets the wall clock anywhere, and advances the monotonic clock.
func (c *cluster) shiftClocks(p *process) {
	p.node.wallClockOffset = c.drawDuration(time.Millisecond, 1000*time.Hour) * drawElement[time.Duration](c.random, -1, 1)
	c.maxWallClockOffset = max(c.maxWallClockOffset, p.node.wallClockOffset)
	p.hasClockJumped, c.clients.history.HasClockJumped = true, true
	p.clockOffset += c.drawDuration(50*time.Millisecond, 5*time.Minute)
}

func (c *cluster) startHandover(p *process) {
	if p.sequencer != nil {
		p.environments[protocol.ActorSequencer].postStep(func() { p.sequencer.StartHandover() })
	}
}

func (c *cluster) fillDisk(target *node) {
	filled := target.disk
	c.limitSpace(filled, drawElement(c.random, disk.SpaceLow, disk.SpaceExhausted, disk.SpaceOverQuota))
	c.scheduleFaultEnd(func() { filled.Space = disk.SpaceSufficient })
}

// limitSpace ends a fault of another kind on filled. Their symptoms differ, so a node has to detect the new one afresh.
func (c *cluster) limitSpace(filled *disk.Disk, space disk.Space) {
	if filled.Space != disk.SpaceSufficient && filled.Space != space {
		c.faultEndCount++
	}
	filled.Space = space
}

func (c *cluster) cutOneDirection(target *node) {
	isOutbound := c.drawOneIn(2)
	c.scheduleFaultEnd(c.cutLinks(func(from, to *node) bool { return isOutbound && from == target || !isOutbound && to == target }))
}

// delayLinks slows some links from and to target, without reordering.
func (c *cluster) delayLinks(target *node) {
	for _, other := range c.listMembers() {
		for _, route := range []*link{c.network.getLink(target.info.ID, other.info.ID), c.network.getLink(other.info.ID, target.info.ID)} {
			if c.drawOneIn(2) {
				addTemporarily(c, &route.extraLatency, c.drawDuration(10*time.Millisecond, maxMessageDelay))
			}
		}
	}
}

// loseMessageKinds drops some kinds of messages to target or to all nodes. It
// stalls one stage of the protocol while the others continue.
func (c *cluster) loseMessageKinds(target *node) {
	var lost []inboundKind
	receivers := drawElement(c.random, []*node{target}, c.listMembers())
	for _, kind := range c.network.seenKinds {
		if c.drawOneIn(4 + len(receivers)) {
			for _, receiver := range receivers {
				lost = append(lost, inboundKind{receiver.info.ID, kind})
			}
		}
	}
	addLosses := func(count int) {
		for _, inbound := range lost {
			c.network.lostKinds[inbound] += count
		}
	}
	addLosses(1)
	c.scheduleFaultEnd(func() { addLosses(-1) })
}

// drainNode asks the agent of requester to drain target. It keeps enough live nodes
// of each kind for every drain and replacement to finish.
func (c *cluster) drainNode(requester *process, target *node) {
	remaining := slices.DeleteFunc(c.listMembers(), func(n *node) bool {
		return n == target || n.isDrainRequested || n.info.Roles != target.info.Roles
	})
	if len(remaining) < placement.ReplicaCount {
		return
	}
	target.isDrainRequested = true
	requester.environments[protocol.ActorMembership].postStep(func() { requester.agent.Drain(target.info.ID, func(error) {}) })
}

// retireRemovedNodes destroys the nodes that previous lists and next does not,
// as an operator would after a drain.
func (c *cluster) retireRemovedNodes(previous, next *protocol.ClusterMap) {
	for _, member := range previous.Nodes {
		if n := c.findNode(member.ID); next.FindNode(member.ID) == nil {
			c.counters["node drained"]++
			n.isRetired = true
			c.killProcess(n)
		}
	}
}
