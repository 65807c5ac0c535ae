package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

// This file requests single records from peers: those of commits whose prepare
// this node missed, and damaged ones. fetch_reply.go stores them, and serve.go
// is the peer's side. journal/catch-up.md explains the limits.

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
	// maxFetchRecords bounds the records of one request or reply.
	maxFetchRecords = 4096
	// maxFetchWindow, times Config.MaxTransferBytes, bounds the bytes that the partitions of one fetchClass wait for.
	maxFetchWindow = 8
)

// fetcher requests and stores single records.
type fetcher struct {
	*nodeState
	writes     *logWriter
	records    *recordStore
	scrub      *scrubber
	diskErrors *diskErrorReporter

	// unresponsivePeer is the latest peer whose fetch timed out, until it replies.
	unresponsivePeer protocol.NodeID
	// confirmationCounts counts, by peer, the deferred fetches that were confirmed.
	confirmationCounts map[protocol.NodeID]uint64
}

// fetchClass keeps a move or a rebuild from delaying the fetches that lookups wait for.
type fetchClass int

const (
	classServing fetchClass = iota
	classCatchingUp
	fetchClassCount
)

// transferState is a partition's one outstanding fetch.
type transferState struct {
	// request is nil when none is outstanding. A resend keeps its id, so a slow answer still counts.
	request *protocol.FetchRequest
	id      uint64
	// expectedBytes estimates the reply to request, and peer is its latest recipient.
	expectedBytes int
	peer          protocol.NodeID
	// confirmationCount is that of the latest send.
	confirmationCount uint64
	// dueAt is the time of the resend, or the earliest time of the next request.
	dueAt time.Duration
	// peerCursor selects the peer. It advances on each failure.
	peerCursor int
	// failureCount counts the consecutive failures of fetches and copies.
	failureCount peerhealth.Backoff
	// delayedPosition is the position up to which commits have had their fetchDelay.
	delayedPosition uint64
}

func (t *transferState) recordFailure() {
	t.peerCursor++
	t.failureCount++
}

func (t *transferState) getBackoff(minimum time.Duration) time.Duration {
	return t.failureCount.GetDelay(minimum, min(minimum<<maxBackoffShift, maxTransferTimeout))
}

// getTimeout returns the timeout of a reply that is the last of outstandingBytes.
func (t *transferState) getTimeout(outstandingBytes int) time.Duration {
	return t.getBackoff(minTransferTimeout + time.Duration(outstandingBytes)*time.Second/minTransferBytesPerSecond)
}

func (p *partition) hasFetchWork() bool {
	return p.transfer.request != nil || p.isMissingRecord() || p.damage != nil || len(p.repairs) > 0
}

func (p *partition) getFetchClass() fetchClass {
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

func (f *fetcher) startFetches() {
	if !f.writes.admitTransfers() || f.writes.isLogBacklogged() {
		return
	}
	var outstandingBytes [fetchClassCount]int
	var due []*partition
	for _, p := range f.hosted {
		if f.now >= p.transfer.dueAt && p.hasFetchWork() {
			due = append(due, p)
		} else if p.transfer.request != nil {
			outstandingBytes[p.getFetchClass()] += p.transfer.expectedBytes
		}
	}
	slices.SortStableFunc(due, compareUrgency)
	for _, p := range due {
		if classBytes := &outstandingBytes[p.getFetchClass()]; *classBytes < maxFetchWindow*f.config.MaxTransferBytes {
			*classBytes += f.sendFetch(p, *classBytes)
		}
	}
}

// sendFetch sends or resends the request of p, if it has one, and returns the expected size of the reply.
func (f *fetcher) sendFetch(p *partition, outstandingBytes int) int {
	transfer := &p.transfer
	isResend := transfer.request != nil
	if isResend {
		f.env.Probe("replica.transfer_timeout")
		transfer.recordFailure()
		f.unresponsivePeer = transfer.peer
	} else if transfer.request = f.planFetch(p); transfer.request == nil {
		return 0
	}
	transfer.expectedBytes = min(len(transfer.request.Commits)*f.records.meanRecordBytes, f.config.MaxTransferBytes)
	transfer.dueAt = f.now + transfer.getTimeout(outstandingBytes+transfer.expectedBytes)
	if !isResend {
		f.markRequested(transfer.request, transfer.dueAt)
	}
	if peers := f.listPeers(p); len(peers) > 0 {
		// p may have waited for another partition's fetch, and must not wait for the same peer again.
		if transfer.failureCount == 0 && peers[transfer.peerCursor%len(peers)] == f.unresponsivePeer {
			transfer.peerCursor++
		}
		f.sendFetchRequest(p, peers[transfer.peerCursor%len(peers)], f.getMaxRecordBytes(p.isIsolated()))
	}
	return transfer.expectedBytes
}

func (f *fetcher) sendFetchRequest(p *partition, peer protocol.NodeID, maxRecordBytes uint32) {
	p.transfer.peer, p.transfer.confirmationCount = peer, f.confirmationCounts[peer]
	message := *p.transfer.request
	message.MaxRecordBytes, message.ConfirmationCount = maxRecordBytes, p.transfer.confirmationCount
	f.env.Send(protocol.Address{Node: peer, Actor: protocol.ActorReplica}, &message)
}

// markRequested tells other partitions until when they may rely on request.
func (f *fetcher) markRequested(request *protocol.FetchRequest, until time.Duration) {
	for _, commit := range request.Commits {
		slot := f.records.transferred.findSlot(commit.Position)
		slot.position, slot.requestedUntil = commit.Position, until
		f.records.transferred.setSlot(slot)
	}
}

// endFetch forgets the outstanding fetch of p, if it has one.
func (f *fetcher) endFetch(p *partition) {
	if p.transfer.request != nil {
		f.markRequested(p.transfer.request, 0)
		p.transfer.request = nil
	}
}

func (f *fetcher) isFetchedByOther(position uint64) bool {
	return f.now < f.records.transferred.findSlot(position).requestedUntil
}

// planFetch returns the request that p needs most, or nil.
func (f *fetcher) planFetch(p *partition) *protocol.FetchRequest {
	transfer := &p.transfer
	isBlocked := len(p.pending) > 0 && f.records.lacksRecord(p, &p.pending[0]) && !f.isFetchedByOther(p.pending[0].Position)
	switch {
	case isBlocked && p.isReplica && transfer.delayedPosition < p.pending[0].Position:
		transfer.delayedPosition, transfer.dueAt = p.listed, f.now+fetchDelay
		return nil
	case p.damage != nil && !p.canRebuild:
		// The reply to an empty fetch carries the peer's durable position.
		transfer.id = f.newRequestID()
		return &protocol.FetchRequest{ID: transfer.id, Partition: p.id}
	case p.damage == nil && (isBlocked || len(p.repairs) > 0):
		f.env.Probe("replica.fetch_requested")
		transfer.id = f.newRequestID()
		return &protocol.FetchRequest{ID: transfer.id, Partition: p.id, Commits: f.listMissingCommits(p)}
	default:
		return nil
	}
}

func (f *fetcher) listMissingCommits(p *partition) []protocol.Commit {
	var commits []protocol.Commit
	for _, damaged := range p.repairs {
		commits = append(commits, protocol.Commit{Position: damaged.Position})
	}
	for index := range min(len(p.pending), maxFetchRecords-len(commits)) {
		if commit := &p.pending[index]; f.records.lacksRecord(p, commit) && !f.isFetchedByOther(commit.Position) {
			commits = append(commits, commit.Commit)
		}
	}
	return commits
}
