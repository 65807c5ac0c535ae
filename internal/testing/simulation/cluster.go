package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

const (
	initializationRetryInterval = time.Second
	// maxSeedCount is about the number of peers that a real node remembers.
	maxSeedCount = 12
	// seedUpdateInterval is the period of updateSeedsOfOnlyVoter.
	seedUpdateInterval = 500 * time.Millisecond
)

// cluster is the whole state of one simulation.
type cluster struct {
	scheduler
	settings  settings
	version   protocol.ClusterVersion
	nodes     []*node
	nodesByID map[protocol.NodeID]*node
	// endedProcesses may still hold suspended tasks.
	endedProcesses []*process
	network        network
	observer       observer
	clients        clients
	applications   applications
	// faultEnds undo the faults that were started. Each may be called repeatedly.
	faultEnds     []func()
	faultEndCount int
	// hasStoppedInitializing leaves further initialization requests to a script.
	hasStoppedInitializing bool
	// mayReplaceAwaitedNodes enables replaceAwaitedNodes. Scripted faults must end without that step.
	mayReplaceAwaitedNodes bool
	// maxWallClockOffset is the highest offset that any node has had.
	maxWallClockOffset time.Duration

	// counters counts probes, faults and the outcomes of operations.
	counters map[string]int
	// trace is nil unless tracing is enabled.
	trace  io.Writer
	logger *slog.Logger
}

// node is a machine with a disk. It outlives its processes.
type node struct {
	info protocol.NodeInfo
	disk *disk.Disk
	// process is nil while the node is stopped.
	process *process
	// isRetired prevents further starts: the node was drained or is permanently dead.
	isRetired        bool
	isDrainRequested bool

	wallClockOffset  time.Duration
	extraSyncLatency time.Duration
	// startupChangesUntilCrash becomes changesUntilCrash of the next process.
	startupChangesUntilCrash int

	dataLoss
	// decodedFiles is the cache of holdsDurably, by file name.
	decodedFiles map[string]decodedFile
	// lastRecordFile is the file that holdsDurably searches first.
	lastRecordFile string
}

// selectClusterVersion gives two of five seeds the version of an upgraded cluster. No other choice uses that modulus.
func selectClusterVersion(seed uint64) protocol.ClusterVersion {
	if seed%5%2 == 1 {
		return protocol.SupportedVersions.Min
	}
	return protocol.SupportedVersions.Max
}

func newCluster(seed uint64, trace io.Writer) *cluster {
	c := &cluster{
		scheduler: scheduler{random: rand.New(rand.NewPCG(seed, 0))},
		version:   selectClusterVersion(seed),
		network:   network{links: map[linkID]*link{}, lostKinds: map[inboundKind]int{}},
		nodesByID: map[protocol.NodeID]*node{},
		observer:  newObserver(),
		clients:   clients{generator: workload.NewGenerator(seed, 1)},
		counters:  map[string]int{},
		trace:     trace,
		logger:    slog.New(slog.DiscardHandler),
	}
	if trace != nil {
		c.logger = newTraceLogger(c)
	}
	c.settings = drawSettings(&c.scheduler)
	return c
}

// bootstrapCluster starts the first nodes and their initialization.
func (c *cluster) bootstrapCluster() {
	c.writeTrace("settings %+v", c.settings)
	for _, roles := range c.settings.nodeRoles {
		c.addNode(roles)
	}
	c.requestInitialization()
}

// requestInitialization repeats the request on random nodes, as an operator
// would after a fault, until a node has registered.
func (c *cluster) requestInitialization() {
	if c.observer.latestMap.Version > 0 || c.hasStoppedInitializing {
		return
	}
	if initializer := drawElement(c.random, c.nodes...).process; initializer != nil {
		c.initializeCluster(initializer, len(c.nodes))
	}
	c.scheduleAction(initializationRetryInterval, c.requestInitialization)
}

func (c *cluster) initializeCluster(initializer *process, nodeCount int) {
	initializer.environments[protocol.ActorMembership].postStep(func() {
		initializer.agent.Initialize(c.settings.partitionCount, nodeCount, func(clusterID uint64, err error) {
			c.writeTrace("%s initialized cluster %d: %v", initializer.node.info.ID, clusterID, err)
		})
	})
}

func (c *cluster) addNode(roles protocol.Roles) *node {
	name := fmt.Sprintf("n%d", len(c.nodes))
	if len(c.nodes) >= len(c.settings.nodeRoles) && c.observer.latestMap.Version == 0 {
		// This name sorts first, so the next initialization has another first voter.
		name = fmt.Sprintf("m%d", len(c.nodes))
	}
	versions := protocol.VersionRange{Min: protocol.SupportedVersions.Min, Max: c.version}
	added := &node{info: protocol.NodeInfo{ID: protocol.NodeID(name), GRPCAddress: name, Machine: name, Roles: roles, Versions: versions}, disk: disk.New(c.random)}
	c.nodes, c.nodesByID[added.info.ID] = append(c.nodes, added), added
	c.startProcess(added)
	c.markRecovering(added)
	if len(c.nodes) > len(c.settings.nodeRoles) {
		c.scheduleAction(seedUpdateInterval, c.updateSeedsOfOnlyVoter)
	}
	return added
}

// updateSeedsOfOnlyVoter restarts a leader with the current seeds if its status asks for that. It repeats until three voters exist.
func (c *cluster) updateSeedsOfOnlyVoter() {
	if len(c.observer.latestMap.Voters) >= placement.ReplicaCount && !slices.ContainsFunc(c.observer.latestMap.Voters, func(voter protocol.Voter) bool { return voter.Learner }) {
		return
	}
	needsSeed := func(warning dcb.Problem) bool { return strings.Contains(warning.Description, "until its join names") }
	if leader := c.findLeader(); leader != nil && !slices.Equal(leader.process.seeds, c.listSeeds()) && slices.ContainsFunc(leader.process.sequencer.Status().Warnings, needsSeed) {
		c.counters["seeds of the only voter updated"]++
		c.killProcess(leader)
		c.startProcess(leader)
	}
	c.scheduleAction(seedUpdateInterval, c.updateSeedsOfOnlyVoter)
}

// findNode returns the node with id, or nil.
func (c *cluster) findNode(id protocol.NodeID) *node {
	return c.nodesByID[id]
}

// listMembers returns the nodes that are not retired.
func (c *cluster) listMembers() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.isRetired })
}

func (c *cluster) listSeeds() (seeds []protocol.NodeID) {
	if c.network.usesSeedName {
		return []protocol.NodeID{seedName}
	}
	for _, n := range c.listMembers() {
		seeds = append(seeds, n.info.ID)
	}
	return slices.Clone(seeds[:min(len(seeds), maxSeedCount)])
}

func (c *cluster) listProcesses() (processes []*process) {
	for _, n := range c.nodes {
		if n.process != nil {
			processes = append(processes, n.process)
		}
	}
	return processes
}

// findLeader returns the node that leads in the highest term, or nil.
func (c *cluster) findLeader() (leader *node) {
	var term uint64
	for _, p := range c.listProcesses() {
		if p.sequencer == nil {
			continue
		}
		if status := p.sequencer.Status(); status.IsLeader && status.Term > term {
			leader, term = p.node, status.Term
		}
	}
	return leader
}

// killProcess stops n at once. Its unsynced writes stay in the page cache. The
// caller may be a step or a task of that process, whose further output is dropped.
func (c *cluster) killProcess(n *node) {
	p := n.process
	if p == nil {
		return
	}
	c.writeTrace("%s stops", n.info.ID)
	p.hasEnded, n.process = true, nil
	p.mount.Detach()
	c.endedProcesses = append(c.endedProcesses, p)
	c.restoreAwaitedVoters(n)
}

// restartNode kills n and starts it after a random delay.
func (c *cluster) restartNode(n *node, losesPower bool) {
	c.killProcess(n)
	if losesPower {
		n.disk.LosePower()
	}
	c.scheduleFaultEnd(func() { c.startProcess(n) })
}

// releaseTasks ends the coroutines of all processes.
func (c *cluster) releaseTasks() {
	for _, n := range c.nodes {
		c.killProcess(n)
	}
	for _, p := range c.endedProcesses {
		for _, unfinished := range p.tasks {
			unfinished.cancel()
		}
	}
}
