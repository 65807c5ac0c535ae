package sequencer

import (
	"bytes"
	"fmt"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file passes each commit batch to the decider once, logs the result, and answers.

func (l *leader) handleCommitBatch(from protocol.Address, batch *protocol.CommitBatch) {
	tracked := l.leases[batch.Lease]
	if tracked == nil {
		// An expiry that is only proposed may never commit, so it is not announced.
		if l.state.hasExpired(batch.Lease) {
			l.env.Send(from, &protocol.LeaseExpired{Lease: batch.Lease})
		}
		return
	}
	tracked.silence, tracked.address = 0, from
	tracked.mayReclaim = tracked.mayReclaim && batch.Generation != l.decider.generation
	_, isPending := tracked.pendingBatches[batch.Number]
	switch {
	case batch.Number == 0:
		if !l.isOverloaded() && tracked.watermarks.advanceWatermarks(getWatermarks(batch)) {
			l.addBatch(decidedBatch{lease: batch.Lease, watermarks: tracked.watermarks})
		}
		l.sendVerdicts(from, &protocol.VerdictBatch{Lease: batch.Lease}, batch.MapVersion)
	case batch.Number < tracked.watermarks.batch:
		l.env.Probe("sequencer_batch_below_watermark")
	case isPending || l.resendVerdicts(from, batch):
		l.env.Probe("sequencer_batch_resent")
	case l.isOverloaded():
		l.env.Probe("sequencer_overloaded")
	default:
		l.decideBatch(from, batch, tracked)
	}
}

func getWatermarks(batch *protocol.CommitBatch) watermarks {
	return watermarks{sequence: batch.Watermark, batch: batch.BatchWatermark}
}

// resendVerdicts sends the recorded verdicts of batch, and reports whether there are any.
func (l *leader) resendVerdicts(to protocol.Address, batch *protocol.CommitBatch) bool {
	holder := l.state.findLease(batch.Lease)
	if holder == nil {
		return false
	}
	index, found := holder.searchBatch(batch.Number)
	if !found {
		return false
	}
	var verdicts protocol.VerdictList
	if err := protocol.Decode(holder.batches[index].verdicts, &verdicts); err != nil {
		l.env.Fail(fmt.Errorf("decode verdicts of batch %d of lease %d: %w", batch.Number, batch.Lease, err))
		return true
	}
	for _, verdict := range verdicts.FindRefusals(protocol.VerdictKeyFenced) {
		verdict.FenceAge = 0 // It may refer to the clock of another node.
	}
	l.sendVerdicts(to, &protocol.VerdictBatch{Lease: batch.Lease, Number: batch.Number, Verdicts: verdicts}, batch.MapVersion)
	// An earlier leader may have decided the batch. Its commits can still serve as dependencies, and reclaimed locks may drain for them.
	requests := batch.Requests.Decode()
	for index := range min(verdicts.Len(), len(requests)) {
		if verdicts.Get(index).Code == protocol.VerdictCommitted {
			l.leases[batch.Lease].committed.addSequence(requests[index].Sequence)
			l.decider.locks.EndDrain(protocol.AttemptID{Lease: batch.Lease, Sequence: requests[index].Sequence})
		}
	}
	return true
}

func (l *leader) decideBatch(from protocol.Address, batch *protocol.CommitBatch, tracked *leaderLease) {
	tracked.watermarks.advanceWatermarks(getWatermarks(batch))
	commitsOffset := len(l.openCommits)
	decided := l.decider.decideBatch(batchInput{batch, tracked, l.clusterMap, dcb.FenceToken{Position: l.open.head, LogIndex: l.nextIndex}}, l.openCommits)
	reply := &protocol.VerdictBatch{Lease: batch.Lease, Number: batch.Number, Verdicts: decided.verdicts}
	l.openCommits = decided.commits
	tracked.pendingBatches[batch.Number] = batch.MapVersion
	l.pendingVerdictCount += reply.Verdicts.Len()
	l.replies = append(l.replies, pendingReply{l.nextIndex, from, reply, decided.fenceIndexes})
	l.buffer = protocol.Encode(l.buffer[:0], &reply.Verdicts)
	l.addBatch(decidedBatch{
		lease:         batch.Lease,
		watermarks:    tracked.watermarks,
		recordedBatch: recordedBatch{batch.Number, bytes.Clone(l.buffer)},
		commits:       l.openCommits[commitsOffset:],
	})
}

func (l *leader) addBatch(batch decidedBatch) {
	l.open.batches = append(l.open.batches, batch)
	if l.openBytes += batchHeaderBytes + len(batch.verdicts) + len(batch.commits); l.openBytes >= maxCommandBytes {
		l.proposeCommand()
	}
}

// releaseVerdicts sends the reply to a batch whose entry has been applied.
func (l *leader) releaseVerdicts(to protocol.Address, reply *protocol.VerdictBatch) {
	l.pendingVerdictCount -= reply.Verdicts.Len()
	var mapVersion uint64
	if tracked := l.leases[reply.Lease]; tracked != nil {
		mapVersion = tracked.pendingBatches[reply.Number]
		delete(tracked.pendingBatches, reply.Number)
	}
	l.sendVerdicts(to, reply, mapVersion)
}

func (l *leader) sendVerdicts(to protocol.Address, reply *protocol.VerdictBatch, mapVersion uint64) {
	reply.Head, reply.LogIndex, reply.WindowStart, reply.Generation = l.state.head, l.state.applied.Index, l.decider.window.Start(), l.decider.generation
	if mapVersion < l.state.clusterMap.Version && len(reply.Verdicts.FindRefusals(protocol.VerdictRetry))+len(reply.Verdicts.FindRefusals(protocol.VerdictRestoreMismatch)) > 0 {
		reply.Map = l.state.clusterMap
	}
	reply.AcceptsFrequentFrames = l.slots.acceptsFrequentFrames()
	l.sendLockNotices(reply.Lease)
	l.env.Send(to, reply)
}
