package router

import (
	"context"
	"errors"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// maxHoldTicks bounds the wait of a command for the table that its sender already has.
const maxHoldTicks = 2

// inboundCall is a command of another member. It is the Call of its own command.
type inboundCall struct {
	command          decide.Command
	witness          decide.Witness
	router           *Router
	origin           *link
	id, tableVersion uint64
	heldTicks        int
}

// Err implements decide.Call.
func (c *inboundCall) Err() error {
	if c.origin.hasEnded {
		return errOriginLeft
	}
	if c.command.Deadline != 0 && c.router.now >= c.command.Deadline {
		return context.DeadlineExceeded
	}
	return nil
}

type inboundQueue struct {
	// held commands wait for a newer table, which brings the previous owner's snapshot.
	held []*inboundCall
	// unansweredCount counts those and the commands in the executor.
	unansweredCount int
}

func (r *Router) handleBatch(s *session, batch *receivedBatch) {
	sender := s.findLink(batch.senderID)
	if sender == nil {
		return
	}
	r.comparer.checkTrials(sender, batch)
	for _, call := range batch.calls {
		call.router, call.origin = r, sender
		r.recordIntake(&call.command)
		r.inbound.unansweredCount++
		if call.tableVersion > r.table.GetVersion() && call.command.Items != nil && !r.isOwner(call.getRouteKey()) {
			r.inbound.held = append(r.inbound.held, call)
		} else {
			r.submitInbound(call)
		}
	}
	r.handleReplies(sender, batch.replies)
	r.sendQueuedCommands(sender)
	r.handleRelease(sender, batch.message)
}

func (c *inboundCall) getRouteKey() uint64 { return c.command.Items[c.command.RouteIndex].Key }

func (r *Router) submitInbound(call *inboundCall) {
	if call.command.Items == nil {
		r.sendReply(call)
		return
	}
	call.command.IsOwned = r.isOwner(call.getRouteKey())
	if call.command.IsOwned || call.tableVersion >= r.table.GetVersion() {
		r.executeCommand(&call.command)
	} else {
		call.command.Answer.Err = decide.ErrWithdrawn
		r.sendReply(call)
	}
}

func (r *Router) submitHeldCommands(isTick bool) {
	r.inbound.held = slices.DeleteFunc(r.inbound.held, func(call *inboundCall) bool {
		if isTick {
			call.heldTicks++
		}
		isDue := call.heldTicks >= maxHoldTicks || call.tableVersion <= r.table.GetVersion()
		if isDue {
			r.submitInbound(call)
		}
		return isDue
	})
}

// HandleAnswer takes a command with IsForwarded that the executor has answered.
func (r *Router) HandleAnswer(command *decide.Command) {
	r.finishExecution(command)
	r.sendReply(command.Call.(*inboundCall))
}

func (r *Router) sendReply(call *inboundCall) {
	command := &call.command
	r.inbound.unansweredCount--
	if call.origin.hasEnded {
		return
	}
	answer, reply := &command.Answer, &r.encoder.reply
	*reply = tagstorev1.RoutedReply{
		Id: call.id, DecidedAt: answer.DecidedAt, EventCount: uint32(answer.EventCount), ExecutionCount: uint32(answer.ExecutionCount),
		MayHaveCommitted: command.MayHaveCommitted || answer.EventCount > 0, UnwrittenItems: answer.UnwrittenItems,
		WitnessStates: call.witness.States, OutcomeHash: call.witness.OutcomeHash,
		OwnerMicroseconds: uint32(max(r.now-command.ArrivedAt, 0).Microseconds()),
	}
	if r.describeAnswer(answer, reply); command.Items == nil {
		reply.Kind = tagstorev1.ReplyKind_REPLY_KIND_DECLINED
	}
	r.encoder.enqueueReply(call.origin)
}

// describeAnswer leaves the kind unspecified for an error of the decider or a codec, since
// only a run in the caller's process can give the caller that error with its type.
func (r *Router) describeAnswer(answer *decide.Answer, reply *tagstorev1.RoutedReply) {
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
	case decide.Failed:
		if errors.Is(answer.Err, decide.ErrWithdrawn) {
			reply.Kind, reply.TableVersion = tagstorev1.ReplyKind_REPLY_KIND_MOVED, r.table.Version
		} else if failure, ok := answer.Err.(*dcb.Error); ok && failure.Code.IsTransient() { //nolint:errorlint // A wrapper would be lost.
			reply.Kind, reply.ErrorCode = tagstorev1.ReplyKind_REPLY_KIND_FAILED, string(failure.Code)
			reply.ErrorMessage, reply.RetryAfterNanoseconds = []byte(failure.Message), int64(failure.RetryAfter)
		}
	}
}
