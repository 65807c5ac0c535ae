package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file requests records from peers. transfer_reply.go stores them, and
// serve.go is the other side. journal/catch-up.md explains the limits.

const (
	// fetchDelay lets a prepare that is merely late arrive before it is fetched.
	fetchDelay = 5 * time.Millisecond
	// A timeout is minTransferTimeout plus the time that the outstanding replies
	// take at minTransferBytesPerSecond. It doubles with each consecutive
	// failure, at most maxBackoffShift times and up to maxTransferTimeout.
	minTransferTimeout        = 100 * time.Millisecond
	maxTransferTimeout        = 4 * time.Second
	minTransferBytesPerSecond = 8 << 20
	// minTransferRetryDelay follows a reply without progress, and doubles likewise.
	minTransferRetryDelay = 5 * time.Millisecond
	maxBackoffShift       = 4
	// maxTransferRecords bounds the records of one request or reply.
	maxTransferRecords = 4096
	// maxCopyLead is how many positions a copy may start ahead of the slowest
	// one. It keeps their records within the transfer cache's range.
	maxCopyLead = transferCacheSlots / 4
	// A partition with more than Config.MaxPendingCommits/sharedFetchDivisor
	// pending commits relies on the fetches of others. Below that, a duplicate
	// costs less than waiting for the timeout of another partition's peer.
	sharedFetchDivisor = 256
)

// transferClass keeps a move or a rebuild from delaying the fetches that lookups wait for.
type transferClass int

const (
	classServing transferClass = iota
	classCatchingUp
	transferClassCount
)

// transferState is a partition's one outstanding request to a peer.
type transferState struct {
	// request is nil when none is outstanding. A resend keeps its id, so a slow answer still counts.
	request protocol.Message
	id      uint64
	// expectedBytes estimates the reply to request.
	expectedBytes int
	// dueAt is the time of the resend, or the earliest time of the next request.
	dueAt time.Duration
	// peerCursor selects the peer. It advances on each failure.
	peerCursor   int
	failureCount int
	// delayedPosition is the position up to which commits have had their fetchDelay.
	delayedPosition uint64
	// copiedPosition is the end of the latest copy.
	copiedPosition uint64
	lastCopy       copySize
}

func (t *transferState) recordFailure() {
	t.peerCursor++
	t.failureCount++
}

func (t *transferState) getBackoff(minimum time.Duration) time.Duration {
	return min(minimum<<min(t.failureCount, maxBackoffShift), maxTransferTimeout)
}

// copyGroup is the partitions whose copies make progress. Each record travels
// only in the copy of its home partition, if that is one of them.
type copyGroup struct {
	members protocol.PartitionSet
	// listed is the lowest listed position of the members.
	listed uint64
}

func (p *partition) needsCopy() bool { return p.trimmed > p.listed && p.damage == nil }

func (p *partition) needsTransfer() bool {
	return p.transfer.request != nil || p.isMissingRecord() || p.needsCopy() || p.damage != nil || len(p.repairs) > 0
}

func (p *partition) getTransferClass() transferClass {
	if p.isReplica && p.canServe() && !p.needsCopy() {
		return classServing
	}
	return classCatchingUp
}

// compareUrgency puts the partition that is furthest behind first, unless its
// requests fail: it would then hold the byte limit for ever.
func compareUrgency(left, right *partition) int {
	return cmp.Or(cmp.Compare(left.transfer.failureCount/2, right.transfer.failureCount/2), cmp.Compare(left.applied, right.applied))
}

func (r *Replica) startTransfers() {
	r.copyPacer.sampleLoad(r.now, r.feed.head)
	if r.isLogBacklogged() || !r.canStoreTransfers() {
		return
	}
	var outstandingBytes [transferClassCount]int
	var due []*partition
	group := copyGroup{listed: math.MaxInt64}
	for _, p := range r.hosted {
		if p.needsCopy() && p.transfer.failureCount == 0 && !r.isDiskFull() {
			group.members.Add(p.id)
			group.listed = min(group.listed, p.listed)
		}
		if r.now >= p.transfer.dueAt && p.needsTransfer() {
			due = append(due, p)
		} else if p.transfer.request != nil {
			outstandingBytes[p.getTransferClass()] += p.transfer.expectedBytes
		}
	}
	slices.SortStableFunc(due, compareUrgency)
	for _, p := range due {
		if classBytes := &outstandingBytes[p.getTransferClass()]; *classBytes < r.getMaxOutstandingBytes() {
			*classBytes += r.sendTransfer(p, group, *classBytes)
		}
	}
}

// sendTransfer sends or resends the request of p, if it has one, and returns the expected size of the reply.
func (r *Replica) sendTransfer(p *partition, group copyGroup, outstandingBytes int) int {
	transfer := &p.transfer
	isResend := transfer.request != nil
	if isResend {
		r.env.Probe("replica.transfer_timeout")
		transfer.recordFailure()
	} else if transfer.request, transfer.expectedBytes = r.planTransfer(p, group); transfer.request == nil {
		return 0
	}
	queueTime := time.Duration(outstandingBytes+transfer.expectedBytes) * time.Second / minTransferBytesPerSecond
	transfer.dueAt = r.now + transfer.getBackoff(minTransferTimeout+queueTime)
	if !isResend {
		r.markRequested(transfer.request, transfer.dueAt)
	}
	if peers := r.listPeers(p); len(peers) > 0 {
		r.env.Send(protocol.Address{Node: peers[transfer.peerCursor%len(peers)], Actor: protocol.ActorReplica}, transfer.request)
	}
	return transfer.expectedBytes
}

// markRequested tells other partitions until when they may rely on request, if it is a fetch.
func (r *Replica) markRequested(request protocol.Message, until time.Duration) {
	if fetch, isFetch := request.(*protocol.FetchRequest); isFetch {
		for _, commit := range fetch.Commits {
			slot := r.transferred.findSlot(commit.Position)
			slot.position, slot.requestedUntil = commit.Position, until
			r.transferred.setSlot(slot)
		}
	}
}

func (r *Replica) isFetchedByOther(p *partition, position uint64) bool {
	return len(p.pending) > r.config.MaxPendingCommits/sharedFetchDivisor && r.now < r.transferred.findSlot(position).requestedUntil
}

// needsFetch reports whether p is blocked by a record that no other partition's transfer will bring.
func (r *Replica) needsFetch(p *partition, group copyGroup) bool {
	if !p.isMissingRecord() {
		return false
	}
	position := p.pending[0].Position
	awaitsCopy := group.listed < position && position <= p.transfer.copiedPosition
	return !awaitsCopy && !r.isFetchedByOther(p, position)
}

// planTransfer returns the request that p needs most, or nil.
func (r *Replica) planTransfer(p *partition, group copyGroup) (request protocol.Message, expectedBytes int) {
	transfer, needsFetch := &p.transfer, r.needsFetch(p, group)
	switch {
	case needsFetch && p.isReplica && transfer.delayedPosition < p.pending[0].Position:
		transfer.delayedPosition, transfer.dueAt = p.listed, r.now+fetchDelay
		return nil, 0
	case p.damage != nil && !p.canRebuild:
		// The reply to an empty fetch carries the peer's durable position.
		transfer.id = r.newRequestID()
		return &protocol.FetchRequest{ID: transfer.id, Partition: p.id}, 0
	case p.needsCopy() && !needsFetch && len(p.pending) <= r.config.MaxPendingCommits/2 &&
		p.listed <= group.listed+maxCopyLead && !r.isDiskFull() && r.admitCopy(p):
		r.env.Probe("replica.copy_requested")
		transfer.id = r.newRequestID()
		// Copying beyond the gap overtakes the trimming of the feed.
		return &protocol.CopyRequest{
			ID: transfer.id, Partition: p.id, After: p.listed, Through: math.MaxInt64, OmittedHomes: group.members,
		}, r.config.MaxTransferBytes
	case p.damage == nil && (needsFetch || len(p.repairs) > 0):
		r.env.Probe("replica.fetch_requested")
		transfer.id = r.newRequestID()
		commits := r.listMissingCommits(p)
		return &protocol.FetchRequest{ID: transfer.id, Partition: p.id, Commits: commits},
			min(len(commits)*r.meanRecordBytes, r.config.MaxTransferBytes)
	default:
		return nil, 0
	}
}

func (r *Replica) listMissingCommits(p *partition) []protocol.Commit {
	var commits []protocol.Commit
	for _, damaged := range p.repairs {
		commits = append(commits, protocol.Commit{Position: damaged.Position})
	}
	for index := range min(len(p.pending), maxTransferRecords-len(commits)) {
		commit := &p.pending[index]
		// applyCommits has just tried the first commit, and may have found it damaged.
		if index > 0 {
			r.ensureLocated(p, commit)
		}
		if commit.location.isMissing() && (index == 0 || !r.isFetchedByOther(p, commit.Position)) {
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
