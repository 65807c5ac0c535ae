package lane

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const stallLevelTimeout = 5 * time.Second

// peer is what the lane knows about a storage node or a router. It outlives maps.
type peer struct {
	address protocol.Address
	peerhealth.Health
	isLocal, isDown bool
	// hasAnswered is set by each reply, and cleared by ProbeStorage.
	hasAnswered bool
	// rank orders replicas for lookups, lowest first.
	rank        uint64
	requestedAt time.Duration
	// storedID is the latest request that the node has stored, at storedAt.
	storedID uint64
	storedAt time.Duration
	// failedAt is the latest time at which the node was late as a router, and sampledAt the start of the latest epoch that has timed it.
	failedAt, sampledAt time.Duration
	// probedIncarnation is the process that has received the latest keepalive.
	probedIncarnation uint64
	// framedEpoch is the latest epoch that has sent the node a message.
	framedEpoch uint64
	// stallLevel is that of the node's latest reply, at repliedAt.
	stallLevel uint8
	repliedAt  time.Duration
}

// getStallLevel forgets an old level, so that a lane without appends asks the node again.
func (p *peer) getStallLevel(now time.Duration) uint8 {
	if now-p.repliedAt >= stallLevelTimeout {
		return 0
	}
	return p.stallLevel
}

func (p *peer) recordRequest(now time.Duration) {
	p.RecordRequest(now)
	p.requestedAt = now
}

// host is a peer in one map.
type host struct {
	*peer
	incarnation uint64
}

// hostGroup is the nodes that host the same partitions, and so get the same block.
type hostGroup struct {
	partitions protocol.PartitionSet
	hosts      []host
	route      *routeGroup
}

// replicaSet is the partitions that have the same replicas, any of which can answer their lookups.
type replicaSet struct {
	index      int
	partitions protocol.PartitionSet
	// peers is sorted by rank.
	peers []*peer
	// window is shared with the sets of earlier maps, unless each partition has changed since.
	window *setWindow
}

// hasMajority reports whether isCounted holds for most peers.
func (s *replicaSet) hasMajority(isCounted func(*peer) bool) bool {
	count := 0
	for _, p := range s.peers {
		if isCounted(p) {
			count++
		}
	}
	return count > len(s.peers)/2
}

// listSetIndexes implements identity.setIndexes.
func (t *topology) listSetIndexes() []int {
	indexes := make([]int, len(t.locations))
	for partition := range t.locations {
		indexes[partition] = t.locations[partition].set.index
	}
	return indexes
}

// findLostPartitions implements identity.lostPartitions.
func (t *topology) findLostPartitions() (lost protocol.PartitionSet) {
	lostCount := 0
	for index := range t.locations {
		if !t.locations[index].set.hasMajority(func(member *peer) bool { return !member.isDown }) {
			lost.Add(protocol.PartitionID(index))
			lostCount++
		}
	}
	if lostCount == len(t.locations) {
		return nil
	}
	return lost
}

// location has the nodes of one partition.
type location struct {
	set *replicaSet
	// groups has indexes of topology.groups.
	groups []int
}

// topology is one cluster map, resolved for the lane. An epoch counts its quorums in the one with which it started.
type topology struct {
	clusterMap *protocol.ClusterMap
	historyID  string
	// layoutVersion is the latest ChangedVersion of a partition.
	layoutVersion uint64
	peers         map[protocol.NodeID]*peer
	groups        []hostGroup
	sets          []*replicaSet
	locations     []location
	routes        []*routeGroup
	idleRouters   map[protocol.NodeID]*peer
	// zoneNodes may be cut off together with this node, so their answers do not show that it reaches the cluster.
	zoneNodes map[protocol.NodeID]bool
}

// newTopology takes the peers and the windows of previous, which may be nil.
func newTopology(clusterMap *protocol.ClusterMap, previous *topology, localNode protocol.NodeID) *topology {
	t := &topology{
		clusterMap: clusterMap, historyID: clusterMap.FormatHistoryID(),
		peers: map[protocol.NodeID]*peer{}, locations: make([]location, len(clusterMap.Partitions)),
	}
	var nodes []protocol.NodeID
	hosted, setsByReplicas := map[protocol.NodeID]protocol.PartitionSet{}, map[string]*replicaSet{}
	for index, partition := range clusterMap.Partitions {
		t.layoutVersion = max(t.layoutVersion, partition.ChangedVersion)
		for _, node := range partition.Replicas {
			if t.peers[node] == nil {
				nodes, t.peers[node] = append(nodes, node), previous.findOrCreatePeer(node, localNode)
			}
			partitions := hosted[node]
			partitions.Add(protocol.PartitionID(index))
			hosted[node] = partitions
		}
		name := fmt.Sprint(slices.Sorted(slices.Values(partition.Replicas)))
		if setsByReplicas[name] == nil {
			setsByReplicas[name] = t.addReplicaSet(partition.Replicas)
		}
		t.locations[index].set = setsByReplicas[name]
		t.locations[index].set.partitions.Add(protocol.PartitionID(index))
		if previous != nil && index < len(previous.locations) && partition.ChangedVersion <= previous.clusterMap.Version {
			t.locations[index].set.window = previous.locations[index].set.window
		}
	}
	for _, node := range nodes {
		t.addHost(node, hosted[node])
	}
	t.zoneNodes = t.findZoneNodes(localNode)
	return t
}

func (t *topology) findOrCreatePeer(node, localNode protocol.NodeID) *peer {
	if t != nil && cmp.Or(t.peers[node], t.idleRouters[node]) != nil {
		return cmp.Or(t.peers[node], t.idleRouters[node])
	}
	return &peer{address: protocol.Address{Node: node, Actor: protocol.ActorReplica}, isLocal: node == localNode}
}

func (t *topology) addReplicaSet(replicas []protocol.NodeID) *replicaSet {
	set := &replicaSet{index: len(t.sets), window: newSetWindow()}
	for _, node := range replicas {
		set.peers = append(set.peers, t.peers[node])
	}
	t.sets = append(t.sets, set)
	return set
}

func (t *topology) addHost(node protocol.NodeID, partitions protocol.PartitionSet) {
	added := host{peer: t.peers[node]}
	added.isDown = true
	if registered := t.clusterMap.FindNode(node); registered != nil {
		added.incarnation, added.isDown = registered.Incarnation, registered.Down
	}
	groupIndex := slices.IndexFunc(t.groups, func(group hostGroup) bool { return slices.Equal(group.partitions, partitions) })
	if groupIndex < 0 {
		groupIndex, t.groups = len(t.groups), append(t.groups, hostGroup{partitions: partitions})
		for index := range t.locations {
			if partitions.Contains(protocol.PartitionID(index)) {
				t.locations[index].groups = append(t.locations[index].groups, groupIndex)
			}
		}
	}
	t.groups[groupIndex].hosts = append(t.groups[groupIndex].hosts, added)
}

// rankPeers orders each set's replicas, and each group's routers, by their recent latency. The random factor
// keeps all lanes from choosing the same one among about equal replicas. The stall level
// counts too, since a router returns the replies of a set together, which makes their latencies alike.
func (t *topology) rankPeers(random *rand.Rand, now time.Duration) {
	drawRank := func(p *peer, latency time.Duration) {
		if !p.isLocal {
			p.rank = uint64(float64(latency+time.Millisecond) * (1 + random.Float64()/2) * (1 + float64(p.getStallLevel(now))))
		}
	}
	compareRanks := func(a, b *peer) int { return cmp.Compare(a.rank, b.rank) }
	for _, group := range t.groups {
		for _, member := range group.hosts {
			drawRank(member.peer, member.GetLatency())
		}
	}
	for _, set := range t.sets {
		slices.SortStableFunc(set.peers, compareRanks)
	}
	for _, route := range t.routes {
		for _, router := range route.idleRouters {
			// It reports no stall level, but its stalls raise the deviation.
			drawRank(router, router.GetTimeout(0, prepareResendDelay))
		}
		slices.SortStableFunc(route.idleRouters, compareRanks)
	}
}

func (t *topology) recordReply(node protocol.NodeID) {
	if p := t.peers[node]; p != nil {
		p.RecordReply()
		p.hasAnswered = true
	}
}

func (t *topology) recordStallLevel(node protocol.NodeID, level uint8, now time.Duration) {
	if p := t.peers[node]; p != nil {
		p.stallLevel, p.repliedAt = level, now
	}
}

// findSet returns the replica set of a tag or key.
func (t *topology) findSet(name protocol.Fingerprint) *replicaSet {
	return t.locations[t.clusterMap.Hasher.GetPartition(name)].set
}

// hasChangedSince reports whether a quorum of one of partitions is void if it was counted in the map with version.
func (t *topology) hasChangedSince(partitions []protocol.PartitionID, version uint64) bool {
	return t.layoutVersion > version && slices.ContainsFunc(partitions, func(partition protocol.PartitionID) bool {
		return t.clusterMap.Partitions[partition].ChangedVersion > version
	})
}
