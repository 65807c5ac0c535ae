package router

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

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

// Frame is a decoded frame of a gateway. It can be reused once Router.Receive has returned.
type Frame struct {
	// ReceivedAt is the time at which the frame left the network.
	ReceivedAt time.Duration
	message    *tagstorev1.GatewayFrame
	batches    []receivedBatch
	// A call without items could not be decoded.
	calls   []*inboundCall
	replies []receivedReply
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
	// isDeclined is set if the owner has other rules.
	isDeclined bool
	// The router sets owner and, unless its call has ended, command.
	owner   *remoteOwner
	command *decide.Command
}

// DecodeFrame returns a new Frame; see Frame.Decode.
func (d Decoder) DecodeFrame(message *tagstorev1.GatewayFrame, receivedAt time.Duration) (*Frame, error) {
	frame := new(Frame)
	return frame, frame.Decode(d, message, receivedAt)
}

// Decode does not touch a Router, so the streams of a host can run it in
// parallel. It retains message. After an error, the host must end the stream.
func (f *Frame) Decode(decoder Decoder, message *tagstorev1.GatewayFrame, receivedAt time.Duration) error {
	clear(f.batches)
	clear(f.calls)
	clear(f.replies)
	*f = Frame{receivedAt, message, f.batches[:0], f.calls[:0], f.replies[:0]}
	for _, relayed := range message.Batches {
		if err := f.decodeBatch(decoder, relayed); err != nil {
			return fmt.Errorf("decode the batch of session %d: %w", relayed.SessionId, err)
		}
	}
	if message.Table != nil {
		return message.Table.Validate()
	}
	return nil
}

func (f *Frame) decodeBatch(decoder Decoder, relayed *tagstorev1.RelayedBatch) (err error) {
	batch, firstCall := receivedBatch{senderID: relayed.SessionId}, len(f.calls)
	for data := relayed.Payload; len(data) > 0 && err == nil; {
		field, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		switch value, _ := protowire.ConsumeBytes(data[1:size]); field {
		case commandsField:
			var command tagstorev1.RoutedCommand
			err = command.UnmarshalVT(value)
			f.calls = append(f.calls, decoder.decodeCall(&command, f.ReceivedAt))
		case repliesField:
			f.replies = append(f.replies, receivedReply{senderID: relayed.SessionId})
			reply := &f.replies[len(f.replies)-1]
			err = reply.message.UnmarshalVT(value)
			decoder.decodeReply(reply)
		default:
			batch.rest = cmp.Or(batch.rest, &tagstorev1.CommandBatch{})
			err = batch.rest.UnmarshalVT(data[:size])
		}
		data = data[size:]
	}
	batch.calls = f.calls[firstCall:]
	f.batches = append(f.batches, batch)
	return err
}

func (d Decoder) decodeCall(routed *tagstorev1.RoutedCommand, receivedAt time.Duration) *inboundCall {
	call := &inboundCall{id: routed.Id, tableVersion: routed.TableVersion}
	call.command = decide.Command{
		Call: call, RouteIndex: int(routed.RouteIndex), IsForwarded: true, Witness: &call.witness, ArrivedAt: receivedAt,
		Key: string(routed.IdempotencyKey), CallID: routed.CallId, Hash: routed.CommandHash,
		FenceToken:   dcb.FenceToken{Position: routed.FencePosition, LogIndex: routed.FenceLogIndex},
		KeyMayBeUsed: routed.KeyMayBeUsed, MayHaveCommitted: routed.MayHaveCommitted,
	}
	call.replyLinkID, call.witness.States = routed.ReplyLinkId, call.inlineStates[:0]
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

func (d Decoder) decodeReply(reply *receivedReply) {
	message, answer := &reply.message, &reply.answer
	reply.isAnswer, reply.isDeclined = true, message.Kind == tagstorev1.ReplyKind_REPLY_KIND_DECLINED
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
