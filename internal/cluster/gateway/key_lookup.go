package gateway

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func (l lane) newKeyOperation(hasher protocol.Hasher, call backend.KeyCall) startable {
	if request := call.Request; request.Fence {
		return l.newCheckOperation(hasher, backend.CheckCall{
			Request: &dcb.CheckRequest{IdempotencyKey: request.IdempotencyKey, CallID: request.CallID, CallScope: request.CallScope},
			Done:    func(result dcb.CheckResult, err error) { call.Done(result.Key, err) },
		})
	}
	key := hasher.HashKey(call.Request.IdempotencyKey)
	k := &keyOperation{call: call, key: key}
	for _, tag := range (&fingerprinter{hasher: hasher}).hashNames(tagName, call.Request.RequiredTags...) {
		k.requiredPartitions = append(k.requiredPartitions, hasher.GetPartition(tag))
	}
	if k.requiredPartitions != nil {
		k.requiredPartitions = append(k.requiredPartitions, hasher.GetPartition(key))
	}
	return k
}

// keyOperation looks up an idempotency key on its partition, at a fresh head.
type keyOperation struct {
	operation
	call backend.KeyCall
	key  protocol.Fingerprint
	// requiredPartitions must not be known to lack a quorum.
	requiredPartitions []protocol.PartitionID
}

func (k *keyOperation) startOperation(g *Gateway) {
	if err := g.topology.checkQuorums(k.requiredPartitions); err != nil {
		k.failOperation(g, err)
		return
	}
	g.requestHead(k)
}

func (k *keyOperation) handleHead(g *Gateway, head uint64) { g.checkKey(k, k.key, head) }

func (k *keyOperation) handleScanResult(g *Gateway, s *scan, result *protocol.LookupResult) {
	var status dcb.KeyStatus
	var err *dcb.Error
	if s.request.Summarizes {
		status, err = convertSummary(s, result.Summary)
	} else if result.Position != 0 {
		g.requestSummary(k, k.key, result.Position)
		return
	}
	if err != nil {
		k.failOperation(g, err)
		return
	}
	k.closeOperation(g)
	k.call.Done(status, nil)
}

func (k *keyOperation) failOperation(g *Gateway, err *dcb.Error) {
	k.closeOperation(g)
	k.call.Done(dcb.KeyStatus{}, err)
}

// newCheckOperation returns an append without events. The sequencer tests its key and
// guards in order with all commits, and fences the key if it is unused and they hold.
func (l lane) newCheckOperation(hasher protocol.Hasher, call backend.CheckCall) *appendOperation {
	status, done := new(dcb.KeyStatus), call.Done
	a := l.newAppendOperation(hasher, backend.AppendCall{
		Request: call.Request.ToAppend(), BarePosition: call.BarePosition, Caller: call.Caller, IsLight: call.IsLight, IsPipelined: call.IsPipelined,
		Done: func(result dcb.AppendResult, err error) {
			done(dcb.CheckResult{Position: result.LastPosition, Key: *status}, err)
		},
	})
	a.keyStatus = status
	return a
}

// getFenceToken returns the latest token that the gateway knows. It passes the fences of all its answers.
func (g *Gateway) getFenceToken() dcb.FenceToken {
	return g.verdictToken.Max(dcb.NewFenceToken(g.head))
}

func (g *Gateway) handleFenceVerdict(a *appendOperation, verdict *protocol.Verdict) {
	if a.commit.IsFence {
		g.acknowledgeAppend(a, verdict.Position+1, false)
		return
	}
	if verdict.LogIndex == 0 {
		g.refuseConflict(a, a.conflictGuard, a.conflictPosition)
		return
	}
	failure := dcb.NewFencedError(dcb.FenceToken{Position: verdict.Position, LogIndex: verdict.LogIndex}, verdict.FenceAge)
	failure.IsFenceAssumed, failure.HasEqualCallID = verdict.IsFenceAssumed, verdict.HasEqualCallID
	if !a.fence.RecordFailure(failure, g.getCallAge(a)) {
		g.finishAppend(a, dcb.AppendResult{}, a.fence.ConvertFailure(failure))
		return
	}
	a.commit.FenceToken = a.fence.Token
	g.resubmitAppend(a)
}
