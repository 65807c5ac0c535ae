package gateway

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

const (
	maxChainCount    = 1 << 14
	chainIdleTimeout = 10 * time.Second
	// maxChainSlotCount bounds the members that all chains remember, at 16 bytes each.
	maxChainSlotCount = 1 << 22
	// maxChainGap bounds the skipped indexes that are recorded as failed. After
	// a larger gap the chain forgets all earlier members.
	maxChainGap = 1024
)

// chain remembers the outcomes of the recent members of a dcb.ChainLink chain.
// Forgetting a member is safe: it only fails the member's dependents.
type chain struct {
	members ring[chainMember]
	usedAt  time.Duration
}

// chainTable holds the chains of a lane.
type chainTable map[protocol.Writer]*chain

// chainMember is the zero value for a member that failed or never arrived.
type chainMember struct {
	unfinished *appendOperation
	// lastPosition is not 0 if the member committed.
	lastPosition uint64
}

func (a *appendOperation) getChainLink() *dcb.ChainLink {
	if condition := a.call.Request.Condition; condition != nil {
		return condition.Chain
	}
	return nil
}

// joinChain resolves the dependencies of a. It returns false if it refused a.
func (g *Gateway) joinChain(a *appendOperation) bool {
	link := a.getChainLink()
	if link == nil {
		return true
	}
	c := g.chains[a.commit.Writer]
	if c == nil {
		if len(g.chains) >= maxChainCount {
			a.failOperation(g, credit.NewRefusal("the gateway tracks %d chains", maxChainCount))
			return false
		}
		c = g.chains.createChain(a.commit.Writer, link.Index)
	}
	c.usedAt = g.now
	indexes := link.DependsOn
	if len(indexes) > 1 {
		indexes = slices.Compact(slices.Sorted(slices.Values(indexes)))
	}
	for _, index := range indexes {
		if member := c.members.getElement(index); member.unfinished != nil {
			a.dependencies = append(a.dependencies, member.unfinished)
		} else if member.lastPosition == 0 {
			a.markFailedDependency()
		}
	}
	a.commitBytes += binary.MaxVarintLen64 * len(a.dependencies)
	a.predecessor = c.members.getElement(link.Follows).unfinished
	g.joinHandoffs(a, link.HandoffIDs)
	c.addMember(link.Index, a, g.chains.getChainCapacity())
	return true
}

func (a *appendOperation) markFailedDependency() { a.hasFailedDependency, a.skipsWrite = true, true }

// findChainMember returns the zero value for a member that is unknown.
func (chains chainTable) findChainMember(writer protocol.Writer, index uint64) chainMember {
	if c := chains[writer]; c != nil {
		return c.members.getElement(index)
	}
	return chainMember{}
}

// getChainCapacity returns each chain's share of maxChainSlotCount, a power of 2.
func (chains chainTable) getChainCapacity() uint64 {
	return min(dcb.MaxChainDistance, uint64(maxChainSlotCount)>>bits.Len(uint(max(len(chains), 1)-1)))
}

func (chains chainTable) createChain(writer protocol.Writer, firstIndex uint64) *chain {
	previousCapacity := chains.getChainCapacity()
	created := &chain{members: ring[chainMember]{start: firstIndex}}
	chains[writer] = created
	if capacity := chains.getChainCapacity(); capacity < previousCapacity {
		for _, c := range chains {
			if uint64(len(c.members.slots)) > capacity {
				c.members.setCapacity(capacity)
			}
		}
	}
	return created
}

func (c *chain) addMember(index uint64, a *appendOperation, capacity uint64) {
	if end := c.members.getEnd(); index >= end {
		if index-end > maxChainGap {
			c.members = ring[chainMember]{start: index}
		}
		for c.members.findSlot(index) == nil {
			if c.members.length == capacity {
				c.members.popFront()
			}
			c.members.pushBack(chainMember{})
		}
	}
	// A resend takes the slot only if the earlier send failed.
	if member := c.members.findSlot(index); member != nil && *member == (chainMember{}) {
		member.unfinished = a
	}
}

// waitForDependency reports whether a must wait, because the sequencer has to
// receive a dependency's commit request before that of a. A request behind the retry
// barrier does not count, or in a dense chain one retry would cause others for ever.
func (g *Gateway) waitForDependency(a *appendOperation) bool {
	if a.recordFailedDependencies(); a.hasFailedDependency {
		return false
	}
	if a.undecidedHandoffCount > 0 {
		return true
	}
	for _, dependency := range a.dependencies {
		if g.waitForSubmission(a, dependency) {
			return true
		}
	}
	return a.predecessor != nil && g.waitForSubmission(a, a.predecessor)
}

func (g *Gateway) waitForSubmission(a, earlier *appendOperation) bool {
	if earlier.finished || earlier.commitBatch != nil && earlier.commitBatch.number >= g.session.retryBarrier {
		return false
	}
	earlier.dependents = append(earlier.dependents, a)
	return true
}

func (a *appendOperation) recordFailedDependencies() {
	for _, dependency := range a.dependencies {
		if dependency.finished && dependency.lastPosition == 0 {
			a.markFailedDependency()
		}
	}
}

func (g *Gateway) scheduleDependents(a *appendOperation) {
	g.runnable = append(g.runnable, a.dependents...)
	clear(a.inline.dependents[:])
	a.dependents = a.inline.dependents[:0]
}

// leaveChain records the outcome of the finished append a.
func (g *Gateway) leaveChain(a *appendOperation) {
	link := a.getChainLink()
	if link == nil {
		return
	}
	g.scheduleDependents(a)
	// A remaining pointer would keep all earlier members in memory.
	clear(a.inline.dependencies[:])
	a.dependencies, a.predecessor = nil, nil
	if c := g.chains[a.commit.Writer]; c != nil {
		if member := c.members.findSlot(link.Index); member != nil && member.unfinished == a {
			*member = chainMember{lastPosition: a.lastPosition}
		}
	}
}

func (g *Gateway) expireChains() {
	maps.DeleteFunc(g.chains, func(_ protocol.Writer, c *chain) bool { return g.now-c.usedAt >= chainIdleTimeout })
}
