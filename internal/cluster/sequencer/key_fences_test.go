package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// No event commits before the fences, so only the log index orders the tokens.
func TestKeyFenceOutlastsItsLeader(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease, number := c.grantLease(), uint64(0)
	decide := func(request protocol.CommitRequest, expected protocol.VerdictCode) dcb.FenceToken {
		t.Helper()
		number++
		batch := buildBatch(lease, number, 0)
		changeRequest(batch, func(sent *protocol.CommitRequest) {
			sent.Key, sent.IsFence, sent.FenceToken = protocol.Fingerprint{Low: 1 + request.Key.Low}, request.IsFence, request.FenceToken
		})
		verdict := requireVerdict(c, batch, expected).Verdicts.Get(0)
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
	// The change of leader has fenced no other key.
	decide(protocol.CommitRequest{Key: protocol.Fingerprint{Low: 1}, FenceToken: dcb.NewFenceToken(0)}, protocol.VerdictCommitted)
}

func TestDroppedKeyFencesRaiseTheFloor(t *testing.T) {
	const fenceCount, groupSize = 3*minFenceCount + 100, 100
	getToken := func(keyHash uint64) dcb.FenceToken { return dcb.NewFenceToken(keyHash / groupSize) }
	index := newFenceIndex(keyFences{})
	for keyHash := range uint64(fenceCount) {
		if index.addFence(fence{keyHash: keyHash}, getToken(keyHash+groupSize), 0); (keyHash+1)%groupSize == 0 || keyHash == fenceCount-1 {
			index.closeGroup()
		}
	}
	var snapshot keyFences
	require.NoError(t, protocol.Decode(protocol.Encode(nil, &index.keyFences), &snapshot))
	for _, fences := range []*fenceIndex{index, newFenceIndex(snapshot)} {
		for keyHash := range uint64(fenceCount) {
			if !fences.isFenced(keyHash, getToken(keyHash)) {
				t.Fatalf("key %d admits token %v, which precedes its fence", keyHash, getToken(keyHash))
			}
		}
		require.Less(t, len(fences.latest), 2*minFenceCount)
		require.False(t, fences.isFenced(fenceCount, getToken(fenceCount-minFenceCount)), "recent tokens must pass for other keys")
	}
}

func TestFenceAgeDisregardsOnlyTheFencesOfTheSameCall(t *testing.T) {
	c := startCluster(t, 3, Config{})
	lease, number := c.grantLease(), uint64(0)
	send := func(callID uint32, isFence bool) (mayContinue bool) {
		number++
		batch := buildBatch(lease, number, 0)
		changeRequest(batch, func(sent *protocol.CommitRequest) {
			sent.Key, sent.IsFence, sent.FenceToken, sent.CallID = protocol.Fingerprint{Low: 1}, isFence, dcb.NewFenceToken(0), callID
		})
		return requireVerdict(c, batch, protocol.VerdictKeyFenced).Verdicts.Get(0).FenceAge >= ownFenceAge
	}
	send(1, true)
	send(1, true)
	leader, _ := c.waitForLeader()
	leader.cutPower()
	require.Equal(t, []bool{true, false, false}, []bool{send(1, false), send(2, false), send(0, false)})
	send(2, true)
	send(1, true)
	require.False(t, send(1, false), "a later fence of call 1 must not hide that of call 2")
}
