package membership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	// The interval between discovery rounds doubles from the minimum to the maximum.
	minDiscoveryInterval = 50 * time.Millisecond
	maxDiscoveryInterval = time.Second
	// maxAbsentTargetCount bounds the absent nodes that an agent contacts per round.
	maxAbsentTargetCount = 32
	// maxSeedClientCount is the expected number of members that contact their
	// seeds per round during an election. A seed is often a voter.
	maxSeedClientCount = 64
)

// discovery is the state of the exchange of advertisements.
type discovery struct {
	dueAt   time.Duration
	backoff peerhealth.Backoff
	// peers are the uninitialized nodes heard from. It is empty once a cluster is known.
	peers map[protocol.NodeID]bool
	// initializers are the peers that have queried this node for an initialization.
	initializers []protocol.NodeID
	// chosenVoters has the voters of each call on this node that may have claimed one.
	chosenVoters [][]protocol.NodeID
	// isStoring is set during Config.StoreInitializers and Config.StoreChosenVoters.
	isStoring bool
	// absentTargetIndex is the index in the map of the node considered last as a target.
	absentTargetIndex int
	// foreignNode is the latest node that named another cluster.
	foreignNode protocol.NodeID
}

func (a *Agent) buildAdvertisement(receiver protocol.NodeID) protocol.Advertisement {
	advertisement := protocol.Advertisement{Info: a.config.Info, ClusterID: a.clusterID}
	// Outdated contacts could overwrite the receiver's valid hints.
	if a.isUpstreamResponsive() {
		advertisement.Contacts = a.listContacts(receiver)
	}
	return advertisement
}

func (a *Agent) sendDiscover(id protocol.NodeID, includePeers bool) {
	if id != a.config.Info.ID {
		a.env.Send(protocol.GetAgentAddress(id), &protocol.Discover{Advertisement: a.buildAdvertisement(id), IncludePeers: includePeers})
	}
}

func (a *Agent) handleDiscover(from protocol.Address, request *protocol.Discover) {
	// A seed name may include this node's own address.
	if from.Node == a.config.Info.ID {
		return
	}
	a.handleAdvertisement(&request.Advertisement)
	if request.IncludePeers && a.discovery.peers[from.Node] && !slices.Contains(a.discovery.initializers, from.Node) {
		a.recordInitializer(from.Node, func() { a.handleDiscover(from, request) })
		return
	}
	reply := a.buildDiscoverReply(from.Node, request.IncludePeers)
	reply.Nonce, reply.RetryDelayMilliseconds = request.Nonce, uint16(a.reserveSeedPoll().Milliseconds())
	a.env.Send(from, reply)
}

// recordInitializer calls answer once a restart cannot forget id, which may create a cluster
// with that answer. After a failure, or during another write, the initializer repeats its query.
func (a *Agent) recordInitializer(id protocol.NodeID, answer func()) {
	d := &a.discovery
	if d.isStoring {
		return
	}
	initializers := append(slices.Clone(d.initializers), id)
	finishStore := func(err error) {
		if d.isStoring = false; err != nil {
			a.env.Logger().Warn("cannot store the node that runs init, and so cannot answer it", "initializer", id, "error", err)
			return
		}
		d.initializers = initializers
		answer()
	}
	if d.isStoring = true; a.config.StoreInitializers == nil {
		finishStore(nil)
	} else {
		a.config.StoreInitializers(initializers, finishStore)
	}
}

func (a *Agent) buildDiscoverReply(receiver protocol.NodeID, includesPeers bool) *protocol.DiscoverReply {
	reply := &protocol.DiscoverReply{Advertisement: a.buildAdvertisement(receiver), IncludesPeers: includesPeers}
	if includesPeers {
		if call := a.initialization; call != nil && call.initialMap != nil {
			reply.IsCheckingInitializers = len(call.uncheckedInitializers) > 0
			reply.InitialVoters = call.listVoterNodes()
		}
		reply.EarlierVoters = slices.DeleteFunc(slices.Clone(a.discovery.chosenVoters), func(voters []protocol.NodeID) bool {
			return !reply.IsCheckingInitializers && slices.Equal(voters, reply.InitialVoters)
		})
		reply.Peers, reply.Seeds, reply.Initializers = slices.Sorted(maps.Keys(a.discovery.peers)), a.allSeeds, slices.Clone(a.discovery.initializers)
	}
	return reply
}

func (a *Agent) handleAdvertisement(advertisement *protocol.Advertisement) {
	if advertisement.ClusterID == 0 {
		a.addPeer(advertisement.Info.ID)
		return
	}
	// Only a cluster with a leader has contacts.
	if len(advertisement.Contacts) > 0 {
		a.switchClusterUnlessBound(advertisement.ClusterID)
	}
	if a.acceptCluster(advertisement.Info.ID, advertisement.ClusterID) {
		a.setHints(advertisement.Contacts)
		if contacts := advertisement.Contacts; len(contacts) > 0 && contacts[0].Actor == protocol.ActorSequencer && contacts[0].Node != advertisement.Info.ID {
			a.upstream.advertiser = advertisement.Info.ID
		}
	}
}

func (a *Agent) addPeer(id protocol.NodeID) {
	if a.clusterID == 0 && len(a.discovery.peers) < placement.MaxNodeCount {
		a.discovery.peers[id] = true
	}
}

func (a *Agent) flushDiscovery() {
	now := a.env.Now()
	if now < a.discovery.dueAt {
		return
	}
	a.discovery.dueAt = now + a.discovery.backoff.IncreaseDelay(minDiscoveryInterval, maxDiscoveryInterval)
	if a.clusterMap == nil && a.config.Info.Roles&protocol.RoleSequencer != 0 {
		a.env.Send(protocol.GetSequencerAddress(a.config.Info.ID), &protocol.ClusterQuery{})
	}
	for _, id := range a.chooseDiscoveryTargets() {
		a.sendDiscover(id, false)
	}
}

// chooseDiscoveryTargets covers both directions: a node without a leader looks
// for the cluster, and the cluster contacts the nodes that a busy seed has told
// to wait, or that restarted without a live seed.
func (a *Agent) chooseDiscoveryTargets() []protocol.NodeID {
	switch {
	case a.clusterMap == nil:
		return nil
	case !a.isUpstreamResponsive():
		nodes := a.clusterMap.Nodes
		targets := []protocol.NodeID{nodes[a.env.Random().IntN(len(nodes))].ID}
		if len(nodes) <= maxSeedClientCount || a.env.Random().IntN(len(nodes)) < maxSeedClientCount {
			return slices.Concat(a.config.Seeds, targets)
		}
		return targets
	case a.leader == a.config.Info.ID:
		return append(a.chooseAbsentTargets(), a.config.Seeds...)
	case a.upstream.address.Actor == protocol.ActorSequencer:
		return a.chooseAbsentTargets()
	default:
		return nil
	}
}

// chooseAbsentTargets returns the next of this node's share of the absent nodes, in rotation.
func (a *Agent) chooseAbsentTargets() []protocol.NodeID {
	var ids []protocol.NodeID
	nodes := a.clusterMap.Nodes
	for remaining := len(nodes); remaining > 0 && len(ids) < maxAbsentTargetCount; remaining-- {
		a.discovery.absentTargetIndex = (a.discovery.absentTargetIndex + 1) % len(nodes)
		node := &nodes[a.discovery.absentTargetIndex]
		if (node.Down || node.Incarnation == 0) && cmp.Or(a.tree.GetDiscoverySender(node.ID), a.leader) == a.config.Info.ID {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
