package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// maxCommitBatchBytes ends a commit batch, at about 1,500 small appends.
	maxCommitBatchBytes = 768 << 10
	// commitEntryBytes bounds the encoding of a request, event or guard without its names.
	commitEntryBytes = 96
	nameBytes        = 17
)

// commitBatch is one numbered CommitBatch. Its requests and map version are
// the same in every resend.
type commitBatch struct {
	number     uint64
	mapVersion uint64
	requests   protocol.RequestList
	restored   []protocol.RestoredAppend
	appends    []*appendOperation
	byteCount  int
	// sentAt is the time of the first send.
	sentAt time.Duration
	// waiterCount counts the appends that still wait for the verdicts.
	waiterCount int
}

// submitCommit adds the commit request of a to an unsent batch. That may name an
// older map than the one under which a counted its quorums, which can only cause a retry.
func (g *Gateway) submitCommit(a *appendOperation) {
	if g.now-a.startedAt >= lockWaitTimeout {
		// It has spent that time behind a dependency or a rival, which may have waited for the same lock.
		a.commit.WaitCount = protocol.MaxWaitCount
	}
	s := &g.session
	batch := s.batches.getElement(s.batches.getEnd() - 1)
	if batch == nil || batch.number < s.unsentNumber || batch.byteCount >= maxCommitBatchBytes {
		batch = &commitBatch{mapVersion: g.topology.clusterMap.Version}
		batch.number = s.batches.pushBack(batch)
	}
	if a.isRestore {
		batch.setRestored(len(batch.appends), a.restored)
	}
	batch.appends = append(batch.appends, a)
	batch.byteCount += a.commitBytes
	batch.waiterCount++
	a.commitBatch = batch
}

// neverCommitted names sequence 0, which no attempt has.
var neverCommitted = []uint64{0}

// fillCommitRequest appends the dependencies of a to dependsOn, which must be empty. a may have finished, and then has no call.
func (g *Gateway) fillCommitRequest(request *protocol.CommitRequest, a *appendOperation, dependsOn []uint64) {
	*request = a.commit
	request.Sequence = g.session.getSequence(a.serial)
	request.HasGeneratedKey = a.hasGeneratedKey && a.commit.Writer.Chain != 0
	if a.skipsWrite {
		request.Partitions = nil
	}
	if a.hasFailedDependency {
		// The sequencer tests the key first, and then refuses the request.
		request.Guards, request.DependsOn = nil, neverCommitted
		return
	}
	if a.conflictPosition != 0 && a.commit.FencesRefusal {
		request.IsFence, request.Events, request.Guards = true, nil, nil
		return
	}
	if a.predecessor != nil && !a.predecessor.finished {
		request.Follows = g.session.getSequence(a.predecessor.serial)
	}
	for _, dependency := range a.dependencies {
		switch {
		case !dependency.finished:
			dependsOn = append(dependsOn, g.session.getSequence(dependency.serial))
		case dependency.lastPosition == 0:
			dependsOn = append(dependsOn, neverCommitted...)
		}
	}
	if len(dependsOn) > 0 {
		request.DependsOn = dependsOn
	}
}

// sendCommitBatches sends the new batches. When no verdict has arrived for the
// oldest batch in time, or the leader changed, it first resends the others.
func (g *Gateway) sendCommitBatches() {
	s := &g.session
	first := max(s.unsentNumber, s.batches.start)
	if first > s.batches.start && g.now >= s.resendAt {
		g.env.Probe("gateway.commit_batch_resent")
		first = s.batches.start
	}
	if first == s.batches.start {
		s.resendAt = g.now + sessionResendDelay
	}
	s.unsentNumber = s.batches.getEnd()
	for number := first; number < s.unsentNumber; number++ {
		if batch := s.batches.getElement(number); batch != nil {
			g.sendCommitBatch(batch)
		}
	}
}

func (g *Gateway) sendCommitBatch(batch *commitBatch) {
	s := &g.session
	if len(batch.appends) > int(batch.requests.Count) {
		var request protocol.CommitRequest
		for index, a := range batch.appends {
			prefetchGuards(prefetchAppends(batch.appends, index))
			g.fillCommitRequest(&request, a, g.leader.dependencyBuffer[:0])
			g.leader.requests.AddRequest(&request)
		}
		batch.requests, batch.sentAt = g.leader.requests.TakeList(), g.now
	}
	s.sentAt = g.now
	g.sendLockOperations()
	g.sendToLeader(&protocol.CommitBatch{
		Lease: s.lease, Number: batch.number, MapVersion: batch.mapVersion, Requests: batch.requests, Restored: batch.restored,
		BatchWatermark: s.batches.start, Watermark: s.getSequence(g.appends.start), Generation: g.locks.generation,
	})
}

// leaveCommitBatch ends the wait of a for a verdict. A batch that nobody waits
// for falls below the batch watermark and is not resent.
func (g *Gateway) leaveCommitBatch(a *appendOperation) {
	batch := a.commitBatch
	if batch == nil {
		return
	}
	a.commitBatch = nil
	if batch.waiterCount--; batch.waiterCount > 0 {
		return
	}
	s := &g.session
	if batch.number == s.batches.start && s.resendAt > g.now {
		s.resendAt = g.now + sessionResendDelay
	}
	removeElement(&s.batches, batch.number)
}
