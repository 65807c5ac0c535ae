package lane

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestSilentReplicaIsHedgedEarlyAndAvoidedUntilItAnswers(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newRequest("k", "x"))
	h.acknowledgePrepares("b", "c")
	require.Equal(t, []protocol.NodeID{"a"}, h.takeCheckTargets())
	h.advanceTime(minHedgeDelays[checkClass])
	require.Equal(t, 1, h.answerChecks(initialHead))
	h.takeCommitBatch()

	for range 4 {
		h.advanceTime(avoidDuration / 2)
		h.submitAppend(newRequest("", "x"))
		h.acknowledgePrepares("b", "c")
	}
	h.submitAppend(newRequest("while silent", "x"))
	require.NotContains(t, h.takeCheckTargets(), protocol.NodeID("a"))

	h.acknowledgePrepares("a")
	h.submitAppend(newRequest("after the answer", "x"))
	require.Equal(t, []protocol.NodeID{"a"}, h.takeCheckTargets())
}

func TestChecksAreHedgedSoonAfterAQuorumOfOtherReplicas(t *testing.T) {
	for usualLatency, expectedDelay := range map[time.Duration]time.Duration{0: quorumHedgeDelay, 8 * time.Millisecond: 12 * time.Millisecond} {
		h := newHarness(t)
		for range 200 {
			h.lane.lookups.latencies[checkClass].RecordLatency(usualLatency)
		}
		h.submitAppend(newRequest("k", "x"))
		h.acknowledgePrepares("b", "c")
		require.Equal(t, []protocol.NodeID{"a"}, h.takeCheckTargets())
		h.runScheduledFlush()
		require.InDelta(t, expectedDelay, h.env.Time, float64(time.Microsecond))
		require.Equal(t, []protocol.NodeID{"c"}, h.takeCheckTargets())
	}
}

func TestAnsweringReplicaIsAvoidedOnlyAfterItLostToAHedge(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newRequest("k", "x"))
	h.acknowledgePrepares("a", "b", "c")
	h.takeCheckTargets()
	h.advanceTime(machine.TickInterval)
	require.Empty(t, h.takeCheckTargets())
	h.advanceTime(machine.TickInterval)
	require.True(t, h.lane.lookups.isPreferred(h.lane.topology.peers["a"]))
	require.Equal(t, 1, h.answerChecks(initialHead))

	h.submitAppend(newRequest("next", "x"))
	require.NotContains(t, h.takeCheckTargets(), protocol.NodeID("a"))
}

func TestReplicaThatIsCatchingUpGetsNoLookups(t *testing.T) {
	for _, status := range []protocol.PrepareStatus{protocol.PrepareNotReady, protocol.PrepareStored} {
		h := newHarness(t)
		h.deliverMessage("a", &protocol.EpochReply{HasAcknowledgment: true, Status: status})
		h.advanceTime(avoidDuration)
		require.True(t, h.lane.lookups.isPreferred(h.lane.topology.peers["a"]))

		h.deliverMessage("a", &protocol.EpochReply{HasAcknowledgment: true, Status: status})
		h.submitAppend(newRequest("k", "x"))
		targets := h.takeCheckTargets()
		require.NotEmpty(t, targets)
		require.NotContains(t, targets, protocol.NodeID("a"))
	}
}

// The lookups outnumber the hedge budget, as those of deciders do after a restart of all replicas.
func TestRefusedLookupsAreRepeatedBeyondTheHedgeBudget(t *testing.T) {
	const lookupCount = 5000
	h := newHarness(t)
	h.setReplicas("abc")
	for index := range lookupCount {
		h.lane.reader.findKeyUse(protocol.Fingerprint{}, uint64(index), replicaTimeout, func(keyUse, *dcb.Error) {})
	}
	for h.env.Time < replicaTimeout/2 {
		h.advanceTime(machine.TickInterval)
		for sent := machinetest.TakeMessages[*protocol.EventRequest](h.env); len(sent) > 0; sent = machinetest.TakeMessages[*protocol.EventRequest](h.env) {
			for _, request := range sent {
				h.deliverMessage(request.To.Node, &protocol.EventReply{ID: request.Message.ID, Status: protocol.LookupUnavailable})
			}
		}
	}
	h.advanceTime(maxHedgeDelays[readClass])
	repeatedIDs := map[uint64]bool{}
	for _, request := range machinetest.TakeMessages[*protocol.EventRequest](h.env) {
		repeatedIDs[request.Message.ID] = true
	}
	require.Equal(t, lookupCount, len(repeatedIDs))
}

// answerLate submits an append, and answers its lookups after delay. It returns their targets.
func (h *harness) answerLate(delay time.Duration) (targets []protocol.NodeID) {
	h.submitAppend(newRequest(fmt.Sprint(h.env.Now()), "x"))
	h.acknowledgePrepares("a", "b", "c")
	h.advanceTime(delay)
	h.sortRequests()
	for _, sent := range h.checks {
		targets = append(targets, sent.To.Node)
	}
	h.answerChecks(initialHead)
	return targets
}

func TestUsualLatencyCausesNoHedge(t *testing.T) {
	const latency = 40 * time.Millisecond
	h := newHarness(t)
	require.Greater(t, len(h.answerLate(latency)), 1)
	for range 5 {
		require.Len(t, h.answerLate(latency), 1)
	}
	require.Len(t, h.answerLate(4*latency), 2)
}

func TestReplicaWithFastPreparesAndSlowLookupsLosesItsRank(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	slow := h.answerLate(sweepInterval)[0]
	h.advanceTime(sweepInterval)
	require.NotContains(t, h.answerLate(0), slow)
}

func TestSaturatedReplicaSetGetsNoEarlyHedges(t *testing.T) {
	h := newHarness(t)
	h.submitAppend(newRequest("k", "x"))
	h.acknowledgePrepares("a", "b", "c")
	require.Equal(t, []protocol.NodeID{"a"}, h.takeCheckTargets())
	h.lane.topology.peers["b"].RecordLatency(time.Second)
	h.lane.topology.peers["c"].isDown = true
	h.advanceTime(maxHedgeDelays[checkClass] - machine.TickInterval)
	require.Empty(t, h.takeCheckTargets())
	h.advanceTime(maxHedgeDelays[checkClass] / 2)
	require.Len(t, h.takeCheckTargets(), 1, "the lookup may be lost")
}

func TestLookupsGoToTheFastestReplica(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	for range 4 {
		h.submitAppend(newRequest(fmt.Sprint("key whose lookup stays unanswered ", h.env.Time), "x"))
		prepares := h.takePrepares()
		h.answerPrepare(prepares[2], protocol.PrepareStored)
		h.env.Time += 10 * time.Millisecond
		h.answerPrepare(prepares[0], protocol.PrepareStored)
		h.answerPrepare(prepares[1], protocol.PrepareStored)
	}
	h.lane.topology.rankPeers(h.env.Random(), h.lane.now)
	require.EqualValues(t, "c", h.lane.topology.sets[0].peers[0].address.Node)
}

func TestBulkReadIsHedgedLate(t *testing.T) {
	h := newHarness(t)
	read := h.startRead(dcb.ReadRequest{}, 0)
	h.answerHeads(initialHead + 1024)
	h.env.Sent = nil
	h.advanceTime(minHedgeDelays[longClass] / 2)
	require.Zero(t, h.answerHistory(0))
	h.advanceTime(minHedgeDelays[longClass] / 2)
	require.NotZero(t, h.answerHistory(0))
	require.True(t, read.isDone())
}

func TestLongReadIsNotHedgedWhileItsReplicaAnswersOthers(t *testing.T) {
	for name, testCase := range map[string]struct {
		request  dcb.ReadRequest
		setCount int
	}{
		"one set":                   {dcb.ReadRequest{}, 1},
		"small shares of many sets": {dcb.ReadRequest{}, 30},
		"small page of a group":     {dcb.ReadRequest{Limit: 500, Group: &dcb.Group{TagPrefix: "x", MemberCount: 8}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.setReplicas(listReplicaSets("abcdef")[:testCase.setCount]...)
			h.startRead(testCase.request, 0)
			h.answerHeads(100_000)
			require.NotEmpty(t, machinetest.TakeMessages[*protocol.EventRequest](h.env))
			for range maxHedgeDelays[longClass]/minHedgeDelays[longClass]*2 - 1 {
				h.advanceTime(minHedgeDelays[longClass]/2 - machine.TickInterval)
				for node := range h.lane.topology.peers {
					h.lane.topology.recordReply(node)
				}
			}
			require.Zero(t, len(machinetest.TakeMessages[*protocol.EventRequest](h.env)))
			h.advanceTime(maxHedgeDelays[longClass])
			require.NotEmpty(t, machinetest.TakeMessages[*protocol.EventRequest](h.env), "the request may be lost")
		})
	}
}

// listReplicaSets returns all sets of three and of four of nodes, in the form of harness.setReplicas.
func listReplicaSets(nodes string) (sets []string) {
	for mask := range 1 << len(nodes) {
		set := ""
		for index := range nodes {
			if mask>>index&1 != 0 {
				set += nodes[index : index+1]
			}
		}
		if len(set) == 3 || len(set) == 4 {
			sets = append(sets, set)
		}
	}
	return sets
}

// See journal/bug-reads-of-lost-partition-delay-other-calls.md.
func TestReadOfALostPartitionEndsBeforeItsTimeout(t *testing.T) {
	h := newHarness(t)
	h.setDownNodes("a", "b", "c")
	read := h.startRead(dcb.ReadRequest{}, 0)
	h.answerHeads(initialHead)
	h.advanceTime(replicaTimeout / 3)
	var checkError error
	if !read.isDone() {
		checkError = errors.New("the read is still running")
	}
	knownbug.Expect(t, "still running", checkError)
}

func TestFewReadsWaitForALostPartitionAfterOneTimeout(t *testing.T) {
	const readCount = 100
	h := newHarnessOn(t, "gateway")
	countWaitingReads := func(distinctCount int) int {
		var reads []*outcome[dcb.ReadPage]
		for index := range readCount {
			reads = append(reads, h.startRead(dcb.ReadRequest{After: uint64(index % distinctCount), Head: initialHead}, 0))
		}
		h.answerReadHeads(initialHead)
		h.advanceTime(replicaTimeout / 3)
		waiting := slices.DeleteFunc(slices.Clone(reads), func(read *outcome[dcb.ReadPage]) bool { return read.isDone() })
		h.advanceTime(2 * replicaTimeout)
		for _, read := range reads {
			require.ErrorContains(t, read.err, "no current replica of partition 0")
		}
		return len(waiting)
	}
	h.setDownNodes("a", "b", "c")
	require.Equal(t, readCount, countWaitingReads(readCount), "no request has timed out, so the replicas may be restarting")
	require.Equal(t, maxLateLookups, countWaitingReads(readCount))
	require.Zero(t, countWaitingReads(1), "equal reads share a lookup")
	h.setDownNodes("a", "b")
	require.Equal(t, readCount, countWaitingReads(readCount), "a replica has registered again")
	h.setDownNodes("a", "b", "c")
	require.Equal(t, maxLateLookups, countWaitingReads(readCount))
	h.deliverMessage("c", &protocol.EventReply{})
	require.Equal(t, readCount, countWaitingReads(readCount), "a replica answers although it is marked down")
}

func TestAllLanesSendAGroupsReadsToOneReplicaUnlessItIsAvoided(t *testing.T) {
	targets := map[protocol.NodeID]bool{}
	for member, node := range []protocol.NodeID{"a", "b", "c"} {
		h := newHarnessOn(t, node)
		readPage := func() protocol.NodeID {
			h.startRead(dcb.ReadRequest{Group: &dcb.Group{TagPrefix: "x", MemberCount: 3, MemberIndex: uint32(member)}}, 0)
			h.answerHeads(initialHead)
			sent := machinetest.TakeMessages[*protocol.EventRequest](h.env)[0]
			h.deliverMessage(sent.To.Node, &protocol.EventReply{ID: sent.Message.ID})
			return sent.To.Node
		}
		target := readPage()
		targets[target] = true
		h.lane.topology.peers[target].RecordFailure(h.env.Now(), time.Second, time.Second)
		require.NotEqual(t, target, readPage())
	}
	require.Len(t, targets, 1)
}

func TestAllLanesMoveAGroupsReadsToTheReplicaThatStallsLeast(t *testing.T) {
	var expected []protocol.NodeID
	for _, node := range []protocol.NodeID{"a", "b", "c", "gateway"} {
		h := newHarnessOn(t, node)
		readPage := func(stallLevel uint8) protocol.NodeID {
			h.startRead(dcb.ReadRequest{Group: &dcb.Group{TagPrefix: "x", MemberCount: 3}}, 0)
			h.answerHeads(initialHead)
			sent := machinetest.TakeMessages[*protocol.EventRequest](h.env)[0]
			h.deliverMessage(sent.To.Node, &protocol.EventReply{ID: sent.Message.ID, StallLevel: stallLevel})
			return sent.To.Node
		}
		targets := []protocol.NodeID{readPage(4), readPage(1), readPage(3)}
		require.ElementsMatch(t, []protocol.NodeID{"a", "b", "c"}, targets)
		if expected == nil {
			expected = targets
		}
		require.Equal(t, expected, targets)
		require.Equal(t, targets[1], readPage(1), "all replicas stall")

		h.deliverMessage(targets[2], &protocol.EpochReply{})
		require.Equal(t, targets[2], readPage(0), "a reply to an epoch has lowered its level")
		h.lane.topology.peers[targets[0]].repliedAt -= stallLevelTimeout
		require.Equal(t, targets[0], readPage(0), "its level has expired")
	}
}
