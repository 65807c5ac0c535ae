package sequencer

import (
	"bytes"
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

// fenceLog fences the keys of consecutive numbers in entries of fenceLogEntryLength, as a leader and its state do.
type fenceLog struct {
	applied keyFences
	index   *fenceIndex
	count   uint64
}

const fenceLogEntryLength = 1000

func newFenceLog() *fenceLog {
	l := new(fenceLog)
	l.index = newFenceIndex(&l.applied)
	return l
}

// getTokenBefore returns the latest token that precedes the fence of number.
func getTokenBefore(number uint64) dcb.FenceToken {
	return dcb.NewFenceToken(number / fenceLogEntryLength)
}

func (l *fenceLog) addFences(count uint64, getKeyHash func(number uint64) uint64) {
	for range count / fenceLogEntryLength {
		token := getTokenBefore(l.count + fenceLogEntryLength)
		for range fenceLogEntryLength {
			l.index.addFence(fence{keyHash: getKeyHash(l.count)}, token, 0)
			l.count++
		}
		l.applied.addGroup(&fenceGroup{token: token, fences: l.index.closeGroup()}, 0)
		l.applied.forgetSummaries(0)
	}
}

func hashNumber(number uint64) uint64 { return buildFingerprint(number).Low }

// requireAllFenced tests every key, in the index and after a snapshot.
func (l *fenceLog) requireAllFenced(t *testing.T) {
	var restored keyFences
	require.NoError(t, protocol.Decode(protocol.Encode(nil, &l.applied), &restored))
	for _, fences := range []*fenceIndex{l.index, newFenceIndex(&restored)} {
		for number := range l.count {
			if !fences.isFenced(hashNumber(number), getTokenBefore(number)) {
				t.Fatalf("key %d admits a token that precedes its fence", number)
			}
		}
	}
}

func TestKeyFencesOutlastTenSecondsOfASoldOutShow(t *testing.T) {
	t.Parallel()
	const rememberedCount, forgottenCount, maxSnapshotBytes = 10 * 200_000, 600_000, 16 << 20
	log := newFenceLog()
	log.addFences(forgottenCount+rememberedCount, hashNumber)
	frozen, expected := log.applied.cloneFences(), protocol.Encode(nil, &log.applied)
	require.Less(t, len(expected), maxSnapshotBytes)
	var restored keyFences
	require.NoError(t, protocol.Decode(expected, &restored))
	for _, fences := range []*fenceIndex{log.index, newFenceIndex(&restored)} {
		for number := uint64(0); number < log.count; number += 7 {
			if !fences.isFenced(hashNumber(number), getTokenBefore(number)) {
				t.Fatalf("key %d admits a token that precedes its fence", number)
			}
			if number%100 == 0 && fences.isFenced(hashNumber(log.count+number), getTokenBefore(forgottenCount)) {
				t.Fatalf("key %d is fenced without a refusal", log.count+number)
			}
		}
		require.True(t, fences.isFenced(hashNumber(log.count), getTokenBefore(0)), "the floor fences every key")
		require.False(t, fences.isFenced(hashNumber(forgottenCount), getTokenBefore(forgottenCount+summaryKeyCount+fenceLogEntryLength)), "a later token passes")
		require.LessOrEqual(t, len(fences.groups), minFenceCount/fenceLogEntryLength+2)
	}
	log.addFences(2*summaryKeyCount, hashNumber)
	require.True(t, bytes.Equal(expected, protocol.Encode(nil, &frozen)), "later fences must not change the state that a snapshot encodes")
}

func TestExpiredSummariesRaiseTheFloor(t *testing.T) {
	log := newFenceLog()
	log.addFences(3*minFenceCount, hashNumber)
	log.applied.forgetSummaries(summaryLifetime.Microseconds())
	log.requireAllFenced(t)
	require.False(t, log.index.isFenced(hashNumber(log.count), getTokenBefore(0)))
	log.applied.forgetSummaries(summaryLifetime.Microseconds() + 1)
	require.Empty(t, log.applied.summaries)
	log.requireAllFenced(t)
	require.False(t, log.index.isFenced(hashNumber(log.count), getTokenBefore(log.count-minFenceCount)))
}

func TestRepeatedFencesHideNoOtherKeyOfTheirBucket(t *testing.T) {
	const hiddenKey, repeatedKey = 1, 1 + fenceBucketCount
	log := newFenceLog()
	log.addFences(fenceLogEntryLength, func(uint64) uint64 { return hiddenKey })
	log.addFences(2*maxFenceChainLength, func(uint64) uint64 { return repeatedKey })
	require.True(t, log.index.isFenced(hiddenKey, getTokenBefore(0)))
	require.False(t, log.index.isFenced(hiddenKey, getTokenBefore(log.count-1)))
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
