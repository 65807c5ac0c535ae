package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestLookupResultsWaitForTheAcknowledgmentButNotForAStalledDisk(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(1, c.a, c.b, c.c)
	countReplies := func() [2]int {
		c.a.replica.Flush()
		return [2]int{len(machinetest.TakeMessages[*protocol.PrepareReply](c.a.env)), len(machinetest.TakeMessages[*protocol.LookupReply](c.a.env))}
	}

	c.a.sendPrepare(c.newAttempt(0))
	c.a.sendRead(0, c.head)
	require.Equal(t, [2]int{0, 0}, countReplies())
	c.a.env.CompleteTasks()
	require.Equal(t, [2]int{1, 1}, countReplies())

	c.a.sendPrepare(c.newAttempt(0))
	c.a.sendRead(0, c.head)
	require.Equal(t, [2]int{0, 0}, countReplies())
	c.a.env.Time = c.a.env.FlushAt
	require.Equal(t, [2]int{0, 1}, countReplies())
	c.a.env.CompleteTasks()
	require.Equal(t, [2]int{1, 0}, countReplies())
}

func TestAcknowledgmentDoesNotWaitForLookupThatIsAheadOfTheFeed(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(1, c.a, c.b, c.c)
	c.a.sendPrepare(c.newAttempt(0))
	c.a.sendRead(0, c.head+1)
	c.a.replica.Flush()
	c.a.env.CompleteTasks()
	c.a.replica.Flush()
	require.Len(t, machinetest.TakeMessages[*protocol.PrepareReply](c.a.env), 1)
}

func TestLateReplyTakesFewFrames(t *testing.T) {
	const lookupCount = 100
	env := machinetest.NewEnvironment(protocol.Address{}, 1)
	replies := replyQueue{env: env}
	reply := replies.openReply(gatewayAddress, lookupCount, nil, 0)
	reply.awaitedCount = lookupCount
	for range lookupCount {
		env.Time += time.Millisecond
		replies.addResults(finishedLookup{waitingLookup: waitingLookup{reply: reply, isAwaited: true}})
		replies.sendReplies()
	}
	var resultCounts []int
	for _, sent := range machinetest.TakeMessages[*protocol.LookupReply](env) {
		resultCounts = append(resultCounts, len(sent.Message.Results))
	}
	require.Equal(t, []int{5, 5, 10, 20, 40, 20}, resultCounts)
}

func TestOnlyTheRepliesOfLongReadsAreMarked(t *testing.T) {
	c := startSingleNode(t, Config{})
	for _, recordCount := range []int{1, protocol.ShortLookupWork} {
		c.commitRecords(recordCount, c.a)
		c.a.sendRead(0, c.head)
		c.runFor(lookupTimeout / 2)
		replies := machinetest.TakeMessages[*protocol.LookupReply](c.a.env)
		require.Len(t, replies, 1)
		require.Equal(t, recordCount > 1, replies[0].Message.IsLongRead)
	}
}
