package router

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// maxHoldTicks bounds the wait of a command for the table that its sender already has.
const maxHoldTicks = 2

var errOriginLeft = errors.New("the link to the process that forwarded the command has ended")

// freeCalls has committed calls, to which nothing refers any more.
var freeCalls = sync.Pool{New: func() any { return new(inboundCall) }}

// inboundCall is a command of another member. It is the Call of its own command.
type inboundCall struct {
	command                decide.Command
	environment            *environment
	link, replyLink        *link
	id, tableVersion       uint64
	replyLinkID, heldTicks uint32
}

// isLost reports whether the origin sends the command again.
func (c *inboundCall) isLost() bool { return c.link.hasEnded.Load() || c.replyLink.hasEnded.Load() }

// Err implements decide.Call. It is safe for concurrent use.
func (c *inboundCall) Err() error {
	if c.isLost() {
		return errOriginLeft
	}
	if c.command.Deadline != 0 && time.Duration(c.environment.sharedNow.Load()) >= c.command.Deadline {
		return context.DeadlineExceeded
	}
	return nil
}

// responder runs the commands of other members, and sends their replies.
type responder struct {
	*environment
	network  *network
	handover *handover
	// held commands wait for a newer table, which brings the previous owner's snapshot.
	held []*inboundCall
	// unansweredCount counts those and the commands in the executor.
	unansweredCount int
	// message is reused for each reply.
	message tagstorev1.RoutedReply
}

func (r *responder) handleCall(sender *link, call *inboundCall) {
	call.environment, call.link, call.replyLink = r.environment, sender, r.network.findReplyLink(sender, call.replyLinkID)
	r.unansweredCount++
	if call.tableVersion > r.table.GetVersion() && call.command.Items != nil && !r.isOwner(getSlot(&call.command)) {
		r.held = append(r.held, call)
	} else {
		r.submitCall(call)
	}
}

func (r *responder) submitCall(call *inboundCall) {
	if call.command.Items == nil {
		r.sendReply(call)
		return
	}
	call.command.IsOwned = r.isOwner(getSlot(&call.command))
	if call.command.IsOwned || call.tableVersion >= r.table.GetVersion() {
		r.handover.executeCommand(&call.command)
	} else {
		call.command.Answer.Err = decide.ErrWithdrawn
		r.sendReply(call)
	}
}

func (r *responder) submitHeldCommands(isTick bool) {
	r.held = slices.DeleteFunc(r.held, func(call *inboundCall) bool {
		if isTick {
			call.heldTicks++
		}
		isDue := call.heldTicks >= maxHoldTicks || call.tableVersion <= r.table.GetVersion()
		if isDue {
			r.submitCall(call)
		}
		return isDue
	})
}

func (r *responder) sendReply(call *inboundCall) {
	command := &call.command
	r.unansweredCount--
	if call.isLost() {
		return
	}
	answer, reply := &command.Answer, &r.message
	*reply = tagstorev1.RoutedReply{
		Id: call.id, DecidedAt: answer.DecidedAt, EventCount: uint32(answer.EventCount), ExecutionCount: uint32(answer.ExecutionCount),
		MayHaveCommitted: command.MayHaveCommitted || answer.EventCount > 0, UnwrittenItems: answer.UnwrittenItems,
		OwnerMicroseconds: uint32(max(r.now-command.ArrivedAt, 0).Microseconds()),
	}
	if r.describeAnswer(answer, reply); command.Items == nil {
		reply.Kind = tagstorev1.ReplyKind_REPLY_KIND_DECLINED
	}
	call.replyLink.enqueueMessage(repliesField, reply)
	if answer.Verdict == decide.Committed {
		freeCalls.Put(call)
	}
}

// describeAnswer leaves the kind unspecified for an error of the decider or a codec, since
// only a run in the caller's process can give the caller that error with its type.
func (r *responder) describeAnswer(answer *decide.Answer, reply *tagstorev1.RoutedReply) {
	switch answer.Verdict {
	case decide.Committed, decide.Refused:
		result, err := answer.EncodedResult, answer.Err
		if (result == nil || r.config.HasReplyFormat) && err == nil {
			result, err = r.config.EncodeResult(answer.Result)
		}
		if err == nil && len(result) <= MaxPayloadBytes {
			if reply.Kind, reply.Result = tagstorev1.ReplyKind_REPLY_KIND_REFUSED, result; answer.Verdict == decide.Committed {
				reply.Kind = tagstorev1.ReplyKind_REPLY_KIND_COMMITTED
			}
		}
	case decide.Repeated:
		reply.Kind, reply.Result = tagstorev1.ReplyKind_REPLY_KIND_REPEATED, answer.EncodedResult
	case decide.KeyReused:
		reply.Kind, reply.Result = tagstorev1.ReplyKind_REPLY_KIND_KEY_REUSED, answer.EncodedResult
	case decide.TokenOutdated:
		failure := dcb.ConvertError(answer.Err)
		reply.Kind, reply.FenceAgeNanoseconds = tagstorev1.ReplyKind_REPLY_KIND_TOKEN_OUTDATED, int64(failure.FenceAge)
		reply.FencePosition, reply.FenceLogIndex = failure.FenceToken.Position, failure.FenceToken.LogIndex
		reply.IsFenceAssumed, reply.HasEqualCallId = failure.IsFenceAssumed, failure.HasEqualCallID
	case decide.Failed:
		if errors.Is(answer.Err, decide.ErrWithdrawn) {
			reply.Kind, reply.TableVersion = tagstorev1.ReplyKind_REPLY_KIND_MOVED, r.table.Version
		} else if failure, ok := answer.Err.(*dcb.Error); ok && failure.Code.IsTransient() { //nolint:errorlint // A wrapper would be lost.
			reply.Kind, reply.ErrorCode = tagstorev1.ReplyKind_REPLY_KIND_FAILED, string(failure.Code)
			reply.ErrorMessage, reply.RetryAfterNanoseconds = []byte(failure.Message), int64(failure.RetryAfter)
		}
	}
}
