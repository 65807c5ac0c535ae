package gateway

import (
	"bytes"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// This file answers an append whose idempotency key has committed.
//
// The sequencer and the key's partition know only a digest that includes the
// metadata. If it differs, the partition summarizes its record or key entry, which
// tells whether anything else differs, and where that append ends.

// handleUsedKey takes the first position of the append that holds the key of a.
func (g *Gateway) handleUsedKey(a *appendOperation, position uint64, hasEqualDigest bool) {
	// An import tells the equal events of two files apart by their command hashes.
	if hasEqualDigest && len(a.commit.Events) > 0 && (!a.isRestore || a.call.Request.Receipt.CommandHash == 0) {
		g.acknowledgeAppend(a, position, true)
		return
	}
	g.leaveCommitBatch(a)
	a.isKeyUsed, a.hasEqualDigest = true, hasEqualDigest
	g.requestSummary(a, a.commit.Key, position)
}

// requestSummary looks up the record that holds key and starts at position.
func (g *Gateway) requestSummary(owner coordinator, key protocol.Fingerprint, position uint64) {
	g.lookups.startLookup(&scan{owner: owner, request: protocol.Lookup{
		Kind: protocol.LookupRecords, Summarizes: true, After: position - 1, Through: position, MinApplied: position,
		Partition: g.topology.clusterMap.Hasher.GetPartition(key),
	}})
}

// convertSummary returns the answer to the lookup of requestSummary.
func convertSummary(s *scan, summary *protocol.RecordSummary) (dcb.KeyStatus, *dcb.Error) {
	position := s.request.Through
	if summary == nil {
		return dcb.KeyStatus{}, translate.NewMissingAppendError(s.request.Partition, position)
	}
	return dcb.KeyStatus{
		Committed: true, FirstPosition: position, LastPosition: position + uint64(summary.EventCount) - 1,
		// The result would keep its whole network frame in memory.
		Receipt: dcb.Receipt{Result: bytes.Clone(summary.Receipt.Result), CommandHash: summary.Receipt.CommandHash},
	}, nil
}

func (a *appendOperation) handleSummary(g *Gateway, s *scan, summary *protocol.RecordSummary) {
	switch status, err := convertSummary(s, summary); {
	case err != nil:
		a.failOperation(g, err)
	case a.keyStatus != nil:
		*a.keyStatus = status
		g.finishAppend(a, dcb.AppendResult{}, nil)
	case !a.isRestore && a.stored.contentDigest == summary.ContentDigest,
		a.isRestore && a.hasEqualDigest && a.call.Request.Receipt.CommandHash == status.Receipt.CommandHash:
		g.acknowledgeAppend(a, status.FirstPosition, true)
	default:
		g.finishAppend(a, dcb.AppendResult{}, dcb.NewKeyReusedError(a.call.Request.IdempotencyKey, status.FirstPosition, status.LastPosition))
	}
}
