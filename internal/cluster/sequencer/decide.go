package sequencer

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file turns commit batches into verdicts.

// requestGroupLength requests are decoded together, and their cache misses overlap.
const requestGroupLength = 32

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
	tracked.mayReclaim = tracked.mayReclaim && batch.Generation != l.generation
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
		l.routes.batchCount++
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
	var verdicts verdictList
	if err := protocol.Decode(holder.batches[index].verdicts, &verdicts); err != nil {
		l.env.Fail(fmt.Errorf("decode verdicts of batch %d of lease %d: %w", batch.Number, batch.Lease, err))
		return true
	}
	for index := range verdicts {
		verdicts[index].FenceAge = 0 // It may refer to the clock of another node.
	}
	l.sendVerdicts(to, &protocol.VerdictBatch{Lease: batch.Lease, Number: batch.Number, Verdicts: verdicts}, batch.MapVersion)
	// An earlier leader may have decided the batch. Its commits can still serve as dependencies.
	requests := batch.Requests.Decode()
	for index := range min(len(verdicts), len(requests)) {
		if verdicts[index].Code == protocol.VerdictCommitted {
			l.leases[batch.Lease].committed.addSequence(requests[index].Sequence)
		}
	}
	return true
}

func (l *leader) decideBatch(from protocol.Address, batch *protocol.CommitBatch, tracked *leaderLease) {
	tracked.watermarks.advanceWatermarks(getWatermarks(batch))
	verdicts := make(verdictList, batch.Requests.Count)
	commitsOffset, previousSequence := len(l.openCommits), uint64(0)
	l.requests.Reset(batch.Requests)
	var group []protocol.CommitRequest
	for index := range verdicts {
		if len(group) == 0 {
			if group = l.requests.ReadGroup(requestGroupLength); len(group) == 0 {
				verdicts[index].Code = protocol.VerdictRetry // The request is malformed.
				continue
			}
			l.window.Prefetch(group)
			l.locks.Prefetch(group)
			l.fences.prefetchKeys(group)
		}
		request := &group[0]
		group = group[1:]
		var restored protocol.RestoredAppend
		if index < len(batch.Restored) {
			restored = batch.Restored[index]
		}
		verdicts[index].Code = protocol.VerdictRestoreMismatch
		if l.clusterMap.Restore.AdmitsAppend(restored.Version) {
			verdicts[index] = l.decideRequest(request, tracked, batch)
		}
		l.locks.RecordVerdict(batch.Lease, request, &verdicts[index])
		if verdicts[index].Code == protocol.VerdictCommitted {
			tracked.committed.addSequence(request.Sequence)
			if len(request.Events) == 0 {
				continue
			}
			if restored.Timestamp != 0 {
				l.openCommits = l.openCommits.appendTimestamp(restored.Timestamp)
			}
			l.openCommits, previousSequence = l.openCommits.appendCommit(request, previousSequence), request.Sequence
		}
	}
	tracked.pendingBatches[batch.Number] = batch.MapVersion
	l.pendingVerdictCount += len(verdicts)
	l.replies = append(l.replies, pendingReply{l.nextIndex, from, &protocol.VerdictBatch{Lease: batch.Lease, Number: batch.Number, Verdicts: verdicts}})
	l.buffer = protocol.Encode(l.buffer[:0], &verdicts)
	l.addBatch(decidedBatch{
		lease:         batch.Lease,
		watermarks:    tracked.watermarks,
		recordedBatch: recordedBatch{batch.Number, bytes.Clone(l.buffer)},
		commits:       l.openCommits[commitsOffset:],
	})
}

func (l *leader) decideRequest(request *protocol.CommitRequest, tracked *leaderLease, batch *protocol.CommitBatch) protocol.Verdict {
	if request.Sequence < tracked.watermarks.sequence {
		l.env.Probe("sequencer_attempt_fenced")
		return protocol.Verdict{Code: protocol.VerdictFenced}
	}
	if !l.areQuorumsValid(request.Partitions, batch.MapVersion) {
		l.env.Probe("sequencer_map_outdated")
		return protocol.Verdict{Code: protocol.VerdictRetry}
	}
	if request.IsFence && request.Writer.Chain == 0 {
		if verdict, isUnused := l.window.CheckKey(request); !isUnused {
			return verdict
		}
		l.fenceKey(request)
		return protocol.Verdict{Code: protocol.VerdictKeyFenced}
	}
	if request.Generation != 0 && request.Generation != l.generation && !l.state.generationEnds.hasCommitted(request.Generation, request.HandoffPosition) {
		l.env.Probe("sequencer_handoff_lost")
		if verdict, isUnused := l.window.CheckKey(request); !isUnused {
			return verdict
		}
		return protocol.Verdict{Code: protocol.VerdictLeaderChanged}
	}
	if verdict, passed := l.window.Check(request, tracked.committed.containsAll(request.DependsOn)); !passed {
		if verdict.Code == protocol.VerdictRetry && verdict.Position != 0 {
			l.env.Probe("sequencer_scan_abandoned")
		} else if verdict.Code == protocol.VerdictGuardFailed && request.FencesRefusal {
			l.fenceKey(request)
		}
		return verdict
	}
	if request.IsFence {
		l.fenceKey(request)
	} else if l.fences.isFenced(request.Key.Low, request.FenceToken) {
		return l.refuseAsFenced(request)
	}
	if l.locks.MustWait(batch.Lease, request) {
		return protocol.Verdict{Code: protocol.VerdictWait, LogIndex: l.generation}
	}
	return l.window.Commit(request)
}

// areQuorumsValid reports whether partitions are sorted and distinct, exist,
// and have the same replicas and incarnations as in the map with mapVersion.
func (l *leader) areQuorumsValid(partitions []protocol.PartitionID, mapVersion uint64) bool {
	placements, isMapCurrent := l.clusterMap.Partitions, mapVersion >= l.clusterMap.Version
	for index, partition := range partitions {
		if int(partition) >= len(placements) || index > 0 && partition <= partitions[index-1] {
			return false
		}
		if !isMapCurrent && placements[partition].ChangedVersion > mapVersion {
			return false
		}
	}
	return true
}

func (l *leader) addBatch(batch decidedBatch) {
	l.open.batches = append(l.open.batches, batch)
	if l.openBytes += batchHeaderBytes + len(batch.verdicts) + len(batch.commits); l.openBytes >= maxCommandBytes {
		l.proposeCommand()
	}
}

// releaseVerdicts sends the reply to a batch whose entry has been applied.
func (l *leader) releaseVerdicts(to protocol.Address, reply *protocol.VerdictBatch) {
	l.pendingVerdictCount -= len(reply.Verdicts)
	for index := range reply.Verdicts {
		if verdict := &reply.Verdicts[index]; verdict.Code == protocol.VerdictKeyFenced && verdict.LogIndex != 0 {
			verdict.FenceAge += l.env.Now()
		}
	}
	var mapVersion uint64
	if tracked := l.leases[reply.Lease]; tracked != nil {
		mapVersion = tracked.pendingBatches[reply.Number]
		delete(tracked.pendingBatches, reply.Number)
	}
	l.sendVerdicts(to, reply, mapVersion)
}

func (l *leader) sendVerdicts(to protocol.Address, reply *protocol.VerdictBatch, mapVersion uint64) {
	reply.Head, reply.LogIndex, reply.WindowStart, reply.Generation = l.state.head, l.state.applied.Index, l.window.Start(), l.generation
	isRetry := func(verdict protocol.Verdict) bool { return verdict.Code == protocol.VerdictRetry }
	if mapVersion < l.state.clusterMap.Version && slices.ContainsFunc(reply.Verdicts, isRetry) {
		reply.Map = l.state.clusterMap
	}
	l.sendLockNotices(reply.Lease)
	l.env.Send(to, reply)
}
