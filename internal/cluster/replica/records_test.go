package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestRecordLookupReturnsHomeRecordsAndVerifiesKeys(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	var expected, actual []protocol.StoredEvent
	for range 30 {
		home := c.commitAttempt(c.newAttempt(0, 1), c.a, c.b, c.c)
		c.commitAttempt(c.newAttempt(1, 0), c.a, c.b, c.c)
		expected = append(expected, protocol.StoredEvent{Position: home.commit.Position, Timestamp: home.commit.Timestamp, Event: protocol.EncodedEvent(home.record)})
	}
	c.requireCaughtUp(c.a)
	lookUpRecords := func(after uint64) protocol.LookupResult {
		c.a.replica.Step(gatewayAddress, &protocol.LookupBatch{Lookups: []protocol.Lookup{{
			Kind: protocol.LookupRecords, After: after, Through: c.head, MinApplied: c.head, MaxBytes: 2000,
		}}})
		c.runFor(settleDuration)
		replies := machinetest.TakeMessages[*protocol.LookupReply](c.a.env)
		require.Len(t, replies, 1)
		return replies[0].Message.Results[0]
	}

	// No event checksum covers the key, which follows the record's first byte.
	c.flipBit(c.a, "log", func(content []byte) int { return bytes.Index(content, expected[0].Event[1:8]) })
	require.Equal(t, protocol.LookupUnavailable, lookUpRecords(0).Status)
	for after := uint64(0); after < c.head; {
		result := lookUpRecords(after)
		require.Greater(t, result.Covered, after)
		actual, after = append(actual, result.Events...), result.Covered
	}
	require.Equal(t, expected, actual)
}

func TestStrictRecordLookupReadsNoRecordBeyondMaxBytes(t *testing.T) {
	c := startCluster(t, Config{})
	attempt := c.commitAttempt(c.newAttempt(0), c.a, c.b, c.c)
	c.requireCaughtUp(c.a)
	lookup := protocol.Lookup{Kind: protocol.LookupRecords, Through: c.head, MaxBytes: uint32(len(attempt.record)) - 1, StrictMaxBytes: true}
	scan, err := c.a.replica.findPartition(0).index.PlanScan(&lookup, c.head)
	require.NoError(t, err)
	require.Zero(t, scan.GetReadBytes())
	result, err := scan.Run(nil)
	require.NoError(t, err)
	require.Equal(t, protocol.LookupPartial, result.Status)
	require.Equal(t, attempt.commit.Position-1, result.Covered)
	require.EqualValues(t, len(attempt.record), result.NextEventBytes)
}
