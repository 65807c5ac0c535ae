package gateway

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/resend"
)

// appendOperation coordinates one append. Its prepares and checks run at the
// same time; when both are complete it is submitted to the sequencer.
type appendOperation struct {
	operation
	// Every prepare reply reads the next four fields, so they lie next to operation.
	quorums verifiedQuorums
	// commitBatch is set while a commit request is outstanding. Only then can
	// the append commit, so at any other time a refusal is definite.
	commitBatch *commitBatch
	// skipsWrite is set while a refusal is expected. A commit request then
	// only resolves the idempotency key and confirms the refusal.
	skipsWrite bool
	// isRunnable is set while scheduleAppend has the append in Gateway.runnable.
	isRunnable bool

	call backend.AppendCall
	// serial is the index in Gateway.appends.
	serial uint64
	stored storedForms
	// commitBytes bounds the encoding of commit.
	commitBytes int
	// commit accumulates the results of checks.
	commit          protocol.CommitRequest
	participants    []protocol.PartitionID
	hasGeneratedKey bool
	// requiredCheckEnd is the position up to which partitions must check the
	// guards, because the sequencer found them too expensive.
	requiredCheckEnd uint64
	// restored is zero except in a restore.
	restored protocol.RestoredAppend
	// isRestore makes metadata and a command hash count when the key has committed.
	isRestore bool
	// keyStatus receives the answer of a check, and is nil for an append; see key_lookup.go.
	keyStatus *dcb.KeyStatus
	// ownTotals has, for a provisional append, the total of its own events for each limit.
	ownTotals []protocol.Total
	// isKeyUsed is set while the record that holds the key is looked up; see used_key.go.
	isKeyUsed, hasEqualDigest bool
	// fence has a token if the caller sent none, and the call thus began at this gateway; see call_start.go.
	fence     resend.Fence
	arrivedAt time.Duration

	// conflictPosition, when not 0, is a committed event that fails the guard
	// at index conflictGuard.
	conflictPosition uint64
	conflictGuard    int
	// refusalHead is a head that was requested after the conflict was found, or 0.
	refusalHead    uint64
	isAwaitingHead bool

	// deliveries name the prepare batches that carried the append under this lease.
	deliveries   []delivery
	prepareCount int
	preparedAt   time.Duration
	// epochNumber is the epoch that waits for the append, or 0.
	epochNumber uint64
	stages      stageTimes

	// isUncertain is set when a commit request was outstanding as its lease
	// expired. From then on only a key check gives a definite outcome.
	isUncertain  bool
	renewalCount uint8
	// lastPosition is that of the last event once this call has committed it, and otherwise 0.
	lastPosition uint64

	// dependencies are the chain members that must commit first, and dependents
	// wait for this append to be submitted.
	dependencies, dependents []*appendOperation
	hasFailedDependency      bool
	undecidedHandoffCount    int32
	// predecessor is the member that dcb.ChainLink.Follows names, if it was unfinished.
	predecessor *appendOperation
	// releases are sent once the leader has no commit request of the append; see claims.go.
	releases []*lockClaim
	// isWaiting is set from a VerdictWait to its notice, and mayResubmit if the notice came first.
	isWaiting, mayResubmit bool

	// admittedPartitions and admittedItem count the append as admittedWeight; see admission.go.
	admittedPartitions []protocol.PartitionID
	admittedItem       *resource
	admittedWeight     int64
	// admittedBy is the contended item of the guard at index admittedGuard, or nil; see contention.go.
	admittedBy    *contendedItem
	admittedGuard int
	isDeferred    bool

	// inline backs the slices of a small append, which saves their allocations.
	inline struct {
		deliveries               [9]delivery
		dependencies, dependents [1]*appendOperation
		events                   [1]protocol.EventSummary
		names                    [6]protocol.Fingerprint
		participants             [4]protocol.PartitionID
	}
}

func (a *appendOperation) startOperation(g *Gateway) {
	a.serial = g.appends.pushBack(a)
	g.session.usedAt = g.now
	g.markCallStart(a)
	if g.joinChain(a) && g.admitAppend(a) {
		g.beginAttempt(a)
	}
}

// scheduleAppend makes the next Flush advance a.
func (g *Gateway) scheduleAppend(a *appendOperation) {
	if !a.isRunnable {
		a.isRunnable, g.runnable = true, append(g.runnable, a)
	}
}

func (g *Gateway) advanceAppends() {
	// Advancing one append can schedule others.
	for index := 0; index < len(g.runnable); index++ {
		prefetchAppends(g.runnable, index)
		a := g.runnable[index]
		a.isRunnable = false
		g.advanceAppend(a)
	}
	clear(g.runnable)
	g.runnable = g.runnable[:0]
}

// advanceAppend takes whichever step a is ready for. It is idempotent.
func (g *Gateway) advanceAppend(a *appendOperation) {
	if a.finished || a.isDeferred || a.isWaiting || a.isKeyUsed || a.commitBatch != nil || g.session.lease == 0 || g.stopIfEnded(a) {
		return
	}
	if a.isRefusedLocally() {
		g.advanceRefusal(a)
		return
	}
	if !a.skipsWrite && a.prepareCount == 0 {
		g.sendPrepares(a)
		return
	}
	if a.pendingScans > 0 {
		return
	}
	if !a.skipsWrite {
		if _, isMissing := g.topology.findMissingQuorum(a); isMissing {
			return
		}
	}
	if a.epochNumber != 0 {
		a.stages = stageTimes{epochNumber: a.epochNumber, readyAt: g.now}
		g.epoch.leaveEpoch(a)
	}
	if g.waitForDependency(a) {
		return
	}
	if err := g.checkBarePosition(a.call.BarePosition); err != nil {
		a.failOperation(g, err)
		return
	}
	g.submitCommit(a)
	g.scheduleDependents(a)
}

// sweepAppends checks the late appends that are due.
func (g *Gateway) sweepAppends() {
	for _, serial := range g.appendDeadlines.takeDue(g.now) {
		g.checkLateAppend(serial)
	}
	for g.sweepCursor = max(g.sweepCursor, g.appends.start); g.sweepCursor < g.appends.getEnd(); g.sweepCursor++ {
		if a := g.appends.getElement(g.sweepCursor); a != nil && g.now-a.startedAt < prepareResendDelay {
			return
		}
		g.checkLateAppend(g.sweepCursor)
	}
}

// checkLateAppend repeats unanswered prepares or fails an append that timed out, and schedules the next check.
func (g *Gateway) checkLateAppend(serial uint64) {
	a := g.appends.getElement(serial)
	if a == nil {
		return
	}
	age := g.now - a.startedAt
	// Every timeout is a multiple of prepareResendDelay.
	nextAt := g.now + prepareResendDelay - age%prepareResendDelay
	switch {
	case a.commitBatch != nil:
		if age >= verdictTimeout {
			a.failOperation(g, translate.NewSequencerUnavailableError())
		}
	case g.stopIfEnded(a):
	case age >= replicaTimeout && g.isCheckAdvancing(a) && a.call.IsPipelined && a.renewalCount >= maxRenewalCount:
		a.failOperation(g, &dcb.Error{Code: dcb.CodeUnavailable, Message: resend.LongChecksMessage})
	case age >= replicaTimeout && g.isCheckAdvancing(a):
		g.renewAttempt(a)
	case age >= replicaTimeout:
		a.failOperation(g, g.explainTimeout(a))
	case a.isWaiting && age >= lockWaitTimeout:
		g.ignoreLocks(a)
	case a.prepareCount > 0:
		g.resendPrepares(a)
	}
	if resendAt := a.getResendTime(); resendAt > g.now {
		nextAt = min(nextAt, resendAt)
	}
	g.appendDeadlines.addID(serial, nextAt)
}

func (g *Gateway) isCheckAdvancing(a *appendOperation) bool {
	return a.pendingScans > 0 && g.now-a.answeredAt < replicaTimeout/2 && !a.isUncertain
}

// renewAttempt stores a again under a new serial number and keeps its checks.
// Waiting under the old one would hold back the watermark of all later appends.
func (g *Gateway) renewAttempt(a *appendOperation) {
	g.prepares.leavePrepareBatches(a)
	removeElement(&g.appends, a.serial)
	a.serial, a.startedAt = g.appends.pushBack(a), g.now
	a.renewalCount++
	g.scheduleAppend(a)
}

func (g *Gateway) explainTimeout(a *appendOperation) *dcb.Error {
	if g.session.lease == 0 {
		return translate.NewSequencerUnavailableError()
	}
	if partition, isMissing := g.topology.findMissingQuorum(a); isMissing && a.prepareCount > 0 {
		return translate.NewNoQuorumError(partition, "did not acknowledge in time")
	}
	return translate.NewCheckTimeoutError(a.participants)
}

func (a *appendOperation) failOperation(g *Gateway, err *dcb.Error) {
	if (a.commitBatch != nil || a.isUncertain) && len(a.commit.Events) > 0 {
		g.env.Probe("gateway.outcome_unknown")
		err = translate.NewOutcomeUnknownError(err)
	}
	g.finishAppend(a, dcb.AppendResult{}, err)
}

// finishAppend answers the caller. The watermark may now fence the attempt.
func (g *Gateway) finishAppend(a *appendOperation, result dcb.AppendResult, err error) {
	a.closeOperation(g)
	g.admission.leaveWindows(a, g.now)
	if err == nil && !result.Duplicate {
		a.lastPosition = result.LastPosition
	}
	removeElement(&g.appends, a.serial)
	g.epoch.leaveEpoch(a)
	g.leaveCommitBatch(a)
	g.prepares.leavePrepareBatches(a)
	g.leaveChain(a)
	g.leaveLocks(a)
	g.leaveContendedItem(a, result.FirstPosition)
	a.call.Done(result, err)
	// Queued messages refer to a.inline, and must not keep the payload in memory.
	a.call, a.stored = backend.AppendCall{}, storedForms{}
}

// acknowledgeAppend reports that the events of a are at position.
func (g *Gateway) acknowledgeAppend(a *appendOperation, position uint64, keyExisted bool) {
	g.finishAppend(a, dcb.AppendResult{
		FirstPosition: position,
		LastPosition:  position + uint64(len(a.commit.Events)) - 1,
		// Only this call's own earlier attempt can hold a generated key.
		Duplicate: keyExisted && !a.hasGeneratedKey,
	}, nil)
}
