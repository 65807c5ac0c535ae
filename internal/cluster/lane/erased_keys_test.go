package lane

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestLookupReportsErasureOfAppendWithoutReceipt(t *testing.T) {
	const keyCount = 12
	c := startCluster(t, 1, 5, Config{})
	gateway := c.gateways[0].backend
	for index := range keyCount {
		data := make([]byte, 1+index%2*2*maxConcurrentAppendBytes)
		for offset := range data {
			data[offset] = byte(c.random.Uint32())
		}
		tags := []string{fmt.Sprint("tag:", index)}
		runCall(c, gateway.SubmitAppends, &dcb.AppendRequest{IdempotencyKey: fmt.Sprint(index), Events: []dcb.Event{
			{Type: "Kept", Tags: tags, Data: data}, {Type: "Personal", Tags: tags, Data: []byte("name")},
		}})
	}
	appendRequestCount := 0
	c.filterPacket = func(sent *packet) bool {
		if reply, isReply := sent.message.(*protocol.EventReply); isReply && reply.KeyPosition == 0 {
			appendRequestCount++
		}
		return true
	}
	requireErasedKeys := func(isErased func(index int) bool) {
		t.Helper()
		var lookups []*outcome[dcb.KeyStatus]
		for index := range keyCount {
			lookups = append(lookups, startCall(c, gateway.SubmitKeyLookups, backend.KeyCall{Request: &dcb.KeyRequest{IdempotencyKey: fmt.Sprint(index)}}))
		}
		for index, lookup := range lookups {
			status, err := lookup.awaitAnswer(c)
			require.NoError(t, err)
			first := uint64(2*index + 1)
			require.Equal(t, dcb.KeyStatus{Committed: true, FirstPosition: first, LastPosition: first + 1, Receipt: dcb.Receipt{IsErased: isErased(index)}}, status)
		}
	}
	requireErasedKeys(func(int) bool { return false })
	require.Zero(t, appendRequestCount, "without a later tombstone, a lookup needs only the partition of its key")

	isErased, log := func(index int) bool { return index%3 != 0 }, c.readLog()
	tombstones := new(dcb.AppendRequest)
	for index := range keyCount {
		if isErased(index) {
			tombstones.Events = append(tombstones.Events, dcb.NewTombstone(&log[2*index+1]))
		}
	}
	runCall(c, gateway.SubmitAppends, tombstones)
	requireErasedKeys(isErased)

	// The nodes rewrite their segments, and then keep only the checkpoint's position of the last tombstone.
	c.runFor(10 * time.Second)
	requireErasedKeys(isErased)
}
