package gateway

import (
	"fmt"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

func (g *Gateway) handleVerdicts(from protocol.NodeID, reply *protocol.VerdictBatch) {
	if g.session.lease == 0 || reply.Lease != g.session.lease {
		return
	}
	if from == g.leader.node {
		g.setLeader(from)
	}
	g.observeGeneration(reply.Generation)
	g.locks.maySendOften = reply.AcceptsFrequentFrames
	g.head = max(g.head, reply.Head)
	g.verdictToken = g.verdictToken.Max(dcb.FenceToken{Position: reply.Head, LogIndex: reply.LogIndex})
	// A call that follows one of these refusals must find the token.
	g.recordFenceToken()
	// The window also holds undecided appends, so it may start beyond the head.
	g.windowStart = min(max(g.windowStart, reply.WindowStart), g.head)
	if reply.Map != nil {
		g.installMap(reply.Map)
	}
	batch := g.session.batches.getElement(reply.Number)
	if batch == nil {
		return
	}
	if reply.Verdicts.Len() != len(batch.appends) {
		g.env.Fail(fmt.Errorf("batch %d has %d requests but %d verdicts", batch.number, len(batch.appends), reply.Verdicts.Len()))
		return
	}
	for index, a := range batch.appends {
		prefetchAppends(batch.appends, index)
		if a.commitBatch == batch {
			g.applyVerdict(a, new(reply.Verdicts.Get(index)))
		}
	}
}

func (g *Gateway) applyVerdict(a *appendOperation, verdict *protocol.Verdict) {
	switch verdict.Code {
	case protocol.VerdictCommitted:
		if len(a.commit.Events) > 0 {
			g.admission.commits.RecordLatency(g.now - a.startedAt)
			g.stages.recordCommit(a, g.now)
			g.hotTags.recordCommit(a.commit.Events, a.call.Request, g.topology.clusterMap.Hasher)
		}
		g.acknowledgeAppend(a, verdict.Position, false)
	case protocol.VerdictDuplicate, protocol.VerdictKeyReused:
		g.handleUsedKey(a, verdict.Position, verdict.Code == protocol.VerdictDuplicate)
	case protocol.VerdictKeyFenced:
		g.handleFenceVerdict(a, verdict)
	case protocol.VerdictRetry:
		a.requiredCheckEnd = min(verdict.Position, g.head)
		g.retryAppend(a)
	case protocol.VerdictWait:
		g.handleWaitVerdict(a, verdict.LogIndex)
	case protocol.VerdictLeaderChanged:
		g.refuseDependent(a)
	case protocol.VerdictDependencyFailed:
		g.handleDependencyVerdict(a)
	case protocol.VerdictGuardFailed:
		if a.commit.Guards[verdict.GuardIndex].IsLimit {
			g.refuseLimit(a, verdict)
		} else {
			g.refuseConflict(a, int(verdict.GuardIndex), verdict.Position)
		}
	case protocol.VerdictRestoreMismatch:
		g.handleRestoreMismatch(a)
	case protocol.VerdictBeyondHead:
		g.finishAppend(a, dcb.AppendResult{}, translate.ExplainBeyondHead(&a.commit, verdict))
	default:
		// The watermark never passes an unfinished append, so none is fenced.
		g.env.Fail(fmt.Errorf("unexpected verdict code %d for an unfinished append", verdict.Code))
	}
}

// retryAppend submits a again. Acknowledgments that are still valid are kept.
func (g *Gateway) retryAppend(a *appendOperation) {
	g.env.Probe("gateway.append_retried")
	g.resubmitAppend(a)
}

func (g *Gateway) resubmitAppend(a *appendOperation) {
	if s := &g.session; a.getChainLink() != nil && a.commitBatch.number >= s.retryBarrier {
		s.retryBarrier = s.batches.getEnd()
	}
	a.skipsWrite = a.isRefusalCertain() || len(a.commit.Events) == 0
	if _, isMissing := g.topology.findMissingQuorum(a); isMissing {
		a.prepareCount = 0
	}
	g.recheckAppend(a)
}

func (g *Gateway) handleDependencyVerdict(a *appendOperation) {
	if a.recordFailedDependencies(); !a.hasFailedDependency {
		// The dependency is itself being retried, or its batch was overtaken.
		g.retryAppend(a)
		return
	}
	g.refuseDependent(a)
}

func (g *Gateway) refuseDependent(a *appendOperation) {
	g.finishAppend(a, dcb.AppendResult{}, translate.NewDependencyFailedError())
}

func (g *Gateway) refuseConflict(a *appendOperation, guardIndex int, position uint64) {
	if a.commit.Generation != 0 && a.commit.Generation != g.locks.generation {
		// The position of the handoff may never have committed.
		g.refuseDependent(a)
		return
	}
	conflict := translate.NewConflictError(guardIndex, position, g.getFenceToken())
	known := g.contended.findContendedItem(a, guardIndex)
	conflict.RetryAfter = g.recordConflict(a, guardIndex, position)
	if known != nil && a.call.Caller.MayRead {
		g.claimForRetry(a, guardIndex, known, conflict)
	}
	g.finishAppend(a, dcb.AppendResult{}, conflict)
}

func (g *Gateway) refuseLimit(a *appendOperation, verdict *protocol.Verdict) {
	g.markContended(a, int(verdict.GuardIndex)).refusedTotal = verdict.Total
	limitIndex := int(verdict.GuardIndex) - (len(a.commit.Guards) - len(a.call.Request.Limits))
	g.finishAppend(a, dcb.AppendResult{}, translate.ExplainFailedLimit(&a.commit, verdict, limitIndex, a.ownTotals, g.getFenceToken()))
}
