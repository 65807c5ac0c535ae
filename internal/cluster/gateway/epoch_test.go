package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

const (
	// testEpochInterval follows from two frames to other nodes.
	testEpochInterval = 4 * time.Millisecond
	testMaxEpochWait  = 5 * time.Millisecond
)

func newEpochHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.gateway.config.FrameInterval, h.gateway.config.MaxEpochWait = testEpochInterval/2, testMaxEpochWait
	return h
}

func (h *harness) runScheduledFlush() {
	h.env.Time = h.env.FlushAt
	h.gateway.Flush()
}

func TestLoneCallerNeverWaitsForAnEpoch(t *testing.T) {
	h := newEpochHarness(t)
	for index := range uint64(3) {
		appended := h.submitAppend(newRequest("", "x"))
		require.Equal(t, 3, h.acknowledgePrepares("a", "b"))
		h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: initialHead + 1 + index})
		require.True(t, appended.done)
	}
}

func TestBusyLaneSendsOneBatchPerPeerAndEpoch(t *testing.T) {
	h := newEpochHarness(t)
	h.submitAppend(newRequest("", "first"))
	h.acknowledgePrepares("a", "b")
	require.Len(t, h.takeCommitBatch().Requests, 1, "a complete epoch commits before the next starts")
	for range 5 {
		h.submitAppend(newRequest("", "later"))
	}
	require.Empty(t, h.takePrepares())
	h.runScheduledFlush()
	require.Equal(t, testEpochInterval, h.env.Time)
	sent := h.takePrepares()
	require.Len(t, sent, 3)
	require.Len(t, sent["b"].Records, 5)
}

func TestIncompleteEpochDelaysOtherAppendsOnlyForMaxEpochWait(t *testing.T) {
	h := newEpochHarness(t)
	h.submitAppend(newRequest("", "starts the first epoch"))
	h.takePrepares()
	h.submitAppend(newRequest("key whose lookup stays unanswered", "x"))
	h.submitAppend(newRequest("", "ready"))
	h.runScheduledFlush()
	require.Equal(t, testEpochInterval+testMaxEpochWait, h.env.Time)
	require.Equal(t, 6, h.acknowledgePrepares("a", "b"))
	require.Empty(t, h.takeCommitBatches())
	h.runScheduledFlush()
	require.Equal(t, 2*(testEpochInterval+testMaxEpochWait), h.env.Time)
	require.Len(t, h.takeCommitBatch().Requests, 1)
}

func TestStagesAddUpToTheLatency(t *testing.T) {
	h := newEpochHarness(t)
	h.submitAppend(newRequest("", "starts the first epoch"))
	h.takePrepares()
	h.submitAppend(newRequest("key", "x"))
	h.runScheduledFlush()
	h.env.Time += time.Millisecond
	h.answerLookups(func(protocol.Lookup) protocol.LookupResult { return protocol.LookupResult{Covered: initialHead} })
	h.env.Time += 2 * time.Millisecond
	h.acknowledgePrepares("a", "b")
	h.env.Time += 3 * time.Millisecond
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: initialHead + 1})
	expected := [stageCount]time.Duration{testEpochInterval + testMaxEpochWait, time.Millisecond, 2 * time.Millisecond, 0, 3 * time.Millisecond}
	for stage, histogram := range h.gateway.Status().Stages {
		require.Equal(t, expected[stage], histogram.Sum, Stage(stage).String())
	}
}

func TestLookupsGoToTheFastestReplica(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	for range 4 {
		h.submitAppend(newRequest("key whose lookup stays unanswered", "x"))
		sent := h.takePrepares()
		h.acknowledgeBatch("c", sent["c"].ID)
		h.env.Time += 10 * time.Millisecond
		h.acknowledgeBatch("a", sent["a"].ID)
		h.acknowledgeBatch("b", sent["b"].ID)
	}
	h.gateway.rankPeers()
	require.EqualValues(t, "c", h.gateway.topology.replicas[0][0].address.Node)
}

func TestOpenBatchTakesNoRecordOfTheNextLease(t *testing.T) {
	h := newEpochHarness(t)
	h.submitAppend(newRequest("key whose lookup stays unanswered", "x"))
	h.submitAppend(newRequest("", "waits for the second epoch"))
	h.takePrepares()
	h.deliverMessage("a", &protocol.LeaseExpired{Lease: firstLease})
	h.grantLease(firstLease + 1)
	h.runScheduledFlush()
	sent := h.takePrepares()["b"]
	require.EqualValues(t, firstLease+1, sent.Lease)
	require.Len(t, sent.Records, 2)
}

// takePrepares returns the sent prepare batches by receiving node.
func (h *harness) takePrepares() map[protocol.NodeID]*protocol.PrepareBatch {
	batches := map[protocol.NodeID]*protocol.PrepareBatch{}
	for _, sent := range machinetest.TakeMessages[*protocol.PrepareBatch](h.env) {
		if sent.Message.ID == probeBatchID {
			continue
		}
		require.NotContains(h, batches, sent.To.Node)
		batches[sent.To.Node] = sent.Message
	}
	return batches
}

func (h *harness) acknowledgeBatch(node protocol.NodeID, id uint64) {
	h.deliverMessage(node, &protocol.PrepareReply{ID: id, Incarnation: 1, Ready: protocol.PartitionSet{1}})
}
