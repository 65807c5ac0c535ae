package lane

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// newHarnessWithTwoSets stores partition 0 on the nodes a to c, and partition 1 on d to f.
func newHarnessWithTwoSets(t *testing.T, downNodes ...protocol.NodeID) *harness {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	h.setDownNodes(downNodes...)
	return h
}

func TestAppendWithoutAKeyNeedsNoUnrelatedPartition(t *testing.T) {
	for _, downNodes := range [][]protocol.NodeID{{"d", "e"}, nil} {
		h := newHarnessWithTwoSets(t, downNodes...)
		for range 20 {
			result := h.submitAppend(newRequest("", h.findName(h.clusterMap.Hasher.HashTag, "", 0)))
			h.acknowledgePrepares("a", "b", "c")
			h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: h.lane.history.head + 1})
			require.True(t, result.isDone())
			require.NoError(t, result.err)
		}
	}
}

// newRequestWithClientKey returns an append as the clients send it without a key. The key is on partition 1.
func (h *harness) newRequestWithClientKey(keyPosition uint64, tagPartition protocol.PartitionID) *dcb.AppendRequest {
	request := h.newRequestOn(tagPartition)
	request.IdempotencyKey = h.findName(h.clusterMap.Hasher.HashKey, h.generateKey(keyPosition), 1)
	request.IsNewKey, request.FenceToken = true, dcb.NewFenceToken(keyPosition)
	return request
}

func TestClientsGeneratedKeyOnALostPartitionIsFenced(t *testing.T) {
	for _, isDownBeforeAppend := range []bool{true, false} {
		h := newHarnessWithTwoSets(t)
		if isDownBeforeAppend {
			h.setDownNodes("d", "e", "f")
		}
		result := h.submitAppend(h.newRequestWithClientKey(initialHead, 0))
		if !isDownBeforeAppend {
			h.acknowledgePrepares("a", "b", "c")
			h.setDownNodes("d", "e", "f")
			h.advanceTime(prepareResendDelay + sweepInterval)
		}
		batch := h.takeCommitBatch()
		require.True(t, batch.Requests[0].IsFence)
		require.Empty(t, batch.Requests[0].Events)
		require.False(t, result.isDone(), "an earlier send can commit until the fence has")
		h.decideBatch(batch, protocol.Verdict{Code: protocol.VerdictKeyFenced, Position: initialHead})
		require.ErrorContains(t, result.err, "unavailable: partition 1")
		require.True(t, dcb.ConvertError(result.err).HasFencedKey)
	}
}

func TestKeyAtTheStartOfTheConflictWindowIsFencedWithoutALookup(t *testing.T) {
	h := newHarnessWithTwoSets(t, "d", "e", "f")
	h.lane.history.windowStart = initialHead / 2
	h.submitAppend(h.newRequestWithClientKey(initialHead/2, 0))
	require.True(t, h.takeCommitBatch().Requests[0].IsFence)
}

func TestFenceOfAClientsGeneratedKeyFindsAnEarlierSend(t *testing.T) {
	h := newHarnessWithTwoSets(t, "d", "e", "f")
	result := h.submitAppend(h.newRequestWithClientKey(initialHead, 0))
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictDuplicate, Position: initialHead + 1})
	require.NoError(t, result.err)
	require.Equal(t, dcb.AppendResult{FirstPosition: initialHead + 1, LastPosition: initialHead + 1, Duplicate: true}, result.result)
}

func TestKeyOnALostPartitionIsNotFencedWithoutAGain(t *testing.T) {
	h := newHarnessWithTwoSets(t, "d", "e", "f")
	callersKey, withoutToken := h.newRequestWithClientKey(initialHead, 0), h.newRequestWithClientKey(initialHead, 0)
	callersKey.IsNewKey, withoutToken.FenceToken = false, dcb.FenceToken{}
	for _, request := range []*dcb.AppendRequest{callersKey, withoutToken, h.newRequestWithClientKey(initialHead, 1)} {
		result := h.submitAppend(request)
		require.ErrorContains(t, result.err, "unavailable: partition 1")
		require.False(t, dcb.ConvertError(result.err).HasFencedKey)
	}
}

// See journal/bug-keyless-append-needs-lost-partition.md.
func TestKnownBugSomeGeneratedKeysOnALostPartitionAreNotReplaced(t *testing.T) {
	h := newHarnessWithTwoSets(t, "d", "e", "f")
	h.lane.history.windowStart = initialHead / 2
	ofDecider := h.newRequestWithClientKey(initialHead, 0)
	ofDecider.IsProvisional = true
	for _, request := range []*dcb.AppendRequest{h.newRequestWithClientKey(0, 0), ofDecider} {
		knownbug.Expect(t, "partition 1", h.submitAppend(request).err)
	}
}

// A scoped token's key lookup reads the append by its positions.
func TestReadOfOneAppendNeedsOnlyItsHome(t *testing.T) {
	for _, test := range []struct {
		isLateAnswer bool
		eventCount   uint64
	}{{false, 2}, {true, 2}, {false, 1}, {true, 1}} {
		h := newHarnessWithTwoSets(t, "d", "e", "f")
		page := h.startRead(dcb.ReadRequest{Before: 3}, 0)
		h.answerHeads(initialHead)
		for _, sent := range machinetest.TakeMessages[*protocol.EventRequest](h.env) {
			if sent.To.Node <= "c" {
				h.env.Send(sent.To, sent.Message)
			} else if test.isLateAnswer {
				h.lane.lookups.closeLookup(h.lane.lookups.byID[sent.Message.ID], nil, newLookupTimeoutError(h.lane.topology.sets[1]))
			}
		}
		require.Equal(t, 1, h.answerHistory(test.eventCount))
		if test.eventCount == 2 {
			require.Len(t, page.result.Events, 2)
			require.False(t, page.result.HasMore)
		}
		h.advanceTime(replicaTimeout + heartbeatInterval)
		require.Equal(t, 1, page.answerCount)
		require.Equal(t, test.eventCount == 1, dcb.GetCode(page.err) == dcb.CodeUnavailable, "the lost partition may have the second event")
	}
}

func TestLaneReportsAPartitionWithSilentReplicas(t *testing.T) {
	h := newHarnessWithTwoSets(t)
	reporter := h.backend.(backend.StallReporter)
	h.submitAppend(h.newRequestOn(1))
	h.acknowledgePrepares("a", "b", "c", "d")
	require.False(t, reporter.HasStalledPartition())
	h.advanceTime(prepareResendDelay + sweepInterval)
	require.True(t, reporter.HasStalledPartition())
	h.acknowledgePrepares("e")
	h.advanceTime(sweepInterval)
	require.False(t, reporter.HasStalledPartition())
}

func TestOnlyAPartitionThatIsMarkedDownIsReportedAsDown(t *testing.T) {
	for _, downNodes := range [][]protocol.NodeID{{"d", "e"}, nil} {
		h := newHarnessWithTwoSets(t, downNodes...)
		result := h.submitAppend(h.newRequestOn(1))
		for range replicaTimeout/sweepInterval + 1 {
			h.advanceTime(sweepInterval)
		}
		require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(result.err))
		require.Equal(t, downNodes != nil, dcb.ConvertError(result.err).IsPartitionDown)
		require.Equal(t, downNodes != nil, h.backend.(entry).HasDownPartition())
	}
}

func TestEarlierSendThatAReplicaFindsHasAllItsPositions(t *testing.T) {
	h := newHarnessWithTwoSets(t, "d", "e")
	h.submitAppend(h.newRequestWithClientKey(initialHead, 0))
	digest := h.takeCommitBatch().Requests[0].Digest
	h.lane.history.windowStart = initialHead / 2
	result := h.submitAppend(h.newRequestWithClientKey(0, 0))
	h.fillChecks(initialHead, func(_ *protocol.EpochRequest, reply *protocol.EpochReply) {
		reply.UsedKeys = []protocol.UsedKey{{Position: 1, Digest: digest}}
	})
	require.Equal(t, dcb.AppendResult{FirstPosition: 1, LastPosition: 1, Duplicate: true}, result.result)
}
