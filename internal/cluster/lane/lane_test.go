package lane

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// findName returns a name whose fingerprint belongs to the replica set with setIndex.
func (c *testCluster) findName(hashName func(protocol.Hasher, string) protocol.Fingerprint, setIndex int) string {
	t := c.gateways[0].lane.topology
	for {
		if name := fmt.Sprint("name", c.random.Uint64()); t.findSet(hashName(t.clusterMap.Hasher, name)).index == setIndex {
			return name
		}
	}
}

// newRequestOn returns an append whose key and tag belong to the replica set with setIndex.
func (c *testCluster) newRequestOn(setIndex int) *dcb.AppendRequest {
	return &dcb.AppendRequest{
		IdempotencyKey: c.findName(protocol.Hasher.HashKey, setIndex), Events: []dcb.Event{{Type: "Type", Tags: []string{c.findName(protocol.Hasher.HashTag, setIndex)}}},
	}
}

func (c *testCluster) startAppend(request *dcb.AppendRequest) *outcome[dcb.AppendResult] {
	return startCall(c, c.gateways[0].backend.SubmitAppends, backend.AppendCall{Request: request})
}

func (c *testCluster) runAppend(request *dcb.AppendRequest) dcb.AppendResult {
	c.t.Helper()
	return runCall(c, c.gateways[0].backend.SubmitAppends, request)
}

func TestAppendNeedsValidAcknowledgmentsFromMostReplicasOfEachParticipant(t *testing.T) {
	for name, changeReply := range map[string]func(*protocol.EpochReply){
		"Missing":          func(reply *protocol.EpochReply) { reply.HasAcknowledgment = false },
		"OtherIncarnation": func(reply *protocol.EpochReply) { reply.Incarnation++ },
		"NoReadyPartition": func(reply *protocol.EpochReply) { reply.Ready = nil },
		"NotReady":         func(reply *protocol.EpochReply) { reply.Status = protocol.PrepareNotReady },
		"DiskFull":         func(reply *protocol.EpochReply) { reply.Status = protocol.PrepareDiskFull },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 6, Config{})
			c.runAppend(c.newRequestOn(0))
			// The third replica's duplicates must not count as further acknowledgments.
			faulty := slices.Clone(c.gateways[0].lane.topology.sets[1].peers[:2])
			c.duplicationRate, c.filterPacket = 0.7, func(sent *packet) bool {
				if reply, isReply := sent.message.(*protocol.EpochReply); isReply && slices.ContainsFunc(faulty, func(p *peer) bool { return p.address == sent.from }) {
					changeReply(reply)
				}
				return true
			}
			byKey, byTag, byGuard := c.newRequestOn(0), c.newRequestOn(0), c.newRequestOn(0)
			other := c.newRequestOn(1)
			byKey.IdempotencyKey, byTag.Events = other.IdempotencyKey, other.Events
			byGuard.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: other.Events[0].Tags}, MaxCount: new(uint64(9))}}
			blocked := []*outcome[dcb.AppendResult]{c.startAppend(byKey), c.startAppend(byTag), c.startAppend(byGuard)}
			healthy := c.startAppend(c.newRequestOn(0))
			_, err := healthy.awaitAnswer(c)
			require.NoError(t, err)
			require.Less(t, healthy.endedAt-healthy.startedAt, prepareResendDelay, "it shares its epoch with the blocked appends")
			for _, call := range blocked {
				_, err := call.awaitAnswer(c)
				require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(err))
				require.ErrorContains(t, err, "has no quorum")
			}
			c.filterPacket = nil
			require.Len(t, c.readLog(), 2)
		})
	}
}

func TestCommitWithLostVerdictIsUnknownUntilItsKeySettlesIt(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	dropVerdicts := func(sent *packet) bool {
		verdicts, isVerdict := sent.message.(*protocol.VerdictBatch)
		return !isVerdict || verdicts.Number == 0
	}
	request := c.newRequestOn(0)
	c.filterPacket = dropVerdicts
	_, err := c.startAppend(request).awaitAnswer(c)
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(err))
	c.filterPacket = nil
	require.Equal(t, dcb.AppendResult{FirstPosition: 1, LastPosition: 1, Duplicate: true}, c.runAppend(request))

	// The lease expires, and the window passes the commit of a generated key.
	c.filterPacket = dropVerdicts
	pending := c.startAppend(&dcb.AppendRequest{Events: request.Events})
	c.runFor(50 * time.Millisecond)
	c.filterPacket, c.gateways[0].isIsolated = nil, true
	runCall(c, c.gateways[1].backend.SubmitAppends, &dcb.AppendRequest{Events: slices.Repeat(request.Events, 2*testWindowCapacity)})
	c.runFor(time.Second)
	c.gateways[0].isIsolated = false
	result, err := pending.awaitAnswer(c)
	require.NoError(t, err)
	require.Equal(t, dcb.AppendResult{FirstPosition: 2, LastPosition: 2}, result)
	require.Positive(t, c.probes["gateway.lease_expired"])
}

func TestSingleCallerDoesNotWaitForTheNextEpoch(t *testing.T) {
	c := startCluster(t, 1, 3, Config{FrameInterval: time.Second})
	c.runAppend(c.newRequestOn(0))
	startedAt := c.now
	for range 3 {
		c.runAppend(c.newRequestOn(0))
		c.readLog()
	}
	require.Less(t, c.now-startedAt, time.Second)
}

func TestIdleLaneCollectsRowsOnlyWhileTheyKeepArriving(t *testing.T) {
	const interval = 120 * roundDuration
	for name, next := range map[string]struct {
		arrivalDuration time.Duration
		isFullInterval  bool
	}{"Continuing": {interval, true}, "Stopped": {4 * roundDuration, false}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 3, Config{FrameInterval: interval / 3, MaxEpochWait: interval})
			c.runAppend(c.newRequestOn(0))
			c.runFor(time.Second)
			first := c.startAppend(c.newRequestOn(0))
			c.runRound()
			second := c.startAppend(c.newRequestOn(0))
			for c.now < first.startedAt+next.arrivalDuration {
				for range minCollectedRows {
					c.startAppend(c.newRequestOn(0))
				}
				c.runRound()
			}
			_, err := second.awaitAnswer(c)
			require.NoError(t, err)
			require.Equal(t, next.isFullInterval, second.endedAt-first.startedAt > interval)
		})
	}
}

func TestEpochSharesTheLookupsOfOneItem(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	events := []dcb.Event{{Type: "Type", Tags: []string{"hot"}}}
	c.runAppend(&dcb.AppendRequest{Events: slices.Repeat(events, 100)})
	lookupCount := 0
	c.filterPacket = func(sent *packet) bool {
		if request, isRequest := sent.message.(*protocol.EpochRequest); isRequest {
			lookupCount += len(request.Totals)
		}
		return true
	}
	var calls []*outcome[dcb.AppendResult]
	for range 20 {
		calls = append(calls, c.startAppend(&dcb.AppendRequest{Events: events, Limits: []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"hot"}}, MaxCount: new(uint64(110))}}}))
	}
	for index, call := range calls {
		_, err := call.awaitAnswer(c)
		require.Equal(t, index >= 10, dcb.GetCode(err) == dcb.CodeLimitExceeded)
	}
	require.Equal(t, 1, lookupCount)
}

func TestLargeAppendsAreReadWhole(t *testing.T) {
	c := startCluster(t, 1, 6, Config{})
	var tags []string
	for index := range 24 {
		tags = append(tags, fmt.Sprintf("tag%02d", index))
	}
	for _, events := range [][]dcb.Event{
		slices.Repeat([]dcb.Event{{Type: "Wide", Tags: tags}, {Type: "Narrow", Tags: tags[:1]}}, 500),
		slices.Repeat([]dcb.Event{{Type: "Large", Tags: tags[1:3], Data: bytes.Repeat([]byte("data"), 64<<10)}}, 10),
		{{Type: "Untagged"}},
	} {
		c.runAppend(&dcb.AppendRequest{Events: events})
	}
	log := c.readLog()
	require.Len(t, log, 1011)
	require.Equal(t, tags, log[998].Tags)
	require.Len(t, log[1009].Data, 256<<10)
	for _, isBackward := range []bool{false, true} {
		items := []dcb.QueryItem{{Tags: tags[:1]}, {Tags: tags[1:3]}, {Types: []string{"Untagged"}}}
		checkRead(c, log, dcb.ReadRequest{Query: dcb.Query{Items: items}, Backwards: isBackward}, 0)
	}
}

func TestEndedCallsCommitNothing(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, next := range []struct {
		call     backend.AppendCall
		expected string
	}{
		{backend.AppendCall{Request: c.newRequestOn(0), Context: ctx}, backend.ErrCallEnded.Message},
		{backend.AppendCall{Request: c.newRequestOn(0), Timeout: roundDuration}, backend.ErrCallEnded.Message},
	} {
		_, err := startCall(c, c.gateways[0].backend.SubmitAppends, next.call).awaitAnswer(c)
		require.ErrorContains(t, err, next.expected)
	}
	require.Empty(t, c.readLog())
}
