package gateway

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// keyUseOperation tells an import how the store would answer an append because of its key.
type keyUseOperation struct {
	operation
	call   backend.KeyUseCall
	key    protocol.Fingerprint
	digest uint64
	use    backend.KeyUse
}

func (l lane) SubmitKeyUses(calls []backend.KeyUseCall) {
	submitCalls(l, calls, func(hasher protocol.Hasher, call backend.KeyUseCall) *keyUseOperation {
		request := &call.Request.Append
		reader, _ := protocol.EncodeRecord("", request.Events).Open() // It fails only without events.
		return &keyUseOperation{
			operation: operation{runsDuringRestore: true}, call: call, key: hasher.HashKey(request.IdempotencyKey), digest: reader.ComputeDigest(hasher),
		}
	})
}

func (k *keyUseOperation) startOperation(g *Gateway) { g.requestHead(k) }

func (k *keyUseOperation) handleHead(g *Gateway, head uint64) { g.checkKey(k, k.key, head) }

func (k *keyUseOperation) handleScanResult(g *Gateway, s *scan, result *protocol.LookupResult) {
	if s.request.Summarizes {
		status, err := convertSummary(s, result.Summary)
		if err != nil {
			k.failOperation(g, err)
			return
		}
		k.use.CommandHash = status.Receipt.CommandHash
	} else if result.Position != 0 {
		k.use = backend.KeyUse{Position: result.Position, HasSameEvents: result.Digest == k.digest}
		if k.call.Request.Append.Receipt.CommandHash != 0 {
			g.requestSummary(k, k.key, result.Position)
			return
		}
	}
	k.closeOperation(g)
	k.call.Done(k.use, nil)
}

func (k *keyUseOperation) failOperation(g *Gateway, err *dcb.Error) {
	k.closeOperation(g)
	k.call.Done(backend.KeyUse{}, err)
}
