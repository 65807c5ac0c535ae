package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// HeartbeatInterval is the time between two heartbeats of a node.
	HeartbeatInterval = 400 * time.Millisecond
	// DefaultDownTimeout leaves a node time to fail over to another relay.
	DefaultDownTimeout = 3 * time.Second
	// DefaultDeadTimeout outlasts a restart, so that one causes no copying.
	DefaultDeadTimeout = 2 * time.Minute

	// planInterval is the time between two scans of the map.
	planInterval = 100 * time.Millisecond
	// batchDelayPerNode spaces registration batches in proportion to the node
	// count, because every node receives every version of the map.
	batchDelayPerNode = 100 * time.Microsecond
	// proposalTimeout is how long a change may stay unapplied before it is planned again.
	proposalTimeout = 500 * time.Millisecond
)

// ControllerConfig configures a Controller. A zero timeout selects the default.
type ControllerConfig struct {
	// Term is the leader's Raft term.
	Term uint64
	// DownTimeout and DeadTimeout are the times without a heartbeat after
	// which a node is marked Down and Dead.
	DownTimeout time.Duration
	DeadTimeout time.Duration
	// DownSince has the time from which this voter has known each node to be Down, so that DeadTimeout outlasts a term.
	DownSince map[protocol.NodeID]time.Duration
}

// Controller runs inside the sequencer leader, for one term. It tracks
// liveness and progress, plans changes to the map and distributes the map.
type Controller struct {
	env        machine.Environment
	config     ControllerConfig
	clusterMap *protocol.ClusterMap
	publisher  *Publisher
	planner    movePlanner

	liveness map[protocol.NodeID]liveness
	// tree belongs to clusterMap. relayedSince holds the nodes that should report directly, and since when they do so only through others.
	tree         RelayTree
	relayedSince map[protocol.NodeID]time.Duration
	// registrations, drains, raise and tokenBindings wait for the next change. Their senders repeat
	// them until the map shows the outcome.
	registrations map[protocol.NodeID]protocol.Register
	drains        map[protocol.NodeID]bool
	raise         *protocol.VersionRaise
	tokenBindings protocol.TokenBindings

	// removalVersion is at least the version of the latest map that removed a node.
	removalVersion uint64

	plannedAt time.Duration
	// awaitingProposal is set from returning a change until the next map.
	awaitingProposal bool
}

// liveness is the time of a node's latest heartbeat or, unless confirmed, the
// time from which this leader has been able to receive one.
type liveness struct {
	since     time.Duration
	confirmed bool
	// priorDowntime is the time for which the node was Down before since.
	priorDowntime time.Duration
}

// NewController returns the controller of a new leader whose applied map is m,
// and announces that leader.
func NewController(env machine.Environment, config ControllerConfig, m *protocol.ClusterMap) *Controller {
	config.DownTimeout = cmp.Or(config.DownTimeout, DefaultDownTimeout)
	config.DeadTimeout = max(cmp.Or(config.DeadTimeout, DefaultDeadTimeout), config.DownTimeout)
	c := &Controller{
		env: env, config: config, clusterMap: m,
		publisher:      NewPublisher(env),
		planner:        newMovePlanner(m),
		liveness:       map[protocol.NodeID]liveness{},
		tree:           NewRelayTree(m),
		relayedSince:   map[protocol.NodeID]time.Duration{},
		registrations:  map[protocol.NodeID]protocol.Register{},
		drains:         map[protocol.NodeID]bool{},
		removalVersion: m.Version,
		plannedAt:      env.Now(),
	}
	for id, since := range config.DownSince {
		c.liveness[id] = liveness{since: env.Now(), priorDowntime: env.Now() - since}
	}
	for _, id := range c.tree.direct {
		c.publisher.addSubscriber(id, subscription{mapVersion: m.Version})
	}
	c.publisher.Publish(m, env.Address().Node, config.Term)
	return c
}

// Step handles Register, Heartbeat, Drain and VersionRaise, and ignores other messages.
func (c *Controller) Step(from protocol.Address, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.Register:
		c.queueRegistration(message)
		c.publisher.AnswerHeartbeat(from.Node, message.MapVersion)
	case *protocol.Heartbeat:
		c.recordHeartbeat(from.Node)
		delete(c.relayedSince, from.Node)
		for _, id := range message.Relayed {
			c.recordRelayedHeartbeat(id)
		}
		for index := range message.Registrations {
			c.queueRegistration(&message.Registrations[index])
		}
		c.tokenBindings = c.tokenBindings.AddBindings(c.clusterMap.TokenBindings.ListUnbound(message.TokenBindings))
		for _, progress := range message.Progress {
			c.planner.observeProgress(c.clusterMap, &progress, c.env.Now())
		}
		c.publisher.AnswerHeartbeat(from.Node, message.MapVersion)
	case *protocol.VersionRaise:
		// The leader's own process may have been rolled back, and not have registered yet.
		if message.MapVersion == c.clusterMap.Version && protocol.SupportedVersions.Contains(message.Version) {
			c.raise = message
		}
	case *protocol.Drain:
		if node := c.clusterMap.FindNode(message.Node); node != nil && (message.MapVersion == 0 || node.Incarnation <= message.MapVersion) {
			c.drains[node.ID] = true
		}
	}
}

func (c *Controller) recordHeartbeat(id protocol.NodeID) {
	if c.clusterMap.FindNode(id) != nil {
		c.liveness[id] = liveness{since: c.env.Now(), confirmed: true}
	}
}

func (c *Controller) recordRelayedHeartbeat(id protocol.NodeID) {
	c.recordHeartbeat(id)
	if _, isListed := c.relayedSince[id]; !isListed && c.tree.isDirect(id) && c.clusterMap.FindNode(id) != nil {
		c.relayedSince[id] = c.env.Now()
	}
}

// HasHeartbeatAfter reports whether a heartbeat of node id has arrived after startTime.
func (c *Controller) HasHeartbeatAfter(id protocol.NodeID, startTime time.Duration) bool {
	return c.liveness[id].confirmed && c.liveness[id].since > startTime
}

// RecordFullDisk takes the report of the sequencer of node id. A node without partitions sends no other.
func (c *Controller) RecordFullDisk(id protocol.NodeID) { c.planner.recordFullDisk(id, c.env.Now()) }

// isRegistrationCurrent also rejects a request that may predate the removal of
// its node. It would undo the drain, and add a member whose process has left.
func (c *Controller) isRegistrationCurrent(registration *protocol.Register) bool {
	return isRegistrationValid(c.clusterMap, registration) &&
		(registration.MapVersion >= c.removalVersion || c.clusterMap.FindNode(registration.Info.ID) != nil)
}

func (c *Controller) queueRegistration(registration *protocol.Register) {
	if len(c.registrations) < MaxNodeCount && c.isRegistrationCurrent(registration) {
		c.registrations[registration.Info.ID] = *registration
		c.recordHeartbeat(registration.Info.ID)
	}
}

// Flush publishes the applied map m, and returns the changes to propose. The
// caller may drop them: whatever is still needed is planned again.
func (c *Controller) Flush(m *protocol.ClusterMap) []protocol.MapChange {
	if m.Version != c.clusterMap.Version {
		if slices.ContainsFunc(c.clusterMap.Nodes, func(node protocol.Node) bool { return node.Draining && m.FindNode(node.ID) == nil }) {
			c.removalVersion = m.Version
		}
		c.clusterMap, c.tree, c.awaitingProposal = m, NewRelayTree(m), false
		maps.DeleteFunc(c.relayedSince, func(id protocol.NodeID, _ time.Duration) bool { return m.FindNode(id) == nil || !c.tree.isDirect(id) })
		c.planner.observeMap(m)
		c.publisher.Publish(m, c.env.Address().Node, c.config.Term)
	}
	now := c.env.Now()
	elapsed := now - c.plannedAt
	if elapsed < c.getPlanDelay() {
		return nil
	}
	if elapsed > 2*proposalTimeout {
		// This process was suspended, so missing heartbeats prove nothing.
		clear(c.liveness)
	}
	change := protocol.MapChange{Nodes: c.planNodeChanges(now), Moves: c.planner.planMoves(m, now), Raise: c.raise, TokenBindings: m.TokenBindings.ListUnbound(c.tokenBindings)}
	for _, id := range slices.Sorted(maps.Keys(c.registrations)) {
		if registration := c.registrations[id]; c.isRegistrationCurrent(&registration) {
			change.Registrations = append(change.Registrations, registration)
		}
	}
	clear(c.registrations)
	clear(c.drains)
	c.plannedAt, c.raise, c.tokenBindings = now, nil, nil
	c.awaitingProposal = len(change.Nodes)+len(change.Moves)+len(change.Registrations)+len(change.TokenBindings) > 0 || change.Raise != nil
	if !c.awaitingProposal {
		return nil
	}
	return []protocol.MapChange{change}
}

func (c *Controller) getPlanDelay() time.Duration {
	batchDelay := time.Duration(len(c.clusterMap.Nodes)) * batchDelayPerNode
	switch {
	case c.awaitingProposal:
		return proposalTimeout
	case len(c.registrations)+len(c.tokenBindings) > 0:
		return batchDelay
	default:
		return max(batchDelay, planInterval)
	}
}

func (c *Controller) planNodeChanges(now time.Duration) []protocol.NodeChange {
	var changes []protocol.NodeChange
	// Nothing waits for a node without work, and a false detection would cost every node a new map.
	busyTimeout, idleTimeout := ScaleTimeout(c.config.DownTimeout, CountStartingNodes(c.clusterMap)), ScaleTimeout(c.config.DownTimeout, len(c.clusterMap.Nodes))
	isBusy := c.newBusyFilter()
	for index := range c.clusterMap.Nodes {
		node := &c.clusterMap.Nodes[index]
		state, tracked := c.liveness[node.ID]
		if !tracked {
			state = liveness{since: now}
			c.liveness[node.ID] = state
		}
		change := protocol.NodeChange{Node: node.ID, Incarnation: node.Incarnation}
		age, downTimeout := now-state.since, busyTimeout
		if age >= busyTimeout && !node.Down && !isBusy(node.ID) {
			downTimeout = idleTimeout
		}
		switch {
		case c.drains[node.ID] && !node.Draining && CheckDrain(c.clusterMap, node.ID) == nil:
			change.Kind = protocol.NodeDraining
		case isDrained(c.clusterMap, node):
			change.Kind = protocol.NodeRemoved
			delete(c.liveness, node.ID)
		case !node.Dead && age >= downTimeout && state.priorDowntime+age >= c.config.DeadTimeout:
			change.Kind = protocol.NodeDead
		case !node.Down && age >= downTimeout:
			change.Kind = protocol.NodeDown
		case node.Down && state.confirmed && age < downTimeout:
			change.Kind = protocol.NodeUp
		default:
			continue
		}
		changes = append(changes, change)
	}
	return changes
}

// newBusyFilter returns a function that reports whether a node votes, relays heartbeats, stores or is a preferred gateway.
func (c *Controller) newBusyFilter() func(protocol.NodeID) bool {
	listGateways := sync.OnceValue(func() []protocol.NodeID { return ChoosePreferredGateways(c.clusterMap, c.env.Address().Node) })
	return func(id protocol.NodeID) bool {
		return c.tree.isDirect(id) || c.clusterMap.HostsReplicas(id) || slices.Contains(listGateways(), id)
	}
}

// ListWarnings describes the moves that the cluster needs, and for which no disk has capacity.
func (c *Controller) ListWarnings() []dcb.Problem { return c.planner.listWarnings() }

// GetDurablePosition returns the position up to which a majority of the
// replicas of partition, in their current incarnations, has durably applied
// it. The position decreases when a replica restarts or is replaced.
func (c *Controller) GetDurablePosition(partition protocol.PartitionID) uint64 {
	majority, _ := c.planner.progress.getPositions(c.clusterMap.Partitions[partition].Replicas, partition)
	return majority
}

// GetLowestDurablePosition is GetDurablePosition for all replicas instead of a majority.
func (c *Controller) GetLowestDurablePosition(partition protocol.PartitionID) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, id := range c.clusterMap.Partitions[partition].Replicas {
		lowest = min(lowest, c.planner.progress[id].partitions[partition].Durable)
	}
	return lowest
}
