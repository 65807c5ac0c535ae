package replica

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/protocol"
)

// This file obtains records from peers; serve.go is the other side.

const (
	// fetchDelay lets a prepare that is merely late arrive before it is fetched.
	fetchDelay = 5 * time.Millisecond
	// minTransferTimeout doubles with each consecutive failure, at most maxBackoffShift times.
	minTransferTimeout = 100 * time.Millisecond
	// minTransferRetryDelay follows a reply without progress, and doubles likewise.
	minTransferRetryDelay = 5 * time.Millisecond
	maxBackoffShift       = 4
	// maxTransferRecords bounds the records of one request or reply.
	maxTransferRecords = 1024
	// transferCacheSlots is the range of positions that the transfer cache covers.
	transferCacheSlots = 256 << 10
)

// transferState is a partition's one outstanding request to a peer.
type transferState struct {
	// request is nil when none is outstanding. A resend keeps its id, so a slow answer still counts.
	request protocol.Message
	id      uint64
	// dueAt is the time of the resend, or the earliest time of the next request.
	dueAt time.Duration
	// peerCursor selects the peer. It advances on each failure.
	peerCursor   int
	failureCount int
	// delayedPosition is the position up to which commits have had their fetchDelay.
	delayedPosition uint64
}

func (t *transferState) recordFailure() {
	t.peerCursor++
	t.failureCount++
}

func (t *transferState) getBackoff(minimum time.Duration) time.Duration {
	return minimum << min(t.failureCount, maxBackoffShift)
}

// transferCache maps the positions of recently transferred records to their
// locations, so that a record that several partitions obtain is logged once.
// It is direct-mapped, and grows on demand.
type transferCache struct {
	slots []transferCacheSlot
	// lastPosition spares newer commits a cache miss in slots.
	lastPosition uint64
}

type transferCacheSlot struct {
	position uint64
	location location
}

func (c *transferCache) findLocation(position uint64) location {
	if index := int(position % transferCacheSlots); position <= c.lastPosition && index < len(c.slots) && c.slots[index].position == position {
		return c.slots[index].location
	}
	return location{}
}

func (c *transferCache) addLocation(position uint64, stored location) {
	index := int(position % transferCacheSlots)
	if index >= len(c.slots) {
		c.slots = append(c.slots, make([]transferCacheSlot, index+1-len(c.slots))...)
	}
	c.lastPosition = max(c.lastPosition, position)
	c.slots[index] = transferCacheSlot{position: position, location: stored}
}

func (p *partition) needsCopy() bool {
	return p.trimmed > p.listed && len(p.pending) == 0 && p.damage == nil
}

func (r *Replica) startTransfers() {
	// Fetches may use half of the reserve: when all disks fill at once, reads
	// depend on the last records that each replica missed.
	if r.isLogBacklogged() || r.writes.outOfSpace || r.writes.freeBytes < r.config.MinFreeBytes/2 {
		return
	}
	// Copies that make progress stay within the transfer cache's range of each other.
	copyLimit := uint64(math.MaxUint64)
	for _, p := range r.hosted {
		if p.needsCopy() && p.transfer.failureCount == 0 {
			copyLimit = min(copyLimit, p.listed+transferCacheSlots/2)
		}
	}
	for _, p := range r.hosted {
		transfer := &p.transfer
		if r.now < transfer.dueAt {
			continue
		}
		if transfer.request != nil {
			r.env.Probe("replica.transfer_timeout")
			transfer.recordFailure()
		} else if transfer.request = r.planTransfer(p, copyLimit); transfer.request == nil {
			continue
		}
		transfer.dueAt = r.now + transfer.getBackoff(minTransferTimeout)
		if peers := r.listPeers(p); len(peers) > 0 {
			r.env.Send(protocol.Address{Node: peers[transfer.peerCursor%len(peers)], Actor: protocol.ActorReplica}, transfer.request)
		}
	}
}

// planTransfer returns the request that p needs most, or nil.
func (r *Replica) planTransfer(p *partition, copyLimit uint64) protocol.Message {
	transfer := &p.transfer
	switch {
	case p.isMissingRecord() && p.isReplica && transfer.delayedPosition < p.pending[0].Position:
		transfer.delayedPosition, transfer.dueAt = p.listed, r.now+fetchDelay
		return nil
	case p.needsCopy() && p.listed <= copyLimit && !r.isDiskFull():
		r.env.Probe("replica.copy_requested")
		transfer.id = r.newRequestID()
		// Copying beyond the gap overtakes the trimming of the feed.
		return &protocol.CopyRequest{ID: transfer.id, Partition: p.id, After: p.listed, Through: math.MaxInt64}
	case p.damage != nil && !p.canRebuild:
		// The reply to an empty fetch carries the peer's durable position.
		transfer.id = r.newRequestID()
		return &protocol.FetchRequest{ID: transfer.id, Partition: p.id}
	case p.damage == nil && (p.isMissingRecord() || len(p.repairs) > 0):
		r.env.Probe("replica.fetch_requested")
		transfer.id = r.newRequestID()
		return &protocol.FetchRequest{ID: transfer.id, Partition: p.id, Commits: r.listMissingCommits(p)}
	default:
		return nil
	}
}

func (r *Replica) listMissingCommits(p *partition) []protocol.Commit {
	var commits []protocol.Commit
	for _, damaged := range p.repairs {
		commits = append(commits, protocol.Commit{Position: damaged.Position})
	}
	for index := 0; index < len(p.pending) && len(commits) < maxTransferRecords; index++ {
		commit := &p.pending[index]
		// applyCommits has just tried the first commit, and may have found it damaged.
		if commit.location.isMissing() && index > 0 {
			commit.location = r.locateCommit(p, commit.Commit)
		}
		if commit.location.isMissing() {
			commits = append(commits, commit.Commit)
		}
	}
	return commits
}

// listPeers returns the other nodes that host p. Those that are marked down
// are included only after repeated failures, since the mark is only a hint.
func (r *Replica) listPeers(p *partition) []protocol.NodeID {
	hosts := listHosts(&r.view.Map.Partitions[p.id])
	skipsDown := p.transfer.failureCount < len(hosts)
	return slices.DeleteFunc(hosts, func(id protocol.NodeID) bool {
		node := r.view.Map.FindNode(id)
		return id == r.env.Address().Node || node == nil || node.Down && skipsDown
	})
}

func (r *Replica) handleTransferReply(reply *protocol.TransferReply) {
	p := r.findPartition(reply.Partition)
	if p == nil || p.transfer.request == nil || p.transfer.id != reply.ID {
		return
	}
	transfer := &p.transfer
	var progressed bool
	if _, isCopy := transfer.request.(*protocol.CopyRequest); p.damage != nil {
		p.canRebuild = reply.Durable >= p.index.GetLastPosition()
		progressed = p.canRebuild
	} else if isCopy {
		progressed = r.storeCopy(p, reply)
	} else {
		progressed = r.storeFetched(p, reply.Records)
	}
	transfer.request = nil
	if progressed {
		transfer.dueAt, transfer.failureCount = r.now, 0
	} else {
		transfer.dueAt = r.now + transfer.getBackoff(minTransferRetryDelay)
		transfer.recordFailure()
	}
}

// storeCopy queues copied records like commits from the feed. Nothing is
// replaced, so the prepares that this node acknowledged stay.
func (r *Replica) storeCopy(p *partition, reply *protocol.TransferReply) (progressed bool) {
	if reply.Covered <= p.listed {
		return false
	}
	for _, record := range reply.Records {
		if record.Commit.Position > p.listed {
			p.pending = append(p.pending, locatedCommit{record.Commit, r.storeRecord(p, record)})
		}
	}
	p.listed = reply.Covered
	return true
}

// storeFetched reports progress only if the record that blocks p has arrived,
// so that a peer that has only later records is not asked for ever.
func (r *Replica) storeFetched(p *partition, records []protocol.CommittedRecord) (progressed bool) {
	for _, record := range records {
		if index, found := searchCommits(p.pending, record.Commit.Position); !found {
			r.repairRecord(p, record)
		} else if p.pending[index].location.isMissing() {
			p.pending[index].location = r.storeRecord(p, record)
		}
	}
	return len(records) > 0 && !p.isMissingRecord()
}

// storeRecord logs a transferred record unless the log has an intact copy.
func (r *Replica) storeRecord(p *partition, record protocol.CommittedRecord) location {
	if found := r.locateCommit(p, record.Commit); !found.isMissing() {
		if _, err := r.log.ReadEntry(found.getEntry()); err == nil {
			return found
		}
	}
	stored := r.appendRecord(record.Commit.Attempt, record.Record)
	r.transferred.addLocation(record.Commit.Position, stored)
	return stored
}
