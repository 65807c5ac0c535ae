package simulation

// A node's ID is a DNS name. Records lag behind addresses, and a connection stays
// with the process that accepted it, whatever the record says later.

import (
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
)

// seedName has one address per member, like a headless service of Kubernetes.
const seedName protocol.NodeID = "seeds"

// names is the state of DNS and of the connections. The zero value has current records only.
type names struct {
	// staleRecords holds the node that now has the former address of a name, or nil if none has.
	staleRecords map[protocol.NodeID]*node
	connections  map[linkID]connection
	// usesSeedName makes seedName the only seed of processes that start.
	usesSeedName bool
}

// connection lasts until one of its processes ends.
type connection struct{ dialer, acceptor *process }

// resolveName returns the node at the address in the record of name, or nil.
func (c *cluster) resolveName(name protocol.NodeID) *node {
	if holder, isStale := c.network.staleRecords[name]; isStale {
		return holder
	}
	return c.findNode(name)
}

// listDestinations returns the nodes that receive what sender sends to name.
func (c *cluster) listDestinations(sender *process, name protocol.NodeID) (destinations []protocol.NodeID) {
	if name == seedName {
		for _, member := range c.listMembers() {
			if holder := c.resolveName(member.info.ID); holder != nil {
				destinations = append(destinations, holder.info.ID)
			}
		}
		return destinations
	}
	id := linkID{sender.node.info.ID, name}
	if open := c.network.connections[id]; open.dialer == sender && !open.acceptor.hasEnded {
		return []protocol.NodeID{open.acceptor.node.info.ID}
	}
	if _, isStale := c.network.staleRecords[name]; !isStale {
		return []protocol.NodeID{name}
	}
	holder := c.resolveName(name)
	if holder == nil || holder.process == nil || (handshake.Hello{Node: string(holder.info.ID)}).CheckNode(name) != nil {
		c.counters["connection to a stale address"]++
		return nil
	}
	c.network.connections[id] = connection{sender, holder.process}
	return []protocol.NodeID{holder.info.ID}
}

// identifySeed implements membership.Config.IdentifySeed. For seedName it models
// the worst case, a record that so far lists only the node itself.
func (p *process) identifySeed(seed protocol.NodeID, done func([]protocol.NodeID)) {
	if seed == seedName {
		seed = p.node.info.ID
	}
	done([]protocol.NodeID{seed})
}

// identifyRunningSeed implements sequencer.Config.IdentifySeed. A dial fails if its node is stopped, paused or
// cut off. The others answer in a random order, and protocol.SeedMajority returns only the first majority.
func (p *process) identifyRunningSeed(seed protocol.NodeID, scope protocol.SeedScope, done func([]protocol.NodeID)) {
	c, self := p.cluster, p.node.info.ID
	named := []*node{c.findNode(seed)}
	if seed == seedName {
		named = c.listMembers()
	}
	var answered []protocol.NodeID
	for _, index := range c.random.Perm(len(named)) {
		n := named[index]
		if n.process != nil && n.process.pauseCount == 0 && c.network.getLink(self, n.info.ID).cutCount+c.network.getLink(n.info.ID, self).cutCount == 0 {
			answered = append(answered, n.info.ID)
		}
	}
	switch requiredCount := scope.CountRequiredAnswers(len(named)); {
	case len(answered) < requiredCount:
		answered = nil
	case scope == protocol.SeedMajority:
		answered = answered[:requiredCount]
	}
	done(answered)
}

// changeAddresses restarts target and another node, or all nodes, on other addresses.
func (c *cluster) changeAddresses(target *node) {
	moved := drawElement(c.random, []*node{target, c.drawTarget()}, c.listMembers())
	c.network.usesSeedName = c.drawOneIn(2) && len(c.nodes) <= maxSeedCount
	for _, updateRecord := range c.rotateAddresses(moved, c.drawOneIn(4)) {
		c.scheduleFaultEnd(updateRecord)
	}
}

// rotateAddresses restarts each of moved on the address of the previous one, or
// on an unused one. Each returned function makes one record current.
func (c *cluster) rotateAddresses(moved []*node, usesNewAddresses bool) (updateRecords []func()) {
	if c.network.staleRecords == nil {
		c.network.staleRecords, c.network.connections = map[protocol.NodeID]*node{}, map[linkID]connection{}
	}
	for index, n := range moved {
		c.restartNode(n, false)
		if c.network.staleRecords[n.info.ID] = moved[(index+1)%len(moved)]; usesNewAddresses {
			c.network.staleRecords[n.info.ID] = nil
		}
		updateRecords = append(updateRecords, func() { delete(c.network.staleRecords, n.info.ID) })
	}
	return updateRecords
}
