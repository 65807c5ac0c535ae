// Package membership implements the agent that runs on every node. It finds
// the cluster, registers the process, sends heartbeats, and delivers the
// cluster map and the leader's identity to the node's other machines.
package membership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// distantPast precedes every reading of the clock, and can be subtracted from one.
const distantPast = time.Duration(math.MinInt64 / 2)

// Config configures an Agent.
type Config struct {
	Info protocol.NodeInfo
	// Seeds are nodes to ask for the cluster. Any node will do.
	Seeds []protocol.NodeID
	// KnownPeers were members when the node last had a map. Each is a seed until a map lacks it.
	KnownPeers []protocol.NodeID
	// IdentifySeed calls done, as a step of the agent, with the nodes at a majority of the addresses
	// of seed, or with none if too few answer. If it is nil, every seed is the ID of a node.
	IdentifySeed func(seed protocol.NodeID, done func([]protocol.NodeID))
	// ClusterID, unless 0, is the cluster to which the node's data belongs. The
	// agent then joins no other cluster, and takes part in no initialization.
	ClusterID uint64
	// KnownVoters are the voters of that cluster when the node last had a map.
	KnownVoters []protocol.NodeID
	// KnownVersion has the RecoveryCount and Version of that map, or zeros if they are unknown.
	KnownVersion protocol.Roster
	// Initializers are those of the latest successful StoreInitializers. That makes its argument durable, and
	// then calls done as a step of the agent. If it is nil, a restart forgets them.
	Initializers      []protocol.NodeID
	StoreInitializers func(initializers []protocol.NodeID, done func(error))
	// ChosenVoters and StoreChosenVoters are the same for the voters of each of this node's initializations.
	ChosenVoters      [][]protocol.NodeID
	StoreChosenVoters func(voterSets [][]protocol.NodeID, done func(error))
	// Nonce identifies this process start in the map. If it is 0, the agent chooses one.
	Nonce uint64
	// OnView is called, as a step of the agent, once the process has registered
	// and whenever the map or the leader changes. It must not block.
	OnView func(*protocol.View)
}

// Agent is the membership machine of one process. It has no durable state.
// Its methods must be called as steps of the machine.
type Agent struct {
	env    machine.Environment
	config Config
	// allSeeds may include this node, which config.Seeds omits.
	allSeeds []protocol.NodeID
	nonce    uint64

	// clusterID never changes if it is configured, or while the agent has a map.
	clusterID uint64
	// sequencerClusterID is the latest answer of the local sequencer.
	sequencerClusterID uint64
	// awaitingSequencer is set until the local sequencer has said which cluster
	// its disk belongs to. Until then the agent ignores the network.
	awaitingSequencer bool

	// clusterMap is the newest map received, or nil; tree is derived from it.
	clusterMap *protocol.ClusterMap
	tree       placement.RelayTree
	leader     protocol.NodeID
	term       uint64
	// view is nil until the process has registered.
	view *protocol.View
	// removed is set once the map has dropped this process's incarnation. A
	// process registers only once, so the agent then stops for good.
	removed bool
	// offeredBindings are those of OfferTokenBindings that clusterMap lacks.
	offeredBindings protocol.TokenBindings

	discovery      discovery
	seedPolls      seedPolls
	upstream       upstream
	relay          relay
	initialization *initialization
	operations     []pendingOperation
	attached       attachedMachines
}

// New returns the agent of a process that has just started.
func New(env machine.Environment, config Config) *Agent {
	config.KnownPeers = slices.DeleteFunc(slices.Clone(config.KnownPeers), func(id protocol.NodeID) bool { return slices.Contains(config.Seeds, id) })
	config.Seeds = slices.Concat(config.Seeds, config.KnownPeers)
	allSeeds := slices.Compact(slices.Sorted(slices.Values(config.Seeds)))
	config.Seeds = slices.DeleteFunc(slices.Clone(config.Seeds), func(id protocol.NodeID) bool { return id == config.Info.ID })
	return &Agent{
		env: env, config: config, allSeeds: allSeeds,
		nonce:             cmp.Or(config.Nonce, generateID(env)),
		clusterID:         config.ClusterID,
		awaitingSequencer: config.Info.Roles&protocol.RoleSequencer != 0,
		discovery:         discovery{peers: map[protocol.NodeID]bool{}, initializers: slices.Clone(config.Initializers), chosenVoters: config.ChosenVoters, dueAt: distantPast},
		seedPolls:         seedPolls{dueAt: distantPast, nextSeedAt: distantPast, seedIndex: env.Random().IntN(max(len(config.Seeds), 1))},
		upstream:          upstream{lastReplyAt: distantPast, sentAt: distantPast},
		relay:             newRelay(env),
	}
}

// generateID returns a random non-zero number.
func generateID(env machine.Environment) uint64 { return env.Random().Uint64N(math.MaxUint64) + 1 }

// Step implements machine.Machine.
func (a *Agent) Step(from protocol.Address, message protocol.Message) {
	a.attached.Step(from, message)
	if reply, ok := message.(*protocol.BootstrapReply); ok {
		a.handleBootstrapReply(from.Node, reply)
	}
	if request, ok := message.(*protocol.RecoveryRequest); ok && a.config.Info.Roles&protocol.RoleSequencer == 0 {
		a.sendRoster(from, request)
	}
	if a.awaitingSequencer || a.removed {
		return
	}
	switch message := message.(type) {
	case *protocol.Discover:
		a.handleDiscover(from, message)
	case *protocol.DiscoverReply:
		a.delaySeedPolls(message)
		a.recordDiscoveredNode(message)
		a.recordInitializerReply(message)
		a.handleAdvertisement(&message.Advertisement)
	case *protocol.NotLeader:
		a.handleNotLeader(message.Leader)
	case *protocol.MapUpdate:
		a.handleMapUpdate(from, message)
	case *protocol.Heartbeat:
		a.relayHeartbeat(from.Node, message)
	case *protocol.ProgressReport:
		a.relay.progress[a.config.Info.ID] = *message
		// The leader has a bounded number of direct peers, so these need not wait.
		a.upstream.urgent = a.upstream.urgent || a.upstream.address.Actor == protocol.ActorSequencer
	}
}

// sendRoster answers a voter that asks whether the cluster has other voters than its disk names.
func (a *Agent) sendRoster(to protocol.Address, request *protocol.RecoveryRequest) {
	reply := &protocol.RecoveryReply{Nonce: request.Nonce, Roster: protocol.Roster{ClusterID: a.config.ClusterID}}
	if a.clusterMap != nil {
		reply.Roster = a.clusterMap.GetRoster()
	} else if version := &a.config.KnownVersion; version.Version == 0 || version.IsNewerThan(&request.KnownVersion) {
		for _, id := range a.config.KnownVoters {
			reply.Roster.Voters = append(reply.Roster.Voters, protocol.Voter{Node: id})
		}
	}
	a.env.Send(to, reply)
}

// Flush implements machine.Machine.
func (a *Agent) Flush() {
	a.attached.Flush()
	a.flushOperations()
	a.flushInitialization()
	if !a.removed {
		a.expireInitialMap()
		a.flushDiscovery()
		a.pollSeedIfDue()
		a.flushHeartbeat()
	}
}

// GetIdleDuration implements machine.Idler.
func (a *Agent) GetIdleDuration() time.Duration {
	if a.upstream.urgent || a.initialization != nil || len(a.operations) > 0 {
		return 0
	}
	dueAt := a.discovery.dueAt
	if a.clusterMap == nil {
		dueAt = min(dueAt, a.seedPolls.dueAt)
	}
	if a.clusterID != 0 {
		dueAt = min(dueAt, a.upstream.sentAt+placement.HeartbeatInterval)
	}
	return min(dueAt-a.env.Now(), a.attached.GetIdleDuration())
}

func (a *Agent) handleBootstrapReply(from protocol.NodeID, reply *protocol.BootstrapReply) {
	a.recordInitialVoter(from, reply)
	if from != a.config.Info.ID {
		return
	}
	if a.awaitingSequencer {
		a.awaitingSequencer, a.discovery.dueAt = false, distantPast
	}
	if a.sequencerClusterID = 0; reply.ClusterID != 0 {
		a.switchClusterUnlessBound(reply.ClusterID)
		a.acceptCluster(from, reply.ClusterID)
		a.sequencerClusterID = reply.ClusterID
	}
}

// switchClusterUnlessBound replaces a cluster of which the agent has only heard.
// That one may be the loser of two overlapping initializations.
func (a *Agent) switchClusterUnlessBound(clusterID uint64) {
	if a.clusterID != clusterID && a.clusterMap == nil && a.config.ClusterID == 0 && a.sequencerClusterID == 0 {
		a.setCluster(clusterID)
	}
}

// expireInitialMap makes the agent look for a cluster again if the leader fell
// silent before any node registered. The voters may abandon such a cluster.
func (a *Agent) expireInitialMap() {
	if a.getMapVersion() == placement.InitialMapVersion && a.env.Now()-a.upstream.lastReplyAt >= placement.DefaultDownTimeout {
		a.clusterMap, a.tree, a.leader, a.term = nil, placement.RelayTree{}, "", 0
		a.upstream.contacts, a.relay = nil, newRelay(a.env)
	}
}

// forgetRemovedPeers ends the discovery of the addresses of former members, which another cluster may reuse.
func (a *Agent) forgetRemovedPeers() {
	a.config.Seeds = slices.DeleteFunc(a.config.Seeds, func(id protocol.NodeID) bool {
		return slices.Contains(a.config.KnownPeers, id) && a.clusterMap.FindNode(id) == nil
	})
}

func (a *Agent) setCluster(clusterID uint64) {
	a.clusterID, a.upstream.urgent = clusterID, true
	clear(a.discovery.peers)
}

// acceptCluster adopts clusterID if the agent has none, and reports whether it
// is the agent's cluster.
func (a *Agent) acceptCluster(from protocol.NodeID, clusterID uint64) bool {
	if a.clusterID == 0 {
		a.setCluster(clusterID)
	}
	if a.clusterID != clusterID {
		a.env.Probe("membership_foreign_cluster")
		a.discovery.foreignNode = from
	}
	return a.clusterID == clusterID
}

func (a *Agent) getMapVersion() uint64 {
	if a.clusterMap == nil {
		return 0
	}
	return a.clusterMap.Version
}

func (a *Agent) handleMapUpdate(from protocol.Address, update *protocol.MapUpdate) {
	// A deposed leader answers heartbeats until it notices, so its updates are
	// ignored while a later term's leader answers.
	if !a.acceptCluster(from.Node, update.ClusterID) || !a.acceptHistory(update.Recoveries) || update.Term < a.term && a.isUpstreamResponsive() {
		return
	}
	changed := update.Leader != a.leader || update.Term != a.term
	// A new leader needs a heartbeat to learn which map this node has.
	a.upstream.urgent = a.upstream.urgent || changed && from.Actor == protocol.ActorSequencer
	a.leader, a.term = update.Leader, update.Term

	next := update.Map
	if update.Delta != nil && update.Delta.Version > a.getMapVersion() {
		if next = placement.ApplyDelta(a.clusterMap, update.Delta); next == nil {
			a.env.Probe("membership_delta_gap")
			a.upstream.urgent = true
		}
	}
	if next != nil && next.Version > a.getMapVersion() {
		// The first map enables the registration and the discovery of absent nodes.
		if a.clusterMap == nil {
			a.upstream.urgent, a.discovery.dueAt = true, distantPast
		}
		a.clusterMap, a.tree, changed = next, placement.NewRelayTree(next), true
		a.forgetRemovedPeers()
		a.dropBoundOffers()
	}
	if a.clusterMap == nil {
		a.setHints([]protocol.Address{from})
		return
	}
	if changed {
		a.upstream.contacts = a.listContacts(a.config.Info.ID)
		a.relay.publisher.Publish(a.clusterMap, a.leader, a.term)
	}
	a.recordUpstream(from)
	if changed || a.view != nil && a.view.Relay != a.getFallbackRelay() {
		a.updateView()
	}
}

func (a *Agent) updateView() {
	self := a.clusterMap.FindNode(a.config.Info.ID)
	if a.view == nil {
		if self == nil || self.Nonce != a.nonce {
			return
		}
		a.env.Logger().Info("registered with the cluster", "incarnation", self.Incarnation, "leader", a.leader)
	} else if self == nil || self.Incarnation != a.view.Incarnation {
		a.removed = true
		a.env.Logger().Warn("this process is no longer a member of the cluster and can be stopped", "drained", self == nil)
		return
	}
	view := protocol.View{Map: a.clusterMap, Leader: a.leader, Incarnation: self.Incarnation, Relay: a.getFallbackRelay()}
	if a.view == nil || *a.view != view {
		a.view = &view
		a.attached.Step(a.env.Address(), a.view)
		a.config.OnView(a.view)
	}
}
