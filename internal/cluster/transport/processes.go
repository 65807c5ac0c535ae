package transport

// A node that hangs may be replaced under its name, and its old process may then resume. Both would
// act as one voter and one replica, so a transport stays connected only to the latest process of each peer.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
)

// unregisteredRank is that of a process without a known incarnation. It has started
// after every registered one, and may vote before it registers.
const unregisteredRank = math.MaxUint64

// processTable knows the process behind each live connection. It is safe for concurrent use.
type processTable struct {
	mutex sync.Mutex
	own   handshake.Process
	// clusterMap is the latest view's, or before that the sequencer's stored map or nil.
	clusterMap  *protocol.ClusterMap
	connections map[protocol.NodeID]map[*connection]handshake.Process
	peers       map[protocol.NodeID]peerProcesses
}

func (p *processTable) getOwnProcess() handshake.Process {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.own
}

// getIncarnation returns the registration of id, or 0 unless the map is of historyID.
func (p *processTable) getIncarnation(id protocol.NodeID, historyID uint64) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if registered := p.findRegistration(id); registered.HistoryID == historyID {
		return registered.Incarnation
	}
	return 0
}

// reportLaterRegistration takes the hello of a peer that has dialed. It is all that a refused process receives.
func (t *Transport) reportLaterRegistration(hello *handshake.Hello) {
	own := t.processes.getOwnProcess()
	if t.config.OnLaterRegistration != nil && hello.DialedNode == string(t.config.Node) && hello.Process.HistoryID == own.HistoryID &&
		own.Incarnation != 0 && own.Incarnation < hello.DialedIncarnation {
		t.config.OnLaterRegistration(protocol.NodeID(hello.Node), hello.DialedIncarnation)
	}
}

// findRegistration returns the zero value for a node that the map does not list.
func (p *processTable) findRegistration(id protocol.NodeID) (registered handshake.Process) {
	if p.clusterMap != nil {
		if node := p.clusterMap.FindNode(id); node != nil && node.Incarnation != 0 {
			registered = handshake.Process{Nonce: node.Nonce, HistoryID: p.own.HistoryID, Incarnation: node.Incarnation}
		}
	}
	return registered
}

// getRank orders the processes of peer by their start. Incarnations of different histories are not comparable.
func (p *processTable) getRank(peer protocol.NodeID, nonce uint64) uint64 {
	if registered := p.findRegistration(peer); registered.Nonce == nonce {
		return registered.Incarnation
	}
	for _, process := range p.connections[peer] {
		if process.Nonce == nonce && process.Incarnation != 0 && (p.clusterMap == nil || process.HistoryID == p.own.HistoryID) {
			return process.Incarnation
		}
	}
	return unregisteredRank
}

// addConnection closes the connections of all earlier processes of c.peer. It fails if c is one of them.
func (p *processTable) addConnection(c *connection, process handshake.Process) error {
	if process.Nonce == 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := c.peer
	if slices.Contains(p.peers[peer].supersededNonces, process.Nonce) {
		return fmt.Errorf("a later process has started as node %s; stop or restart the earlier one", peer)
	}
	if p.connections[peer] == nil {
		p.connections[peer] = map[*connection]handshake.Process{}
	}
	p.connections[peer][c] = process
	context.AfterFunc(c.ctx, func() { p.removeConnection(peer, c) })

	ranks, latestRank := map[*connection]uint64{}, p.findRegistration(peer).Incarnation
	for other, process := range p.connections[peer] {
		if ranks[other] = p.getRank(peer, process.Nonce); other.isAlive() {
			latestRank = max(latestRank, ranks[other])
		}
	}
	for other, rank := range ranks {
		if rank < latestRank {
			other.cancel()
		}
	}
	if ranks[c] < latestRank {
		return fmt.Errorf("a later process has started as node %s; stop the one with incarnation %d", peer, ranks[c])
	}
	p.recordHandshake(c, process.Nonce, ranks[c])
	return nil
}

func (p *processTable) removeConnection(peer protocol.NodeID, c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delete(p.connections[peer], c); len(p.connections[peer]) == 0 {
		delete(p.connections, peer)
	}
}

// SetView closes the connections of every process whose node has since registered another one. Their
// handshakes may predate their own registration, so a process that is in fact later has to dial again.
func (t *Transport) SetView(view *protocol.View) {
	p := &t.processes
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previousNonces := make(map[protocol.NodeID]uint64, len(p.connections))
	for peer := range p.connections {
		previousNonces[peer] = p.findRegistration(peer).Nonce
	}
	p.clusterMap, p.own.HistoryID, p.own.Incarnation = view.Map, view.Map.GetHistoryID(), view.Incarnation
	p.forgetRemovedPeers()
	for peer := range p.peers {
		registered := p.findRegistration(peer)
		p.recordRank(peer, registered.Nonce, registered.Incarnation)
	}
	for peer, connections := range p.connections {
		if registered, previous := p.findRegistration(peer), previousNonces[peer]; registered.Nonce != 0 && registered.Nonce != previous {
			for c, process := range connections {
				if process.Nonce != registered.Nonce && (previous != 0 || p.getRank(peer, process.Nonce) < registered.Incarnation) {
					c.cancel()
				}
			}
		}
	}
}

// SetStoredMap applies the registrations of a map from the node's disk, which may be nil. It must precede SetView.
// A restarted voter acts before it has a view, and must not count a process that its own log has replaced.
func (t *Transport) SetStoredMap(clusterMap *protocol.ClusterMap) {
	if clusterMap != nil {
		t.SetView(&protocol.View{Map: clusterMap})
	}
}
