package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestFullReplicasThatEachMissedMoreThanTheReserveAnswerReads(t *testing.T) {
	// The reserve for transfers is 4 KiB.
	c := startCluster(t, Config{MinFreeBytes: 64 << 10, MaxTransferBytes: 1000})
	replicas := c.nodes[:3]
	setFreeBytes := func(freeBytes uint64) {
		for _, node := range replicas {
			node.replica.config.FS = measuredFS{node.replica.config.FS, freeBytes}
		}
		c.runFor(time.Second)
	}
	setFreeBytes(1 << 30)
	c.commitAttempt(c.newAttempt(0), replicas...)
	c.frameLimit = c.head
	for index := range 60 {
		c.commitAttempt(c.newAttempt(0), replicas[index%3], replicas[(index+1)%3])
	}
	setFreeBytes(0)
	c.frameLimit = 0
	c.runFor(settleDuration)
	checkError := errors.New("no replica answers")
	for _, node := range replicas {
		if c.readPartition(node, 0) == protocol.LookupComplete {
			checkError = nil
		}
	}
	knownbug.Expect(t, "no replica answers", checkError)

	setFreeBytes(1 << 30)
	c.requireCaughtUp(replicas...)
}

func TestIndexOfOneAppendWithManyTagsStaysWithinItsMemtables(t *testing.T) {
	c := startSingleNode(t, Config{})
	attempt, event := c.newAttempt(0, 1), dcb.Event{Type: "Tested"}
	events := []dcb.Event{event, event}
	for number := range len(events) * dcb.MaxEventTags {
		tags := &events[number%len(events)].Tags
		*tags = append(*tags, findName(fmt.Sprint("tag", number), testHasher.HashTag, 0))
	}
	attempt.record = protocol.EncodeRecord(findName("key", testHasher.HashKey, 1), events)
	c.commitAttempt(attempt, c.a)
	p := c.a.replica.partitions[0]
	c.a.replica.budget.flushes.pausedUntil = time.Hour
	c.runFor(time.Second)
	require.Equal(t, c.head, p.applied)
	var checkError error
	if byteCount, maxBytes := int(p.index.GetStatistics().MemtableBytes), 3*c.config.Index.MemtableBytes; byteCount > maxBytes {
		checkError = fmt.Errorf("the memtables exceed their share: %d bytes, expected at most %d", byteCount, maxBytes)
	}
	knownbug.Expect(t, "the memtables exceed their share", checkError)
}
