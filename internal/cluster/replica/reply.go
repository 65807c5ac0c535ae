package replica

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file answers a gateway's frame with one frame. The acknowledgment of its
// prepares and the results of its lookups wait for each other, but not for
// lookups that need the feed to advance or a scan of the log, and not for long.

const (
	// maxReplyDelay bounds the wait for a slow disk or an expensive lookup, from the arrival of the frame.
	maxReplyDelay = 5 * time.Millisecond
	// maxReplyBytes ends a reply after the result that reaches it.
	maxReplyBytes = 2 << 20
)

// replyBuilder collects the results for one LookupBatch, and the acknowledgment of the prepares that arrived with it.
type replyBuilder struct {
	gateway    protocol.Address
	receivedAt time.Duration
	// awaitedCount counts the unanswered lookups that the others wait for, and the prepare batch until it is durable.
	awaitedCount    int
	unansweredCount int
	isQueued        bool

	acknowledgment *protocol.PrepareReply
	results        []protocol.LookupResult
	eventBytes     int
}

// openReply returns the reply to lookupCount lookups, joined to the prepare batch that preceded them, if any.
func (r *Replica) openReply(gateway protocol.Address, lookupCount int) *replyBuilder {
	reply := &replyBuilder{gateway: gateway, receivedAt: r.now, unansweredCount: lookupCount}
	if count := len(r.writes.prepares); count > 0 {
		if prepare := &r.writes.prepares[count-1]; prepare.gateway == gateway && prepare.reply == nil {
			prepare.reply, reply.awaitedCount = reply, 1
		}
	}
	return reply
}

func (r *Replica) queueReply(reply *replyBuilder) {
	if !reply.isQueued {
		reply.isQueued, r.unsentReplies = true, append(r.unsentReplies, reply)
	}
}

func (r *Replica) addAcknowledgment(prepare waitingPrepare, acknowledgment *protocol.PrepareReply) {
	if prepare.reply == nil {
		r.env.Send(prepare.gateway, acknowledgment)
		return
	}
	prepare.reply.acknowledgment = acknowledgment
	prepare.reply.awaitedCount--
	r.queueReply(prepare.reply)
}

func (r *Replica) addResult(reply *replyBuilder, result *protocol.LookupResult, eventBytes int) {
	if reply.results == nil {
		reply.results = make([]protocol.LookupResult, 0, reply.unansweredCount)
	}
	reply.results = append(reply.results, *result)
	reply.unansweredCount--
	if reply.eventBytes += eventBytes; reply.eventBytes >= maxReplyBytes {
		r.sendReply(reply)
	}
	r.queueReply(reply)
}

// sendReplies sends the replies that are complete or have waited long enough.
func (r *Replica) sendReplies() {
	r.unsentReplies = slices.DeleteFunc(r.unsentReplies, func(reply *replyBuilder) bool {
		if sendAt := reply.receivedAt + maxReplyDelay; reply.awaitedCount > 0 && r.now < sendAt {
			r.env.ScheduleFlush(sendAt)
			return false
		}
		reply.isQueued = false
		r.sendReply(reply)
		return true
	})
}

func (r *Replica) sendReply(reply *replyBuilder) {
	if reply.acknowledgment != nil {
		r.env.Send(reply.gateway, reply.acknowledgment)
	}
	if len(reply.results) > 0 {
		r.env.Send(reply.gateway, &protocol.LookupReply{Results: reply.results})
	}
	reply.acknowledgment, reply.results, reply.eventBytes = nil, nil, 0
}
