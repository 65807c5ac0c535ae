package replica

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// This file answers a gateway's frame with one frame. The acknowledgment of its
// prepares and the results of its lookups wait for each other, but not for
// lookups that need the feed to advance or a long scan of the log, and not for long.

const (
	// maxReplyDelay bounds the wait for a slow disk or an expensive lookup, from the start of the frame's work.
	maxReplyDelay = 5 * time.Millisecond
	// maxReplyBytes ends a reply after the result that reaches it.
	maxReplyBytes = 2 << 20
)

// replyBuilder collects the results for one LookupBatch, and the acknowledgment of the prepares that arrived with it.
type replyBuilder struct {
	gateway    protocol.Address
	receivedAt time.Duration
	// sendAt is the time from which the parts no longer wait for each other.
	sendAt time.Duration
	// awaitedCount counts the unanswered lookups that the others wait for, and the prepare batch until it is durable.
	awaitedCount    int
	unansweredCount int
	isQueued        bool
	hasPrepares     bool

	acknowledgment *protocol.PrepareReply
	results        []protocol.LookupResult
	eventBytes     int
	hasShortResult bool
}

// replyQueue owns the replies that are being built.
type replyQueue struct {
	env machine.Environment
	// unsent holds the replies that have content.
	unsent []*replyBuilder
	// unansweredCount counts the lookups that have no result yet.
	unansweredCount int
}

// openReply returns the reply to lookupCount lookups. It is joined to the last of prepares if that preceded them in their frame.
func (q *replyQueue) openReply(gateway protocol.Address, lookupCount int, prepares []waitingPrepare, startAt time.Duration) *replyBuilder {
	reply := &replyBuilder{gateway: gateway, receivedAt: q.env.Now(), sendAt: startAt + maxReplyDelay, unansweredCount: lookupCount}
	q.unansweredCount += lookupCount
	if count := len(prepares); count > 0 {
		if prepare := &prepares[count-1]; prepare.gateway == gateway && prepare.reply == nil {
			prepare.reply, reply.awaitedCount, reply.hasPrepares = reply, 1, true
		}
	}
	return reply
}

func (q *replyQueue) queueReply(reply *replyBuilder) {
	if !reply.isQueued {
		reply.isQueued, q.unsent = true, append(q.unsent, reply)
	}
}

func (q *replyQueue) addAcknowledgment(prepare waitingPrepare, acknowledgment *protocol.PrepareReply) {
	if prepare.reply == nil {
		q.env.Send(prepare.gateway, acknowledgment)
		return
	}
	prepare.reply.acknowledgment = acknowledgment
	prepare.reply.awaitedCount--
	q.queueReply(prepare.reply)
}

// addResults adds results to the replies of their batches.
func (q *replyQueue) addResults(results ...finishedLookup) {
	q.unansweredCount -= len(results)
	for index := range results {
		finished, reply := &results[index], results[index].reply
		finished.stopAwaiting()
		if reply.results == nil {
			reply.results = make([]protocol.LookupResult, 0, reply.unansweredCount)
		}
		reply.results = append(reply.results, finished.result)
		reply.unansweredCount--
		reply.hasShortResult = reply.hasShortResult || finished.longWork == 0
		if reply.eventBytes += finished.eventBytes; reply.eventBytes >= maxReplyBytes {
			q.sendReply(reply)
		}
		q.queueReply(reply)
	}
}

// sendReplies sends the replies that are complete or have waited long enough.
func (q *replyQueue) sendReplies() {
	q.unsent = slices.DeleteFunc(q.unsent, func(reply *replyBuilder) bool {
		if reply.awaitedCount > 0 && q.env.Now() < reply.sendAt {
			q.env.ScheduleFlush(reply.sendAt)
			return false
		}
		// Doubling the wait keeps a node that is behind from sending a frame per task.
		reply.isQueued, reply.sendAt = false, max(reply.sendAt, 2*q.env.Now()-reply.receivedAt)
		q.sendReply(reply)
		return true
	})
}

func (q *replyQueue) sendReply(reply *replyBuilder) {
	if reply.acknowledgment != nil {
		q.env.Send(reply.gateway, reply.acknowledgment)
	}
	if len(reply.results) > 0 {
		q.env.Send(reply.gateway, &protocol.LookupReply{Results: reply.results, IsLongRead: reply.eventBytes > 0 && !reply.hasShortResult})
	}
	reply.acknowledgment, reply.results, reply.eventBytes, reply.hasShortResult = nil, nil, 0, false
}
