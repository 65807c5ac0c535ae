package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// No event commits in this test, so only the log index orders the tokens.
func TestKeyFenceOutlastsItsLeader(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease, number := c.grantLease(), uint64(0)
	decide := func(request protocol.CommitRequest, expected protocol.VerdictCode) dcb.FenceToken {
		t.Helper()
		number++
		batch := buildBatch(lease, number, 0)
		sent := &batch.Requests[0]
		sent.Key, sent.IsFence, sent.FenceToken = protocol.Fingerprint{Low: 1}, request.IsFence, request.FenceToken
		verdict := requireVerdict(c, batch, expected).Verdicts[0]
		return dcb.FenceToken{Position: verdict.Position, LogIndex: verdict.LogIndex}
	}
	decide(protocol.CommitRequest{IsFence: true}, protocol.VerdictKeyFenced)
	token := decide(protocol.CommitRequest{FenceToken: dcb.NewFenceToken(0)}, protocol.VerdictKeyFenced)
	decide(protocol.CommitRequest{IsFence: true}, protocol.VerdictKeyFenced)

	leader, _ := c.waitForLeader()
	leader.cutPower()
	token = decide(protocol.CommitRequest{FenceToken: token}, protocol.VerdictKeyFenced)
	decide(protocol.CommitRequest{FenceToken: token}, protocol.VerdictCommitted)
	decide(protocol.CommitRequest{FenceToken: dcb.NewFenceToken(0)}, protocol.VerdictDuplicate)
}

func TestDroppedKeyFencesRaiseTheFloor(t *testing.T) {
	const fenceCount = 3*maxGenerationFences + 10
	var fences keyFences
	for position := range uint64(fenceCount) {
		fences.addFence(protocol.Fingerprint{Low: position}, dcb.NewFenceToken(position))
	}
	for position := range uint64(fenceCount) {
		if token := fences.getMinimumToken(protocol.Fingerprint{Low: position}); token.Position < position {
			t.Fatalf("the key fenced at position %d admits token %v", position, token)
		}
	}
	require.Less(t, len(fences.current)+len(fences.previous), 2*maxGenerationFences)
	require.Less(t, fences.floor.Position, uint64(fenceCount-maxGenerationFences), "recent tokens must pass for other keys")
}
