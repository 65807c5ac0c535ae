package transport

// A voter that has reported to a new process of a peer must never again count the previous one, even
// if the new one is then cut off, and its registration never arrives. So the first frame of a process
// supersedes those that were known when its connection was opened. A process sends frames only after it
// has read this end's hello, so it was alive later than they started. Its bytes may arrive after its
// death, so a process that became known since then may be its successor. No registration readmits
// a process: a node that lags cannot tell whether that preceded the start of the later one.

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxSupersededCount bounds the nonces that are remembered per peer.
const maxSupersededCount = 16

// peerProcesses is what a transport remembers of a peer beyond its connections.
type peerProcesses struct {
	// latestNonce and latestRank belong to the latest accepted process, which has been known since latestSince.
	latestNonce, latestRank uint64
	latestSince             time.Time
	supersededNonces        []uint64
}

// recordOpening precedes the hello of c.
func (p *processTable) recordOpening(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.openedAt, c.mapAtOpening = time.Now(), p.clusterMap
}

// recordHandshake takes the accepted process of c, and notes what its first frame supersedes. The caller holds the mutex.
func (p *processTable) recordHandshake(c *connection, nonce, rank uint64) {
	if c.mapAtOpening != nil {
		if node := c.mapAtOpening.FindNode(c.peer); node != nil && node.Nonce != nonce && node.Incarnation != 0 && node.Incarnation < rank {
			c.earlierNonces = append(c.earlierNonces, node.Nonce)
		}
		c.mapAtOpening = nil
	}
	switch known := p.peers[c.peer]; {
	case known.latestNonce == nonce:
		p.recordRank(c.peer, nonce, rank)
	case known.latestSince.Before(c.openedAt):
		if known.latestNonce != 0 && known.latestRank <= rank {
			c.earlierNonces = append(c.earlierNonces, known.latestNonce)
		}
		known.latestNonce, known.latestRank, known.latestSince = nonce, rank, time.Now()
		p.peers[c.peer] = known
	}
}

// recordRank takes the registration of a process, so that a registered successor supersedes it. The caller holds the mutex.
func (p *processTable) recordRank(peer protocol.NodeID, nonce, rank uint64) {
	if known := p.peers[peer]; nonce != 0 && known.latestNonce == nonce && rank != unregisteredRank {
		known.latestRank = rank
		p.peers[peer] = known
	}
}

// supersedeEarlierProcesses precedes the delivery of each frame of c.
func (p *processTable) supersedeEarlierProcesses(c *connection) {
	if len(c.earlierNonces) == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A closed connection may belong to a process that has been superseded itself.
	if !c.isAlive() {
		return
	}
	known := p.peers[c.peer]
	for _, nonce := range c.earlierNonces {
		if !slices.Contains(known.supersededNonces, nonce) {
			known.supersededNonces = append(known.supersededNonces, nonce)
		}
	}
	known.supersededNonces = known.supersededNonces[max(0, len(known.supersededNonces)-maxSupersededCount):]
	for other, process := range p.connections[c.peer] {
		if slices.Contains(c.earlierNonces, process.Nonce) {
			other.cancel()
		}
	}
	p.peers[c.peer], c.earlierNonces = known, nil
}

// GetPeerProcesses returns what a restart must remember of node. It includes the effect of every delivered message.
func (t *Transport) GetPeerProcesses(node protocol.NodeID) protocol.PeerProcesses {
	p := &t.processes
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := p.peers[node]
	return protocol.PeerProcesses{Node: node, LatestNonce: known.latestNonce, LatestRank: known.latestRank, SupersededNonces: slices.Clone(known.supersededNonces)}
}

// SetStoredPeers takes results of GetPeerProcesses from before a restart. It must follow SetStoredMap. It closes
// the connections to those peers, since their handshakes have not been compared with these processes.
func (t *Transport) SetStoredPeers(peers protocol.PeerProcessList) {
	p := &t.processes
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, stored := range peers {
		p.peers[stored.Node] = peerProcesses{latestNonce: stored.LatestNonce, latestRank: stored.LatestRank, supersededNonces: slices.Clone(stored.SupersededNonces)}
		for c := range p.connections[stored.Node] {
			c.cancel()
		}
	}
}

// forgetRemovedPeers drops the nodes that have left. The caller holds the mutex.
func (p *processTable) forgetRemovedPeers() {
	maps.DeleteFunc(p.peers, func(peer protocol.NodeID, _ peerProcesses) bool {
		return p.clusterMap.FindNode(peer) == nil && len(p.connections[peer]) == 0
	})
}
