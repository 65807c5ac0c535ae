package router

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Decoder turns the opaque bytes of other members into values.
type Decoder struct {
	// DecodeCommand returns Command.Value and Command.Items, which must not alias data. After an error, the origin runs the command.
	DecodeCommand func(data []byte) (value any, items []decide.Item, err error)
	// DecodeResult returns Answer.Result. After an error, this process runs the command.
	DecodeResult func(data []byte) (any, error)
}

// Frame is a decoded frame of a gateway. It can be reused once Router.Receive has returned.
type Frame struct {
	// ReceivedAt is the time at which the frame left the network.
	ReceivedAt time.Duration
	message    *tagstorev1.GatewayFrame
	batches    []receivedBatch
	// A call without items could not be decoded.
	calls   []*inboundCall
	replies []receivedReply
	// relayed and command are reused for each element.
	relayed tagstorev1.RelayedBatch
	command tagstorev1.RoutedCommand
}

type receivedBatch struct {
	senderID uint64
	calls    []*inboundCall
	// rest has the fields other than commands and replies, or is nil.
	rest *tagstorev1.CommandBatch
}

type receivedReply struct {
	senderID uint64
	message  tagstorev1.RoutedReply
	// answer lacks ExecutionCount. Without isAnswer, the command must run again.
	answer   decide.Answer
	isAnswer bool
	// The router sets owner and, unless its call has ended, command.
	owner   *remoteOwner
	command *decide.Command
}

// DecodeFrame returns a new Frame, which retains message. After an error, the host must end the stream.
func (d Decoder) DecodeFrame(message *tagstorev1.GatewayFrame, receivedAt time.Duration) (*Frame, error) {
	frame := &Frame{ReceivedAt: receivedAt, message: message}
	for _, relayed := range message.Batches {
		if err := frame.decodeBatch(d, relayed); err != nil {
			return nil, err
		}
	}
	return frame, message.Table.Validate()
}

// Decode is Decoder.DecodeFrame for an encoded GatewayFrame, and reuses the memory
// of f. It does not touch a Router, so the streams of a host can run it in parallel.
func (f *Frame) Decode(decoder Decoder, data []byte, receivedAt time.Duration) error {
	clear(f.batches)
	clear(f.calls)
	clear(f.replies)
	f.ReceivedAt, f.message, f.batches, f.calls, f.replies = receivedAt, &tagstorev1.GatewayFrame{}, f.batches[:0], f.calls[:0], f.replies[:0]
	err := visitFields(data, func(number protowire.Number, field, value []byte) error {
		if number != batchesField {
			return f.message.UnmarshalVT(field)
		}
		f.relayed = tagstorev1.RelayedBatch{Payload: f.relayed.Payload[:0]}
		return cmp.Or(f.relayed.UnmarshalVT(value), f.decodeBatch(decoder, &f.relayed))
	})
	return cmp.Or(err, f.message.Table.Validate())
}

// MoveReplies puts the replies of f before those of next, a later frame of its session, unless f ends a link.
func (f *Frame) MoveReplies(next *Frame) {
	if len(f.message.LeftSessionIds) == 0 {
		f.replies, next.replies = next.replies, append(f.replies, next.replies...) //nolint:gocritic // The frames exchange their memory.
		clear(f.replies)
		f.replies = f.replies[:0]
	}
}

// visitFields passes each field of a message to visit. value is valid for an embedded message whose number is below 16.
func visitFields(data []byte, visit func(number protowire.Number, field, value []byte) error) (err error) {
	for len(data) > 0 && err == nil {
		number, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		value, _ := protowire.ConsumeBytes(data[1:size])
		data, err = data[size:], visit(number, data[:size], value)
	}
	return err
}

func (f *Frame) decodeBatch(decoder Decoder, relayed *tagstorev1.RelayedBatch) error {
	batch, firstCall := receivedBatch{senderID: relayed.SessionId}, len(f.calls)
	err := visitFields(relayed.Payload, func(number protowire.Number, field, value []byte) (err error) {
		switch number {
		case commandsField:
			f.command = tagstorev1.RoutedCommand{Command: f.command.Command[:0], IdempotencyKey: f.command.IdempotencyKey[:0]}
			err = f.command.UnmarshalVT(value)
			f.calls = append(f.calls, decoder.decodeCall(&f.command, f.ReceivedAt))
		case repliesField:
			f.replies = append(f.replies, receivedReply{senderID: relayed.SessionId})
			reply := &f.replies[len(f.replies)-1]
			err = reply.message.UnmarshalVT(value)
			decoder.decodeReply(reply)
		default:
			batch.rest = cmp.Or(batch.rest, &tagstorev1.CommandBatch{})
			err = batch.rest.UnmarshalVT(field)
		}
		return err
	})
	batch.calls = f.calls[firstCall:]
	f.batches = append(f.batches, batch)
	return err
}

func (d Decoder) decodeCall(routed *tagstorev1.RoutedCommand, receivedAt time.Duration) *inboundCall {
	call := freeCalls.Get().(*inboundCall)
	*call = inboundCall{id: routed.Id, tableVersion: routed.TableVersion, replyLinkID: routed.ReplyLinkId}
	call.command = decide.Command{
		Call: call, RouteIndex: int(routed.RouteIndex), IsForwarded: true, ArrivedAt: receivedAt,
		Key: string(routed.IdempotencyKey), CallScope: routed.CallScope, CallID: routed.CallId, Hash: routed.CommandHash,
		FenceToken:   dcb.FenceToken{Position: routed.FencePosition, LogIndex: routed.FenceLogIndex},
		KeyMayBeUsed: routed.KeyMayBeUsed, MayHaveCommitted: routed.MayHaveCommitted,
	}
	if routed.TimeoutMilliseconds != 0 {
		call.command.Deadline = receivedAt + time.Duration(routed.TimeoutMilliseconds)*time.Millisecond
	}
	if call.command.Key == "" || call.command.FenceToken.IsZero() {
		return call
	}
	value, items, err := d.DecodeCommand(routed.Command)
	if err == nil && uint64(routed.RouteIndex) < uint64(len(items)) && hashItems(items) == routed.FoldsHash {
		call.command.Value, call.command.Items = value, items
	}
	return call
}

func (d Decoder) decodeReply(reply *receivedReply) {
	message, answer := &reply.message, &reply.answer
	reply.isAnswer = true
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
}
