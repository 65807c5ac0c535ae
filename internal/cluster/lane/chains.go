package lane

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// This file orders the rows that depend on others. They are stored and checked like any row. Only their
// commit requests wait: the sequencer must receive that of a dependency first, and so must know its sequence.

const (
	// maxChainCount bounds the chains of one token. All tokens together have a seventh more, which 1<<14 bounds.
	maxChainCount    = 7 << 11
	chainIdleTimeout = 10 * time.Second
	// maxChainSlotCount bounds the members that all chains remember, at 16 bytes each.
	maxChainSlotCount = 1 << 22
	// maxChainGap bounds the skipped indexes that are recorded as failed. After a larger gap the chain forgets all earlier members.
	maxChainGap = 1024
	// maxMemberGroupLength members share an allocation.
	maxMemberGroupLength = 16
)

// neverCommitted names sequence 0, which no attempt has.
var neverCommitted = []uint64{0}

// member is the state of a row that belongs to a chain, or has met a lock. It outlives the row.
type member struct {
	// row is nil once it has finished. lastPosition is then that of its last event if this call has committed it, and otherwise 0.
	row          *row
	lastPosition uint64
	// These fields are as in dcb.ChainLink. The slices belong to the batch.
	index, follows        uint64
	dependsOn, handoffIDs []uint64
	// chain is nil outside a chain.
	chain *chain
	// attempt has no epoch while the row waits for one.
	attempt attempt
	// restored is set in a restore or an import.
	restored *restoredRow
	// batchNumber is that of the latest commit request.
	batchNumber uint64
	// isParked is set while the attempt is prepared, and waits outside the committer's input.
	isParked bool

	// dependencies must commit first, and dependents wait for this member's commit request.
	dependencies, dependents []*member
	// predecessor is the member that follows names, if it was unfinished.
	predecessor           *member
	hasFailedDependency   bool
	undecidedHandoffCount int

	// releases are sent when the row has an attempt of which the leader has no commit request; see claims.go.
	releases []*lockClaim
	// resetCount is that of the lock table when the row had its latest attempt.
	resetCount uint32
	// isWaiting is set from a VerdictWait to its notice, and mayResubmit if the notice came first.
	isWaiting, mayResubmit bool
}

// memberColumns is the memory of the chain members of one batch.
type memberColumns struct {
	// unused is the rest of one allocation for many members. They outlive the batch, so it is not reused.
	unused       []member
	integers     []uint64
	dependencies []*member
}

// addMember makes r, which is the latest row of b, the chain member that link describes.
func (b *batch) addMember(r *row, link *dcb.ChainLink) {
	c := &b.members
	if len(c.unused) == 0 {
		c.unused = make([]member, min(cap(b.rows)-len(b.rows)+1, maxMemberGroupLength))
	}
	m, start := &c.unused[0], len(c.integers)
	c.unused, c.integers = c.unused[1:], append(append(c.integers, link.HandoffIDs...), link.DependsOn...)
	m.index, m.follows, m.handoffIDs, m.dependsOn = link.Index, link.Follows, c.integers[start:][:len(link.HandoffIDs)], c.integers[start+len(link.HandoffIDs):]
	slices.Sort(m.dependsOn)
	m.dependsOn, start = slices.Compact(m.dependsOn), len(c.dependencies)
	c.dependencies = append(c.dependencies, make([]*member, len(m.dependsOn))...)
	m.dependencies = c.dependencies[start:start:len(c.dependencies)]
	r.member, r.commit.Writer.Chain, r.commitBytes = m, link.ID, r.commitBytes+int32(binary.MaxVarintLen64*len(m.dependsOn))
}

func (c *memberColumns) resetColumns() {
	clear(c.dependencies)
	c.unused, c.integers, c.dependencies = nil, c.integers[:0], c.dependencies[:0]
}

// ensureMember returns the member of the live attempt a, and creates it if necessary.
func (a attempt) ensureMember() *member {
	r := a.getRow()
	if r.member == nil {
		r.member = &member{row: r, attempt: a}
	}
	return r.member
}

func (m *member) hasFailed() bool { return m.row == nil && m.lastPosition == 0 }

// isRefusalCertain reports whether only an existing key can still change the outcome of r.
func (r *row) isRefusalCertain() bool {
	return r.hasConflict || r.member != nil && r.member.hasFailedDependency
}

func (r *row) isInChain() bool { return r.commit.Writer.Chain != 0 }

// chain remembers the outcomes of the recent members of a dcb.ChainLink chain. Forgetting a member only fails its dependents.
type chain struct {
	// slots starts at firstIndex.
	slots      []chainSlot
	firstIndex uint64
	usedAt     time.Duration
}

// chainSlot is the zero value for a member that failed or never arrived.
type chainSlot struct {
	unfinished   *member
	lastPosition uint64
}

// findSlot returns nil if c, which may be nil, does not remember index.
func (c *chain) findSlot(index uint64) *chainSlot {
	if c == nil || index-c.firstIndex >= uint64(len(c.slots)) {
		return nil
	}
	return &c.slots[index-c.firstIndex]
}

func (c *chain) getSlot(index uint64) (slot chainSlot) {
	if found := c.findSlot(index); found != nil {
		slot = *found
	}
	return slot
}

func (c *chain) forgetSlots(capacity int) {
	excess := max(len(c.slots)-capacity, 0)
	c.slots, c.firstIndex = c.slots[excess:], c.firstIndex+uint64(excess)
}

func (c *chain) addMember(m *member, capacity int) {
	if index, end := m.index, c.firstIndex+uint64(len(c.slots)); index >= end {
		if index-end > maxChainGap {
			c.slots, c.firstIndex, end = nil, index, index
		}
		c.slots = append(c.slots, make([]chainSlot, index+1-end)...)
		c.forgetSlots(capacity)
	}
	// A resend takes the slot only if the earlier send failed.
	if slot := c.findSlot(m.index); slot != nil && *slot == (chainSlot{}) {
		slot.unfinished = m
	}
}

// chainTable owns the chains of a lane, and the parked attempts.
type chainTable struct {
	*laneContext
	chains map[protocol.Writer]*chain
	// quota is keyed by protocol.Writer.Token.
	quota credit.TokenQuota[uint64]
	// ready is the committer's input.
	ready *[]attempt
	// retryBarrier is the first batch after a member was last retried for a reason of its own. Members in earlier batches may be retried because of it.
	retryBarrier uint64
	// awaitingHead has the parked members with backend.RestoreRequest.AwaitsHead.
	awaitingHead []*member
	// request and dependsOn are the memory of the latest commit request.
	request   protocol.CommitRequest
	dependsOn []uint64
}

func newChainTable(shared *laneContext, ready *[]attempt) chainTable {
	return chainTable{laneContext: shared, chains: map[protocol.Writer]*chain{}, quota: credit.NewTokenQuota[uint64](maxChainCount), ready: ready}
}

// getChainCapacity returns each chain's share of maxChainSlotCount.
func (t *chainTable) getChainCapacity() int {
	return min(dcb.MaxChainDistance, maxChainSlotCount>>bits.Len(uint(max(len(t.chains), 1)-1)))
}

func (t *chainTable) createChain(writer protocol.Writer, firstIndex uint64) *chain {
	previousCapacity := t.getChainCapacity()
	t.chains[writer] = &chain{firstIndex: firstIndex}
	if capacity := t.getChainCapacity(); capacity < previousCapacity {
		for _, c := range t.chains {
			c.forgetSlots(capacity)
			c.slots = slices.Clone(c.slots)
		}
	}
	return t.chains[writer]
}

// joinChain resolves the dependencies of m. Members must join in the order of their arrival.
func (t *chainTable) joinChain(m *member) *dcb.Error {
	c := t.chains[m.row.commit.Writer]
	if c == nil {
		if !t.quota.TryAcquire(m.row.commit.Writer.Token) {
			return credit.NewRefusal("the caller's chains exceed its share of this gateway")
		}
		c = t.createChain(m.row.commit.Writer, m.index)
	}
	c.usedAt, m.chain = t.now, c
	for _, index := range m.dependsOn {
		if slot := c.getSlot(index); slot.unfinished != nil {
			m.dependencies = append(m.dependencies, slot.unfinished)
		} else if slot.lastPosition == 0 {
			m.hasFailedDependency = true
		}
	}
	m.predecessor = c.getSlot(m.follows).unfinished
	c.addMember(m, t.getChainCapacity())
	return nil
}

// parkIfBlocked reports whether the prepared attempt of m must wait for another member, a handoff or a lock.
func (t *chainTable) parkIfBlocked(m *member) bool {
	m.recordFailedDependencies()
	isAwaited := func(earlier *member) bool { return t.awaitSubmission(m, earlier) }
	m.isParked = m.isWaiting || !m.hasFailedDependency &&
		(m.undecidedHandoffCount > 0 || t.awaitHead(m) || slices.ContainsFunc(m.dependencies, isAwaited) || m.predecessor != nil && isAwaited(m.predecessor))
	return m.isParked
}

func (m *member) recordFailedDependencies() {
	m.hasFailedDependency = m.hasFailedDependency || slices.ContainsFunc(m.dependencies, (*member).hasFailed)
}

// awaitSubmission reports whether m must wait for earlier. A request behind the retry
// barrier does not count, or in a dense chain one retry would cause others for ever.
func (t *chainTable) awaitSubmission(m, earlier *member) bool {
	if earlier.row == nil || earlier.row.isSubmitted && earlier.batchNumber >= t.retryBarrier {
		return false
	}
	earlier.dependents = append(earlier.dependents, m)
	return true
}

// wakeMember returns m to the committer if it is parked.
func (t *chainTable) wakeMember(m *member) {
	if m.isParked {
		m.isParked, *t.ready = false, append(*t.ready, m.attempt)
	}
}

func (t *chainTable) wakeDependents(m *member) {
	for _, dependent := range m.dependents {
		t.wakeMember(dependent)
	}
	m.dependents = nil
}

// buildRequest returns the commit request of m for the batch with batchNumber. It is valid until the next call.
func (t *chainTable) buildRequest(m *member, batchNumber uint64) *protocol.CommitRequest {
	t.request = m.row.commit
	request := &t.request
	m.batchNumber, request.HasGeneratedKey = batchNumber, m.row.hasGeneratedKey && m.row.isInChain()
	if t.wakeDependents(m); m.hasFailedDependency {
		// The sequencer tests the key first, and then refuses the request.
		request.Partitions, request.Guards, request.DependsOn = nil, nil, neverCommitted
		return request
	}
	if m.predecessor != nil && m.predecessor.row != nil {
		request.Follows = m.predecessor.row.commit.Sequence
	}
	t.dependsOn = t.dependsOn[:0]
	for _, dependency := range m.dependencies {
		if dependency.row != nil {
			t.dependsOn = append(t.dependsOn, dependency.row.commit.Sequence)
		}
	}
	request.DependsOn = t.dependsOn
	return request
}

// leaveChain records the outcome of m, whose row is about to finish.
func (t *chainTable) leaveChain(m *member) {
	if slot := m.chain.findSlot(m.index); slot != nil && slot.unfinished == m {
		*slot = chainSlot{lastPosition: m.lastPosition}
	}
	// A remaining pointer would keep all earlier members, or an epoch, in memory.
	m.row, m.attempt, m.isParked, m.dependencies, m.predecessor = nil, attempt{}, false, nil, nil
	m.chain, m.dependsOn, m.handoffIDs = nil, nil, nil
	t.wakeDependents(m)
}

func (t *chainTable) expireChains() {
	for writer, c := range t.chains {
		if t.now-c.usedAt >= chainIdleTimeout {
			delete(t.chains, writer)
			t.quota.Release(writer.Token)
		}
	}
}
