package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// restartStores returns when the first gateway knows the new incarnations.
func (c *testCluster) restartStores(stores ...*testNode) {
	version := c.getMap().Version
	for _, node := range stores {
		node.cutPower()
		c.startNode(node)
	}
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(stores, func(node *testNode) bool { return c.getMap().FindNode(node.info.ID).Incarnation <= version })
	})
}

// holdPackets withholds the packets for which isHeld holds, until release is called.
func (c *testCluster) holdPackets(isHeld func(*packet) bool) (release func()) {
	var held []packet
	c.filterPacket = func(sent *packet) bool {
		if isHeld(sent) {
			held = append(held, *sent)
			return false
		}
		return true
	}
	return func() { c.filterPacket, c.inTransit = nil, append(c.inTransit, held...) }
}

func hasMessageType[Message any](sent *packet) bool {
	_, matches := sent.message.(*Message)
	return matches
}

func TestAcknowledgmentOfARestartedReplicaDoesNotCommit(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	c.runAppend(c.newRequestOn(0))
	release := c.holdPackets(func(sent *packet) bool {
		return hasMessageType[protocol.EpochReply](sent) && sent.from.Node != c.stores[0].info.ID
	})
	call := c.startAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "Type"}}})
	c.runFor(10 * roundDuration)
	c.restartStores(c.stores[0])
	require.Less(t, c.now-call.startedAt, prepareResendDelay, "the first attempt must still be waiting")
	release()
	_, err := call.awaitAnswer(c)
	require.NoError(t, err)
	require.Positive(t, c.probes["gateway.quorum_voided"])
}

func TestAppendOutlastsTheRestartOfMostReplicas(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	c.runAppend(c.newRequestOn(0))
	c.holdPackets(hasMessageType[protocol.EpochRequest])
	call := c.startAppend(c.newRequestOn(0))
	c.runFor(10 * roundDuration)
	c.restartStores(c.stores[:2]...)
	c.filterPacket = nil
	_, err := call.awaitAnswer(c)
	require.NoError(t, err)
}

func TestReadSharesNoEarlierHeadRequest(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	runCall(c, c.gateways[1].backend.SubmitAppends, c.newRequestOn(0))
	release := c.holdPackets(hasMessageType[protocol.HeadReply])
	startCall(c, c.gateways[0].backend.SubmitCounts, backend.CountCall{Request: &dcb.CountRequest{}})
	appended := runCall(c, c.gateways[1].backend.SubmitAppends, c.newRequestOn(0))
	later := startCall(c, c.gateways[0].backend.SubmitCounts, backend.CountCall{Request: &dcb.CountRequest{}})
	release()
	result, err := later.awaitAnswer(c)
	require.NoError(t, err)
	require.Equal(t, appended.LastPosition, result.Position)
}

func TestFenceStopsACallThatTheNodeReceivedEarlier(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	c.runAppend(c.newRequestOn(0))
	request, receivedAt := c.newRequestOn(0), c.gateways[0].lane.env.WallTime()
	c.runFor(100 * time.Millisecond)
	require.False(t, runCall(c, c.gateways[0].backend.SubmitKeyLookups, &dcb.KeyRequest{IdempotencyKey: request.IdempotencyKey, Fence: true}).Committed)
	_, err := startCall(c, c.gateways[0].backend.SubmitAppends, backend.AppendCall{Request: request, ReceivedAt: receivedAt}).awaitAnswer(c)
	require.Equal(t, dcb.CodeFenced, dcb.GetCode(err))
	c.runAppend(request)
}

func TestExpectedRefusalStoresNothingUntilTheLimitHolds(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	item := dcb.QueryItem{Tags: []string{"show"}}
	purchase := &dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Tags: item.Tags}}, Limits: []dcb.Limit{{Item: item, MaxQuantity: new(int64(0))}}}
	for _, expectsBlock := range []bool{true, false} {
		hasBlock := false
		c.filterPacket = func(sent *packet) bool {
			request, isRequest := sent.message.(*protocol.EpochRequest)
			hasBlock = hasBlock || isRequest && len(request.Block) > 0
			return true
		}
		_, err := c.startAppend(purchase).awaitAnswer(c)
		require.Equal(t, dcb.CodeLimitExceeded, dcb.GetCode(err))
		require.Equal(t, expectsBlock, hasBlock)
	}
	c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "Refunded", Tags: item.Tags, Quantity: new(int64(-1))}}})
	c.runAppend(purchase)
	require.Equal(t, 1, c.probes["gateway.append_retried"])
}

func TestLimitsWithDifferentPositionsShareNoLookup(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	item := dcb.QueryItem{Tags: []string{"show"}}
	c.runAppend(&dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{{Type: "Sold", Tags: item.Tags}}, 2*sharedTotalSlots)})
	c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{{Type: "Other"}}, Limits: []dcb.Limit{
		{Item: item, MinCount: new(uint64(2 * sharedTotalSlots))}, {Item: item, After: sharedTotalSlots, MaxCount: new(uint64(sharedTotalSlots))},
	}})
}

// A replica stops at its last match if no other is near, which can be inside an append.
func TestUnionDoesNotEndInsideAnAppend(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	matching := []dcb.Event{{Type: "Type", Tags: []string{"a"}}, {Type: "Type", Tags: []string{"b"}}}
	others := slices.Repeat([]dcb.Event{{Type: "Other"}}, dcb.MaxAppendEvents)
	for _, events := range [][]dcb.Event{matching, others, others[:9], matching} {
		c.runAppend(&dcb.AppendRequest{Events: events})
	}
	log := c.readLog()
	for _, isBackward := range []bool{false, true} {
		checkRead(c, log, dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"a"}}, {Tags: []string{"b"}}}}, Limit: 1, Backwards: isBackward}, 0)
	}
}

// A member without events has no quorum that could become void, and so keeps its attempt from the earlier map.
func TestLongChainWithChecksRecoversAtOnceFromAReplicaRestart(t *testing.T) {
	const memberCount = 200
	c := startCluster(t, 1, 3, Config{})
	c.runAppend(c.newRequestOn(0))
	release := c.holdPackets(func(sent *packet) bool {
		return hasMessageType[protocol.EpochReply](sent) && sent.from.Node != c.stores[0].info.ID
	})
	var last *outcome[dcb.AppendResult]
	for index := uint64(1); index <= memberCount; index++ {
		link := &dcb.ChainLink{ID: 1, Index: index, DependsOn: []uint64{index - 1}[:min(index-1, 1)]}
		request := &dcb.AppendRequest{Condition: &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{counterItem}}, Chain: link}}
		if index%2 == 1 {
			request.Events = []dcb.Event{{Type: "Type"}}
		}
		// The later members are prepared, and parked behind the first.
		if last = c.startAppend(request); index == 1 {
			c.runFor(5 * roundDuration)
			c.filterPacket = nil
		}
	}
	c.runFor(20 * roundDuration)
	c.restartStores(c.stores[0])
	release()
	_, err := last.awaitAnswer(c)
	require.NoError(t, err)
	require.Less(t, last.endedAt-last.startedAt, 2*prepareResendDelay)
}
