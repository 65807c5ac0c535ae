package sequencer

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

// This file turns commit batches into verdicts.

const (
	// The cache misses of requestGroupLength requests overlap.
	requestGroupLength = 32
	// Committing fewer than minRunGain requests of a run together costs more than it saves.
	minRunGain = 3
)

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
			l.locks.EndDrain(protocol.AttemptID{Lease: batch.Lease, Sequence: requests[index].Sequence})
		}
	}
	return true
}

func (l *leader) decideBatch(from protocol.Address, batch *protocol.CommitBatch, tracked *leaderLease) {
	tracked.watermarks.advanceWatermarks(getWatermarks(batch))
	reply := &protocol.VerdictBatch{Lease: batch.Lease, Number: batch.Number}
	commitsOffset := len(l.openCommits)
	l.decideRequests(&batchDecision{batch: batch, tracked: tracked, verdicts: &reply.Verdicts})
	tracked.pendingBatches[batch.Number] = batch.MapVersion
	l.pendingVerdictCount += reply.Verdicts.Len()
	l.replies, l.fenceIndexes = append(l.replies, pendingReply{l.nextIndex, from, reply, l.fenceIndexes}), nil
	l.buffer = protocol.Encode(l.buffer[:0], &reply.Verdicts)
	l.addBatch(decidedBatch{
		lease:         batch.Lease,
		watermarks:    tracked.watermarks,
		recordedBatch: recordedBatch{batch.Number, bytes.Clone(l.buffer)},
		commits:       l.openCommits[commitsOffset:],
	})
}

// batchDecision is a batch that is being decided.
type batchDecision struct {
	batch    *protocol.CommitBatch
	tracked  *leaderLease
	verdicts *protocol.VerdictList
	// previousSequence is that of the batch's latest commit in the commit list.
	previousSequence uint64
}

// decideRequests decides the requests in order. Those of a run that are certain to commit do so together, and the others one by one.
func (l *leader) decideRequests(d *batchDecision) {
	// Another core has received the batch, and the processor would notice each of its columns too late.
	prefetch.AddElements(&l.window.PrefetchQueue, d.batch.Requests.Encoded)
	l.window.PrefetchQueue.Flush()
	l.requests.Reset(d.batch.Requests)
	admitsRuns := l.admitsRuns(d.batch)
	// No run is tried before retryIndex, and after each failure that pause doubles.
	readyCount, prefetchedCount, retryIndex, pauseLength := 0, 0, 0, 0
	for index := 0; index < int(d.batch.Requests.Count); index = d.verdicts.Len() {
		var run *protocol.RequestRun
		end := index + 1
		if admitsRuns && index >= retryIndex {
			if run = l.requests.PeekRun(); run != nil {
				end = index + len(run.Summaries)
			}
		}
		if end > readyCount {
			// The loads for these requests were queued during earlier ones, unless the batch or a long run has just started.
			prefetchedCount = l.prefetchRequests(index, prefetchedCount, end)
			l.window.PrefetchQueue.Flush()
			readyCount, prefetchedCount = prefetchedCount, l.prefetchRequests(index, prefetchedCount, prefetchedCount+max(end-index, requestGroupLength))
		}
		if run != nil {
			count := l.commitRun(d, run)
			if count >= minRunGain {
				pauseLength = 0
			} else if index+count < end {
				pauseLength = 2*pauseLength + 1
			}
			if index+count == end {
				continue
			}
			retryIndex = index + count + pauseLength
		}
		l.decideRequest(d, l.requests.ReadRequest())
	}
}

// prefetchRequests queues the loads for the requests from start to end, of which index is the next to be decided. It returns the later bound.
func (l *leader) prefetchRequests(index, start, end int) int {
	keys, tags := l.requests.PeekNames(start-index, end-start)
	l.window.Prefetch(start-index, keys, tags)
	l.fences.prefetchKeys(&l.window.PrefetchQueue, keys)
	l.locks.Prefetch(tags)
	return max(start, end)
}

// admitsRuns reports whether the requests of batch pass the checks of the map and of its restore.
func (l *leader) admitsRuns(batch *protocol.CommitBatch) bool {
	restore := &l.clusterMap.Restore
	return len(batch.Restored) == 0 && restore.AdmitsAppend(0) && batch.MapVersion >= restore.Version &&
		(batch.MapVersion >= l.clusterMap.Version || !slices.ContainsFunc(l.clusterMap.Partitions, func(p protocol.Partition) bool { return p.ChangedVersion > batch.MapVersion }))
}

// commitRun commits the first count requests of run, for which checkRequest is certain to pass.
func (l *leader) commitRun(d *batchDecision, run *protocol.RequestRun) (count int) {
	head := l.window.Head()
	if run.MinSequence < d.tracked.watermarks.sequence || run.MaxPartition >= uint64(len(l.clusterMap.Partitions)) ||
		!run.MaxToken.Precedes(dcb.FenceToken{Position: head, LogIndex: l.nextIndex}) {
		return 0
	}
	if count = l.window.CommitRun(run, l.fences.countUnfenced(run, l.locks.CountUnlocked(run, len(run.Summaries)))); count > 0 {
		d.verdicts.AddCommits(head+1, count)
		l.openCommits = l.openCommits.appendRun(run.PreviousSequence-d.previousSequence, run.Commits[:count])
		d.previousSequence = d.tracked.committed.addCommits(run.PreviousSequence, run.Commits[:count])
		l.requests.SkipRequests(count)
		l.runCommitCount += uint64(count)
	}
	return count
}

// decideRequest decides the next request of the batch, which is nil if it is malformed.
func (l *leader) decideRequest(d *batchDecision, request *protocol.CommitRequest) {
	if request == nil {
		d.verdicts.Add(&protocol.Verdict{Code: protocol.VerdictRetry})
		return
	}
	batch, tracked := d.batch, d.tracked
	var restored protocol.RestoredAppend
	if index := d.verdicts.Len(); index < len(batch.Restored) {
		restored = batch.Restored[index]
	}
	l.window.KeyAfter = restored.KeyAfter
	verdict := protocol.Verdict{Code: protocol.VerdictRestoreMismatch}
	if l.clusterMap.Restore.AdmitsAppend(restored.Version) && l.checkRequest(request, tracked, batch, &verdict) {
		verdict.Code, verdict.Position = protocol.VerdictCommitted, l.window.Commit(request)
	}
	l.locks.RecordVerdict(batch.Lease, request, &verdict)
	d.verdicts.Add(&verdict)
	if request.Writer.Chain != 0 {
		tracked.recordRefusal(request, verdict.Code)
	}
	if verdict.Code != protocol.VerdictCommitted {
		return
	}
	if tracked.committed.addSequence(request.Sequence); len(request.Events) > 0 {
		if restored.Timestamp != 0 {
			l.openCommits = l.openCommits.appendTimestamp(restored.Timestamp)
		}
		l.openCommits, d.previousSequence = l.openCommits.appendCommit(request, d.previousSequence), request.Sequence
	}
}

// recordRefusal records the verdict of a chain member if no further submission of it can commit.
func (t *leaderLease) recordRefusal(request *protocol.CommitRequest, code protocol.VerdictCode) {
	switch code {
	case protocol.VerdictDuplicate, protocol.VerdictKeyReused:
		if request.HasGeneratedKey {
			t.refused.addSequence(request.Sequence)
			return
		}
	case protocol.VerdictDependencyFailed:
		if !slices.ContainsFunc(request.DependsOn, t.hasFailed) {
			return
		}
	case protocol.VerdictGuardFailed, protocol.VerdictLeaderChanged, protocol.VerdictBeyondHead:
	default:
		return
	}
	t.refused.addSequence(request.Sequence)
	t.failed.addSequence(request.Sequence)
}

// hasFailed reports whether no dependent of sequence can commit. No attempt has sequence 0.
func (t *leaderLease) hasFailed(sequence uint64) bool {
	return sequence == 0 || t.failed.containsAll([]uint64{sequence})
}

func (t *leaderLease) isDecided(sequence uint64) bool {
	return t.committed.containsAll([]uint64{sequence}) || t.refused.containsAll([]uint64{sequence})
}

// checkRequest reports whether request commits, and otherwise sets refusal. Returning a
// verdict would make every commit copy one, and each copy would wait for the stores to the window.
func (l *leader) checkRequest(request *protocol.CommitRequest, tracked *leaderLease, batch *protocol.CommitBatch, refusal *protocol.Verdict) bool {
	switch {
	case request.Sequence < tracked.watermarks.sequence:
		l.env.Probe("sequencer_attempt_fenced")
		*refusal = protocol.Verdict{Code: protocol.VerdictFenced}
	case !l.areQuorumsValid(request.Partitions, batch.MapVersion):
		l.env.Probe("sequencer_map_outdated")
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry}
	case batch.MapVersion < l.clusterMap.Restore.Version:
		// The gateway has checked the request's positions against an earlier fork.
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry}
	case request.Follows != 0 && !tracked.isDecided(request.Follows):
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry}
	case request.IsFence && request.Writer.Chain == 0 && len(request.Guards) == 0:
		if l.window.CheckKey(request, refusal) {
			l.fenceKey(request)
			*refusal = protocol.Verdict{Code: protocol.VerdictKeyFenced, Position: l.window.Head()}
		}
	case request.Generation != 0 && request.Generation != l.generation && !l.state.generationEnds.hasCommitted(request.Generation, request.HandoffPosition):
		if l.env.Probe("sequencer_handoff_lost"); l.window.CheckKey(request, refusal) {
			*refusal = protocol.Verdict{Code: protocol.VerdictLeaderChanged}
		}
	default:
		return l.checkConditions(request, tracked, batch.Lease, refusal)
	}
	return false
}

// checkConditions is the part of checkRequest that consults the window, the key fences and the locks.
func (l *leader) checkConditions(request *protocol.CommitRequest, tracked *leaderLease, id protocol.LeaseID, refusal *protocol.Verdict) bool {
	if passed := l.window.Check(request, tracked.committed.containsAll(request.DependsOn), refusal); !passed {
		if refusal.Code == protocol.VerdictRetry && refusal.Position != 0 {
			l.env.Probe("sequencer_scan_abandoned")
		} else if refusal.Code == protocol.VerdictGuardFailed && request.FencesRefusal {
			l.fenceKey(request)
		} else if refusal.Code == protocol.VerdictGuardFailed && request.Guards[refusal.GuardIndex].FencesKey {
			refusal.HasFencedKey = l.fenceProvisionalKey(request)
		}
		return false
	}
	if request.IsFence {
		l.fenceKey(request)
	} else if !request.FenceToken.Precedes(dcb.FenceToken{Position: l.window.Head(), LogIndex: l.nextIndex}) {
		// No client can have learned this token, and it would pass every fence.
		*refusal = protocol.Verdict{Code: protocol.VerdictBeyondHead, Position: l.window.Head()}
		return false
	} else if l.fences.isFenced(request.Key.Low, request.FenceToken) {
		*refusal = l.refuseAsFenced(request)
		return false
	}
	if l.locks.MustWait(id, request) {
		*refusal = protocol.Verdict{Code: protocol.VerdictWait, LogIndex: l.generation}
		return false
	}
	return true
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
	l.pendingVerdictCount -= reply.Verdicts.Len()
	var mapVersion uint64
	if tracked := l.leases[reply.Lease]; tracked != nil {
		mapVersion = tracked.pendingBatches[reply.Number]
		delete(tracked.pendingBatches, reply.Number)
	}
	l.sendVerdicts(to, reply, mapVersion)
}

func (l *leader) sendVerdicts(to protocol.Address, reply *protocol.VerdictBatch, mapVersion uint64) {
	reply.Head, reply.LogIndex, reply.WindowStart, reply.Generation = l.state.head, l.state.applied.Index, l.window.Start(), l.generation
	if mapVersion < l.state.clusterMap.Version && len(reply.Verdicts.FindRefusals(protocol.VerdictRetry))+len(reply.Verdicts.FindRefusals(protocol.VerdictRestoreMismatch)) > 0 {
		reply.Map = l.state.clusterMap
	}
	reply.AcceptsFrequentFrames = l.slots.acceptsFrequentFrames()
	l.sendLockNotices(reply.Lease)
	l.env.Send(to, reply)
}
