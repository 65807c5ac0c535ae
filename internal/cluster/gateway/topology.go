package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// peer is a storage node, with the work that the next Flush sends to it.
type peer struct {
	address protocol.Address
	peerHealth
	// incarnation is copied from the current map.
	incarnation uint64
	// rank orders replicas for lookups and forwarding, lowest first. It is 0 for the local node.
	rank uint64

	// isPending is set while the peer is in topology.pending.
	isPending bool
	lookups   []protocol.Lookup
	// prepare is the open batch. It holds appends, and the elements of prepareTable.records at recordIndexes.
	prepare       *prepareBatch
	appends       []*appendOperation
	recordIndexes []uint32
}

func comparePeers(a, b *peer) int { return cmp.Compare(a.rank, b.rank) }

// rankPeers orders each partition's replicas by their recent latency. The random factor
// keeps all lanes from choosing the same one among about equal replicas.
func (g *Gateway) rankPeers() {
	latencies := make([]time.Duration, 1, 1+len(g.topology.sortedPeers))
	for _, p := range g.topology.sortedPeers {
		latencies = append(latencies, p.GetLatency())
		if !p.isLocal() {
			p.rank = uint64(float64(p.GetLatency()+time.Millisecond) * (1 + g.env.Random().Float64()/2))
		}
	}
	slices.Sort(latencies)
	g.topology.medianLatency = latencies[len(latencies)/2]
	for _, replicas := range g.topology.replicas {
		slices.SortStableFunc(replicas, comparePeers)
	}
}

func (p *peer) isLocal() bool { return p.rank == 0 }

// topology is the cluster map resolved to peers.
type topology struct {
	clusterMap *protocol.ClusterMap
	// historyID is the result of clusterMap.FormatHistoryID.
	historyID string
	peers     map[protocol.NodeID]*peer
	// sortedPeers holds the values of peers in a deterministic order.
	sortedPeers   []*peer
	medianLatency time.Duration
	// replicas holds each partition's peers, sorted by rank.
	replicas [][]*peer
	homes    homeBalancer
	// pending holds the peers that have lookups or a prepare batch to send.
	pending []*peer
}

func (g *Gateway) handleView(view *protocol.View) {
	g.installMap(view.Map)
	g.leader.fallbackRelay = view.Relay
	if view.Leader != "" && view.Leader != g.leader.announced {
		g.leader.announced = view.Leader
		g.setLeader(view.Leader)
	}
}

// installMap adopts clusterMap if it is newer than the current map.
func (g *Gateway) installMap(clusterMap *protocol.ClusterMap) {
	t := &g.topology
	if t.clusterMap != nil && clusterMap.Version <= t.clusterMap.Version {
		return
	}
	previous := t.peers
	t.clusterMap, t.historyID = clusterMap, clusterMap.FormatHistoryID()
	t.peers, t.sortedPeers = map[protocol.NodeID]*peer{}, nil
	t.replicas = make([][]*peer, len(clusterMap.Partitions))
	for index, partition := range clusterMap.Partitions {
		for _, id := range partition.Replicas {
			if t.peers[id] == nil {
				t.peers[id] = g.refreshPeer(id, previous[id])
				t.sortedPeers = append(t.sortedPeers, t.peers[id])
			}
			t.replicas[index] = append(t.replicas[index], t.peers[id])
		}
	}
	g.rankPeers()
	g.forwards.setForwarders(g.leader.announced)
	g.clusterID.Store(new(clusterMap.FormatHistoryID()))
	g.hasher.Store(&clusterMap.Hasher)
}

// refreshPeer updates p from the current map, creating it if it is nil.
func (g *Gateway) refreshPeer(id protocol.NodeID, p *peer) *peer {
	if p == nil {
		p = &peer{address: protocol.Address{Node: id, Actor: protocol.ActorReplica}}
		if id != g.env.Address().Node {
			p.rank = 1
		}
	}
	p.incarnation, p.down = 0, true
	if node := g.topology.clusterMap.FindNode(id); node != nil {
		p.incarnation, p.down = node.Incarnation, node.Down
	}
	return p
}

// markPending must be called before work is added to p.
func (t *topology) markPending(p *peer) {
	if !p.isPending {
		p.isPending, t.pending = true, append(t.pending, p)
	}
}

// flushPeers sends the pending work, and returns the number of other nodes that receive some.
func (g *Gateway) flushPeers() (frameCount int) {
	for _, p := range g.topology.pending {
		if !p.isLocal() {
			frameCount++
			g.isolation.recordRequest(g.now)
		}
		if p.isPending = false; len(p.lookups) > 0 {
			p.recordRequest(g.now)
		}
		if p.prepare != nil {
			g.prepares.sendPrepareBatch(p)
		}
		sendLookups(g.env, p.address, takeElements(&p.lookups))
	}
	g.lookups.stampSentLookups()
	clearElements(&g.prepares.records)
	g.prepares.hasSentEarly, g.prepares.maxByteCount = false, 0
	g.topology.pending = g.topology.pending[:0]
	return frameCount
}
