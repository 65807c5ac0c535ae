package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// slowLink delivers the replies of one peer in order, at a fixed rate.
type slowLink struct {
	queue []*protocol.TransferReply
	// sentBytes is the progress of the first reply.
	sentBytes int
}

func countRecordBytes(replies ...*protocol.TransferReply) (byteCount int) {
	for _, reply := range replies {
		for _, record := range reply.Records {
			byteCount += len(record.Record)
		}
	}
	return byteCount
}

func (l *slowLink) sendBytes(byteCount int, deliver func(*protocol.TransferReply)) {
	for l.sentBytes += byteCount; len(l.queue) > 0; l.queue = l.queue[1:] {
		if l.sentBytes < countRecordBytes(l.queue[0]) {
			return
		}
		l.sentBytes -= countRecordBytes(l.queue[0])
		deliver(l.queue[0])
	}
	l.sentBytes = 0
}

// startClusterWithMissedLargeRecords leaves c down. It needs a transfer, "copy" or "fetch", of recordCount records.
func startClusterWithMissedLargeRecords(t *testing.T, recordCount int, transfer string) *testCluster {
	c := startCluster(t, Config{MaxTransferBytes: 1000, ScrubInterval: time.Hour})
	c.crashNodes(c.c)
	c.commitWindowSizedRecords(recordCount)
	if transfer == "copy" {
		c.trimFeed(c.head)
	}
	return c
}

func TestLargeRecordsCrossASlowLinkAtItsRate(t *testing.T) {
	const recordCount, recordDuration = 8, 4 * maxTransferTimeout
	for _, transfer := range []string{"copy", "fetch"} {
		t.Run(transfer, func(t *testing.T) {
			c := startClusterWithMissedLargeRecords(t, recordCount, transfer)
			recordBytes, links := len(c.commits[0].record), map[*testNode]*slowLink{c.a: {}, c.b: {}}
			remainingLossCount := 2 * maxCopyWindow
			c.interceptReply = func(sender *testNode, reply *protocol.TransferReply) {
				if link := links[sender]; len(reply.Records) > 0 && remainingLossCount > 0 {
					remainingLossCount--
				} else if countRecordBytes(link.queue...) < 8*recordBytes {
					link.queue = append(link.queue, reply)
				}
			}
			c.startNodes(c.c)
			runUntil := func(timeout time.Duration, isDone func() bool) {
				for deadline := c.now + timeout; !isDone(); c.runFor(machine.TickInterval) {
					require.Less(t, c.now, deadline, "applied position %d of %d", c.c.replica.Status().AppliedPosition, c.head)
					for _, sender := range []*testNode{c.a, c.b} {
						links[sender].sendBytes(recordBytes/int(recordDuration/machine.TickInterval), func(reply *protocol.TransferReply) {
							c.c.replica.Step(sender.env.Address(), reply)
						})
					}
				}
			}
			runUntil(5*time.Minute, func() bool { return remainingLossCount == 0 })
			runUntil((recordCount+2)*recordDuration, func() bool { return c.c.replica.Status().Ready })
			c.requireCaughtUp(c.c)
		})
	}
}

// requireCatchUpWithDelays starts the node c.c. getDelay returns a multiple of machine.TickInterval.
func (c *testCluster) requireCatchUpWithDelays(timeout time.Duration, getDelay func(*protocol.TransferReply) time.Duration) {
	deliveries := map[time.Duration][]func(){}
	c.interceptReply = func(sender *testNode, reply *protocol.TransferReply) {
		arrivalTime := c.now + getDelay(reply)
		deliveries[arrivalTime] = append(deliveries[arrivalTime], func() { c.c.replica.Step(sender.env.Address(), reply) })
	}
	c.startNodes(c.c)
	for deadline := c.now + timeout; !c.c.replica.Status().Ready; c.runFor(machine.TickInterval) {
		require.Less(c.t, c.now, deadline)
		for _, deliver := range deliveries[c.now] {
			deliver()
		}
	}
	c.requireCaughtUp(c.c)
}

func TestLargeRecordsArriveAlthoughEachReplyIsLate(t *testing.T) {
	const readDuration = 2 * maxTransferTimeout
	for _, transfer := range []string{"copy", "fetch"} {
		for _, latency := range []time.Duration{0, maxTransferTimeout / 2} {
			t.Run(fmt.Sprint(transfer, " ", latency), func(t *testing.T) {
				c := startClusterWithMissedLargeRecords(t, 2, transfer)
				c.requireCatchUpWithDelays(time.Minute, func(reply *protocol.TransferReply) time.Duration {
					return machine.TickInterval + latency + time.Duration(len(reply.Records))*readDuration
				})
			})
		}
	}
}

func TestRoundTripsOfLargeRecordsOverlapInACopy(t *testing.T) {
	const rangeBytes, recordCount, roundTripTime = 1000, 192, minTransferTimeout / 2
	for dataBytes, timeout := range map[int]time.Duration{
		rangeBytes: recordCount * roundTripTime / 2,
		// A deferred record needs two round trips.
		(copySizeFactor + 1) * rangeBytes: recordCount * roundTripTime * 4 / 3,
	} {
		t.Run(fmt.Sprint(dataBytes), func(t *testing.T) {
			c := startCluster(t, Config{MaxTransferBytes: rangeBytes, ScrubInterval: time.Hour})
			c.crashNodes(c.c)
			c.commitLargeRecords(recordCount, dataBytes)
			c.trimFeed(c.head)
			c.requireCatchUpWithDelays(timeout, func(*protocol.TransferReply) time.Duration { return roundTripTime })
		})
	}
}
