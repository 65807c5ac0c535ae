package replica

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
	"github.com/wildgate/tagstore/internal/storage/index"
)

const largeTestRecordBytes = 1 << 20

func (c *testCluster) newLargeAttempt() *testAttempt {
	attempt := c.newAttempt(0, 1)
	attempt.data = bytes.Repeat([]byte{byte(c.sequence)}, largeTestRecordBytes/2)
	event := dcb.Event{Type: "Tested", Tags: []string{getTag(0), getTag(1)}, Data: attempt.data}
	attempt.record = protocol.EncodeRecord(findName(fmt.Sprint("large", c.sequence), testHasher.HashKey, 0), []dcb.Event{event, event})
	return attempt
}

func TestBacklogOfLargeRecordsIsBoundedAndAppliedTogether(t *testing.T) {
	c := startCluster(t, Config{MinBackgroundWork: 1})
	c.commitRecords(3, c.a, c.b)
	resume := c.stallTask(c.a, 0)
	for range maxLargeBacklogBytes / largeTestRecordBytes {
		c.commitAttempt(c.newLargeAttempt(), c.a, c.b)
		c.runFor(50 * time.Millisecond)
	}
	require.Len(t, c.a.replica.partitions[1].pending, (maxLargeBacklogBytes-maxLeadBytes)/largeTestRecordBytes, "partition 1 waits for partition 0")
	require.Equal(t, protocol.PrepareOverloaded, c.prepareAttempt(c.newLargeAttempt(), c.a).Status)
	require.Equal(t, protocol.PrepareStored, c.prepareAttempt(c.newAttempt(0, 1), c.a).Status)

	resume()
	c.runFor(time.Second)
	for _, p := range c.a.replica.hosted {
		require.Equal(t, c.head, p.applied)
	}
	require.Equal(t, protocol.PrepareStored, c.prepareAttempt(c.newLargeAttempt(), c.a).Status)
}

func TestPartitionWhoseFlushFailsDoesNotHoldUpTheOthers(t *testing.T) {
	c := startSingleNode(t, Config{})
	c.a.injectFault = func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, getIndexName(0)) {
			return syscall.ENOMEM
		}
		return nil
	}
	failing, healthy := c.a.replica.partitions[0], c.a.replica.partitions[1]
	for !failing.index.IsBacklogged() {
		c.commitRecords(10, c.a)
	}
	for range 2 * maxLeadBytes / largeTestRecordBytes {
		c.commitAttempt(c.newLargeAttempt(), c.a)
	}
	c.runFor(5 * time.Second)
	require.Less(t, failing.applied, c.head)
	require.Equal(t, c.head, healthy.applied)

	c.a.injectFault = nil
	c.runFor(5 * time.Second)
	require.Equal(t, c.head, failing.applied)
}

func TestParseOfARecordIsKeptUntilAllPartitionsHaveAppliedIt(t *testing.T) {
	c := startCluster(t, Config{MinBackgroundWork: 1})
	c.commitRecords(3, c.a, c.b)
	resume := c.stallTask(c.a, 0)
	c.commitAttempt(c.newLargeAttempt(), c.a, c.b)
	c.runFor(time.Second)
	require.Greater(t, c.a.replica.records.parseCache.GetRecordBytes(), largeTestRecordBytes)
	resume()
	c.runFor(time.Second)
	require.Zero(t, c.a.replica.records.parseCache.GetRecordBytes())
}

func TestLargeScansRunWithinTheirShareOfMemory(t *testing.T) {
	const scanCount = 5
	c := startCluster(t, Config{})
	c.commitAttempt(c.newLargeAttempt(), c.a, c.b)
	c.commitRecords(200, c.a, c.b)
	c.runFor(settleDuration)
	for range scanCount {
		c.a.sendRead(0, 2)
	}
	resultCount := 0
	for step := 0; step < 1000 && resultCount < scanCount; step++ {
		c.a.env.Time += time.Millisecond
		c.a.replica.Flush()
		require.LessOrEqual(t, c.a.replica.scans.taskCount, 1)
		c.a.env.CompleteTasks()
		for _, reply := range machinetest.TakeMessages[*protocol.LookupReply](c.a.env) {
			for _, result := range reply.Message.Results {
				require.NotEmpty(t, result.Events)
				resultCount++
			}
		}
	}
	require.Equal(t, scanCount, resultCount)
}

func TestBacklogOfSmallRecordsIsBoundedIfTheyHaveManyTags(t *testing.T) {
	const maxRecordCount = maxLargeBacklogBytes / index.MinSharedRecordBytes
	for _, test := range []struct {
		eventTagCount, recordCount int
		expected                   protocol.PrepareStatus
	}{
		{2, maxRecordCount + 1, protocol.PrepareStored},
		{16, maxRecordCount, protocol.PrepareStored},
		{16, maxRecordCount + 1, protocol.PrepareOverloaded},
		{dcb.MaxEventTags, maxRecordCount/8 + 1, protocol.PrepareOverloaded},
		{dcb.MaxEventTags, maxRecordCount + 1, protocol.PrepareOverloaded},
	} {
		c := startCluster(t, Config{MinBackgroundWork: 1, ScrubInterval: time.Hour})
		c.crashNodes(c.b, c.c)
		c.config.SegmentBytes, c.config.MemoryBytes, c.config.Index.MemtableBytes = 8<<20, 64<<20, 64<<20
		c.config.MaxPendingCommits, c.config.MaxReplayBytes = 64<<10, 1<<40
		c.restartNodes(c.a)
		c.commitRecords(3, c.a)
		event := dcb.Event{Type: "Tested", Tags: []string{getTag(0), getTag(1)}}
		for len(event.Tags) < test.eventTagCount {
			event.Tags = append(event.Tags, fmt.Sprint(len(event.Tags)))
		}
		newSmallAttempt := func() *testAttempt {
			attempt := c.newAttempt(0, 1)
			attempt.record = protocol.EncodeRecord(fmt.Sprint("small", c.sequence), []dcb.Event{event, event})
			return attempt
		}
		var attempts []*testAttempt
		batch := &protocol.PrepareBatch{}
		for range test.recordCount {
			attempt := newSmallAttempt()
			attempts, batch.Lease = append(attempts, attempt), attempt.commit.Attempt.Lease
			batch.Records = append(batch.Records, protocol.PreparedRecord{Sequence: attempt.commit.Attempt.Sequence, Record: attempt.record})
		}
		require.Less(t, len(attempts[0].record), index.MinSharedRecordBytes)
		c.a.replica.Step(gatewayAddress, batch)
		c.runFor(machine.TickInterval)
		c.a.env.Sent = nil
		resume := c.stallTask(c.a, 0)
		for _, attempt := range attempts {
			c.commitAttempt(attempt)
		}
		c.runFor(time.Second)
		require.Equal(t, test.expected, c.prepareAttempt(newSmallAttempt(), c.a).Status, "%+v", test)

		resume()
		c.runFor(time.Second)
		require.Equal(t, protocol.PrepareStored, c.prepareAttempt(newSmallAttempt(), c.a).Status)
	}
}

func TestBacklogOfMediumRecordsIsBoundedIfTheyHaveManyTags(t *testing.T) {
	const recordBytes = 60 << 10
	for tagCount, expected := range map[int]protocol.PrepareStatus{2: protocol.PrepareStored, dcb.MaxEventTags: protocol.PrepareOverloaded} {
		c := startCluster(t, Config{MinBackgroundWork: 1, ScrubInterval: time.Hour})
		c.crashNodes(c.b, c.c)
		c.commitRecords(3, c.a)
		newMediumAttempt := func() *testAttempt {
			attempt := c.newAttempt(0, 1)
			event := dcb.Event{Type: "Tested", Tags: []string{getTag(0), getTag(1)}, Data: make([]byte, recordBytes/2)}
			for len(event.Tags) < tagCount {
				event.Tags = append(event.Tags, fmt.Sprint(len(event.Tags)))
			}
			attempt.record = protocol.EncodeRecord(fmt.Sprint("medium", c.sequence), []dcb.Event{event, event})
			return attempt
		}
		var attempts []*testAttempt
		for range maxLargeBacklogBytes/recordBytes + 1 {
			attempts = append(attempts, newMediumAttempt())
			c.prepareAttempt(attempts[len(attempts)-1], c.a)
		}
		resume := c.stallTask(c.a, 0)
		for _, attempt := range attempts {
			c.commitAttempt(attempt)
		}
		c.runFor(time.Second)
		require.Equal(t, expected, c.prepareAttempt(newMediumAttempt(), c.a).Status, "%d tags", tagCount)
		require.Equal(t, expected == protocol.PrepareOverloaded, len(c.a.replica.partitions[1].pending) > 0, "partition 1 waits for partition 0")

		resume()
		c.runFor(time.Second)
		require.Equal(t, protocol.PrepareStored, c.prepareAttempt(newMediumAttempt(), c.a).Status)
	}
}
