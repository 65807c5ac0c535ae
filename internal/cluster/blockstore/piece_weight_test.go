package blockstore

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// commitFirstRows stores blocks of one row with committedEvent and refusedCount rows with only a key, and commits the first row of each.
func (c *testCluster) commitFirstRows(blockCount, refusedCount int, committedEvent func() modelEvent) {
	for range blockCount {
		epoch := &modelEpoch{lease: 1}
		for range 1 + refusedCount {
			c.sequences[0]++
			key := format.Fingerprint{High: c.sequences[0] * partitionCount, Low: c.random.Uint64()}
			epoch.appends = append(epoch.appends, &modelAppend{RowHeader: format.RowHeader{Sequence: c.sequences[0], HasKey: true, Key: key}})
		}
		first := epoch.appends[0]
		first.EventCount, first.events = 1, []modelEvent{committedEvent()}
		for _, n := range c.nodes {
			n.store.Step(laneAddress, &protocol.EpochRequest{ID: c.newID(), Block: c.buildBlock(epoch, hostedPartitions)})
		}
		c.head++
		first.commit = protocol.Commit{Attempt: protocol.AttemptID{Lease: 1, Sequence: first.Sequence}, Position: c.head}
		c.committed = append(c.committed, first)
		c.runRound()
	}
	c.waitUntilCurrent()
}

// readOnePiece returns the reply of node a to a copy of everything.
func (c *testCluster) readOnePiece(heldFrom uint64) *protocol.SpanReply {
	store := c.nodes[0].store
	request := protocol.SpanRequest{Through: c.head, Limit: c.head, Partitions: hostedPartitions, MaxBytes: testTransferBytes, IsCopy: true, HeldFrom: heldFrom}
	reply, err := store.planSpanRead(&store.directory, request)()
	require.NoError(c.t, err)
	require.Positive(c.t, reply.Covered)
	return reply
}

func TestCopyOmitsLargeRefusedRows(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	const blockCount, committedCount, refusedBytes = 10, 7, 8000
	for range blockCount {
		epoch := &modelEpoch{lease: 1}
		for _, payloadBytes := range append(slices.Repeat([]int{10}, committedCount), refusedBytes) {
			c.sequences[0]++
			event := modelEvent{eventType: c.drawType(), tags: []format.Fingerprint{c.drawTag(3)}, payload: c.drawPayload(payloadBytes)}
			epoch.appends = append(epoch.appends, &modelAppend{RowHeader: format.RowHeader{Sequence: c.sequences[0], EventCount: 1}, events: []modelEvent{event}})
		}
		for _, n := range c.nodes {
			n.store.Step(laneAddress, &protocol.EpochRequest{ID: c.newID(), Block: c.buildBlock(epoch, hostedPartitions)})
		}
		for _, committed := range epoch.appends[:committedCount] {
			c.head++
			committed.commit = protocol.Commit{Attempt: protocol.AttemptID{Lease: 1, Sequence: committed.Sequence}, Position: c.head}
			c.committed = append(c.committed, committed)
		}
		c.runRound()
	}
	c.waitUntilCurrent()
	for heldFrom := range uint64(2) {
		reply := c.readOnePiece(heldFrom)
		require.Less(t, countBlockBytes(reply), 100*reply.Covered, "heldFrom %d", heldFrom)
	}
}

// drawPayload returns incompressible bytes.
func (c *testCluster) drawPayload(byteCount int) []byte {
	payload := make([]byte, byteCount)
	for index := range payload {
		payload[index] = byte(c.random.Uint32())
	}
	return payload
}

func TestRefusedRowsDoNotEnlargeAPiece(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.commitFirstRows(60, 200, func() modelEvent {
		return modelEvent{eventType: c.drawType(), tags: []format.Fingerprint{c.drawTag(3)}, payload: c.drawPayload(4000)}
	})
	for heldFrom := range uint64(2) {
		require.Less(t, countBlockBytes(c.readOnePiece(heldFrom)), uint64(2*testTransferBytes))
	}
}

func TestRebuildOfAPieceHoldsOneDecodedItemAtATime(t *testing.T) {
	const itemBytes, itemCount = 1 << 20, 64
	c := newFaultCluster(t, 1, 3)
	c.commitFirstRows(itemCount, 1, func() modelEvent {
		return modelEvent{eventType: c.drawType(), tags: []format.Fingerprint{c.drawTag(3)}, payload: make([]byte, itemBytes)}
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reply := c.readOnePiece(0)
	runtime.ReadMemStats(&after)
	require.Equal(t, c.head, reply.Covered)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(itemBytes*itemCount/2))
}

func TestCopyOfEventsWithManyTagsRetainsBoundedColumns(t *testing.T) {
	const tagCount = 60
	c := newFaultCluster(t, 1, 3)
	var tags []format.Fingerprint
	for index := range uint64(tagCount) {
		tags = append(tags, format.Fingerprint{High: index * partitionCount, Low: index + 1})
	}
	var builder format.Builder
	builder.Reset(1, hostedPartitions)
	builder.HasDerivableTags = true
	builder.AddRow(format.RowHeader{Sequence: 1, EventCount: 1}, nil)
	builder.AddEvent(c.drawType(), 0, tags, bytes.Repeat([]byte("a"), 500))
	block, columns := builder.Finish(), new(format.Columns)
	require.NoError(t, block.Decode(columns))
	trimmed := block.TrimTags(columns)
	require.Less(t, len(trimmed), 100)
	require.NoError(t, trimmed.Decode(columns))
	require.Greater(t, weighBlock(trimmed, columns), tagCount*format.FingerprintBytes)

	// Refused rows add to the columns far more than to the log.
	c.commitFirstRows(400, 20, func() modelEvent { return modelEvent{eventType: c.drawType(), tags: tags[:1], payload: []byte("a")} })
	c.trimFeed()
	c.config.MaxTransferBytes, c.a.disk = 4<<10, disk.New(c.random)
	c.restartAfterPowerLoss(0)
	maxBytes := 0
	c.runUntil("the copy does not end", func() bool {
		byteCount := 0
		for _, lease := range c.a.store.prepared.leases {
			for _, block := range lease.blocks {
				byteCount += measureColumns(len(block.Rows), block.Events)
			}
		}
		maxBytes = max(maxBytes, byteCount)
		return c.a.getDurablePosition() == c.head
	})
	require.Positive(t, maxBytes)
	require.Less(t, maxBytes, (retainedPieceCount+6)*c.config.MaxTransferBytes)
}
