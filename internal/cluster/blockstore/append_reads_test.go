package blockstore

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// startClusterWithHeaders gives each append a header item, as a lane does.
func startClusterWithHeaders(t *testing.T) *faultCluster {
	c := newFaultCluster(t, 1, 3)
	c.editAppend = func(drawn *modelAppend) { drawn.header = fmt.Appendf(nil, "header %d", drawn.Sequence) }
	c.fillStore()
	return c
}

// readAppends returns the reply of node a, or nil if it refuses request.
func (c *faultCluster) readAppends(request protocol.EventRequest) (reply *protocol.EventReply) {
	request.ID, request.Through, request.Homes, request.SelectsAppends = c.newID(), c.head, hostedPartitions, true
	c.sendToNode(0, laneAddress, &request)
	c.expectations[request.ID] = func(answer protocol.Message) { reply = answer.(*protocol.EventReply) }
	c.runUntil("the request has no answer", func() bool { return c.expectations[request.ID] == nil })
	return reply
}

func TestReadOfAppendsReturnsThoseOfItsHomesAndNoDamagedHeader(t *testing.T) {
	c := startClusterWithHeaders(t)
	c.config.ScrubInterval *= 1000
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	c.isolatePeers(true)
	path, _, _ := c.a.store.log.DescribeSegment(listAllReferences(c.a).runs[0].extent.address)
	content, err := durablefs.ReadFile(c.a.mount, path, math.MaxInt)
	require.NoError(t, err)
	offset := bytes.Index(content, []byte("header"))
	require.Positive(t, offset)
	c.overwriteFile(c.a, path, offset, []byte("H"))
	require.Nil(t, c.readAppends(protocol.EventRequest{}))

	c.isolatePeers(false)
	c.requireComplete()
	var expected, actual []string
	for _, stored := range c.committed {
		if len(stored.events) > 0 && hostedPartitions.Contains(protocol.PartitionID(stored.Home)) {
			expected = append(expected, fmt.Sprint(stored.commit.Position, " ", string(stored.header)))
			for number, event := range stored.events {
				expected = append(expected, fmt.Sprint(stored.commit.Position+uint64(number), " ", string(event.payload)))
			}
		}
	}
	pageCount := 0
	for after := uint64(0); after < c.head; pageCount++ {
		reply := c.readAppends(protocol.EventRequest{After: after, MaxBytes: 2000})
		require.Greater(t, reply.Covered, after)
		for _, event := range c.decodeEvents(reply) {
			actual = append(actual, fmt.Sprint(event.position, " ", string(event.item.Data)))
		}
		after = reply.Covered
	}
	require.Greater(t, pageCount, 1)
	require.Equal(t, expected, actual)
}

func TestStrictReadOfAppendsReturnsNoneAboveMaxBytes(t *testing.T) {
	c := startClusterWithHeaders(t)
	first := c.readAppends(protocol.EventRequest{MaxBytes: 1})
	firstBytes := uint32(0)
	for _, chunk := range first.Chunks {
		firstBytes += uint32(len(chunk))
	}
	reply := c.readAppends(protocol.EventRequest{MaxBytes: firstBytes - 1, IsStrict: true})
	require.Equal(t, protocol.LookupPartial, reply.Status)
	require.Empty(t, reply.Chunks)
	require.Equal(t, first.Events[0].Position-1, reply.Covered)
	require.Equal(t, firstBytes, reply.NextEventBytes)
	require.Equal(t, first.Events, c.readAppends(protocol.EventRequest{MaxBytes: firstBytes, IsStrict: true}).Events)
}
