package router

import (
	"fmt"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Decoder turns the opaque bytes of other members into values.
type Decoder struct {
	// DecodeCommand returns Command.Value and Command.Items. After an error, the origin runs the command.
	DecodeCommand func(data []byte) (value any, items []decide.Item, err error)
	// DecodeResult returns Answer.Result. After an error, this process runs the command.
	DecodeResult func(data []byte) (any, error)
}

// Frame is a decoded frame of a gateway.
type Frame struct {
	// ReceivedAt is the time at which the frame left the network.
	ReceivedAt time.Duration
	message    *tagstorev1.GatewayFrame
	batches    []receivedBatch
}

type receivedBatch struct {
	senderID uint64
	message  *tagstorev1.CommandBatch
	// A call without items could not be decoded.
	calls   []*inboundCall
	replies []receivedReply
}

type receivedReply struct {
	message *tagstorev1.RoutedReply
	// answer lacks ExecutionCount. Without isAnswer, the command must run again.
	answer   decide.Answer
	isAnswer bool
	// isDeclined is set if the owner has other rules.
	isDeclined bool
	// command is set by the router, unless its call has ended.
	command *decide.Command
}

// DecodeFrame does not touch a Router, so a host can keep it off the goroutine of a hot
// item's executor. It retains message. After an error, the host must end the stream.
func (d Decoder) DecodeFrame(message *tagstorev1.GatewayFrame, receivedAt time.Duration) (*Frame, error) {
	if message.Table != nil {
		if err := message.Table.Validate(); err != nil {
			return nil, err
		}
	}
	frame := &Frame{ReceivedAt: receivedAt, message: message, batches: make([]receivedBatch, len(message.Batches))}
	for i, relayed := range message.Batches {
		var batch tagstorev1.CommandBatch
		if err := batch.UnmarshalVT(relayed.Payload); err != nil {
			return nil, fmt.Errorf("decode the batch of session %d: %w", relayed.SessionId, err)
		}
		decoded := receivedBatch{relayed.SessionId, &batch, make([]*inboundCall, len(batch.Commands)), make([]receivedReply, len(batch.Replies))}
		for j, command := range batch.Commands {
			decoded.calls[j] = d.decodeCall(command, receivedAt)
		}
		for j, reply := range batch.Replies {
			decoded.replies[j] = d.decodeReply(reply)
		}
		frame.batches[i] = decoded
	}
	return frame, nil
}

func (d Decoder) decodeCall(routed *tagstorev1.RoutedCommand, receivedAt time.Duration) *inboundCall {
	call := &inboundCall{id: routed.Id, tableVersion: routed.TableVersion}
	call.command = decide.Command{
		Call: call, RouteIndex: int(routed.RouteIndex), IsForwarded: true, Witness: &call.witness, ArrivedAt: receivedAt,
		Key: string(routed.IdempotencyKey), CallID: routed.CallId, Hash: routed.CommandHash,
		FenceToken:   dcb.FenceToken{Position: routed.FencePosition, LogIndex: routed.FenceLogIndex},
		KeyMayBeUsed: routed.KeyMayBeUsed, MayHaveCommitted: routed.MayHaveCommitted,
	}
	if routed.TimeoutMilliseconds != 0 {
		call.command.Deadline = receivedAt + time.Duration(routed.TimeoutMilliseconds)*time.Millisecond
	}
	value, items, err := d.DecodeCommand(routed.Command)
	if err == nil && uint64(routed.RouteIndex) < uint64(len(items)) && hashItems(items) == routed.FoldsHash &&
		call.command.Key != "" && !call.command.FenceToken.IsZero() {
		call.command.Value, call.command.Items = value, items
	}
	return call
}

func (d Decoder) decodeReply(message *tagstorev1.RoutedReply) receivedReply {
	reply := receivedReply{message: message, isAnswer: true, isDeclined: message.Kind == tagstorev1.ReplyKind_REPLY_KIND_DECLINED}
	answer := &reply.answer
	answer.DecidedAt, answer.EventCount, answer.EncodedResult = message.DecidedAt, int(message.EventCount), message.Result
	switch message.Kind {
	case tagstorev1.ReplyKind_REPLY_KIND_COMMITTED, tagstorev1.ReplyKind_REPLY_KIND_REFUSED:
		if answer.Verdict = decide.Refused; message.Kind == tagstorev1.ReplyKind_REPLY_KIND_COMMITTED {
			answer.Verdict, answer.UnwrittenItems = decide.Committed, message.UnwrittenItems
		}
		var err error
		answer.Result, err = d.DecodeResult(message.Result)
		reply.isAnswer = err == nil
	case tagstorev1.ReplyKind_REPLY_KIND_REPEATED:
		answer.Verdict = decide.Repeated
	case tagstorev1.ReplyKind_REPLY_KIND_KEY_REUSED:
		answer.Verdict = decide.KeyReused
	case tagstorev1.ReplyKind_REPLY_KIND_FAILED:
		answer.Err = &dcb.Error{
			Code: dcb.Code(message.ErrorCode), Message: string(message.ErrorMessage), RetryAfter: time.Duration(message.RetryAfterNanoseconds),
		}
	default:
		reply.isAnswer = false
	}
	return reply
}
