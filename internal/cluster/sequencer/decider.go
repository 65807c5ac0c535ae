package sequencer

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/contention"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/window"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

const (
	// The cache misses of requestGroupLength requests overlap.
	requestGroupLength = 32
	// Committing fewer than minRunGain requests of a run together costs more than it saves.
	minRunGain = 3
)

// decider is the stage of a leader that turns requests into verdicts. It sends and logs nothing.
type decider struct {
	env        machine.Environment
	window     *window.Window
	fences     *fenceIndex
	locks      *contention.Table
	generation uint64
	// generationEnds belongs to the applied state.
	generationEnds *generationEnds
	runCommitCount uint64
	// followsChainRows is set if the latest request of any batch was a chain row.
	followsChainRows bool
	// No append with a RestoredAppend.Version follows importedThrough. importVersion is that of the latest, or 0 if it precedes this leader.
	importedThrough, importVersion uint64

	// The other fields belong to the current batch.
	batchInput
	batchResult
	requests protocol.RequestReader
	// previousSequence is that of the batch's latest commit.
	previousSequence uint64
	// rowCommits are the latest commits of chain rows, which the result lacks. They have the sequences from firstRowSequence to rowSequence.
	rowCommits                    []protocol.PackedCommit
	firstRowSequence, rowSequence uint64
}

// batchInput is a batch with the leader's speculative state.
type batchInput struct {
	batch      *protocol.CommitBatch
	tracked    *leaderLease
	clusterMap *protocol.ClusterMap
	// openToken is that of the entry that will hold the result.
	openToken dcb.FenceToken
}

type batchResult struct {
	verdicts protocol.VerdictList
	commits  commitList
	// fenceIndexes is the argument of dateFences.
	fenceIndexes []uint64
}

// decideBatch appends the commits of the result to commits.
func (d *decider) decideBatch(input batchInput, commits commitList) batchResult {
	d.batchInput, d.batchResult, d.previousSequence = input, batchResult{commits: commits}, 0
	d.verdicts.Reserve(int(input.batch.Requests.Count))
	d.decideRequests()
	return d.batchResult
}

// decideRequests decides the requests in order. Those of a run that are certain to commit do so together, and chain rows are decoded ahead.
func (d *decider) decideRequests() {
	// Another core has received the batch, and the processor would notice each of its columns too late.
	prefetch.AddElements(&d.window.PrefetchQueue, d.batch.Requests.Encoded)
	d.window.PrefetchQueue.Flush()
	d.requests.Reset(d.batch.Requests)
	admitsRuns := d.admitsRuns()
	// No run is tried before retryIndex, and after each failure that pause doubles.
	readyCount, prefetchedCount, retryIndex, pauseLength := 0, 0, 0, 0
	for index := 0; index < int(d.batch.Requests.Count); index = d.verdicts.Len() {
		var run *protocol.RequestRun
		end := index + 1
		if admitsRuns && index >= retryIndex {
			if run = d.requests.PeekRun(); run != nil {
				end = index + len(run.Summaries)
			} else if rows := d.requests.ReadChainRows(d.prefetchChainRow); len(rows.Rows) > 0 {
				d.decideChainRows(rows)
				prefetchedCount, d.followsChainRows = max(prefetchedCount, d.verdicts.Len()), true
				continue
			}
		}
		if run == nil && d.followsChainRows {
			// Further chain rows probably follow this request, and they start their own loads.
			prefetchedCount = max(prefetchedCount, end)
		} else if end > readyCount {
			// The loads for these requests were queued during earlier ones, unless the batch or a long run has just started.
			prefetchedCount = d.prefetchRequests(index, prefetchedCount, end)
			d.window.PrefetchQueue.Flush()
			readyCount, prefetchedCount = prefetchedCount, d.prefetchRequests(index, prefetchedCount, prefetchedCount+max(end-index, requestGroupLength))
		}
		if d.followsChainRows = false; run != nil {
			count := d.commitRun(run)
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
		d.decideRequest(d.requests.ReadRequest())
	}
}

// prefetchRequests queues the loads for the requests from start to end, of which index is the next to be decided. It returns the later bound.
func (d *decider) prefetchRequests(index, start, end int) int {
	keys, tags := d.requests.PeekNames(start-index, end-start)
	d.window.Prefetch(start-index, keys, tags)
	d.fences.prefetchKeys(&d.window.PrefetchQueue, keys)
	d.locks.Prefetch(tags)
	return max(start, end)
}

// admitsRuns reports whether the requests of the batch pass the checks of the map and of its restore.
func (d *decider) admitsRuns() bool {
	batch, restore := d.batch, &d.clusterMap.Restore
	return len(batch.Restored) == 0 && restore.AdmitsAppend(0) && batch.MapVersion >= restore.Version &&
		(batch.MapVersion >= d.clusterMap.Version || !slices.ContainsFunc(d.clusterMap.Partitions, func(p protocol.Partition) bool { return p.ChangedVersion > batch.MapVersion }))
}

// commitRun commits the first count requests of run, for which checkRequest is certain to pass.
func (d *decider) commitRun(run *protocol.RequestRun) (count int) {
	head := d.window.Head()
	if run.MinSequence < d.tracked.watermarks.sequence || run.MaxPartition >= uint64(len(d.clusterMap.Partitions)) ||
		!run.MaxToken.Precedes(dcb.FenceToken{Position: head, LogIndex: d.openToken.LogIndex}) {
		return 0
	}
	if count = d.window.CommitRun(run, d.fences.countUnfenced(run, d.locks.CountUnlocked(run, len(run.Summaries)))); count > 0 {
		d.verdicts.AddCommits(head+1, count)
		d.commits = d.commits.appendRun(run.PreviousSequence-d.previousSequence, run.Commits[:count])
		d.previousSequence = d.tracked.committed.addCommits(run.PreviousSequence, run.Commits[:count])
		d.requests.SkipRequests(count)
		d.runCommitCount += uint64(count)
	}
	return count
}

// decideRequest decides the next request of the batch, which is nil if it is malformed.
func (d *decider) decideRequest(request *protocol.CommitRequest) {
	if request == nil {
		d.verdicts.Add(&protocol.Verdict{Code: protocol.VerdictRetry})
		return
	}
	batch, tracked := d.batch, d.tracked
	var restored protocol.RestoredAppend
	if index := d.verdicts.Len(); index < len(batch.Restored) {
		restored = batch.Restored[index]
	}
	d.window.KeyAfter = restored.KeyAfter
	isAdmitted := d.clusterMap.Restore.AdmitsAppend(restored.Version)
	if restored.Version&protocol.PlanIDBit != 0 {
		d.window.KeyAfter = 0
		isAdmitted = d.clusterMap.Restore.AdmitsAppend(0) && (restored.Version == d.importVersion || d.importedThrough <= restored.KeyAfter)
	}
	verdict := protocol.Verdict{Code: protocol.VerdictRestoreMismatch}
	if isAdmitted && d.checkRequest(request, &verdict) {
		verdict.Code, verdict.Position = protocol.VerdictCommitted, d.window.Commit(request)
	}
	d.locks.RecordVerdict(batch.Lease, request, &verdict)
	d.verdicts.Add(&verdict)
	if request.Writer.Chain != 0 {
		tracked.recordRefusal(request, verdict.Code)
	}
	if verdict.Code != protocol.VerdictCommitted {
		return
	}
	if tracked.committed.addSequence(request.Sequence); len(request.Events) > 0 {
		if restored.Version != 0 {
			d.importedThrough, d.importVersion = d.window.Head(), restored.Version
		}
		if restored.Timestamp != 0 {
			d.commits = d.commits.appendTimestamp(restored.Timestamp)
		}
		d.commits, d.previousSequence = d.commits.appendCommit(request, d.previousSequence), request.Sequence
	}
}

// checkRequest reports whether request commits, and otherwise sets refusal. Returning a
// verdict would make every commit copy one, and each copy would wait for the stores to the window.
func (d *decider) checkRequest(request *protocol.CommitRequest, refusal *protocol.Verdict) bool {
	batch, tracked := d.batch, d.tracked
	switch {
	case request.Sequence < tracked.watermarks.sequence:
		d.env.Probe("sequencer_attempt_fenced")
		*refusal = protocol.Verdict{Code: protocol.VerdictFenced}
	case !d.areQuorumsValid(request.Partitions, batch.MapVersion):
		d.env.Probe("sequencer_map_outdated")
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry}
	case batch.MapVersion < d.clusterMap.Restore.Version:
		// The gateway has checked the request's positions against an earlier fork.
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry}
	case request.Follows != 0 && !tracked.isDecided(request.Follows):
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry}
	case request.IsFence && request.Writer.Chain == 0 && len(request.Guards) == 0:
		if d.window.CheckKey(request, refusal) {
			d.fenceKey(request)
			*refusal = protocol.Verdict{Code: protocol.VerdictKeyFenced, Position: d.window.Head()}
		}
	case request.Generation != 0 && request.Generation != d.generation && !d.generationEnds.hasCommitted(request.Generation, request.HandoffPosition):
		if d.env.Probe("sequencer_handoff_lost"); d.window.CheckKey(request, refusal) {
			*refusal = protocol.Verdict{Code: protocol.VerdictLeaderChanged}
		}
	default:
		return d.checkConditions(request, refusal)
	}
	return false
}

// checkConditions is the part of checkRequest that consults the window, the key fences and the locks.
func (d *decider) checkConditions(request *protocol.CommitRequest, refusal *protocol.Verdict) bool {
	if passed := d.window.Check(request, d.tracked.committed.containsAll(request.DependsOn), refusal); !passed {
		if refusal.Code == protocol.VerdictRetry && refusal.Position != 0 {
			d.env.Probe("sequencer_scan_abandoned")
		} else if refusal.Code == protocol.VerdictGuardFailed && request.FencesRefusal {
			d.fenceKey(request)
		} else if refusal.Code == protocol.VerdictGuardFailed && request.Guards[refusal.GuardIndex].FencesKey {
			refusal.HasFencedKey = d.fenceProvisionalKey(request)
		}
		return false
	}
	if request.IsFence {
		d.fenceKey(request)
	} else if !request.FenceToken.Precedes(dcb.FenceToken{Position: d.window.Head(), LogIndex: d.openToken.LogIndex}) {
		// No client can have learned this token, and it would pass every fence.
		*refusal = protocol.Verdict{Code: protocol.VerdictBeyondHead, Position: d.window.Head()}
		return false
	} else if d.fences.isFenced(request.Key.Low, request.FenceToken) {
		*refusal = d.refuseAsFenced(request)
		return false
	}
	if d.locks.MustWait(d.batch.Lease, request) {
		*refusal = protocol.Verdict{Code: protocol.VerdictWait, LogIndex: d.generation}
		return false
	}
	return true
}

// areQuorumsValid reports whether partitions are sorted and distinct, exist,
// and have the same replicas and incarnations as in the map with mapVersion.
func (d *decider) areQuorumsValid(partitions []protocol.PartitionID, mapVersion uint64) bool {
	placements, isMapCurrent := d.clusterMap.Partitions, mapVersion >= d.clusterMap.Version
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
