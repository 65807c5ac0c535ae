package gateway

import (
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/resend"
)

// This file refuses an append whose conflict is known, without a commit request.
//
// A committed conflict is permanent, so only the idempotency key can still
// change the answer. If the key is unused at a head that was taken during the
// call and that includes the conflict, the refusal is linearizable at that head.
// An earlier send with the same condition cannot commit after the conflict.
// An earlier call may have another condition, so a key that is not new is fenced instead.

// isRefusedLocally reports whether a needs no commit request. The dependents of a
// failed chain member still send one, which usually checks their keys without a lookup.
func (a *appendOperation) isRefusedLocally() bool {
	return a.conflictPosition != 0 && !a.hasFailedDependency && !a.commit.FencesRefusal
}

// advanceRefusal takes whichever step the conflicting append a is ready for. It is idempotent.
func (g *Gateway) advanceRefusal(a *appendOperation) {
	switch {
	case a.isAwaitingHead || a.pendingScans > 0:
	case a.isKeyUnused() || a.refusalHead != 0 && a.commit.KeyChecked >= a.refusalHead:
		g.refuseConflict(a, a.conflictGuard, a.conflictPosition)
	case a.refusalHead == 0:
		a.isAwaitingHead = true
		g.requestHead(a)
	default:
		g.checkKey(a, a.commit.Key, a.refusalHead)
	}
}

// isKeyUnused reports whether no attempt with the key of a can have committed.
func (a *appendOperation) isKeyUnused() bool { return a.hasGeneratedKey && !a.isUncertain }

func (a *appendOperation) handleHead(g *Gateway, head uint64) {
	if position, _ := resend.ParseGeneratedKey(a.call.Request.IdempotencyKey, *g.clusterID.Load()); position > head {
		a.failOperation(g, translate.NewBeyondHeadError(translate.KeyPositionParameter, position, head))
		return
	}
	a.isAwaitingHead, a.refusalHead = false, head
	g.scheduleAppend(a)
}
