package simulation

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/forwarding"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxMessageDelay exceeds every timeout of the protocol.
const maxMessageDelay = 6 * time.Second

// network carries messages between nodes. Without faults each link is a FIFO queue.
type network struct {
	names
	links map[linkID]*link
	// Each percentage applies to every message between two nodes.
	lossPercent, duplicationPercent, reorderingPercent int
	// lostKinds counts the active faults that drop one kind of message on its way to one node.
	lostKinds map[inboundKind]int
	seenKinds []byte
	// intercept, if set, sees each message first, and consumes it by returning true.
	intercept func(envelope) bool
	// lastLeaseRenewal is when all commit batches in flight, including heartbeats, will have arrived.
	lastLeaseRenewal time.Duration
	// digest covers the time and the encoding of every message between two nodes.
	digest uint32
	buffer []byte
}

// inboundKind identifies a kind of message by the first byte of its encoding.
type inboundKind struct {
	receiver protocol.NodeID
	kind     byte
}

type linkID struct{ from, to protocol.NodeID }

// link is one direction between two nodes.
type link struct {
	// cutCount is the number of active faults that cut the link.
	cutCount     int
	extraLatency time.Duration
	lastArrival  time.Duration
}

type envelope struct {
	from, to protocol.Address
	message  protocol.Message
}

func (n *network) getLink(from, to protocol.NodeID) *link {
	found := n.links[linkID{from, to}]
	if found == nil {
		found = &link{}
		n.links[linkID{from, to}] = found
	}
	return found
}

func (c *cluster) drawPercent(percent int) bool { return percent > 0 && c.random.IntN(100) < percent }

func (c *cluster) sendMessage(sender *process, sent envelope) {
	c.observeMessage(sent)
	switch {
	case c.network.intercept != nil && c.network.intercept(sent):
		c.traceMessage("intercept", sent)
	case sent.to.Via != "":
		sender.environments[sent.from.Actor].routed.AddMessage(sent.from, sent.to, sent.message)
	case sent.from.Node == sent.to.Node:
		// As in the real transport, a local message is neither encoded nor lost.
		c.scheduleAction(0, func() { sender.receiveMessage(sent) })
	default:
		for _, sent.to.Node = range c.listDestinations(sender, sent.to.Node) {
			c.transmitMessage(sent)
		}
	}
}

func (c *cluster) transmitMessage(sent envelope) {
	n := &c.network
	n.buffer = protocol.AppendMessageAt(n.buffer[:0], c.version, sent.message)
	n.digest = crc32.Update(n.digest^uint32(c.now), crc32.IEEETable, n.buffer)
	route := n.getLink(sent.from.Node, sent.to.Node)
	inbound := inboundKind{sent.to.Node, n.buffer[0]}
	if !slices.Contains(n.seenKinds, inbound.kind) {
		n.seenKinds = append(n.seenKinds, inbound.kind)
	}
	if route.cutCount > 0 || n.lostKinds[inbound] > 0 || c.drawPercent(n.lossPercent) {
		c.traceMessage("drop", sent)
		return
	}
	decoded, err := protocol.DecodeMessageAt(slices.Clone(n.buffer), c.version)
	if err != nil {
		c.reportViolation("%s sent an invalid message: %w", sent.from.Node, err)
		return
	}
	deliverAfter := func(delay time.Duration) {
		switch decoded.(type) {
		case *protocol.CommitBatch, *protocol.Envelope:
			n.lastLeaseRenewal = max(n.lastLeaseRenewal, c.now+delay)
		}
		c.scheduleAction(delay, func() { c.deliverMessage(envelope{sent.from, sent.to, decoded}) })
	}
	if c.drawPercent(n.duplicationPercent) {
		deliverAfter(c.drawDuration(c.settings.networkLatency, maxMessageDelay))
	}
	if c.drawPercent(n.reorderingPercent) {
		deliverAfter(c.drawDuration(c.settings.networkLatency, maxMessageDelay))
		return
	}
	route.lastArrival = max(route.lastArrival, c.now+c.addJitter(c.settings.networkLatency)+route.extraLatency)
	deliverAfter(route.lastArrival - c.now)
}

// deliverMessage passes sent to the current process of its destination, which
// may have started after the message was sent.
func (c *cluster) deliverMessage(sent envelope) {
	if receiver := c.findNode(sent.to.Node); receiver != nil && receiver.process != nil {
		receiver.process.receiveMessage(sent)
	}
}

func (p *process) receiveMessage(sent envelope) {
	if routed, isRouted := sent.message.(*protocol.Envelope); isRouted {
		forwarding.OpenEnvelope(sent.to.Node, routed, func(from protocol.Address, to protocol.Actor, message protocol.Message) {
			p.stepMachine(envelope{from, protocol.Address{Node: sent.to.Node, Actor: to}, message})
		})
	} else {
		p.stepMachine(sent)
	}
}

func (p *process) stepMachine(sent envelope) {
	if env := p.environments[sent.to.Actor]; env != nil {
		env.runStep(func() {
			p.cluster.traceMessage("receive", sent)
			env.machine.Step(sent.from, sent.message)
		})
	}
}

// cutLinks cuts each link for which isCut holds, until the returned function is called.
func (c *cluster) cutLinks(isCut func(from, to *node) bool) (reconnect func()) {
	var cut []*link
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if from != to && isCut(from, to) {
				route := c.network.getLink(from.info.ID, to.info.ID)
				route.cutCount++
				cut = append(cut, route)
			}
		}
	}
	return func() {
		for _, route := range cut {
			route.cutCount--
		}
	}
}

// isolateNodes cuts all links between side and the other nodes.
func (c *cluster) isolateNodes(side ...*node) (reconnect func()) {
	return c.cutLinks(func(from, to *node) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}
